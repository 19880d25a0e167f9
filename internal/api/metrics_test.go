package api

import (
	"os/exec"
	"strings"
	"testing"
	"time"

	"github.com/mistral-grid/gridpact/internal/backend/backendtest"
	"github.com/mistral-grid/gridpact/internal/protocol/model"
	"github.com/mistral-grid/gridpact/internal/testutil"
)

func TestMetrics(t *testing.T) {
	f := startFixture(t, newOptions())
	f.backend.UpdateState(func(state *backendtest.State) {
		fenceController(state)
		state.Status.Host.Problems, state.Status.Host.Usage.ThisMonth.Received = []model.HostProblem{{Kind: model.HostProblemDuplicateID}}, 9
		state.Status.Output, state.Status.Counters.ForgedDatagrams = model.Actuation{Slot: currentSlot - 9, Kilowatts: 7}, 5
	})
	f.backend.AddRecord(model.SlotRecord{Slot: currentSlot - 3, Counts: model.Counts{Datagrams: 20}})
	f.publishEvents(
		model.Event{Kind: model.EventDecided, Slot: currentSlot, Hops: 3, At: currentSlot.GetStart() + 160*time.Millisecond},
		model.Event{Kind: model.EventDecided, Slot: currentSlot - 900, At: currentSlot.GetStart()},
	)
	metrics := f.assertMetrics(nil,
		"live 0", "voting_problem 1", "output_watts 7000", "slot_datagrams 20", "unlisted_controllers 1", `dropped_datagrams_total{reason="forged"} 5`,
		`host_problem{kind="duplicate_id"} 1`, `host_problem{kind="clock_rate"} 0`, `link_usage_bytes{direction="received",period="this_month"} 9`,
		`events_total{type="refused"} 2`, `decision_latency_seconds_bucket{le="0.15"} 0`, `decision_latency_seconds_bucket{le="0.2"} 1`, "decision_latency_seconds_count 1",
	)
	runPromtool(t, metrics, "check", "metrics")
}

func TestMetricsDuringEmergencyInShadowMode(t *testing.T) {
	f := startFixture(t, newOptions())
	f.backend.SetEmergency(true)
	metrics := f.assertMetrics(nil,
		"armed 1", "epoch 1", "action_time_seconds 0.375", "action_delay_slots 2", "conflicting_decisions_total 3", "holds 2", "order_active 1", "blocked_controllers 1", "restoring 1",
		"shadow_mode 1", "output_watts 0", "output_share_watts 0", "output_intended_watts 700000", "output_intended_share_watts 140000", "output_age_seconds 0.5",
		"counted_out_controllers 2", "counted_out_load_watts 5e+06", "link_downgraded 1", "audit_write_failed 0", "audit_dropped_entries_total 0",
		`link_rate_bytes_per_second{view="declared"} 125000`, `link_rate_bytes_per_second{view="scheduled"} 32000`, `link_rate_bytes_per_second{view="measured"} 37500`,
		`link_round_trip_seconds{view="declared"} 0.012`, `link_round_trip_seconds{view="measured"} 0.031`, `link_loss_ratio{view="measured"} 0.015`,
	)
	runPromtool(t, metrics, "check", "metrics")
}

func TestMetricsOfEventAlerts(t *testing.T) {
	f := startFixture(t, newOptions())
	f.backend.SetEmergency(false)
	f.assertMetrics(nil, "request_unserved_seconds 0", "absent_site_hold_watts 0", "absent_groups 0", "counted_out_share_watts 350000")
	f.backend.UpdateState(func(state *backendtest.State) {
		state.Status.Shedding.Holds[0].IsOwnerAbsent, state.Status.Shedding.Bounds = true, []model.SiteBound{{Kilowatts: 600, IsAbsent: true}}
	})
	for slot := currentSlot - 40; slot <= currentSlot; slot++ {
		f.publishEvents(newProposedEvent(slot, 900))
	}
	f.assertMetrics(nil, "request_unserved_seconds 10", "absent_site_hold_watts 600000", "absent_groups 1",
		`site_bound_watts{cause="absent",site="0"} 600000`)
	f.backend.UpdateState(func(state *backendtest.State) { state.Status.Shedding = model.SheddingStatus{IsUnknown: true} })
	if strings.Contains(f.assertMetrics(nil), "gridpact_holds") {
		t.Error("gridpact_holds is reported although the state behind the output is unknown")
	}
}

func TestMetricsHaveClosingLoadAndControllersInMaintenance(t *testing.T) {
	f := startFixture(t, newOptions())
	f.backend.UpdateState(func(state *backendtest.State) {
		state.Status.ID, state.Status.InMaintenance = 2, []model.NodeID{4}
		state.Status.Feeders = model.FeederTotals{FeederCount: 3, Slot: currentSlot, StrandedKilowatts: 9, ClosingKilowatts: 8}
	})
	metrics := f.assertMetrics(nil, "feeders_closing_watts 8000", `controller_info{controller_id="2"} 1`, `controller_in_maintenance{controller_id="4"} 1`)
	runPromtool(t, metrics, "check", "metrics")
}

// assertMetrics takes lines without the prefix gridpact_, and returns all metrics.
func (f *fixture) assertMetrics(headers []string, lines ...string) string {
	f.Helper()
	metrics := f.sendRequest("GET", "/metrics", "", headers...).body
	for _, line := range lines {
		if !strings.Contains(metrics, "\ngridpact_"+line+"\n") {
			f.Errorf("metrics lack the line gridpact_%s", line)
		}
	}
	return metrics
}

func TestAlertRules(t *testing.T) {
	runPromtool(t, "", "check", "rules", "../../deploy/alerts.yaml")
	runPromtool(t, "", "test", "rules", "../../deploy/alerts_test.yaml")
}

func runPromtool(t *testing.T, input string, arguments ...string) {
	t.Helper()
	testutil.RequireProbeSuccess(t, "promtool", "--version")
	command := exec.CommandContext(t.Context(), "promtool", arguments...)
	command.Stdin = strings.NewReader(input)
	if output, err := command.CombinedOutput(); err != nil {
		t.Errorf("promtool %v: %v\n%s", arguments, err, output)
	}
}
