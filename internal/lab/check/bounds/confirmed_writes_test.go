package bounds

import (
	"testing"

	"github.com/mistral-grid/gridpact/internal/lab/history"
	"github.com/mistral-grid/gridpact/internal/protocol/model"
)

// confirmRequest confirms the request that site id has just got.
func (f *fixture) confirmRequest(id model.NodeID) {
	record := history.NewConfirmationRecord(&history.Record{Controller: id, At: f.getSubmissionTime()})
	record.At = f.getSubmissionTime()
	f.model.AddConfirmation(&record)
}

func TestConfirmedHoldMustSurviveAnImmediateCrash(t *testing.T) {
	for isConfirmed, expectedLow := range map[bool]uint32{false: 0, true: 80_000} {
		f := newFixture(t, model.Policy{})
		if f.writeRequest(0, 80_000, daySlots); isConfirmed {
			f.confirmRequest(0)
		}
		f.killSites(0, 1, 2)
		f.requireBounds(f.decideSlots(100, refused, 80_000), expectedLow, 80_000)
	}
}

func TestConfirmedEndOfAHoldMustSurviveAnImmediateCrash(t *testing.T) {
	for isConfirmed, expectedHigh := range map[bool]uint32{false: 80_000, true: 10_000} {
		f := newHoldingFixture(t, model.Policy{})
		if f.writeRequest(0, 0, daySlots); isConfirmed {
			f.confirmRequest(0)
		}
		f.killSites(0)
		f.decideSlots(responseSlots-1, 7, 80_000)
		f.requireBounds(f.decideSlots(1, 7, 10_000), 10_000, expectedHigh)
	}
}

func TestOnlyTooManyLostDisksMayEndAConfirmedHold(t *testing.T) {
	for name, test := range map[string]struct {
		oldCount, emptyCount uint
		expectedLow          uint32
	}{
		"one old and one empty": {1, 1, 80_000}, "two empty": {0, 2, 80_000}, "two old": {2, 0, 0}, "three empty": {0, 3, 0},
	} {
		t.Run(name, func(t *testing.T) {
			f := newFixture(t, model.Policy{})
			f.writeRequest(0, 80_000, daySlots)
			f.confirmRequest(0)
			f.killSites(0, 1, 2)
			f.decideSlots(1, refused, 80_000)
			seen := NewObservation(f.slot, siteCount)
			seen.DiskOld.FlipRange(0, test.oldCount)
			seen.DiskLost.FlipRange(0, test.oldCount+test.emptyCount)
			f.requireBounds(f.model.Advance(&seen).Floor, test.expectedLow, 80_000)
		})
	}
}

func TestLateConfirmationOfAReplacedWriteRequiresNoFloor(t *testing.T) {
	f := newFixture(t, model.Policy{})
	confirmation := history.NewConfirmationRecord(&history.Record{At: f.getSubmissionTime()})
	confirmation.At = f.getSubmissionTime() + 2*model.SlotDuration
	for _, kilowatts := range []uint32{80_000, 0, 80_000} {
		f.writeRequest(0, kilowatts, daySlots)
		f.model.AddConfirmation(&confirmation)
		f.requireBounds(f.decideSlots(1, refused, 0), 0, 80_000)
	}
}
