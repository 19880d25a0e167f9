package acceptance_test

import (
	"math/rand/v2"
	"testing"
	"time"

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

// checkEpochInForce requires that the origin reports success within limit after changeSlot, and returns the index of the epoch's first slot.
func (r *runResult) checkEpochInForce(epoch uint32, limit time.Duration) int {
	r.t.Helper()
	for _, traced := range r.events {
		if event := &traced.Event; event.Kind == model.EventCommandFailed {
			r.t.Fatalf("%v: the change failed: %v", traced.Time, event.CommandError)
		} else if event.Kind == model.EventCommandDone && event.Configuration.Epoch == epoch {
			latency := getElapsed(traced.Time) - changeSlot*model.SlotDuration
			if r.t.Logf("epoch %d is in force after %v", epoch, latency); latency > limit {
				r.t.Errorf("epoch=%d is in force after %v, expected at most %v", epoch, latency, limit)
			}
			return int(event.Configuration.StartSlot - r.FirstSlot)
		}
	}
	r.t.Fatalf("epoch=%d never came into force", epoch)
	return 0
}

func TestChangeOfParametersDelaysNoSlotAndHoldsNoOutput(t *testing.T) {
	t.Parallel()
	for name, edit := range map[string]func(*model.ConfigurationContent){
		"addresses": func(c *model.ConfigurationContent) { c.Attachment = drawAttachment(6000) },
		"policy": func(c *model.ConfigurationContent) {
			c.Cluster.MaxExcluded, c.Cluster.MaxSetpointKilowatts, c.Cluster.Policy.IsShadow = 20, 2_000_000, true
		},
		"links and zones": func(c *model.ConfigurationContent) {
			c.Cluster.Link.RateKbitPerSecond, c.Cluster.Link.BudgetPerSlot, c.Cluster.Zones = 800, 64, model.NewCluster(100, 6, 7).Zones
		},
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			source := parseScenario(t, mediumCluster+everySlotProposes+"slots: 70\n")
			result := runSimulationWithStatuses(t, source, sim.Options{Changes: []sim.Change{{SlotIndex: changeSlot, Origin: learnerID, Edit: edit}}})
			start := result.checkEpochInForce(2, 8*time.Second)
			result.checkOnTime(0, source.Slots)
			result.checkMarked(0, source.Slots)
			result.checkWithinBudget()
			result.checkNoFence()
			result.checkStatuses(changeSlot, source.Slots, "a valid output of the previous slot, with its epoch", func(status *model.Status) bool {
				output := &status.Output
				return output.Valid && output.Slot == status.Slot-1 && (output.Epoch == 2) == (output.Slot >= result.FirstSlot+model.Slot(start))
			})
			result.checkStatuses(source.Slots-1, source.Slots, "a stable epoch 2", func(status *model.Status) bool {
				return status.Epoch == 2 && status.Configuration.Stage == model.StageStable && status.Configuration.Current.Origin == learnerID
			})
		})
	}
}

// More controllers join than the new max_excluded. That of the scenario is for the checker, to which non-members are counted out.
func TestMembersJoinAndLeaveWithoutDelayingTheOthers(t *testing.T) {
	t.Parallel()
	const firstRemoved, firstAdded = 65, 80
	source := parseScenario(t, mediumCluster+everySlotProposes+"slots: 70\nmax_excluded: 35\n")
	result := runSimulationWithStatuses(t, source, sim.Options{JoinerCount: 20, Changes: []sim.Change{{SlotIndex: changeSlot, Origin: learnerID, Edit: func(c *model.ConfigurationContent) {
		c.Cluster.Zones, c.Cluster.MaxExcluded = source.GetCluster().Zones, 12
		for id := model.NodeID(firstRemoved); id < firstAdded; id++ {
			c.Cluster.Removed = append(c.Cluster.Removed, id)
		}
	}}}})
	start := result.checkEpochInForce(2, 8*time.Second)
	result.checkOnTime(0, source.Slots)
	result.checkStatuses(0, source.Slots, "a valid output at the controllers that stay", func(status *model.Status) bool { return status.ID >= firstRemoved || status.Output.Valid })
	result.checkStatuses(start+12, source.Slots, "valid members, and no removed controller that has not said so", func(status *model.Status) bool {
		return status.Output.Valid && status.Epoch == 2 && len(status.Unlisted) == 0 && (status.ID < firstRemoved || status.ID >= firstAdded)
	})
}
