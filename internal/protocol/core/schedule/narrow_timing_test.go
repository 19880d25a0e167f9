package schedule_test

import (
	"slices"
	"testing"

	"github.com/mistral-grid/gridpact/internal/protocol/core/componenttest"
	"github.com/mistral-grid/gridpact/internal/protocol/model"
	"github.com/mistral-grid/gridpact/internal/protocol/network/overlay"
	"github.com/mistral-grid/gridpact/internal/protocol/rules/roster"
)

func TestStallDropsTheNarrowTimingOnceTheRateHasRecovered(t *testing.T) {
	narrow := roster.Slowdown{Serialization: 72}
	for measured, expected := range map[roster.Slowdown]bool{narrow: true, {}: false} {
		f := componenttest.New(componenttest.NewTopology(), 0)
		f.Learn(componenttest.NewDecide(componenttest.Slot, 100, f.NewRoster(componenttest.Slot-1, 8, roster.Roster{Network: narrow})))
		f.Schedule.SetMeasuredSlowdown(measured)
		keepsTiming := false
		for age := model.Slot(20); age < 80; age++ {
			f.SetTime((componenttest.Slot + age).GetStart())
			f.Schedule.StartSlot()
			keepsTiming = keepsTiming || f.Schedule.GetTiming().HasTightBudget
		}
		if keepsTiming != expected {
			t.Errorf("measured=%v: keepsTiming=%t, expected %t", measured, keepsTiming, expected)
		}
	}
}

func TestAcceptorsWithDifferentStridesGatherInTheSameSlotsOfAStall(t *testing.T) {
	listGatherSlots := func(stride model.Stride) (slots []model.Slot) {
		cluster := model.NewCluster(9, 2, 2)
		cluster.Link.BudgetPerSlot = 32
		f := componenttest.New(overlay.NewTopology(cluster), 0)
		f.Learn(componenttest.NewDecide(f.Slot, 100, f.Topology.Initial.AddStride(stride)))
		for slot := f.Slot + 20; slot < componenttest.Slot+100; slot++ {
			if f.SetTime(slot.GetStart()); f.Schedule.MayGather(slot) {
				slots = append(slots, slot)
			}
		}
		return slots
	}
	if actual, expected := listGatherSlots(model.Stride1), listGatherSlots(model.MaxStride); len(actual) != 20 || !slices.Equal(actual, expected) {
		t.Errorf("gather slots=%v with a stride of 1, expected the 20 slots %v", actual, expected)
	}
}
