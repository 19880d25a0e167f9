package launcher

import (
	"context"
	"runtime"
	"sync"
	"sync/atomic"
	"time"

	"github.com/mistral-grid/gridpact/internal/lab/history"
	"github.com/mistral-grid/gridpact/internal/lab/scenario"
	"github.com/mistral-grid/gridpact/internal/protocol/model"
	"github.com/mistral-grid/gridpact/internal/timeutil"
)

// The proposals of a slot are sent in the previous slot, in batches between these
// offsets: after its decision, and with a margin before the cut-off.
const (
	proposalWindowStart   = 135 * time.Millisecond
	proposalWindowEnd     = 205 * time.Millisecond
	proposalBatchInterval = 5 * time.Millisecond
	// proposalCost is the CPU time of one request at both ends, with a margin.
	proposalCost = 500 * time.Microsecond
)

// proposer submits a scenario's proposals to the local controllers' APIs.
type proposer struct {
	cluster *localCluster
	source  *scenario.ProposalSource
	// firstSlot and slotCount delimit the measured slots.
	firstSlot model.Slot
	slotCount int
	// Both counts cover the measured slots, without controllers that were killed or paused.
	submittedCount, confirmedCount atomic.Int64
}

// getProposalWindowStart moves the start into the decision phase if the cores cannot send proposalCount requests after it.
func getProposalWindowStart(proposalCount, coreCount int) time.Duration {
	required := proposalCost * time.Duration(proposalCount) / time.Duration(coreCount)
	return max(proposalBatchInterval, min(proposalWindowStart, proposalWindowEnd-required))
}

// listLocalProposals repeats the first and last measured slot outside the measured range,
// so that the outputs are valid when the measurement starts, and the load lasts while it settles.
func (p *proposer) listLocalProposals(slot model.Slot) (local []model.Proposal) {
	for _, proposal := range p.source.ListProposals(min(max(0, int(slot-p.firstSlot)), p.slotCount-1), nil) {
		if p.cluster.findController(proposal.Proposer) != nil {
			local = append(local, proposal)
		}
	}
	return local
}

// submitProposals runs until ctx ends.
func (p *proposer) submitProposals(ctx context.Context) {
	var requests sync.WaitGroup
	defer requests.Wait()
	for slot := model.GetSlot(timeutil.GetUnixTime()) + 1; ; slot = max(slot, model.GetSlot(timeutil.GetUnixTime())) + 1 {
		proposals := p.listLocalProposals(slot)
		windowStart := getProposalWindowStart(len(proposals), runtime.GOMAXPROCS(0))
		batchCount := max(1, min(len(proposals), int((proposalWindowEnd-windowStart)/proposalBatchInterval)))
		for batch := range batchCount {
			if !sleepUntil(ctx, (slot-1).GetStart()+windowStart+time.Duration(batch)*proposalBatchInterval) {
				return
			}
			for index := batch; index < len(proposals); index += batchCount {
				requests.Go(func() { p.submitProposal(ctx, slot, proposals[index]) })
			}
		}
	}
}

// submitProposal records a proposal that the API confirms for the slot. The checker
// then expects it to count, whether or not the engine reports it. One that arrives
// late stands for a later slot, and only the controller's own record shows that.
func (p *proposer) submitProposal(ctx context.Context, slot model.Slot, proposal model.Proposal) {
	member := p.cluster.findController(proposal.Proposer)
	if !member.canAnswer() {
		return
	}
	isMeasured := slot >= p.firstSlot && slot < p.firstSlot+model.Slot(p.slotCount)
	if isMeasured {
		p.submittedCount.Add(1)
	}
	// One request at a time bounds the goroutines, and keeps an older value from replacing a newer one.
	if !member.isProposing.CompareAndSwap(false, true) {
		return
	}
	defer member.isProposing.Store(false)
	confirmed, err := member.api.SetProposal(ctx, int64(proposal.Kilowatts), 1)
	if err != nil || confirmed.FirstSlot != int64(slot) {
		return
	}
	member.addRecord(history.Record{Kind: history.KindProposed, Slot: slot, Decision: model.Decision{Proposal: proposal}})
	if isMeasured {
		p.confirmedCount.Add(1)
	}
}
