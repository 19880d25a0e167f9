package main

import (
	"encoding/json"
	"fmt"
	"net"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/mistral-grid/gridpact/client"
	"github.com/mistral-grid/gridpact/internal/api"
	"github.com/mistral-grid/gridpact/internal/api/apitest"
	"github.com/mistral-grid/gridpact/internal/backend"
	"github.com/mistral-grid/gridpact/internal/backend/backendtest"
	"github.com/mistral-grid/gridpact/internal/config"
	"github.com/mistral-grid/gridpact/internal/protocol/model"
	"github.com/mistral-grid/gridpact/internal/testutil"
)

var localSource = model.Source{Interface: model.InterfaceHTTP, Name: "local"}

// fakeController is a real API server in front of a fake backend.
type fakeController struct {
	*backendtest.Backend
	server  *api.Server
	address string
}

func startFakeController(t *testing.T, credentials apitest.Credentials) fakeController {
	t.Helper()
	controller := backendtest.NewBackend()
	controller.UpdateConfiguration(func(configuration *backend.Configuration) {
		configuration.Cluster, configuration.Names = model.NewCluster(3, 1, 1), []string{"A", "B\x1b[2J", "=1+1\n"}
	})
	server, err := api.Start(api.Options{
		Address:            "127.0.0.1:0",
		TLSCertificateFile: credentials.CertificateFile, TLSKeyFile: credentials.KeyFile, TokenFile: credentials.TokenFile,
	}, controller)
	if err != nil {
		t.Fatal(err)
	}
	t.Cleanup(func() { server.Close() })
	return fakeController{controller, server, "--address " + server.GetAddress().String()}
}

func TestProposeCommand(t *testing.T) {
	controller := startFakeController(t, apitest.Credentials{})
	runCommand(t, "propose 120000 --slot-count 40 "+controller.address, 0, "120000 kW for slots 7200000001 to 7200000040")
	runCommand(t, "propose --withdraw --json "+controller.address, 0, `{"last_slot":7200000000}`)
	for arguments, substring := range map[string]string{"": "either", "1 --withdraw": "either", "1,000": "integer", "100000001": "0 to 100000000", "1 --slot-count 0": "slot_count=0"} {
		runCommand(t, "propose "+arguments+" "+controller.address, exitUsage, substring)
	}
	if actual, expected := controller.ListProposals(), []model.ProposalRequest{{Source: localSource, Kilowatts: 120_000, SlotCount: 40}, {Source: localSource}}; !slices.Equal(actual, expected) {
		t.Errorf("proposals=%v, expected %v", actual, expected)
	}
}

func TestStatusCommandExplainsFencing(t *testing.T) {
	controller := startFakeController(t, apitest.Credentials{})
	controller.UpdateState(func(state *backendtest.State) {
		state.Status.Live, state.Status.Reason, state.Status.VotingProblem = false, "the clock is 1h ahead", "the disk is full"
		state.Status.Output = model.Actuation{Slot: 5, Kilowatts: 7}
		state.Status.PeerProblems = []model.PeerProblem{{ID: 0, Reason: "uses another key"}}
	})
	runCommand(t, "status "+controller.address, 0, `1 (B\x1b[2J)`, "fenced: the clock is 1h ahead", "the disk is full", "7 kW", "held and invalid", "0 (A): uses another key")
	runCommand(t, "status --json "+controller.address, 0, `"live":false`)
}

func TestWatchCommand(t *testing.T) {
	controller := startFakeController(t, apitest.Credentials{})
	at := backendtest.CurrentSlot.GetStart() + 90*time.Millisecond
	controller.Publish(model.Instant{}, []model.Event{
		{Kind: model.EventDecided, At: at, Slot: backendtest.CurrentSlot, Decision: backendtest.NewDecision(0)},
		{Kind: model.EventKnown, At: at, Slot: backendtest.CurrentSlot, Depth: 1, Excluded: []model.NodeID{2}},
	})
	runCommand(t, "watch --replay --count 2 "+controller.address, 0,
		"2027-01-15T08:00:00.090Z decided slot=7200000000 latency_ms=90.0 setpoint_kw=0 proposer=2 round=2\n", "depth=1 excluded=[2]\n")
	runCommand(t, "watch --after old --type known --count 2 --json "+controller.address, 0, `"type":"gap"`, `"type":"known"`)
	runCommand(t, "watch --type decide "+controller.address, exitUsage, "--type")
}

func TestSlotsCommand(t *testing.T) {
	controller := startFakeController(t, apitest.Credentials{})
	controller.AddRecord(model.SlotRecord{
		Slot: backendtest.CurrentSlot - 3, Decision: backendtest.NewDecision(7), KnownDepth: 2, Excluded: []model.NodeID{0, 1}, AppliedAt: (backendtest.CurrentSlot - 2).GetStart(),
		Counts: model.Counts{Datagrams: 20, Bytes: 1400, Calls: 12, Rounds: 2, Hops: 4, Complete: true}, DecidedAt: (backendtest.CurrentSlot - 3).GetStart() + 90*time.Millisecond,
	})
	controller.UpdateState(func(state *backendtest.State) {
		crashedAt := (backendtest.CurrentSlot - 2).GetStart()
		state.OutputSpans = []model.OutputSpan{
			{Until: crashedAt, State: model.RunStateRunning}, {From: crashedAt, Until: crashedAt + 300*time.Millisecond, State: model.RunStateCrashed, Kilowatts: 5},
		}
	})
	controller.AddRecord(model.SlotRecord{Slot: backendtest.CurrentSlot - 2, Decision: model.Decision{Round: 2}})
	const expectedCSV = `slot,start_time,state,setpoint_kw,proposer,proposer_name,round,known_depth,excluded,applied_at,datagrams,bytes,calls,rounds,hops,complete,uncounted,output_kw,decided_at,site_state,site_output_kw,site_armed,site_valid,site_shadow,site_time_unverified,missing_count,site_levels
7199999997,2027-01-15T07:59:59.250Z,decided,7,2,'=1+1\n,2,2,0 1,2027-01-15T07:59:59.500Z,20,1400,12,2,4,true,,7,2027-01-15T07:59:59.340Z,running,,false,false,false,false,,
7199999998,2027-01-15T07:59:59.500Z,refused,,,,2,0,,,,,,,,false,,,,crashed,,,,,false,,
7199999999,2027-01-15T07:59:59.750Z,pending,,,,,0,,,,,,,,false,,,,,,,,,,,
`
	for _, selection := range []string{"--last 3", "--from 7199999997", "--from 2027-01-15T08:59:59.3+01:00 --to 7199999999"} {
		if actual := runCommand(t, "slots --format csv "+selection+" "+controller.address, 0); actual != expectedCSV {
			t.Errorf("%s: CSV=%s, expected %s", selection, actual, expectedCSV)
		}
	}
	runCommand(t, "slots "+controller.address, 0, "SETPOINT_KW", `  =1+1\n  `)
	var slots []client.Slot
	if err := json.Unmarshal([]byte(runCommand(t, "slots --json --last 2500 "+controller.address, 0)), &slots); err != nil || len(slots) != 2500 || slots[2497].State != client.StateDecided {
		t.Errorf("slot count=%d error=%v, expected 2500 with a decision at index 2497", len(slots), err)
	}
	runCommand(t, "slots --from 7199999999 --to 9000000000 "+controller.address, 0, "exporting slots 7199999999 to 7200000000")
	runCommand(t, "slots --from 1 --to 2 "+controller.address, exitFailure, "past retention")
	for _, arguments := range []string{"--from=yesterday", "--last=0", "--format=xml", "--from=9 --to=8"} {
		runCommand(t, "slots "+arguments+" "+controller.address, exitUsage, strings.Split(arguments, "=")[0])
	}
}

func TestClientCommandCredentials(t *testing.T) {
	credentials := apitest.WriteCredentials(t)
	controller := startFakeController(t, credentials)
	runCommand(t, fmt.Sprintf("status %s --ca-file %s --token-file %s", controller.address, credentials.CertificateFile, credentials.TokenFile), 0, "live")
	runCommand(t, fmt.Sprintf("status %s --ca-file %s", controller.address, credentials.CertificateFile), exitFailure, "--token-file")
	runCommand(t, fmt.Sprintf("watch %s --token-file %s", controller.address, credentials.TokenFile), exitFailure, "certificate")

	clusterConfig, err := config.NewLoopback(model.NewCluster(3, 1, 1), controller.server.GetAddress().(*net.TCPAddr).Port-1)
	if err != nil {
		t.Fatal(err)
	}
	clusterConfig.API.TLSCertificateFile, clusterConfig.API.TLSKeyFile, clusterConfig.API.TokenFile = credentials.CertificateFile, credentials.KeyFile, credentials.TokenFile
	clusterConfig.ClusterID = controller.GetConfiguration().Content.ClusterID
	path, err := config.WriteDirectory(t.TempDir(), clusterConfig)
	if err != nil {
		t.Fatal(err)
	}
	runCommand(t, "status --id 1 --config "+path, 0, "live")
	runCommand(t, "status --id 3 --config "+path, exitUsage, "--id=3")
}

func TestCommandForAConfiguredControllerIsRefusedByAnother(t *testing.T) {
	controller := startFakeController(t, apitest.Credentials{})
	// The running controller has ID 1, and each file puts another controller at its address.
	for id, clusterID := range map[int]string{2: controller.GetConfiguration().Content.ClusterID, 1: "réseau"} {
		clusterConfig, err := config.NewLoopback(model.NewCluster(3, 1, 1), controller.server.GetAddress().(*net.TCPAddr).Port-id)
		testutil.RequireNoError(t, err)
		clusterConfig.ClusterID = clusterID
		path, err := config.WriteDirectory(t.TempDir(), clusterConfig)
		testutil.RequireNoError(t, err)
		for _, command := range []string{"propose --withdraw", "maintenance on", "slots", "audit"} {
			runCommand(t, fmt.Sprintf("%s --config %s --id %d", command, path, id), exitFailure, "this is controller 1")
		}
	}
	testutil.RequireEqual(t, "proposals", controller.ListProposals(), nil)
}

func TestEscapeForSpreadsheet(t *testing.T) {
	for name, expected := range map[string]string{
		"": "", "Łódź 132 kV": "Łódź 132 kV", "132kV North": "132kV North", "controller-1": "controller-1",
		"=A1": "'=A1", " +A1": "' +A1", "-A1": "'-A1", "@A1": "'@A1", "a;=A1": "a;'=A1", "\t=A1": `\t=A1`,
		"007": "'007", "1E5": "'1E5", "3/4": "'3/4", "a\u202eb": `a\u202eb`,
	} {
		if actual := escapeForSpreadsheet(name); actual != expected {
			t.Errorf("name=%q: cell=%q, expected %q", name, actual, expected)
		}
	}
}
