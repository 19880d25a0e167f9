package api

import (
	"errors"
	"slices"
	"strings"
	"testing"

	"github.com/mistral-grid/gridpact/client"
	"github.com/mistral-grid/gridpact/internal/backend/backendtest"
	"github.com/mistral-grid/gridpact/internal/protocol/model"
	"github.com/mistral-grid/gridpact/internal/testutil"
)

func fenceController(state *backendtest.State) {
	state.Status.Live, state.Status.Reason, state.Status.VotingProblem = false, "no lease", "disk full"
	state.Status.Unlisted, state.Status.Weak = []model.NodeID{3}, []model.NodeID{0}
	state.Status.Coordinators = []model.NodeID{3}
	state.Status.PeerProblems = []model.PeerProblem{{ID: 3, Reason: "silent"}, {ID: 900, Reason: "other key"}}
}

func TestStatusDuringEmergency(t *testing.T) {
	for isShadow, equipmentFields := range map[bool]string{false: `"setpoint_kw": 700, "share_kw": 140, "shadow": false`, true: `"setpoint_kw": 0, "share_kw": 0, "shadow": true`} {
		f := startFixture(t, newOptions())
		f.backend.SetEmergency(isShadow)
		const linkFields = `"delay_ms": 5, "jitter_ms": 2, "loss_percent": 0.1, "budget_per_slot": 128, "overhead_bytes": 0`
		f.assertJSON(f.sendRequest("GET", "/v1/status", ""), `{
			"id": 1, "name": "B", "slot": 7200000000, "epoch": 1, "live": true, "armed": true, "reason": "", "voting_problem": "", "roles": ["relay"],
			"configuration": {"stage": "stable", "fetching": false, "removed": false, "cluster_file": "current"},
			"committee": {"acceptors": 0, "absent": [], "substitutions": [], "acceptor_timeout_ms": 3600000, "replacing": false},
			"output": {"slot": 7199999998, `+equipmentFields+`, "intended_kw": 700, "intended_share_kw": 140, "known_depth": 1,
				"valid": true, "valid_until": "2027-01-15T08:00:00.25Z", "age_ms": 500, "changed_at": "2027-01-15T07:59:50Z"},
			"setpoint": {"setpoint_kw": 100, "proposer": {"id": 2, "name": "C"}},
			"holds": [{"setpoint_kw": 600, "owner": {"id": 0, "name": "A"}, "interface": "modbus", "last_slot": null}, {"setpoint_kw": 500, "owner": null, "last_slot": 7200000008}],
			"order": {"setpoint_kw": 700, "owner": {"id": 1, "name": "B"}, "interface": "http", "last_slot": 7200000004},
			"blocked": [{"id": 3, "name": "D"}], "restoring": true, "action_time_ms": 375, "action_delay_slots": 2, "stride_slots": 1,
			"shedding_state_unknown": false, "retained_kw": 0, "fall_pending": false, "absent_groups": [], "unserved_request": null,
			"bounds": [], "release_pending": false, "needs_command": false,
			"balance": {"shortfall_kw": 0, "untaken_kw": 0, "unconfirmed_kw": 0, "stranded_kw": 0, "sites": []},
			"counted_out_share_kw": `+map[bool]string{false: "350", true: "0"}[isShadow]+`,
			"link": {"declared": {"rate_kbit_s": 1000, `+linkFields+`}, "scheduled": {"rate_kbit_s": 256, `+linkFields+`},
				"measured": {"rate_kbit_s": 300, "round_trip_ms": 31, "loss_percent": 1.5}},
			"clock_verified": true, "clock_offset_ms": 0, "newest_decided_slot": 7199999999,
			"maintenance": "off", "in_maintenance": [], "version": {"build": "", "protocol_version": 1, "max_protocol_version": 0},
			"unlisted": [], "weak": [], "counted_out": [0, 3], "counted_out_load_kw": 5000, "peer_problems": [],
			"counters": {"sent_datagrams": 0, "sent_bytes": 0, "received_datagrams": 0, "received_bytes": 0, "malformed_datagrams": 0, "forged_datagrams": 0,
				"replayed_datagrams": 0, "throttled_datagrams": 0, "conflicting_decisions": 3},
			"host": {"problems": [{"kind": "clock_rate", "reason": "fast"}], "unsent_datagrams": 1, "unread_datagrams": 2, "duplicate_id_datagrams": 3, "clock_rate_ppm": 500},
			"usage": {"today": {"sent_bytes": 1, "received_bytes": 2}, "yesterday": {"sent_bytes": 3, "received_bytes": 4},
				"this_month": {"sent_bytes": 5, "received_bytes": 6}, "last_month": {"sent_bytes": 7, "received_bytes": 8}, "projected_month_bytes": 740000000}}`)
	}
}

func TestOutputEqualsThatOfStatus(t *testing.T) {
	f := startFixture(t, newOptions())
	f.backend.SetEmergency(true)
	status, statusError := f.client.GetStatus(t.Context())
	actual, outputError := f.client.GetOutput(t.Context())
	testutil.RequireNoError(t, errors.Join(statusError, outputError))
	testutil.RequireEqual(t, "output", actual, client.OutputState{Armed: true, Output: status.Output})
}

func TestStatusBeforeFirstOutput(t *testing.T) {
	f := startFixture(t, newOptions())
	f.backend.UpdateState(fenceController)
	body := f.sendRequest("GET", "/v1/status", "").body
	for _, fields := range []string{
		`"live":false,"armed":false,"reason":"no lease","voting_problem":"disk full","roles":[]`,
		`"output":{"slot":0,"setpoint_kw":null,"share_kw":null,"shadow":false,"intended_kw":null,"intended_share_kw":null,"known_depth":0,"valid":false,"valid_until":null,"age_ms":null,"changed_at":null}`,
		`"setpoint":null,"holds":[],"order":null,"blocked":[]`, `"measured":{"rate_kbit_s":null,"round_trip_ms":null,"loss_percent":null}`,
		`"unlisted":[3],"weak":[0],"counted_out":[],"counted_out_load_kw":null`, `"peer_problems":[{"id":3,"name":"D","reason":"silent"},{"id":900,"reason":"other key"}]`,
	} {
		if !strings.Contains(body, fields) {
			t.Errorf("body=%s, expected it to contain %s", body, fields)
		}
	}
}

func TestHealthFollowsLiveAndReadinessFollowsArmed(t *testing.T) {
	f := startFixture(t, newOptions())
	f.backend.UpdateState(func(state *backendtest.State) { state.Status.Reason = "no certificate" })
	f.assertJSON(f.sendRequest("GET", "/healthz", ""), `{"live": true, "armed": false, "reason": "no certificate"}`)
	f.assertError(f.sendRequest("GET", "/readyz", ""), 503, "not armed: no certificate")
	f.backend.UpdateState(func(state *backendtest.State) { state.Status.Reason, state.Status.Output.Armed = "", true })
	for _, path := range []string{"/healthz", "/readyz"} {
		f.assertJSON(f.sendRequest("GET", path, ""), `{"live": true, "armed": true}`)
	}
	f.backend.UpdateState(fenceController)
	for _, path := range []string{"/healthz", "/readyz"} {
		f.assertError(f.sendRequest("GET", path, ""), 503, "fenced: no lease")
	}
}

func TestErrorsAreJSON(t *testing.T) {
	f := startFixture(t, newOptions())
	for _, path := range []string{"/v1", "/v1/slots/", "/v1/slots/1/2", "/v2/status", "/dashboard/faults"} {
		f.assertError(f.sendRequest("GET", path, ""), 404, path)
	}
	f.assertError(f.sendRequest("POST", "/v1/proposal", `{"setpoint_kw": 1}`), 405, "DELETE, PUT")
	f.assertError(f.sendRequest("PUT", "/v1/status", ""), 405, "GET")
	f.backend.UpdateState(func(state *backendtest.State) { state.Error = errors.New("stopping") })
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
