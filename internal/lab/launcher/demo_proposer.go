package launcher

import (
	"context"
	"math"
	"math/rand/v2"
	"sync"
	"time"

	"github.com/mistral-grid/gridpact/internal/protocol/model"
)

const (
	// demoCeilingKilowatts is above every built-in proposal.
	demoCeilingKilowatts = 60_000
	maxDemoProposers     = 8
	// demoProposalOffset is just after the cut-off, when a controller's records show whether a user's proposal stands.
	demoProposalOffset = 10 * time.Millisecond
)

// demoProposer submits the built-in proposals. A proposal replaces the one that stands
// at its controller, so it uses only a few controllers, and never controller 0, which
// clients address by default. It also leaves a controller alone while a user's proposal stands there.
type demoProposer struct {
	sources []*demoSource
}

type demoSource struct {
	*controller
	// submitted holds the last two built-in values, since one that was late stands a slot later.
	submitted [2]uint32
}

func newDemoProposer(cluster *localCluster) *demoProposer {
	size := len(cluster.controllers)
	count, proposer := min(maxDemoProposers, size-1), new(demoProposer)
	for index := range count {
		proposer.sources = append(proposer.sources, &demoSource{controller: cluster.controllers[size-1-index*(size-1)/count]})
	}
	return proposer
}

// estimateDeficit returns one substation's noisy estimate of a power deficit that rises and falls slowly.
func estimateDeficit(slot model.Slot) uint32 {
	getWave := func(periodSlots model.Slot) float64 {
		return math.Sin(2 * math.Pi * float64(slot%periodSlots) / float64(periodSlots))
	}
	return uint32(demoCeilingKilowatts * (0.55 + 0.25*getWave(360) + 0.1*getWave(92) + 0.04*rand.Float64()))
}

func (p *demoProposer) submitProposals(ctx context.Context) {
	var requests sync.WaitGroup
	defer requests.Wait()
	repeatEachSlot(ctx, demoProposalOffset, func(slot model.Slot) {
		for _, source := range p.sources {
			if source.canAnswer() && source.isProposing.CompareAndSwap(false, true) {
				requests.Go(func() { source.submitProposal(ctx, slot) })
			}
		}
	})
}

func (s *demoSource) submitProposal(ctx context.Context, slot model.Slot) {
	defer s.isProposing.Store(false)
	s.collectRecords(s.process.Load())
	last := s.getObservation().proposal
	// On a loaded host the record of the present slot can be outstanding, so that of the previous slot counts too.
	if last.slot >= slot-1 && last.kilowatts != s.submitted[0] && last.kilowatts != s.submitted[1] {
		return
	}
	s.submitted = [2]uint32{estimateDeficit(slot + 1), s.submitted[0]}
	// A failure means that a fault has just hit the controller. The others still propose.
	_, _ = s.api.SetProposal(ctx, int64(s.submitted[0]), 1)
}
