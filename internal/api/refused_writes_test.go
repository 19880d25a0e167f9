package api

import (
	"context"
	"log/slog"
	"net/http"
	"os"
	"path/filepath"
	"strings"
	"sync/atomic"
	"testing"

	"github.com/mistral-grid/gridpact/client"
	"github.com/mistral-grid/gridpact/internal/api/tokens"
	"github.com/mistral-grid/gridpact/internal/backend"
	"github.com/mistral-grid/gridpact/internal/backend/backendtest"
	"github.com/mistral-grid/gridpact/internal/protocol/model"
	"github.com/mistral-grid/gridpact/internal/testutil"
)

func TestEachRefusedWriteIsASecurityEventAndChangesNothing(t *testing.T) {
	for target, role := range map[string]tokens.Role{
		"PUT /v1/proposal": tokens.RolePropose, "DELETE /v1/proposal": tokens.RolePropose, "PUT /v1/feeders/First": tokens.RolePropose,
		"POST /v1/release": tokens.RoleAdmin, "POST /v1/release/absent": tokens.RoleAdmin, "POST /v1/resume": tokens.RoleAdmin,
		"PUT /v1/order": tokens.RoleAdmin, "POST /v1/order/test": tokens.RoleAdmin, "PUT /v1/configuration": tokens.RoleAdmin,
		"PUT /v1/blocked/1": tokens.RoleAdmin, "DELETE /v1/blocked/1": tokens.RoleAdmin,
		"PUT /v1/maintenance": tokens.RoleAdmin, "DELETE /v1/maintenance": tokens.RoleAdmin,
		"PUT /v1/inhibit": tokens.RoleAdmin, "DELETE /v1/inhibit": tokens.RoleAdmin,
		"PUT /v1/feeders/First/inhibit": tokens.RoleAdmin, "DELETE /v1/feeders/First/inhibit": tokens.RoleAdmin,
	} {
		t.Run(target, func(t *testing.T) {
			logFile, err := os.Create(filepath.Join(t.TempDir(), "log"))
			testutil.RequireNoError(t, err)
			defer logFile.Close()
			options := newOptions()
			options.TokenFile = logFile.Name() + ".token"
			options.Logger = slog.New(slog.NewTextHandler(logFile, &slog.HandlerOptions{Level: slog.LevelError}))
			writeTokens(t, options.TokenFile, "read read", "propose propose", "admin admin")
			f := startFixture(t, options)
			site := f.backend.SetFeeders(model.FeederTable{{Priority: 1, NominalKilowatts: 1000}}, []string{"First"})
			method, path, _ := strings.Cut(target, " ")
			for index, name := range []string{"read", "propose", "admin", "unknown"} {
				expectedStatus, expectedKind := http.StatusBadRequest, "refused_write"
				if name == "unknown" {
					expectedStatus, expectedKind = http.StatusUnauthorized, "refused_credential"
				} else if tokens.Role(index) < role {
					expectedStatus, expectedKind = http.StatusForbidden, "refused_credential"
				}
				actual := f.sendRequest(method, path, `{"unknown_key": 1}`, getAuthorization(name))
				testutil.RequireEqual(t, "status for "+name, actual.statusCode, expectedStatus)
				log, _ := os.ReadFile(logFile.Name())
				if lines := strings.Split(string(log), "\n"); len(lines) != index+2 || !strings.Contains(lines[index], "security_event="+expectedKind) {
					t.Fatalf("log=%s, expected a further event %s for %s", log, expectedKind, name)
				}
			}
			testutil.RequireEqual(t, "write count", len(f.backend.ListProposals())+len(f.backend.ListCommands())+len(site.ListInhibitSources()), 0)
		})
	}
}

func TestRefusedChangeOfTheConfigurationIsAudited(t *testing.T) {
	for name, test := range map[string]struct {
		commandSites        []model.NodeID
		isDryRun, isAudited bool
	}{
		"change": {nil, false, true}, "dry run": {nil, true, false}, "dry run outside command_sites": {[]model.NodeID{3}, true, true},
	} {
		f := startFixture(t, newOptions())
		f.backend.UpdateConfiguration(func(configuration *backend.Configuration) { configuration.Cluster.CommandSites = test.commandSites })
		shown, err := f.client.GetConfiguration(t.Context(), 0)
		testutil.RequireNoError(t, err)
		edited := strings.Replace(shown.ClusterFile, "cluster_id: ", "cluster_id: other-", 1)
		_, err = f.client.ApplyConfiguration(t.Context(), client.ConfigurationRequest{ClusterFile: edited, IsDryRun: test.isDryRun})
		requireReplyError(t, err, http.StatusConflict, "another cluster")
		page, _ := f.backend.GetAuditLog().ListEntries(client.AuditQuery{Count: 2})
		isAudited := len(page.Entries) == 1 && page.Entries[0].Action == client.AuditConfigure && page.Entries[0].Outcome == client.AuditRefused
		testutil.RequireEqual(t, name+": is audited", isAudited, test.isAudited)
	}
}

// statusHookBackend calls beforeStatus at each GetStatus.
type statusHookBackend struct {
	*backendtest.Backend
	beforeStatus func()
}

func (b *statusHookBackend) GetStatus(ctx context.Context) (model.Status, error) {
	b.beforeStatus()
	return b.Backend.GetStatus(ctx)
}

func TestTokenThatIsRemovedWhileItsCommandWaitsChangesNothing(t *testing.T) {
	options, fake := newOptions(), backendtest.NewBackend()
	options.TokenFile = filepath.Join(t.TempDir(), "api.token")
	writeTokens(t, options.TokenFile, "alice admin")
	var server atomic.Pointer[Server]
	f := startFixtureWithBackend(t, options, fake, &statusHookBackend{fake, func() { _ = server.Load().Reload() }})
	server.Store(f.server)
	writeTokens(t, options.TokenFile, "bob admin")
	f.assertError(f.sendRequest("POST", "/v1/release", "", getAuthorization("alice")), http.StatusUnauthorized, "token")
	testutil.RequireEqual(t, "commands", fake.ListCommands(), nil)
}
