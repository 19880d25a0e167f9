package specification

import (
	"testing"

	"github.com/mistral-grid/gridpact/internal/lab/history"
	"github.com/mistral-grid/gridpact/internal/protocol/model"
)

// confirmRequest confirms the request that site id has just got.
func (f *fixture) confirmRequest(id model.NodeID) {
	record := history.NewConfirmationRecord(&history.Record{Controller: id, At: f.getSubmissionTime()})
	record.At = f.getSubmissionTime()
	f.model.AddReply(&record)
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
		f.requireBounds(f.decideSlots(responseSlots, 7, expectedHigh), 10_000, expectedHigh)
	}
}

func TestLateConfirmationOfAReplacedWriteRequiresNoFloor(t *testing.T) {
	f := newFixture(t, model.Policy{})
	confirmation := history.NewConfirmationRecord(&history.Record{At: f.getSubmissionTime()})
	confirmation.At = f.getSubmissionTime() + 2*model.SlotDuration
	for _, kilowatts := range []uint32{80_000, 0, 80_000} {
		f.writeRequest(0, kilowatts, daySlots)
		f.model.AddReply(&confirmation)
		f.requireBounds(f.decideSlots(1, refused, 0), 0, 80_000)
	}
}
