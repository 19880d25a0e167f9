package specification

import (
	"testing"

	"github.com/mistral-grid/gridpact/internal/protocol/model"
)

// countSlotsUntilFallIsRequired lowers a hold while the output stays, and passes each later slot to editObservation. It returns 0 if no slot requires the fall.
func countSlotsUntilFallIsRequired(t *testing.T, editObservation func(*Observation)) int {
	f := newFixture(t, model.Policy{})
	f.writeRequest(0, 80_000, daySlots)
	f.decideSlots(1, 0, 80_000)
	f.writeRequest(0, 0, daySlots)
	for index := range 2 * maxResponseSlots {
		seen := NewObservation(f.slot+model.Slot(index), siteCount)
		seen.Decision = model.Decision{Proposal: f.proposals[0], HasOutput: true, OutputKilowatts: 80_000}
		seen.IsDecided, seen.MarkDelay, seen.ActionDelay, seen.Proposals[0] = true, 1, 1, f.proposals[0]
		if editObservation(&seen); f.model.Advance(&seen).Output.High == 0 {
			return index + 1
		}
	}
	return 0
}

func TestFallIsRequiredUnlessAFaultDisarmsMostControllers(t *testing.T) {
	for _, test := range []struct {
		disarmedCount     uint
		hasFault          bool
		expectedSlotCount int
	}{{siteCount / 2, true, responseSlots}, {siteCount - 1, false, responseSlots}, {siteCount/2 + 1, true, 0}} {
		slotCount := countSlotsUntilFallIsRequired(t, func(seen *Observation) {
			seen.Disarmed.FlipRange(0, test.disarmedCount)
			seen.Impaired.SetTo(siteCount-1, test.hasFault)
		})
		if slotCount != test.expectedSlotCount {
			t.Errorf("test=%+v: the fall is required after %d slots", test, slotCount)
		}
	}
}

// Site 0 restarts with a bound that can be rounded up to 80,000 kW. Then it lowers its hold to 5,000 kW, and the others end theirs.
// No fault follows, and stalledSlotCount slots have no output.
func TestRestartedSiteMustEndItsBoundAfterItsFirstDecision(t *testing.T) {
	for stalledSlotCount, expectedSlotCount := range map[int]int{0: responseSlots, 20: 21 + responseSlots, 1000: 2*FaultFreeResponseSlots - 1} {
		f := newFixture(t, model.Policy{})
		for id := range model.NodeID(maxExactHolders + 1) {
			f.writeRequest(id, 20_000*uint32(id+1), daySlots)
		}
		f.decideSlots(1, maxExactHolders, 80_000)
		f.killSites(0)
		f.decideSlots(1, maxExactHolders, 80_000)
		f.writeRequest(0, 5000, daySlots)
		for id := range model.NodeID(maxExactHolders) {
			f.writeRequest(id+1, 0, daySlots)
		}
		slotCount := 0
		for highest := uint32(80_000); highest > 5000 && slotCount < 200; slotCount++ {
			seen := NewObservation(f.slot+model.Slot(slotCount), siteCount)
			seen.IsDecided, seen.IsFaultFree = true, true
			if copy(seen.Proposals, f.proposals[:]); slotCount >= stalledSlotCount {
				seen.Decision = model.Decision{Proposal: f.proposals[0], HasOutput: true, OutputKilowatts: 80_000}
				seen.MarkDelay, seen.ActionDelay = 1, 1
			}
			highest = f.model.Advance(&seen).Output.High
		}
		if slotCount != expectedSlotCount {
			t.Errorf("stalledSlotCount=%d: the fall is required after %d slots, expected %d", stalledSlotCount, slotCount, expectedSlotCount)
		}
	}
}
