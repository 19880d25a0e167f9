package api

import (
	"os/exec"
	"strings"
	"testing"
	"time"

	"github.com/mistral-grid/gridpact/internal/backend/backendtest"
	"github.com/mistral-grid/gridpact/internal/protocol/model"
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
	metrics := f.sendRequest("GET", "/metrics", "").body
	for _, line := range []string{
		"live 0", "voting_problem 1", "output_watts 7000", "slot_datagrams 20", "unlisted_controllers 1", `dropped_datagrams_total{reason="forged"} 5`,
		`host_problem{kind="duplicate_id"} 1`, `host_problem{kind="clock_rate"} 0`, `link_usage_bytes{direction="received",period="this_month"} 9`,
		`events_total{type="refused"} 2`, `decision_latency_seconds_bucket{le="0.15"} 0`, `decision_latency_seconds_bucket{le="0.2"} 1`, "decision_latency_seconds_count 1",
	} {
		if !strings.Contains(metrics, "\ngridpact_"+line+"\n") {
			t.Errorf("metrics lack the line gridpact_%s", line)
		}
	}
	runPromtool(t, metrics, "check", "metrics")
}

func TestAlertRules(t *testing.T) {
	runPromtool(t, "", "check", "rules", "../../deploy/alerts.yaml")
	runPromtool(t, "", "test", "rules", "../../deploy/alerts_test.yaml")
}

func runPromtool(t *testing.T, input string, arguments ...string) {
	t.Helper()
	if _, err := exec.LookPath("promtool"); err != nil {
		t.Skip("promtool is not installed")
	}
	command := exec.CommandContext(t.Context(), "promtool", arguments...)
	command.Stdin = strings.NewReader(input)
	if output, err := command.CombinedOutput(); err != nil {
		t.Errorf("promtool %v: %v\n%s", arguments, err, output)
	}
}
