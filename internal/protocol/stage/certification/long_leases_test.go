package certification_test

import (
	"testing"

	"github.com/mistral-grid/gridpact/internal/protocol/core/componenttest"
	"github.com/mistral-grid/gridpact/internal/protocol/model"
	"github.com/mistral-grid/gridpact/internal/protocol/network/wire"
	"github.com/mistral-grid/gridpact/internal/protocol/rules/roster"
	"github.com/mistral-grid/gridpact/internal/testutil"
)

func TestEpochKeepsStartingUntilTheLongLeasesOfThePreviousOneHaveEnded(t *testing.T) {
	const firstSlot = slot - 20
	for lookback, expected := range map[model.Slot]bool{roster.MaxShortActionDelay: true, 18: true, roster.MaxActionDelay: false} {
		f := newCertifier(nil, func(decide *wire.Decide) {
			decide.Value.Epoch = model.EpochState{Stage: model.StageStarting, Since: firstSlot}
		})
		f.Learn(componenttest.NewDecide(firstSlot, 100, f.NewRoster(firstSlot-1, lookback, roster.Roster{})))
		f.acknowledgeGroups(0)
		f.takeDraft()
		testutil.RequireEqual(t, "has concluded the round", f.Stubs.HasConcludedRound, expected)
	}
}
