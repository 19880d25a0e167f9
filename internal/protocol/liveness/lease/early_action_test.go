package lease

import (
	"testing"
	"time"

	"github.com/mistral-grid/gridpact/internal/protocol/core/componenttest"
	"github.com/mistral-grid/gridpact/internal/protocol/model"
)

func TestNoSlotActsEarlyBeforeAnEarlierValidityLimit(t *testing.T) {
	const slot, step = componenttest.Slot, 15 * time.Millisecond
	for previousTime := model.SlotDuration; previousTime > 0; previousTime -= step {
		for actionTime := model.SlotDuration - step; actionTime > 0; actionTime -= step {
			f := componenttest.New(topology, holderID)
			previous, anchor := f.DecideWithActionTime(slot-1, 100, previousTime), f.DecideWithActionTime(slot, 200, actionTime)
			limit := GetValidityLimit(f.Decisions.Table, slot-1, getLeaseEnd(f.Decisions.Table, previous), (slot - 1).GetStart())
			canActEarly := CanActEarly(f.Decisions.Table, anchor)
			if canActEarly != (limit <= anchor.GetDueTime()) || !canActEarly && actionTime >= previousTime-step {
				t.Errorf("action time from %v to %v: CanActEarly=%t with the validity limit at %v",
					previousTime, actionTime, canActEarly, limit-slot.GetStart())
			}
		}
	}
}

func TestSlotAfterAnUnknownOneDoesNotActEarly(t *testing.T) {
	f := componenttest.New(topology, holderID)
	if CanActEarly(f.Decisions.Table, f.DecideWithActionTime(componenttest.Slot, 200, 200*time.Millisecond)) {
		t.Error("CanActEarly=true, expected false without the previous slot's action time")
	}
}
