package api

import (
	"io"
	"net/http"
	"os"
	"path/filepath"
	"strings"
	"testing"
	"time"

	"github.com/mistral-grid/gridpact/client"
	"github.com/mistral-grid/gridpact/internal/backend/backendtest"
	"github.com/mistral-grid/gridpact/internal/protocol/model"
	"github.com/mistral-grid/gridpact/internal/protocol/setpoint/allocation"
	"github.com/mistral-grid/gridpact/internal/testutil"
)

func (f *fixture) requireFeederCommands(expected ...client.FeederCommand) client.FeederList {
	f.Helper()
	list, err := f.client.ListFeeders(f.Context())
	testutil.RequireNoError(f, err)
	var commands []client.FeederCommand
	for _, feeder := range list.Feeders {
		commands = append(commands, feeder.Command)
	}
	testutil.RequireEqual(f, "commands", commands, expected)
	return list
}

func TestSiteWithoutFeedersHasNoFeederResource(t *testing.T) {
	f := startFixture(t, newOptions())
	for path, method := range map[string]string{
		"/v1/feeders": http.MethodGet, "/v1/feeders/F1": http.MethodPut, "/v1/inhibit": http.MethodPut,
	} {
		f.assertError(f.sendRequest(method, path, ""), http.StatusNotFound, "no feeders")
	}
}

func TestFeederReadingsDetermineTheCommands(t *testing.T) {
	f := startFixture(t, newOptions())
	site := f.backend.SetExampleFeeders()
	f.requireFeederCommands("none", "none", "none")
	site.ApplyWindow(0, 0)
	f.assertJSON(f.sendRequest(http.MethodPut, "/v1/feeders/Mill%20Road", `{"measured_kw": 7399.6, "breaker": "closed"}`), "{}")
	f.assertJSON(f.sendRequest(http.MethodPut, "/v1/feeders/Mill%20Road", `{"breaker": "closed"}`), "{}")
	f.assertJSON(f.sendRequest(http.MethodPut, "/v1/feeders/Hospital", `{"measured_kw": 1}`), "{}")
	f.assertJSON(f.sendRequest(http.MethodPut, "/v1/feeders/Hospital", `{"measured_kw": null}`), "{}")
	exporting := client.FeederReading{MeasuredKilowatts: new(int64(-300))}
	testutil.RequireNoError(t, f.client.SendFeederReading(t.Context(), "T1/F2 50%", exporting))
	site.ApplyWindow(0, 2)
	testutil.RequireNoError(t, f.client.SendFeederReading(t.Context(), "Mill Road", client.FeederReading{Breaker: "open"}))
	testutil.RequireEqual(t, "off kW", site.ApplyWindow(0, 2).OffKilowatts, 7400)
	f.assertJSON(f.sendRequest(http.MethodGet, "/v1/feeders", ""), `{"inhibited": false, "feeders": [
		{"name": "Mill Road", "point": 0, "nominal_kw": 8000, "priority": 1, "state": "off", "command": "open", "inhibited": false,
			"measured_kw": 7400, "breaker": "open"},
		{"name": "T1/F2 50%", "point": 1, "nominal_kw": 5000, "priority": 2, "state": "skipped", "command": "close", "inhibited": false,
			"measured_kw": -300},
		{"name": "Hospital", "point": 21, "nominal_kw": 1200, "priority": null, "state": "closed", "command": "none", "inhibited": false}]}`)
	site.ApplyWindow(allocation.ReadingTimeout, 2)
	list := f.requireFeederCommands("open", "close", "none")
	testutil.RequireEqual(t, "stale reading", list.Feeders[0].FeederReading, client.FeederReading{})
}

func TestInvalidFeederReadingChangesNothing(t *testing.T) {
	f := startFixture(t, newOptions())
	f.backend.SetExampleFeeders()
	for body, cause := range map[string]string{
		`{}`: "no key", `{"measured_kw": 1, "breaker": "close"}`: `expected one of ["open" "closed"]`,
		`{"breaker": ""}`: "breaker=", `{"breaker": 1}`: "breaker=1", `{"breaker": null}`: "breaker=null",
		`{"measured_kw": "7"}`: `measured_kw="7"`, `{"measured_kw": -20000001}`: "from -20000000", `{"kw": 1}`: "unknown",
	} {
		f.assertError(f.sendRequest(http.MethodPut, "/v1/feeders/Hospital", body), http.StatusBadRequest, cause)
	}
	f.assertError(f.sendRequest(http.MethodPut, "/v1/feeders/F9", `{"measured_kw": 1}`), http.StatusNotFound, `feeder="F9"`)
	list := f.requireFeederCommands("none", "none", "none")
	testutil.RequireEqual(t, "reading", list.Feeders[2].FeederReading, client.FeederReading{})
}

func TestInhibitsOfSiteAndFeederAreIndependent(t *testing.T) {
	f := startFixture(t, newOptions())
	site := f.backend.SetExampleFeeders()
	site.ApplyWindow(0, 0)
	testutil.RequireNoError(t, f.client.SetFeederInhibit(t.Context(), "T1/F2 50%", true))
	testutil.RequireNoError(t, f.client.SetSiteInhibit(t.Context(), true))
	testutil.RequireEqual(t, "site inhibit", f.requireFeederCommands("none", "none", "none").IsInhibited, true)
	testutil.RequireNoError(t, f.client.SetSiteInhibit(t.Context(), false))
	site.ApplyWindow(0, 2)
	testutil.RequireEqual(t, "feeder inhibit", f.requireFeederCommands("open", "none", "none").Feeders[1].IsInhibited, true)
	testutil.RequireEqual(t, "sources", site.ListInhibitSources(), []model.Source{localSource, localSource, localSource})
}

func TestFeederWritesNeedTheirRoles(t *testing.T) {
	options := newOptions()
	options.TokenFile = filepath.Join(t.TempDir(), "tokens")
	reader, proposer := strings.Repeat("r", 32), strings.Repeat("p", 32)
	testutil.RequireNoError(t, os.WriteFile(options.TokenFile, []byte("display read "+reader+"\nrtu propose "+proposer+"\n"), 0o600))
	f := startFixture(t, options)
	f.backend.SetExampleFeeders()
	const bearer, reading = "Authorization: Bearer ", `{"measured_kw": 1}`
	f.assertError(f.sendRequest(http.MethodPut, "/v1/feeders/Hospital", reading, bearer+reader), http.StatusForbidden, "role propose")
	f.assertJSON(f.sendRequest(http.MethodPut, "/v1/feeders/Hospital", reading, bearer+proposer), "{}")
	for _, path := range []string{"/v1/inhibit", "/v1/feeders/Hospital/inhibit"} {
		f.assertError(f.sendRequest(http.MethodDelete, path, "", bearer+proposer), http.StatusForbidden, "role admin")
	}
}

func TestBalanceWithFeedersHasOnlyTheMeasuredStrandedLoad(t *testing.T) {
	f := startFixture(t, newOptions())
	f.backend.UpdateState(func(state *backendtest.State) {
		state.Status.AbsentSites = []model.AbsentSite{{ID: 3, IsKnown: true, MinKilowatts: 42_000, MaxKilowatts: 42_000}}
		state.Status.Feeders = model.FeederTotals{FeederCount: 3, Slot: 1, StrandedKilowatts: 5000}
	})
	status, err := f.client.GetStatus(t.Context())
	testutil.RequireNoError(t, err)
	expected := client.Balance{Deviation: client.Deviation{StrandedKilowatts: 5000}, Sites: []client.AbsentSite{}}
	expected.Feeders = &client.FeederBalance{} // The totals of slot 1 are outdated.
	testutil.RequireEqual(t, "balance", status.Balance, expected)
}

func TestDelayedEndOfAnInhibitDoesNotReplaceALaterInhibit(t *testing.T) {
	f := startFixture(t, newOptions())
	f.backend.SetExampleFeeders()
	abandoned := f.openConnection(2, "")
	testutil.RequireEqual(t, "status", f.readStatusCode(f.openConnection(2, formatRawRequest("PUT /v1/inhibit", ""))), http.StatusOK)
	_, err := io.WriteString(abandoned, formatRawRequest("DELETE /v1/inhibit", ""))
	testutil.RequireNoError(t, err)
	if status := f.readStatusCode(abandoned); status != http.StatusTemporaryRedirect && status != http.StatusConflict {
		t.Errorf("status=%d, expected 307 or 409", status)
	}
	testutil.RequireEqual(t, "site inhibit", f.requireFeederCommands("none", "none", "none").IsInhibited, true)
}

func TestInhibitOnAnIdlePooledConnectionNeedsNoRedirect(t *testing.T) {
	f := startFixture(t, newOptions())
	f.backend.SetExampleFeeders()
	idle := f.openConnection(2, "")
	testutil.RequireEqual(t, "status", f.readStatusCode(f.openConnection(2, formatRawRequest("DELETE /v1/inhibit", ""))), http.StatusOK)
	time.Sleep(model.SlotDuration)
	_, err := io.WriteString(idle, formatRawRequest("PUT /v1/inhibit", ""))
	testutil.RequireNoError(t, err)
	testutil.RequireEqual(t, "status", f.readStatusCode(idle), http.StatusOK)
	testutil.RequireEqual(t, "site inhibit", f.requireFeederCommands("none", "none", "none").IsInhibited, true)
}

func TestOnlyTheListOfFeedersCountsAsARead(t *testing.T) {
	f := startFixture(t, newOptions())
	site := f.backend.SetExampleFeeders()
	f.assertJSON(f.sendRequest(http.MethodPut, "/v1/feeders/Hospital", `{"measured_kw": 1}`), "{}")
	f.requireFeederCommands("none", "none", "none")
	testutil.RequireEqual(t, "reads", site.ListCommandReads(), []model.FeederCommandRead{{Point: 0}, {Point: 1}, {Point: 21}})
}

func TestListOfFeedersForADisplayCountsAsNoRead(t *testing.T) {
	f := startFixture(t, newOptions())
	site := f.backend.SetExampleFeeders()
	list, err := f.client.ViewFeeders(t.Context())
	testutil.RequireNoError(t, err)
	testutil.RequireEqual(t, "feeder count", len(list.Feeders), 3)
	testutil.RequireEqual(t, "read count", len(site.ListCommandReads()), 0)
}
