package schedule_test

import (
	"testing"

	"github.com/mistral-grid/gridpact/internal/protocol/core/componenttest"
	"github.com/mistral-grid/gridpact/internal/protocol/model"
	"github.com/mistral-grid/gridpact/internal/protocol/rules/roster"
)

func TestControllerWithoutARecentRosterAcceptsTheDecisionsOfTheSlowestSchedule(t *testing.T) {
	f := componenttest.New(componenttest.NewTopology(), 0)
	for range 3 * roster.MaxActionDelay {
		f.SetTime(f.Now + model.SlotDuration)
	}
	if !f.Schedule.IsActive(f.Slot - roster.MaxShortActionDelay) {
		t.Errorf("a slot of age=%d is not active, expected it to be", roster.MaxShortActionDelay)
	}
}
