package launcher

import (
	"context"
	"errors"
	"net/http"
	"runtime"
	"sync"
	"sync/atomic"
	"time"

	"github.com/mistral-grid/gridpact/client"
	"github.com/mistral-grid/gridpact/internal/lab/history"
	"github.com/mistral-grid/gridpact/internal/lab/scenario"
	"github.com/mistral-grid/gridpact/internal/protocol/model"
	"github.com/mistral-grid/gridpact/internal/timeutil"
)

const (
	proposalBatchInterval = 5 * time.Millisecond
	// proposalCost is the CPU time of one request at both ends, with a margin.
	proposalCost = 500 * time.Microsecond
)

// proposalWindow holds the offsets in the previous slot between which a slot's proposals are sent, in batches.
type proposalWindow struct{ start, end time.Duration }

const proposalWindowStart = 135 * time.Millisecond

var (
	// regularWindow follows the previous slot's decision, and has a margin before the cut-off.
	regularWindow = proposalWindow{proposalWindowStart, 205 * time.Millisecond}
	// earlyWindow precedes the cut-off of a controller on the longest link, which is about 120 ms earlier.
	earlyWindow = proposalWindow{65 * time.Millisecond, 105 * time.Millisecond}
)

// proposer submits a scenario's proposals to the local controllers' APIs.
type proposer struct {
	cluster  *localCluster
	settings *scenario.Proposals
	source   *scenario.ProposalSource
	// firstSlot and slotCount delimit the measured slots.
	firstSlot model.Slot
	slotCount int
	// The counts cover the requests for measured slots, without controllers that were killed or paused.
	submittedCount, confirmedCount, refusedCount atomic.Int64
}

// proposalState is the proposer's state for one controller.
type proposalState struct {
	// awaited is the one request for a hold that awaits its reply, or nil. That keeps an older value from replacing a newer one.
	awaited atomic.Pointer[model.Proposal]
	// hasEarlyCutOff is set once a request that was sent within regularWindow has missed its slot.
	hasEarlyCutOff atomic.Bool
	// standing is the last accepted proposal of a standing pattern, or nil.
	standing atomic.Pointer[standingProposal]
}

type standingProposal struct {
	holder    *process
	kilowatts uint32
	lastSlot  model.Slot
}

// getStart is earlier than w.start if the cores cannot send proposalCount requests within w.
func (w proposalWindow) getStart(proposalCount, coreCount int) time.Duration {
	required := proposalCost * time.Duration(proposalCount) / time.Duration(coreCount)
	return max(proposalBatchInterval, min(w.start, w.end-required))
}

// listProposals repeats the first and last measured slot outside the measured range,
// so that the outputs are valid when the measurement starts, and the load lasts while it settles.
func (p *proposer) listProposals(slot model.Slot) []model.Proposal {
	return p.source.ListProposals(min(max(0, int(slot-p.firstSlot)), p.slotCount-1), nil)
}

// listRequests returns the local requests for a slot, by window. A proposal that is not Present is a withdrawal.
func (p *proposer) listRequests(slot model.Slot) map[proposalWindow][]model.Proposal {
	proposals := p.listProposals(slot)
	if p.settings.IsStanding() && len(proposals) == 0 {
		for _, member := range p.cluster.controllers {
			proposals = append(proposals, model.Proposal{Proposer: member.id})
		}
	}
	requests := map[proposalWindow][]model.Proposal{}
	for _, proposal := range proposals {
		if member := p.cluster.findController(proposal.Proposer); member != nil && member.needsRequest(slot, proposal) {
			window := p.chooseWindow(member)
			requests[window] = append(requests[window], proposal)
		}
	}
	return requests
}

// needsRequest is false if the running process holds the proposal already. So a standing
// proposal is submitted again after a restart, a refusal or its expiry, but not after a release.
func (c *controller) needsRequest(slot model.Slot, proposal model.Proposal) bool {
	standing := c.proposals.standing.Load()
	if standing == nil || standing.holder != c.process.Load() {
		return proposal.Present
	}
	return !proposal.Present || standing.kilowatts != proposal.Kilowatts || standing.lastSlot < slot
}

// chooseWindow expects an early cut-off if the controller's declared or real link adds more delay than regularWindow's margin covers.
func (p *proposer) chooseWindow(member *controller) proposalWindow {
	const typicalPayloadBytes, maxRegularDelay = 40, 15 * time.Millisecond
	for _, link := range []model.Link{p.cluster.cluster.GetLink(member.id), p.cluster.network.GetProfile(member.id).Link} {
		if member.proposals.hasEarlyCutOff.Load() || link.Delay+link.Jitter+link.GetSerializationTime(typicalPayloadBytes) > maxRegularDelay {
			return earlyWindow
		}
	}
	return regularWindow
}

// submitProposals runs until ctx ends.
func (p *proposer) submitProposals(ctx context.Context) {
	var pending sync.WaitGroup
	defer pending.Wait()
	for slot := model.GetSlot(timeutil.GetUnixTime()) + 2; sleepUntil(ctx, (slot - 1).GetStart()); slot = max(slot, model.GetSlot(timeutil.GetUnixTime())) + 1 {
		for window, requests := range p.listRequests(slot) {
			pending.Go(func() { p.submitBatches(ctx, slot, window, requests, &pending) })
		}
	}
}

func (p *proposer) submitBatches(ctx context.Context, slot model.Slot, window proposalWindow, requests []model.Proposal, pending *sync.WaitGroup) {
	start := window.getStart(len(requests), runtime.GOMAXPROCS(0))
	batchCount := max(1, min(len(requests), int((window.end-start)/proposalBatchInterval)))
	for batch := range batchCount {
		if !sleepUntil(ctx, (slot-1).GetStart()+start+time.Duration(batch)*proposalBatchInterval) {
			return
		}
		for index := batch; index < len(requests); index += batchCount {
			pending.Go(func() { p.submitRequest(ctx, slot, requests[index]) })
		}
	}
}

func (p *proposer) countRequest(counter *atomic.Int64, slot model.Slot, proposal model.Proposal) {
	if proposal.Present && slot >= p.firstSlot && slot < p.firstSlot+model.Slot(p.slotCount) {
		counter.Add(1)
	}
}

// submitRequest records a proposal that the API confirms for the slot. The checker
// then expects it to count, whether or not the engine reports it. One that arrives
// late stands for a later slot, and only the controller's own record shows that.
func (p *proposer) submitRequest(ctx context.Context, slot model.Slot, proposal model.Proposal) {
	member := p.cluster.findController(proposal.Proposer)
	if !member.canAnswer() {
		return
	}
	state, holder := &member.proposals, member.process.Load()
	// The reply to the same request for an earlier slot can have waited for its confirmation.
	if awaited := state.awaited.Load(); p.settings.IsStanding() && awaited != nil && *awaited == proposal || !member.needsRequest(slot, proposal) {
		return
	}
	p.countRequest(&p.submittedCount, slot, proposal)
	// The reply to a proposal for one slot waits for that slot's decision, which can follow the next cut-off.
	if p.settings.IsStanding() || p.settings.HoldsUntilLowered {
		if !state.awaited.CompareAndSwap(nil, &proposal) {
			return
		}
		defer state.awaited.Store(nil)
	}
	if !proposal.Present {
		if _, err := member.api.WithdrawProposal(ctx); err == nil {
			state.standing.Store(nil)
		}
		return
	}
	sentAt := timeutil.GetUnixTime()
	confirmed, err := member.api.SetProposal(ctx, int64(proposal.Kilowatts), p.settings.GetSlotCount())
	if err != nil {
		if reply, isReply := errors.AsType[*client.Error](err); isReply && reply.StatusCode == http.StatusServiceUnavailable {
			member.addRecord(history.NewRefusalRecord(slot, proposal.Kilowatts, p.settings.GetRefusedSlotCount()))
			p.countRequest(&p.refusedCount, slot, proposal)
		}
		return
	}
	if p.settings.IsStanding() {
		state.standing.Store(&standingProposal{holder, proposal.Kilowatts, model.Slot(confirmed.LastSlot)})
	}
	if confirmed.FirstSlot == int64(slot) {
		member.addRecord(history.Record{Kind: history.KindProposed, Slot: slot, Decision: model.Decision{Proposal: proposal}})
		p.countRequest(&p.confirmedCount, slot, proposal)
	} else if confirmed.FirstSlot == int64(slot)+1 && sentAt <= (slot-1).GetStart()+regularWindow.end {
		state.hasEarlyCutOff.Store(true)
	}
}
