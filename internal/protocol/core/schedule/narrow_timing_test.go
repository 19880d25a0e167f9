package schedule_test

import (
	"testing"

	"github.com/mistral-grid/gridpact/internal/protocol/core/componenttest"
	"github.com/mistral-grid/gridpact/internal/protocol/model"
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
