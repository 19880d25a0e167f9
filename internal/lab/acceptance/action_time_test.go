package acceptance_test

import (
	"fmt"
	"math"
	"testing"
	"time"

	"github.com/mistral-grid/gridpact/internal/lab/scenario"
	"github.com/mistral-grid/gridpact/internal/lab/sim"
	"github.com/mistral-grid/gridpact/internal/protocol/model"
	"github.com/mistral-grid/gridpact/internal/protocol/network/wire"
)

func getScheduledActionTime(source *scenario.Scenario) time.Duration {
	topology := getTopology(source)
	return topology.GetTree(0, topology.Initial).Timing.ActionTime
}

// parseStepScenario returns a scenario whose output rises in slot 8, and whose request ends in slot 9.
func parseStepScenario(t *testing.T, delayMs int, extraKeys string) *scenario.Scenario {
	return parseScenario(t, mediumCluster+"slots: 24\nlink: {loss_percent: 0, delay_ms: %d}\n%s%s",
		delayMs, writeProposals(t, "", "8,7,300", "8,41,300", "9,7,0", "9,41,0"), extraKeys)
}

// checkRise requires that all outputs rise together, actionTime after the start of slot 8, and are valid throughout.
func (r *runResult) checkRise(actionTime time.Duration) {
	r.t.Helper()
	if math.Abs(float64(r.ShedMs.Max)-float64(actionTime.Milliseconds())) > 0.5 ||
		r.OutputMismatchMs.Longest > 0.5 || r.ValidFraction < 0.9999 {
		r.t.Errorf("shed_ms=%v output_mismatch_ms=%v valid_fraction=%v, expected equal and valid outputs that rise after %v",
			r.ShedMs, r.OutputMismatchMs, r.ValidFraction, actionTime)
	}
}

func TestOutputsChangeAtTheScheduledActionTime(t *testing.T) {
	t.Parallel()
	for _, delayMs := range []int{5, 12, 20} {
		t.Run(fmt.Sprint("delay_ms=", delayMs), func(t *testing.T) {
			t.Parallel()
			source := parseStepScenario(t, delayMs, "")
			actionTime, requestedSlots := getScheduledActionTime(source), map[model.Slot]bool{}
			if actionTime%model.SlotDuration == 0 {
				t.Fatalf("action time=%v, expected one between two boundaries", actionTime)
			}
			// One controller gets each action certificate only by a repair.
			runSimulation(t, source, sim.Options{DropDatagram: func(datagram sim.TracedDatagram) bool {
				if pull, isPull := findMessage[*wire.Pull](&datagram); isPull && datagram.From == learnerID {
					requestedSlots[pull.Slot] = true
				}
				action, isAction := findMessage[*wire.ActionCertificate](&datagram)
				return isAction && datagram.To == learnerID && !requestedSlots[action.Slot]
			}}).checkRise(actionTime)
		})
	}
}

// The rise misses its due time, and the fall does not.
func TestEarlyActionShortensNoMinimumHold(t *testing.T) {
	t.Parallel()
	keys := "action_wait_ms: 300\npolicy: {min_hold_s: 2}\nfaults: [{at_slot: 8, offset_ms: 10, action: pause, target: {ids: [%d]}, duration_ms: 180}]"
	result := runSimulationWithEvents(t, parseStepScenario(t, 3, fmt.Sprintf(keys, learnerID)), sim.Options{})
	var changeTimes []time.Duration
	for _, traced := range result.events {
		isShedding := len(changeTimes)%2 == 1
		if traced.Controller == 0 && traced.Event.Kind == model.EventApplied && traced.Event.Decision.OutputKilowatts > 0 != isShedding {
			changeTimes = append(changeTimes, getElapsed(traced.Time).Round(time.Millisecond))
		}
	}
	if len(changeTimes) != 2 || changeTimes[0]%model.SlotDuration <= changeTimes[1]%model.SlotDuration {
		t.Fatalf("changes at %v, expected a rise that is later within its slot than the fall", changeTimes)
	}
	if held := changeTimes[1] - changeTimes[0]; held < 2*time.Second || held > 2*time.Second+model.SlotDuration {
		t.Errorf("the output was held for %v, expected min_hold_s=2, and at most one slot more", held)
	}
}

func TestThousandSitesShedWithinTheirTargets(t *testing.T) {
	t.Parallel()
	for name, limitMs := range map[string]time.Duration{"shed-5ms": 175, "shed-10ms": 250, "shed-20ms": 385} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			source := loadScenario(t, "growth/"+name)
			source.Slots, source.Proposals.MeanHoldSlots = 20, 3
			result := runSimulation(t, source, sim.Options{})
			if result.checkLatency("slowest shed", result.ShedMs.Max, limitMs*time.Millisecond); result.ShedMs.Max <= 0 || result.ValidFraction < 0.995 {
				t.Errorf("shed_ms=%v valid_fraction=%v, expected a rise and valid outputs", result.ShedMs, result.ValidFraction)
			}
		})
	}
}
