package acceptance_test

import (
	"fmt"
	"strings"
	"testing"
	"time"

	"github.com/mistral-grid/gridpact/internal/lab/report"
	"github.com/mistral-grid/gridpact/internal/lab/scenario"
	"github.com/mistral-grid/gridpact/internal/lab/sim"
	"github.com/mistral-grid/gridpact/internal/protocol/model"
	"github.com/mistral-grid/gridpact/internal/protocol/network/wire"
)

// riseSlotIndex is the slot in which the output of parseRiseScenario rises.
const riseSlotIndex = 8

// parseRiseScenario returns a scenario without loss whose output rises to 300 kW, and stays there.
func parseRiseScenario(t *testing.T, extraKeys string, arguments ...any) *scenario.Scenario {
	proposals := writeProposals(t, ", slot_count: 1000", fmt.Sprint(riseSlotIndex, ",7,300"))
	return parseScenario(t, mediumCluster+withoutLoss+"slots: 24\n"+proposals+extraKeys, arguments...)
}

// checkRiseBetween requires that all healthy outputs rise together, at least earliest and at most latest after the start of the slot.
func (r *runResult) checkRiseBetween(earliest, latest time.Duration) {
	r.t.Helper()
	shedTime := time.Duration(float64(r.ShedMs.Max) * float64(time.Millisecond)).Round(time.Millisecond)
	if shedTime < earliest || shedTime > latest || r.OutputMismatchMs.Longest > 0.5 || r.UninformedChanges > 0 {
		r.t.Errorf("shed_ms=%v output_mismatch_ms=%v uninformed_changes=%d, expected equal outputs that rise after %v to %v",
			r.ShedMs, r.OutputMismatchMs, r.UninformedChanges, earliest, latest)
	}
}

func TestChangeDoesNotWaitForASilentSite(t *testing.T) {
	t.Parallel()
	for _, fault := range []string{"action: kill", "action: isolate", "action: pause, duration_ms: 300"} {
		t.Run(fault, func(t *testing.T) {
			t.Parallel()
			source := parseRiseScenario(t, "faults: [{at_slot: 8, offset_ms: 20, target: {ids: [%d]}, %s}]", learnerID, fault)
			result := runSimulationWithEvents(t, source, sim.Options{})
			result.checkRise(getScheduledActionTime(source))
			markCount := 0
			for _, traced := range result.events {
				if event := &traced.Event; event.Kind == model.EventActionMark && event.Slot == result.FirstSlot+riseSlotIndex {
					if markCount++; event.MissingCount == 0 {
						t.Fatalf("controller=%d: missing_count=0, expected at least 1", traced.Controller)
					}
				}
			}
			if markCount < source.Controllers-1 {
				t.Errorf("%d action marks, expected one at each other controller", markCount)
			}
		})
	}
}

func TestActionWaitLetsAPausedSiteActWithTheOthers(t *testing.T) {
	t.Parallel()
	keys := "action_wait_ms: 300\nfaults: [{at_slot: 8, offset_ms: 20, action: pause, target: {ids: [%d]}, duration_ms: 300}]"
	result := runSimulationWithEvents(t, parseRiseScenario(t, keys, learnerID), sim.Options{})
	result.checkRiseBetween(320*time.Millisecond, 2*model.SlotDuration)
	riseTimes := map[model.NodeID]time.Duration{}
	for _, traced := range result.events {
		if _, hasRisen := riseTimes[traced.Controller]; !hasRisen && traced.Event.Kind == model.EventApplied && traced.Event.Decision.OutputKilowatts > 0 {
			riseTimes[traced.Controller] = getElapsed(traced.Time)
		}
	}
	if lag := riseTimes[learnerID] - riseTimes[0]; lag.Abs() > time.Millisecond {
		t.Errorf("the paused controller acts %v after controller 0, expected at the same time", lag)
	}
}

func TestActionWaitDoesNotDelayACompleteRound(t *testing.T) {
	t.Parallel()
	source := parseRiseScenario(t, "action_wait_ms: 300")
	runSimulation(t, source, sim.Options{}).checkRise(getScheduledActionTime(source))
}

// listIDs returns count controllers that are neither the proposer nor consecutive, as a YAML list.
func listIDs(count int) string {
	ids := make([]string, count)
	for index := range ids {
		ids[index] = fmt.Sprint(10 + 3*index)
	}
	return "[" + strings.Join(ids, ", ") + "]"
}

func TestLateCertificateNamesOneInstantForAll(t *testing.T) {
	t.Parallel()
	// The paused controllers exceed max_excluded until 220 ms.
	source := parseRiseScenario(t, "faults: [{at_slot: 8, offset_ms: 45, action: pause, target: {ids: %s}, duration_ms: 175}]", listIDs(14))
	runSimulation(t, source, sim.Options{}).checkRiseBetween(220*time.Millisecond, 400*time.Millisecond)
}

func TestNoOutputChangesWhileMoreThanMaxExcludedAreMissing(t *testing.T) {
	t.Parallel()
	source := parseRiseScenario(t, "faults: [{at_slot: 8, offset_ms: 45, action: kill, target: {ids: %s}}]", listIDs(13))
	for _, traced := range runSimulationWithEvents(t, source, sim.Options{}).events {
		if traced.Event.Kind == model.EventApplied && traced.Event.Decision.OutputKilowatts > 0 {
			t.Fatalf("controller=%d has applied the rise with 13 missing, expected no change above max_excluded=12", traced.Controller)
		}
	}
}

func TestMassSilenceDelaysAChangeByAtMostOneSlot(t *testing.T) {
	t.Parallel()
	for name, test := range map[string]struct {
		fault            string
		earliest, latest time.Duration
	}{
		"short outage": {"action: pause, duration_ms: 150", 195 * time.Millisecond, 330 * time.Millisecond},
		"crash":        {"action: kill", 330 * time.Millisecond, 2 * model.SlotDuration},
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			source := parseRiseScenario(t, "max_excluded: 49\nfaults: [{at_slot: 8, offset_ms: 45, target: {ids: %s}, %s}]", listIDs(25), test.fault)
			runSimulation(t, source, sim.Options{}).checkRiseBetween(test.earliest, test.latest)
		})
	}
}

func TestHeadsCertifyAChangeWithoutTheCertifiers(t *testing.T) {
	t.Parallel()
	source := parseRiseScenario(t, "")
	runSimulation(t, source, sim.Options{DropDatagram: func(datagram sim.TracedDatagram) bool {
		action, isAction := findMessage[*wire.ActionCertificate](&datagram)
		return isAction && action.ToHead
	}}).checkRise(getScheduledActionTime(source))
}

func TestOutputsStayValidWhileNoRoundCompletes(t *testing.T) {
	t.Parallel()
	source := parseRiseScenario(t, "")
	source.Slots = 40
	result := runSimulation(t, source, sim.Options{DropDatagram: func(datagram sim.TracedDatagram) bool {
		verdict, isVerdict := findMessage[*wire.Verdict](&datagram)
		return isVerdict && verdict.ToHead && !datagram.SentAt.IsWarmUp && datagram.SentAt.SlotIndex > riseSlotIndex && datagram.SentAt.SlotIndex < 34 &&
			!hasMessage[*wire.ActionCertificate](&datagram)
	}})
	if result.ValidFraction < 0.999 {
		t.Errorf("valid_fraction=%v without named certificates, expected at least 0.999", result.ValidFraction)
	}
}

// The output changes in every slot.
func TestSpareTimeFollowsLatenessAndNoCrash(t *testing.T) {
	t.Parallel()
	const pauseInEachSlot = "faults: [{at_slot: 4, until_slot: %d, action: pause, target: {random: 1}, duration_ms: 240, every_slots: 1}]"
	for name, test := range map[string]struct {
		keys                           string
		expectedLongest, expectedAtEnd time.Duration
	}{
		"rare pauses":       {"faults: [{at_slot: 4, action: pause, target: {random: 1}, duration_ms: 250, every_slots: 6}]", 0, 0},
		"crashes":           {"faults: [{at_slot: 4, action: kill, target: {random: 1}, duration_ms: 1000, every_slots: 1}]", 0, 0},
		"crashes of relays": {"faults: [{at_slot: 4, action: kill, target: {role: relay, count: 1}, duration_ms: 1000, every_slots: 2}]", 0, 0},
		"constant pauses":   {fmt.Sprintf(pauseInEachSlot, 90), 125 * time.Millisecond, 125 * time.Millisecond},
		"pauses that end":   {fmt.Sprintf(pauseInEachSlot, 40), 125 * time.Millisecond, 0},
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			source := parseScenario(t, mediumCluster+withoutLoss+"slots: 90\nproposals: {pattern: all}\n%s", test.keys)
			var longest, last time.Duration
			scheduled := getScheduledActionTime(source)
			runSimulation(t, source, sim.Options{OnStatus: func(at sim.Time, status model.Status) {
				if !at.IsWarmUp && at.SlotIndex >= 4 && at.SlotIndex < source.Slots && status.Output.Valid {
					// A roster that replaces a relay can need a few milliseconds more or less.
					last = (status.ActionTime - scheduled).Round(25 * time.Millisecond)
					longest = max(longest, last)
				}
			}})
			if longest != test.expectedLongest || last != test.expectedAtEnd {
				t.Errorf("spare time: longest=%v last=%v, expected %v and %v", longest, last, test.expectedLongest, test.expectedAtEnd)
			}
		})
	}
}

func TestReferenceStormActsWithinOneSlot(t *testing.T) {
	t.Parallel()
	source := loadScenario(t, "growth/storm-5ms")
	source.Slots = 60
	result := runSimulation(t, source, sim.Options{})
	if result.ActionMs.Max > report.Milliseconds(model.SlotDuration.Milliseconds()) || result.ValidFraction < 0.995 || result.UninformedChanges > 0 {
		t.Errorf("action_ms=%v valid_fraction=%v uninformed_changes=%d, expected at most 250, at least 0.995, and 0",
			result.ActionMs, result.ValidFraction, result.UninformedChanges)
	}
}
