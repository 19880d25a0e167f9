package campaign

import (
	"slices"

	"github.com/mistral-grid/gridpact/internal/lab/scenario"
	"github.com/mistral-grid/gridpact/internal/protocol/model"
)

// addPermanentKills kills some of the at most max_faults controllers whose disks may be lost. It must precede the disk faults.
// It has its own random stream, so most runs keep the other faults of their seeds.
func (g *faultGenerator) addPermanentKills() {
	random, cluster := g.scenario.NewRandom(scenario.StreamCampaignPermanentKills), &g.files[0]
	if len(g.damagedDiskIDs) == 0 {
		return
	}
	// Without slack, a restart stops the cluster while max_faults acceptors are down or have yet to catch up.
	hasOnlyAcceptors := !slices.ContainsFunc(g.damagedDiskIDs, func(id int) bool { return !slices.Contains(g.committee, model.NodeID(id)) })
	if hasOnlyAcceptors && len(g.committee) == 2*len(g.damagedDiskIDs)+1 {
		g.damagedDiskIDs = g.damagedDiskIDs[1:]
	}
	if maxCount := min(len(g.damagedDiskIDs), cluster.GetSize()-cluster.GetConfirmationCount()-len(g.blockedIDs)); maxCount > 0 {
		target := &scenario.Target{IDs: slices.Clone(g.damagedDiskIDs[:drawChoice(random, maxCount, drawBetween(random, 1, maxCount))])}
		g.scenario.Faults = append(g.scenario.Faults, scenario.Fault{
			AtSlot: random.IntN(lastFaultSlot + 1), OffsetMs: scenario.Drawable[float64]{Random: true}, Action: scenario.ActionKill, Target: target,
		})
	}
}
