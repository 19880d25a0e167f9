package specification

import (
	"testing"

	"github.com/mistral-grid/gridpact/internal/protocol/model"
	"github.com/mistral-grid/gridpact/internal/testutil"
)

func TestActionDelayOutlastsALongOutage(t *testing.T) {
	f := newFixture(t, model.Policy{})
	for index := range model.Slot(2 * maxResponseSlots) {
		seen := NewObservation(f.slot+index, siteCount)
		if index == 0 {
			seen.ActionDelay = 15
		}
		f.model.Advance(&seen)
	}
	testutil.RequireEqual(t, "response slots", f.model.responseSlots, 3*15+6)
	f.slot += 2 * maxResponseSlots
	f.decideSlots(maxResponseSlots, refused, 0)
	testutil.RequireEqual(t, "response slots after applied slots", f.model.responseSlots, responseSlots)
}
