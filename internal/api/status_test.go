package api

import (
	"encoding/json"
	"errors"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/mistral-grid/gridpact/client"
	"github.com/mistral-grid/gridpact/internal/api/apitest"
	"github.com/mistral-grid/gridpact/internal/api/dashboard"
	"github.com/mistral-grid/gridpact/internal/protocol/model"
)

func fenceController(state *apitest.State) {
	state.Status.Live, state.Status.Reason, state.Status.VotingProblem = false, "no lease", "disk full"
	state.Status.Unlisted, state.Status.Weak = []model.NodeID{3}, []model.NodeID{0}
	state.Status.Coordinators = []model.NodeID{3}
	state.Status.PeerProblems = []model.PeerProblem{{ID: 3, Reason: "silent"}, {ID: 900, Reason: "other key"}}
}

func TestStatusAndHealth(t *testing.T) {
	f := startFixture(t, newOptions())
	const commonFields = `"id": 1, "name": "B", "slot": 7200000000, "clock_verified": true, "clock_offset_ms": 0, "newest_decided_slot": 7199999999,
		"counters": {"sent_datagrams": 0, "sent_bytes": 0, "received_datagrams": 0, "malformed_datagrams": 0, "forged_datagrams": 0,
		"replayed_datagrams": 0, "throttled_datagrams": 0}}`
	f.backend.UpdateState(func(state *apitest.State) {
		state.Status.Roles = []model.Role{model.RoleRelay}
		state.Status.Output = model.Actuation{Slot: currentSlot - 1, Kilowatts: 7, KnownDepth: 1, Valid: true, ValidUntil: (currentSlot + 1).GetStart()}
	})
	f.assertJSON(f.sendRequest("GET", "/healthz", ""), `{"live": true}`)
	f.assertJSON(f.sendRequest("GET", "/v1/status", ""), `{"live": true, "reason": "", "voting_problem": "", "roles": ["relay"], "unlisted": [], "weak": [], "peer_problems": [],
		"output": {"slot": 7199999999, "setpoint_kw": 7, "known_depth": 1, "valid": true, "valid_until": "2027-01-15T08:00:00.25Z"},`+commonFields)

	f = startFixture(t, newOptions())
	f.backend.UpdateState(fenceController)
	f.assertError(f.sendRequest("GET", "/healthz", ""), 503, "no lease")
	f.assertJSON(f.sendRequest("GET", "/v1/status", ""), `{"live": false, "reason": "no lease", "voting_problem": "disk full", "roles": [], "unlisted": [3], "weak": [0],
		"peer_problems": [{"id": 3, "name": "D", "reason": "silent"}, {"id": 900, "reason": "other key"}],
		"output": {"slot": 0, "setpoint_kw": null, "known_depth": 0, "valid": false, "valid_until": null},`+commonFields)
}

func TestErrorsAreJSON(t *testing.T) {
	f := startFixture(t, newOptions())
	for _, path := range []string{"/v1", "/v1/slots/", "/v1/slots/1/2", "/v2/status", "/dashboard/faults"} {
		f.assertError(f.sendRequest("GET", path, ""), 404, path)
	}
	f.assertError(f.sendRequest("POST", "/v1/proposal", `{"setpoint_kw": 1}`), 405, "DELETE, PUT")
	f.assertError(f.sendRequest("PUT", "/v1/status", ""), 405, "GET")
	f.backend.UpdateState(func(state *apitest.State) { state.Error = errors.New("stopping") })
	for _, path := range []string{"/v1/status", "/v1/cluster", "/v1/slots/7200000000", "/v1/slots?last=1", "/healthz"} {
		f.assertError(f.sendRequest("GET", path, ""), 503, "stopping")
	}
	f.assertError(f.sendRequest("PUT", "/v1/proposal", `{"setpoint_kw": 1}`), 503, "stopping")
}

func TestClusterView(t *testing.T) {
	f := startFixture(t, newOptions())
	f.backend.UpdateState(fenceController)
	cluster, err := f.client.GetCluster(t.Context())
	if err != nil || len(cluster.Controllers) != 4 || cluster.Bounds.GossipCalls != 6 || cluster.Bounds.GossipDatagrams != 9 {
		t.Fatalf("cluster=%+v error=%v, expected 4 controllers and bounds of 6 calls and 9 datagrams", cluster, err)
	}
	if last := cluster.Controllers[3]; last.Name != "D" || last.Zone != "south" || last.State != client.ControllerUnlisted || last.Problem != "silent" {
		t.Errorf("controller 3=%+v, expected D in south, unlisted and silent", last)
	}
	// Controller 3 was unlisted only by the decision that it coordinated.
	for id, controller := range cluster.Controllers {
		if slices.Contains(controller.Roles, "coordinator") != (id == 3) {
			t.Errorf("controller %d has roles=%v, expected only controller 3 to be a coordinator", id, controller.Roles)
		}
	}
}

func TestDashboardShowsOwnView(t *testing.T) {
	f := startFixture(t, newOptions())
	f.backend.UpdateState(fenceController)
	f.backend.AddRecord(model.SlotRecord{Slot: currentSlot - 2, Decision: apitest.NewDecision(9)})
	f.publishEvents(model.Event{Kind: model.EventDecided, Slot: currentSlot - 2, Hops: 3, At: (currentSlot - 2).GetStart() + 90*time.Millisecond})
	if page := f.sendRequest("GET", "/", ""); page.statusCode != 200 || !strings.HasPrefix(page.header.Get("Content-Type"), "text/html") {
		t.Errorf("status=%d header=%v, expected an HTML page", page.statusCode, page.header)
	}
	var snapshot dashboard.Snapshot
	body := f.sendRequest("GET", "/dashboard/snapshot", "").body
	if err := json.Unmarshal([]byte(body), &snapshot); err != nil || len(snapshot.Slots) != 2 || *snapshot.Slots[0].DecisionMs != 90 ||
		snapshot.Slots[1].State != "pending" || len(snapshot.Alerts) != 2 || snapshot.Controllers[0].State != dashboard.StateWeak || snapshot.Controllers[1].State != dashboard.StateFenced {
		t.Errorf("snapshot=%s, expected a slot decided at 90 ms, a pending slot, 2 alerts, and controllers 0 weak and 1 fenced", body)
	}
}
