package bounds

import (
	"testing"

	"github.com/mistral-grid/gridpact/internal/protocol/model"
	"github.com/mistral-grid/gridpact/internal/testutil"
)

func TestActionDelayOutlastsALongOutage(t *testing.T) {
	f := newFixture(t, model.Policy{})
	for index := range model.Slot(2 * recentSlotCount) {
		seen := NewObservation(f.slot+index, siteCount)
		if index == 0 {
			seen.ActionDelay = 15
		}
		f.model.Advance(&seen)
	}
	testutil.RequireEqual(t, "action delay", f.model.getActionDelay(), 15)
	f.slot += 2 * recentSlotCount
	f.decideSlots(1, refused, 0)
	testutil.RequireEqual(t, "action delay after an applied slot", f.model.getActionDelay(), 1)
}
