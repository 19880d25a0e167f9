package actuation_test

import (
	"testing"

	"github.com/mistral-grid/gridpact/internal/protocol/core/componenttest"
	"github.com/mistral-grid/gridpact/internal/protocol/model"
	"github.com/mistral-grid/gridpact/internal/protocol/rules/roster"
)

func TestOutputIsValidWithoutTheDecisionsOfSkippedSlotsOnly(t *testing.T) {
	const undecidedCount = 7
	for skippedCount, isValid := range map[model.Slot]bool{undecidedCount - 1: false, undecidedCount: true} {
		f := newFixture(t)
		f.SetTime((slot + undecidedCount + 1).GetStart())
		decide := componenttest.NewDecide(slot+undecidedCount+1, 200, f.NewRoster(slot, 10, roster.Roster{}))
		decide.SkippedCount = skippedCount
		f.Learn(decide)
		f.standing.LeaseSlot = decide.Slot
		f.checkOutput(decide.Slot+1, 100, isValid)
	}
}
