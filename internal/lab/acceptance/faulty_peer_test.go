package acceptance_test

import (
	"fmt"
	"slices"
	"strings"
	"testing"

	"github.com/mistral-grid/gridpact/internal/lab/sim"
	"github.com/mistral-grid/gridpact/internal/protocol/model"
)

// checkPeerProblemReported requires that controller 0 names peer in an event and in its status, and that some controller's reason contains cause.
func (r *runResult) checkPeerProblemReported(statuses statusLog, peer model.NodeID, cause string) {
	r.t.Helper()
	isReportedInEvent, hasCause := false, false
	for _, traced := range r.events {
		if traced.Event.Kind == model.EventPeerProblem && traced.Event.Peer == peer {
			isReportedInEvent = isReportedInEvent || traced.Controller == 0
			hasCause = hasCause || strings.Contains(traced.Event.Reason, cause)
		}
	}
	problems := statuses[0][r.source.Slots-1].PeerProblems
	if !isReportedInEvent || !hasCause || len(problems) != 1 || problems[0].ID != peer {
		r.t.Errorf("isReportedInEvent=%t hasCause=%t peer_problems=%+v, expected only peer=%d, for cause=%q", isReportedInEvent, hasCause, problems, peer, cause)
	}
}

func TestFaultyPeerDelaysNoDecisionAndIsReported(t *testing.T) {
	t.Parallel()
	const slotCount = 80
	for name, peer := range map[string]struct{ fault, cause string }{
		"only sends":          {"action: isolate, direction: in", "cut off"},
		"only receives":       {"action: isolate, direction: out", "cut off"},
		"flaps":               {"action: isolate, duration_ms: 750, every_slots: 6", "too often"},
		"far slower link":     {"action: reorder, reorder_percent: 100, reorder_ms: 2000", "more delay than declared"},
		"stalled disk":        {"action: slow_disk, fsync_ms: 600000", "disk"},
		"clock an hour ahead": {"action: clock_step, step_ms: 3600000", "clock"},
		"clock an hour back":  {"action: clock_step, step_ms: -3600000", "clock"},
		"clock 80 ms ahead":   {"action: clock_step, step_ms: 80", "clock"},
		"other key":           {"action: wrong_key", "different key"},
		"other configuration": {"action: wrong_config", "configuration"},
	} {
		for _, id := range []model.NodeID{acceptorID, learnerID} {
			if name == "stalled disk" && id == learnerID {
				// Outside the committee, no sync is on the path of a slot.
				continue
			}
			t.Run(fmt.Sprintf("%s,id=%d", name, id), func(t *testing.T) {
				t.Parallel()
				source := parseScenario(t, mediumCluster+withoutLoss+"slots: %d\nfaults: [{at_slot: 4, target: {ids: [%d]}, %s}]", slotCount, id, peer.fault)
				statuses := statusLog{}
				result := runSimulationWithEvents(t, source, sim.Options{OnStatus: statuses.addStatus})
				result.checkOnTime(0, slotCount)
				result.checkMarked(0, slotCount)
				result.checkWithinBudget()
				result.checkPeerProblemReported(statuses, id, peer.cause)
				for _, traced := range result.events {
					if excluded := traced.Event.Excluded; len(excluded) > 1 || len(excluded) == 1 && excluded[0] != id {
						t.Fatalf("%v: excluded=%v, expected at most controller=%d", traced.Time, excluded, id)
					}
				}
			})
		}
	}
}

// Near the error bound, a clock is neither verified nor proven wrong.
func TestNoClockOffsetOfOnePeerStallsMarks(t *testing.T) {
	t.Parallel()
	for step := -65; step <= 65; step += 10 {
		t.Run(fmt.Sprint("step_ms=", step), func(t *testing.T) {
			t.Parallel()
			source := parseScenario(t, smallCluster+withoutLoss+"slots: 80\nfaults: [{at_slot: 4, action: clock_step, target: {ids: [20]}, step_ms: %d}]", step)
			runSimulation(t, source, sim.Options{}).checkMarked(0, source.Slots)
		})
	}
}

func TestControllerOnWeakLinkGetsNoRole(t *testing.T) {
	t.Parallel()
	const settledSlot, slotCount = 240, 300
	for _, link := range []string{"rate_kbit_s: 64", "delay_ms: 25", "loss_percent: 10"} {
		t.Run(link, func(t *testing.T) {
			t.Parallel()
			source := parseScenario(t, mediumCluster+withoutLoss+"slots: %d\nlink_overrides: [{target: {ids: [%d]}, %s}]", slotCount, learnerID, link)
			statuses := statusLog{}
			runSimulation(t, source, sim.Options{OnStatus: statuses.addStatus}).checkMarked(0, slotCount)
			countSlotsWithRole := func(id model.NodeID) (count int) {
				for index := settledSlot; index < slotCount; index++ {
					if len(statuses[id][index].Roles) > 0 {
						count++
					}
				}
				return count
			}
			if weakCount, normalCount := countSlotsWithRole(learnerID), countSlotsWithRole(learnerID+1); weakCount > 0 || normalCount == 0 {
				t.Errorf("slots with a role: %d on the weak link and %d on a normal one, expected none and some", weakCount, normalCount)
			}
			if status := statuses[0][slotCount-1]; !slices.Contains(status.Weak, learnerID) {
				t.Errorf("weak=%v, expected controller=%d", status.Weak, learnerID)
			}
		})
	}
}
