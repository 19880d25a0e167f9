package launcher

import (
	"context"
	"math"
	"math/rand/v2"

	"github.com/mistral-grid/gridpact/internal/lab/labcontrol"
	"github.com/mistral-grid/gridpact/internal/protocol/model"
)

const (
	// demoCeilingKilowatts is above every built-in proposal.
	demoCeilingKilowatts = 60_000
	demoProposalsPerSlot = 16
)

// estimateDeficit returns one substation's noisy estimate of a power deficit that rises and falls slowly.
func estimateDeficit(slot model.Slot) uint32 {
	getWave := func(periodSlots model.Slot) float64 {
		return math.Sin(2 * math.Pi * float64(slot%periodSlots) / float64(periodSlots))
	}
	return uint32(demoCeilingKilowatts * (0.55 + 0.25*getWave(360) + 0.1*getWave(92) + 0.04*rand.Float64()))
}

// submitDemoProposals makes some random controllers propose in each slot. It uses the
// lab control, whose source is distinct from that of a user's standing proposal.
func (c *localCluster) submitDemoProposals(ctx context.Context) {
	repeatEachSlot(ctx, proposalWindowStart, func(slot model.Slot) {
		for _, index := range rand.Perm(len(c.controllers))[:min(demoProposalsPerSlot, len(c.controllers))] {
			if member := c.controllers[index]; member.canAnswer() {
				// A failure means that a fault has just hit the controller. The others still propose.
				_ = member.process.Load().lab.Send(labcontrol.Command{Kind: labcontrol.CommandPropose, Kilowatts: estimateDeficit(slot + 1)})
			}
		}
	})
}
