package schedule_test

import (
	"testing"

	"github.com/mistral-grid/gridpact/internal/protocol/core/componenttest"
	"github.com/mistral-grid/gridpact/internal/protocol/model"
	"github.com/mistral-grid/gridpact/internal/protocol/network/overlay"
	"github.com/mistral-grid/gridpact/internal/protocol/rules/roster"
)

func TestSlowerScheduleDoesNotActivateASlotAgain(t *testing.T) {
	f := componenttest.New(overlay.NewTopology(model.NewCluster(8, 1, 2)), 0)
	oldest := componenttest.Slot - f.Schedule.GetTiming().ActiveSlots
	f.Learn(componenttest.NewDecide(f.Slot, 0, f.NewRoster(f.Slot-1, 1, roster.Roster{Network: roster.Slowdown{Delay: 200}})))
	if f.SetTime((componenttest.Slot + 1).GetStart()); componenttest.Slot+1-f.Schedule.GetTiming().ActiveSlots >= oldest {
		t.Fatalf("activeSlots=%d, expected a schedule that reaches before slot=%d", f.Schedule.GetTiming().ActiveSlots, oldest)
	}
	if f.Schedule.IsActive(oldest-1) || !f.Schedule.IsActive(oldest) {
		t.Errorf("isActive=%t,%t, expected the oldest active slot to stay %d", f.Schedule.IsActive(oldest-1), f.Schedule.IsActive(oldest), oldest)
	}
}

func TestSlotsAreActiveAfterTheTimeHasGoneBack(t *testing.T) {
	for distance := model.Slot(2); distance < 100; distance++ {
		f := componenttest.New(overlay.NewTopology(model.NewCluster(8, 1, 2)), 0)
		if f.SetTime((componenttest.Slot - distance).GetStart()); !f.Schedule.IsActive(f.Slot) || !f.Schedule.IsActive(f.Slot-1) {
			t.Fatalf("distance=%d: the current or the previous slot is not active", distance)
		}
	}
}
