package api

import (
	"errors"
	"fmt"
	"testing"
	"time"

	"github.com/mistral-grid/gridpact/client"
	"github.com/mistral-grid/gridpact/internal/backend"
	"github.com/mistral-grid/gridpact/internal/backend/auditlog"
	"github.com/mistral-grid/gridpact/internal/backend/backendtest"
	"github.com/mistral-grid/gridpact/internal/protocol/model"
	"github.com/mistral-grid/gridpact/internal/testutil"
)

func TestCommandsReachBackend(t *testing.T) {
	f := startFixture(t, newOptions())
	for _, request := range [][4]string{
		{"POST", "/v1/release", "", ""},
		{"PUT", "/v1/order", `{"setpoint_kw": 60000}`, ""},
		{"PUT", "/v1/order", `{"setpoint_kw": 0, "slot_count": 8}`, ""},
		{"PUT", "/v1/blocked/C", "", `, "controller": {"id": 2, "name": "C"}`},
		{"DELETE", "/v1/blocked/0", "{}", `, "controller": {"id": 0, "name": "A"}`},
	} {
		f.assertJSON(f.sendRequest(request[0], request[1], request[2]), `{"slot": 7200000001`+request[3]+`}`)
	}
	testutil.RequireEqual(t, "commands", f.backend.ListCommands(), []model.Command{
		{Kind: model.CommandRelease, Source: localSource},
		{Kind: model.CommandOrder, Source: localSource, Kilowatts: 60_000},
		{Kind: model.CommandOrder, Source: localSource, SlotCount: 8},
		{Kind: model.CommandBlock, Source: localSource, Target: 2},
		{Kind: model.CommandUnblock, Source: localSource},
	})
}

func TestInvalidCommandIsRefused(t *testing.T) {
	f := startFixture(t, newOptions())
	for body, substring := range errorsByInvalidBody {
		f.assertError(f.sendRequest("PUT", "/v1/order", body), 400, substring)
	}
	// A client that believes it can limit a release must not release everything.
	f.assertError(f.sendRequest("POST", "/v1/release", `{"controller": 2}`), 400, `"controller" is unknown`)
	f.assertError(f.sendRequest("POST", "/v1/release?controller=2", ""), 400, "query")
	f.assertError(f.sendRequest("PUT", "/v1/order?slot_count=4", `{"setpoint_kw": 1}`), 400, "query")
	f.assertError(f.sendRequest("PUT", "/v1/blocked/2", `{"slot_count": 2}`), 400, "unknown")
	f.assertError(f.sendRequest("GET", "/v1/release", ""), 405, "POST")
	f.assertError(f.sendRequest("POST", "/v1/release", "", "Sec-Fetch-Site: cross-site"), 403, "cross-origin")
	for _, selector := range []string{"4", "65536", "-1", "01", "c", "id:C", "name:2", "name:"} {
		f.assertError(f.sendRequest("PUT", "/v1/blocked/"+selector, ""), 400, "0 to 3")
	}
	testutil.RequireEqual(t, "command count", len(f.backend.ListCommands()), 0)
}

func TestCommandCarriesSlotOfItsClient(t *testing.T) {
	f := startFixture(t, newOptions())
	f.assertJSON(f.sendRequest("GET", "/v1/status?only=slot", ""), `{"slot": 7200000000}`)
	f.assertError(f.sendRequest("GET", "/v1/status?only=id", ""), 400, "expected slot")
	for _, value := range []string{"", "0", "-1", "now", "7200000002"} {
		f.assertError(f.sendRequest("POST", "/v1/release", "", client.CommandSlotHeader+": "+value), 400, "1 to 7200000001")
	}
	f.assertJSON(f.sendRequest("POST", "/v1/release", "", client.CommandSlotHeader+": 7199999000"), `{"slot": 7200000001}`)
	f.backend.UpdateState(func(state *backendtest.State) { testutil.RequireEqual(t, "slot", state.LastCommandSlot, 7_199_999_000) })
}

func TestControllerSelector(t *testing.T) {
	f := startFixture(t, newOptions())
	f.backend.UpdateConfiguration(func(configuration *backend.Configuration) {
		configuration.Names = []string{"3", "1", "Rhône 132/33 kV?", ".."}
	})
	for selector, expected := range map[string]int{"name:3": 0, "id:3": 3, "1": 1, "Rhône 132/33 kV?": 2, "name:..": 3} {
		if result, err := f.client.BlockProposer(t.Context(), selector); err != nil || result.Controller.ID != expected {
			t.Errorf("selector=%q: controller=%v error=%v, expected ID %d", selector, result.Controller, err, expected)
		}
	}
	f.assertError(f.sendRequest("PUT", "/v1/blocked/3", ""), 400, "fits the controllers [0 3]")
}

func TestNameOfAReplacedSiteSelectsTheMember(t *testing.T) {
	f := startFixture(t, newOptions())
	f.backend.UpdateConfiguration(func(configuration *backend.Configuration) {
		configuration.Names, configuration.Cluster.Removed = []string{"north", "east", "south", "north"}, []model.NodeID{0}
	})
	for selector, expected := range map[string]int{"north": 3, "name:north": 3, "0": 0} {
		result, err := f.client.BlockProposer(t.Context(), selector)
		testutil.RequireNoError(t, err)
		testutil.RequireEqual(t, "controller of "+selector, result.Controller.ID, expected)
	}
}

func TestBackendErrorsHaveStatusAndCause(t *testing.T) {
	f := startFixture(t, newOptions())
	for cause, statusCode := range map[error]int{
		model.ErrRefused: 409, model.ErrCommandExpired: 409, model.ErrCommandSuperseded: 409,
		model.ErrUndeliverable: 503, backend.ErrOutcomeUnknown: 504, backend.ErrOrderNotApplied: 504,
	} {
		f.backend.UpdateState(func(state *backendtest.State) { state.RequestError = fmt.Errorf("%w: detail", cause) })
		f.assertError(f.sendRequest("PUT", "/v1/proposal", `{"setpoint_kw": 1}`), statusCode, cause.Error()+": detail")
		_, err := f.client.ReleaseHolds(t.Context())
		if !client.HasStatusCode(err, statusCode) || errors.Is(err, client.ErrOutcomeUnknown) != (statusCode == 504) {
			t.Errorf("error=%v, expected status %d, and an unknown outcome only with 504", err, statusCode)
		}
	}
}

func TestLostReplyMeansUnknownOutcome(t *testing.T) {
	f, observed := startObservedFixture(t)
	go func() {
		for observed.blockedCount.Load() == 0 {
			time.Sleep(time.Millisecond)
		}
		_ = f.server.Close()
	}()
	if _, err := f.client.ReleaseHolds(t.Context()); !errors.Is(err, client.ErrOutcomeUnknown) {
		t.Errorf("error=%v, expected an unknown outcome", err)
	}
	if _, err := f.client.ReleaseHolds(t.Context()); err == nil || errors.Is(err, client.ErrOutcomeUnknown) {
		t.Errorf("error=%v, expected a refused connection with a known outcome", err)
	}
}

func TestAuditQuery(t *testing.T) {
	f := startFixture(t, newOptions())
	f.assertJSON(f.sendRequest("GET", "/v1/audit", ""), `{"entries": [], "damaged_line_count": 0}`)
	log, at := f.backend.GetAuditLog(), currentSlot.GetStart()
	log.RecordSubmission(at, auditlog.Command{Command: model.Command{Kind: model.CommandRelease, Source: localSource}}, nil)
	log.RecordProposal(at, model.ProposalRequest{Source: model.Source{Interface: model.InterfaceIEC104, Name: "192.0.2.7"}, Kilowatts: 5, SlotCount: 20, HoldsUntilLowered: true}, currentSlot+1, nil)
	f.assertJSON(f.sendRequest("GET", "/v1/audit?last=1", ""), `{"damaged_line_count": 0, "entries": [{"sequence": 2, "time": "2027-01-15T08:00:00Z", "interface": "iec104",
		"source": "192.0.2.7", "action": "propose", "outcome": "accepted", "setpoint_kw": 5, "slot_count": 20, "holds_until_lowered": true, "slot": 7200000001}]}`)
	for _, query := range []string{"before=2", "commands=true"} {
		f.assertJSON(f.sendRequest("GET", "/v1/audit?"+query, ""), `{"damaged_line_count": 0, "entries": [
			{"sequence": 1, "time": "2027-01-15T08:00:00Z", "interface": "http", "source": "local", "action": "release", "outcome": "accepted"}]}`)
	}
	for query, substring := range map[string]string{"last=0": "1 to 1000", "last=1001": "1 to 1000", "before=-1": "before=-1", "commands=2": "commands=", "after=1": `"after" is unknown`} {
		f.assertError(f.sendRequest("GET", "/v1/audit?"+query, ""), 400, substring)
	}
}
