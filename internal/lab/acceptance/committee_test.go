package acceptance_test

import (
	"slices"
	"testing"
	"time"

	"github.com/mistral-grid/gridpact/internal/lab/sim"
	"github.com/mistral-grid/gridpact/internal/protocol/membership"
	"github.com/mistral-grid/gridpact/internal/protocol/model"
)

// replaceCommittee keeps as few acceptors as possible.
func replaceCommittee(content *model.ConfigurationContent) {
	cluster := &content.Cluster
	others := slices.DeleteFunc(cluster.ListMembers(), func(id model.NodeID) bool { return slices.Contains(cluster.Committee, id) })
	cluster.Committee = append(membership.InterleaveZones(others, cluster.Zones), cluster.Committee...)[:len(cluster.Committee)]
}

func TestChangeOfTheCommitteeDelaysNoSlotAndHoldsNoOutput(t *testing.T) {
	t.Parallel()
	for name, edit := range map[string]func(*model.ConfigurationContent){
		"all acceptors":     replaceCommittee,
		"higher max_faults": func(c *model.ConfigurationContent) { c.Cluster.MaxFaults, c.Cluster.Committee = 12, nil },
		"lower max_faults":  func(c *model.ConfigurationContent) { c.Cluster.MaxFaults, c.Cluster.Committee = 2, nil },
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			source := parseScenario(t, mediumCluster+everySlotProposes+"slots: 90\n")
			result := runSimulationWithStatuses(t, source, sim.Options{Changes: []sim.Change{{SlotIndex: changeSlot, Origin: learnerID, Edit: edit}}})
			result.checkEpochInForce(2, 12*time.Second)
			result.checkOnTime(0, source.Slots)
			result.checkMarked(0, source.Slots)
			result.checkWithinBudget()
			result.checkNoFence()
			result.checkStatuses(changeSlot, source.Slots, "a valid output of the previous slot", func(status *model.Status) bool {
				return status.Output.Valid && status.Output.Slot == status.Slot-1
			})
		})
	}
}

func TestWholeCommitteeIsReplacedInTheStorm(t *testing.T) {
	t.Parallel()
	source := loadScenario(t, "storm")
	source.Slots = 90
	result := runSimulationWithEvents(t, source, sim.Options{Changes: []sim.Change{{SlotIndex: changeSlot, Origin: 999, Edit: replaceCommittee}}})
	result.checkEpochInForce(2, 30*time.Second)
	result.checkOnTime(0, source.Slots)
	result.checkWithinBudget()
}
