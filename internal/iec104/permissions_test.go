package iec104

import (
	"crypto/tls"
	"log/slog"
	"net"
	"os/exec"
	"strings"
	"testing"
	"time"

	"github.com/otfabric/go-iec104/asdu"

	"github.com/mistral-grid/gridpact/client"
	"github.com/mistral-grid/gridpact/internal/backend"
	"github.com/mistral-grid/gridpact/internal/fieldbus/fieldbustest"
	"github.com/mistral-grid/gridpact/internal/protocol/model"
	"github.com/mistral-grid/gridpact/internal/testutil"
)

func TestEachDeniedWriteIsASecurityEventThatNamesItsSetting(t *testing.T) {
	for _, test := range []struct {
		object  asdu.InformationObject
		setting string
	}{
		{asdu.SetpointFloat{IOA: 6000, Value: 1}, "--iec104-gateways"}, {asdu.SetpointFloat{IOA: 6000, Select: true}, "--iec104-gateways"},
		{asdu.DoubleCommand{IOA: 7000, Value: asdu.DoubleOff}, "--iec104-gateways"},
		{asdu.SingleCommand{IOA: 5000, Select: true}, "--iec104-operators"}, {asdu.SingleCommand{IOA: 5999, Select: true}, "--iec104-operators"},
		{asdu.SetpointFloat{IOA: orderAddress, Select: true}, "--iec104-operators"},
		{asdu.SingleCommand{IOA: releaseAddress, Value: true}, "--iec104-operators"},
		{asdu.SingleCommand{IOA: releaseAbsentAddress, Value: true, Select: true}, "--iec104-operators"},
		{asdu.SetpointFloat{IOA: proposalAddress, Value: fieldbustest.MaxKilowatts + 1}, "cap"},
	} {
		var log strings.Builder
		options := newTestOptions()
		options.AllowedMasters = []string{"127.0.0.0/24"}
		options.Logger = slog.New(slog.NewTextHandler(&log, &slog.HandlerOptions{Level: slog.LevelError}))
		controller := fieldbustest.NewBackend()
		site := controller.SetExampleFeeders()
		before, _ := site.ListFeeders(t.Context())
		server, err := Start(options, controller)
		testutil.RequireNoError(t, err)
		master := &testMaster{t: t, Conn: startTransfer(t, server, "127.0.0.1")}
		master.sendRequest(newActivation(test.object))
		master.requireMessages(refused)
		server.Close()
		after, _ := site.ListFeeders(t.Context())
		testutil.RequireEqual(t, "feeders", after, before)
		testutil.RequireEqual(t, "write count", len(controller.ListCommands())+len(controller.ListProposals()), 0)
		if !strings.Contains(log.String(), "security_event=") || !strings.Contains(log.String(), test.setting) {
			t.Errorf("object=%+v: log=%s, expected a security event with %s", test.object, &log, test.setting)
		}
	}
}

func TestEachRefusedCommandOfAnOperatorIsAudited(t *testing.T) {
	f := newOperatorFixture(t)
	requireAudit := func(request *asdu.ASDU, cause string) {
		t.Helper()
		f.requireReplies(request, refused)
		page, _ := f.controller.GetAuditLog().ListEntries(client.AuditQuery{Count: 1})
		if len(page.Entries) != 1 || page.Entries[0].Outcome != client.AuditRefused || !strings.Contains(page.Entries[0].Error, cause) {
			t.Errorf("entries=%+v, expected a refusal with %q", page.Entries, cause)
		}
	}
	requireAudit(newOperatorRequest(releaseAddress, false), "no select command")
	requireAudit(newActivation(asdu.SingleCommand{IOA: releaseAddress, Value: true, Time: asdu.At(time.Now().Add(-time.Minute))}), "time tag")
	requireAudit(newActivation(asdu.SetpointFloat{IOA: orderAddress, Value: fieldbustest.MaxKilowatts + 1, Select: true}), "max_setpoint_kw")
	f.requireReplies(newOperatorRequest(releaseAddress, true), confirmed)
	f.controller.UpdateConfiguration(func(configuration *backend.Configuration) {
		configuration.Content.Cluster.CommandSites = []model.NodeID{3}
	})
	requireAudit(newOperatorRequest(releaseAddress, false), "command_sites")
	requireAudit(newOperatorRequest(orderAddress, true), "command_sites")
	testutil.RequireEqual(t, "commands", f.controller.ListCommands(), nil)
}

func TestDeactivationOfAnotherObjectIsRefused(t *testing.T) {
	f := newOperatorFixture(t)
	f.requireReplies(newOperatorRequest(releaseAddress, true), confirmed)
	f.requireReplies(newOperatorRequest(releaseAbsentAddress, true).Reply(asdu.CauseDeactivation, false), "9 negative")
}

// signalingLog signals found when an entry contains keyword. Its text may be read once the writers have ended.
type signalingLog struct {
	strings.Builder
	keyword string
	found   chan struct{}
}

func (l *signalingLog) Write(entry []byte) (int, error) {
	if strings.Contains(string(entry), l.keyword) && len(l.found) == 0 {
		l.found <- struct{}{}
	}
	return l.Builder.Write(entry)
}

func TestHealthChecksOfTheTLSPortHideNoRefusedCertificate(t *testing.T) {
	log := signalingLog{keyword: "refused_credential", found: make(chan struct{}, 1)}
	options, authority := newTLSOptions(t)
	options.Logger = slog.New(slog.NewTextHandler(&log, nil))
	server, _ := startServer(t, options)
	for range 6 {
		check := fieldbustest.DialFrom(t, "127.0.0.1", server.GetAddress())
		testutil.RequireNoError(t, check.(*net.TCPConn).CloseWrite())
		fieldbustest.RequireDisconnected(t, check)
	}
	answersTestFrame(dialTLS(t, server, authority, issueCertificate(t, authority, "laptop", time.Hour), tls.VersionTLS13))
	// The client gets the alert before the server's handshake returns, and Close would replace its error.
	select {
	case <-log.found:
	case <-time.After(10 * time.Second):
	}
	server.Close()
	if strings.Count(log.String(), "refused_credential") != 1 || !strings.Contains(log.String(), "laptop") {
		t.Errorf("log=%s, expected only the refusal of the certificate", &log)
	}
}

func TestTLSRenegotiationIsLogged(t *testing.T) {
	testutil.RequireProbeSuccess(t, "openssl", "version")
	log := signalingLog{keyword: "renegotiating", found: make(chan struct{}, 1)}
	options, _ := newTLSOptions(t)
	options.Logger, options.TLS.Masters = slog.New(slog.NewTextHandler(&log, nil)), []string{"station"}
	server, _ := startServer(t, options)
	master := exec.CommandContext(t.Context(), "openssl", "s_client", "-tls1_2", "-connect", server.GetAddress().String(),
		"-cert", options.TLS.CertificateFile, "-key", options.TLS.KeyFile)
	master.Stdin = strings.NewReader("R\n")
	output, _ := master.CombinedOutput() // The refusal makes it fail.
	select {
	case <-log.found:
	case <-time.After(10 * time.Second):
		t.Errorf("no log entry names the renegotiation; openssl printed %s", output)
	}
}
