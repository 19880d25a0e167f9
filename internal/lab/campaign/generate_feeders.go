package campaign

import (
	"math/rand/v2"

	"github.com/mistral-grid/gridpact/internal/lab/equipment"
	"github.com/mistral-grid/gridpact/internal/lab/scenario"
)

// feederPercent of the runs have a feeder table.
const feederPercent = 30

// addFeeders draws a feeder table, its equipment, rotation and inhibits.
// It has its own random stream, so it leaves the other draws of a seed as they would be without it.
func addFeeders(generated *scenario.Scenario) {
	random := generated.NewRandom(scenario.StreamCampaignFeeders)
	if random.IntN(100) < feederPercent {
		addFeederTable(random, generated)
	}
}

// addFeederTable leaves a scenario without permanent members unchanged.
func addFeederTable(random *rand.Rand, generated *scenario.Scenario) {
	sites := listPermanentMembers(generated)
	if len(sites) == 0 {
		return
	}
	generated.Feeders = drawFeeders(random, len(sites), generated.Proposals.MaxKilowatts)
	if len(sites) < generated.Controllers {
		generated.Feeders.Sites = &scenario.Target{IDs: sites}
	}
	generated.Feeders.RotationPeriodMs = drawChoice(random, 0, 0, 20_000, 200_000.0)
	for range drawChoice(random, 0, drawBetween(random, 1, 4)) {
		slot := random.IntN(lastFaultSlot)
		generated.Faults = append(generated.Faults, scenario.Fault{
			AtSlot: slot, DurationMs: new(float64(slotMs * drawBetween(random, 1, lastFaultSlot-slot))),
			Action: scenario.ActionInhibit, Target: &scenario.Target{Random: new(drawBetween(random, 1, (len(sites)+1)/2))},
			Point: drawChoice(random, nil, new(random.IntN(2))), ClosesBreakers: random.IntN(2) == 0,
		})
	}
}

// listPermanentMembers omits the sites that a change adds or removes. With feeders, such a change would wait for
// an output of 0, which the workload need not reach.
func listPermanentMembers(generated *scenario.Scenario) (ids []int) {
	files := generated.ListClusterFiles()
	for _, id := range files[0].ListMembers() {
		if files[generated.GetFinalFileIndex()].IsMember(id) {
			ids = append(ids, int(id))
		}
	}
	return ids
}

// drawFeeders gives the sites a total load from below the highest proposal to ten times that.
func drawFeeders(random *rand.Rand, siteCount, maxProposalKilowatts int) *scenario.Feeders {
	maxPerSite := drawChoice(random, 1, 4, 16, 16)
	totalKilowatts := maxProposalKilowatts * drawChoice(random, 70, 200, 200, 1000) / 100
	meanKilowatts := min(max(2*totalKilowatts/(siteCount*(maxPerSite+1)), 10), 1_000_000)
	return &scenario.Feeders{
		MaxPerSite: maxPerSite, MinKilowatts: meanKilowatts / 4, MaxKilowatts: meanKilowatts * 7 / 4,
		Parameters: equipment.Parameters{
			LoadPercent:      drawChoice(random, 0, 0, 30, 60, 130.0),
			FailedPercent:    drawChoice(random, 0, 0, 2, 20.0),
			ExportingPercent: drawChoice(random, 0, 0, 25.0),
			UnmeteredPercent: drawChoice(random, 0, 0, 0, 50, 100.0),
			BreakerMs:        drawChoice(random, 0, 0, 90, 2000.0),
		},
	}
}
