package report

import (
	"fmt"
	"time"

	"github.com/mistral-grid/gridpact/internal/protocol/model"
)

// Slot states. A slot is pending while no controller has decided it.
const (
	StateDecided = "decided"
	StateRefused = "refused"
	StatePending = "pending"
)

// SlotResult is one row of slots.csv. Latencies count from the slot's start.
type SlotResult struct {
	// Index counts from the first measured slot.
	Index    int64
	Slot     model.Slot
	State    string
	Decision model.Proposal
	// OutputKilowatts is the output that the slot leaves, if HasOutput. ChangesOutput is set only in the final rows.
	OutputKilowatts          uint32
	HasOutput, ChangesOutput bool

	HealthyCount int
	// HighestProposal is the highest of the healthy controllers' proposals.
	HighestProposal model.Proposal
	// DecisionMs is the latency of LastController, the last healthy one to decide or the first that never did.
	DecisionMs, FirstDecisionMs Milliseconds
	LastController              model.NodeID
	// KnownMs holds the latency of the last healthy mark of depth 1, 2 and so on.
	KnownMs                  []Milliseconds
	KnownDepth, Rounds, Hops int
	// ActionMs is the time until every healthy controller had applied this slot or a later one.
	ActionMs Milliseconds
	// ValidMs is summed over the healthy controllers.
	ValidMs, MismatchMs Milliseconds

	OnTime, Applied, Highest, Dip, HealthyExcluded bool
	Counted, CountedSurvivors, OverBudget          bool

	Datagrams, Bytes, Calls, Offers, LostDatagrams int64
	BusiestLinkDatagrams                           int64
	BusiestController                              model.NodeID

	host        hostSample
	undisturbed undisturbedSample
	// isUninformed is set if a healthy controller lacked the decision when the first controller applied it.
	isUninformed bool
	// sampledKilowatts is that of the slot's outputSample, and faultCounts holds the peaks during the slot.
	sampledKilowatts *int64
	faultCounts      faultCounts
	fullestLink      linkLoad
	// failedCount counts the controllers that a fault hit from the slot's start to its first decision, if that needed an extra round.
	// faultCountsAtDecision is set in the same case.
	failedCount           int
	faultCountsAtDecision faultCounts
	// followsCommand is set if this slot or the previous one decided a command. A proposal is made a slot ahead, so a command can end those of both.
	followsCommand bool
	// isInterrupted is set if a fault hit a healthy controller before it had decided.
	// isRecovered is set if the first decision came from background recovery.
	isInterrupted, isRecovered bool
	// isImplied is set if the stride gave the slot no consensus instance.
	isImplied bool
	// hasSample is false for a level (0 is the decision) that no healthy controller reached or still lacks.
	// A slot without a healthy controller has an infinite sample at each level.
	hasSample                  [model.MaxDepth + 1]bool
	hasCounts, hasActionSample bool
	classes                    []classProgress
	// hasRefusedProposal is set if a healthy controller could not deliver a client's proposal.
	hasRefusedProposal bool
	// repairAt is the time of the first repair during the slot, or 0.
	repairAt time.Duration
}

// isCounted is false for a slot that has healthy controllers, none of which was given a proposal.
// An implied slot always counts, because its proposals have moved to the next instance.
func (r *SlotResult) isCounted() bool {
	return r.HighestProposal.Present || r.hasRefusedProposal || r.HealthyCount == 0 || r.isImplied
}

// getKnownLatency is infinite for a depth beyond that of the slot's epoch.
func (r *SlotResult) getKnownLatency(depth int) Milliseconds {
	if depth > len(r.KnownMs) {
		return never
	}
	return r.KnownMs[depth-1]
}

func (r *SlotResult) isMiss() bool { return r.isCounted() && !r.OnTime }

// isLate reports whether a healthy controller lacked the outcome at the deadline.
func (r *SlotResult) isLate() bool { return r.DecisionMs > deadlineMs }

// String returns the slot's line for a terminal.
func (r *SlotResult) String() string {
	setpoint := r.State
	if r.State == StateDecided {
		setpoint = fmt.Sprintf("%d kW", r.Decision.Kilowatts)
	}
	latency, remark := "waiting", ""
	if r.DecisionMs.IsFinite() {
		latency = r.DecisionMs.String()
	}
	if r.isMiss() {
		remark = "  MISS"
	}
	return fmt.Sprintf("slot %-6d %12s  %9s  rounds %d  depth %d  datagrams %d  healthy %d%s",
		r.Index, setpoint, latency, r.Rounds, r.KnownDepth, r.Datagrams, r.HealthyCount, remark)
}
