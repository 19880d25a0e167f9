package shedding

import (
	"testing"

	"github.com/mistral-grid/gridpact/internal/protocol/model"
	"github.com/mistral-grid/gridpact/internal/protocol/setpoint/bounds"
	"github.com/mistral-grid/gridpact/internal/testutil"
)

// Sites 0 and 1 have bounds of 900 kW. The highest hold of the census is 300 kW at site 0, and site 1 has a correction.
func TestRequestsOfACensusLimitItsRoundedCorrections(t *testing.T) {
	for name, testCase := range map[string]struct {
		census                                 Census
		correctionKilowatts, expectedKilowatts uint32
	}{
		"rounded correction": {Census{}, 600, 300},
		"lower correction":   {Census{}, 200, 200},
		"uncounted site":     {Census{uncounted: []model.NodeID{1}}, 600, 600},
		"incomplete census":  {Census{isIncomplete: true}, 600, 600},
	} {
		t.Run(name, func(t *testing.T) {
			state := State{slot: encodingSlot, base: bounds.NewSiteTable(bounds.Bound{Kilowatts: 900, Last: Forever}, 0, 1)}
			census := testCase.census
			census.limit, census.requests = 1, ranking{{Site: 0, Kilowatts: 300, Last: Forever}}
			census.corrections = newCorrection(1, bounds.Bound{Kilowatts: testCase.correctionKilowatts, Last: Forever})
			state.applyCensus(new(model.NewCluster(3, 1, 1)), encodingSlot-2, &census, nil)
			testutil.RequireEqual(t, "bound of site 1 in kW", state.GetBound(1).Kilowatts, testCase.expectedKilowatts)
		})
	}
}
