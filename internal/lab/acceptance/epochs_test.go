package acceptance_test

import (
	"fmt"
	"math/rand/v2"
	"testing"
	"time"

	"github.com/mistral-grid/gridpact/internal/lab/scenario"
	"github.com/mistral-grid/gridpact/internal/lab/sim"
	"github.com/mistral-grid/gridpact/internal/protocol/model"
)

const (
	changeSlot = 12
	// everySlotProposes has a new setpoint in each slot, so that an output that is held shows as invalid.
	everySlotProposes = "proposals: {pattern: zipf, per_slot: 10, zipf_exponent: 1.2, min_kw: 0, max_kw: 1000000}\n"
)

// drawAttachment returns bytes that do not compress.
func drawAttachment(byteCount int) []byte {
	attachment := make([]byte, byteCount)
	_, _ = rand.NewChaCha8([32]byte{}).Read(attachment)
	return attachment
}

// parseChangeScenario returns mediumCluster with one change, which has the keys edit.
func parseChangeScenario(t *testing.T, slotCount int, edit string) *scenario.Scenario {
	t.Helper()
	return parseScenario(t, mediumCluster+everySlotProposes+"slots: %d\nchanges: [{at_slot: %d, origin: %d, %s}]", slotCount, changeSlot, learnerID, edit)
}

// checkChangeInForce requires that a change is in force at all healthy controllers within limit, and returns the index of its first slot.
func (r *runResult) checkChangeInForce(index int, limit time.Duration) int {
	r.t.Helper()
	r.checkLatency(fmt.Sprintf("changes[%d].in_force_ms", index), r.Changes[index].InForceMs, limit)
	return int(r.Changes[index].StartSlot)
}

func TestChangeOfParametersDelaysNoSlotAndHoldsNoOutput(t *testing.T) {
	t.Parallel()
	for edit, attachmentBytes := range map[string]int{
		"": 6000,
		"max_excluded: 20, max_setpoint_kw: 2000000, policy: {min_hold_s: 0.25}":          0,
		"zones: 7, links: [{target: {all: true}, rate_kbit_s: 800, budget_per_slot: 64}]": 0,
	} {
		t.Run(edit, func(t *testing.T) {
			t.Parallel()
			source := parseChangeScenario(t, 70, edit)
			result := runSimulationWithStatuses(t, source, sim.Options{ChangeAttachment: drawAttachment(attachmentBytes)})
			start := result.checkChangeInForce(0, 8*time.Second)
			result.checkOnTime(0, source.Slots)
			result.checkMarked(0, source.Slots)
			result.checkWithinBudget()
			result.checkNoFence()
			result.checkStatuses(changeSlot, source.Slots, "a valid output of this or the previous slot, with its epoch", func(status *model.Status) bool {
				output := &status.Output
				return output.Valid && output.Slot >= status.Slot-1 && (output.Epoch == 2) == (output.Slot >= result.FirstSlot+model.Slot(start))
			})
			result.checkStatuses(source.Slots-1, source.Slots, "a stable epoch 2", func(status *model.Status) bool {
				return status.Epoch == 2 && status.Configuration.Stage == model.StageStable && status.Configuration.Current.Origin == learnerID
			})
		})
	}
}

// More controllers join, and more leave, than max_excluded.
func TestMembersJoinAndLeaveWithoutDelayingTheOthers(t *testing.T) {
	t.Parallel()
	const firstRemoved, firstAdded = 65, 80
	source := parseChangeScenario(t, 70, "add: 20, remove: {ids: [65, 66, 67, 68, 69, 70, 71, 72, 73, 74, 75, 76, 77, 78, 79]}")
	result := runSimulationWithStatuses(t, source, sim.Options{})
	start := result.checkChangeInForce(0, 8*time.Second)
	result.checkOnTime(0, source.Slots)
	result.checkStatuses(0, source.Slots, "a valid output at the controllers that stay", func(status *model.Status) bool { return status.ID >= firstRemoved || status.Output.Valid })
	result.checkStatuses(start+12, source.Slots, "valid members, and no removed controller that has not said so", func(status *model.Status) bool {
		if status.ID >= firstRemoved && status.ID < firstAdded {
			return status.Configuration.IsRemoved && !status.Output.Valid
		}
		return status.Output.Valid && status.Epoch == 2 && len(status.Unlisted) == 0
	})
	for _, traced := range result.events {
		if traced.Event.Kind == model.EventPeerProblem {
			t.Fatalf("controller=%d reported %+v, expected no problem with a peer", traced.Controller, traced.Event)
		}
	}
}
