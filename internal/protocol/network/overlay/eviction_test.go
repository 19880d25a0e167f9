package overlay

import (
	"testing"

	"github.com/mistral-grid/gridpact/internal/protocol/model"
	"github.com/mistral-grid/gridpact/internal/protocol/rules/roster"
)

func TestSteadyTopologyKeepsOnlyItsTreeAndThatOfTheNextRotation(t *testing.T) {
	const firstSlot = 5 * RotationSlots
	topology := NewTopology(model.NewCluster(100, 5, 4))
	for delay := range uint16(4) {
		topology.GetRoles(firstSlot+1, roster.NewInitial(1, roster.Slowdown{Delay: 1 + delay}, 1, 1))
	}
	current, next := topology.GetTree(firstSlot, topology.Initial), topology.GetTree(firstSlot+RotationSlots, topology.Initial)
	for offset := range model.Slot(2 * evictionPeriodSlots) {
		topology.GetRoles(firstSlot+2+offset, topology.Initial)
	}
	if len(topology.trees) != 2 || topology.trees[0] != current || topology.trees[1] != next || len(topology.layouts) != 1 {
		t.Errorf("%d trees and %d layouts are cached, expected the current and the next tree, and 1 layout", len(topology.trees), len(topology.layouts))
	}
}
