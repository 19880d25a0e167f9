package shedding

import (
	"cmp"
	"slices"

	"github.com/mistral-grid/gridpact/internal/protocol/model"
)

// A rise from the first slots of an outage is decided, but possibly applied by no site. If its request ends during the
// outage, a restoration policy would still shed it afterwards. So the state then stays suspended, and sites withhold it,
// until a census shows the highest output of all members. If some member stays absent or has restarted, the rise is kept.

// riseCheck is the part of a state that awaits such a census. The zero value awaits none.
type riseCheck struct {
	// first is the first slot that sites withhold. deadline is the slot that keeps the rise, or 0 until marks resume.
	first, deadline model.Slot
}

// isOutputKeptByPolicy reports whether only the restoration policy would keep the output after the suspension.
func (s *State) isOutputKeptByPolicy(settings *model.Policy) bool {
	isLatched := (settings.MinHold > 0 || s.NeedsCommand()) && s.policy.Latch > s.getDemand()
	return s.getTotalDemand() < uint64(s.policy.Output) && (isLatched || settings.RestoreStepKilowatts > 0)
}

// checkRise precedes policy.Advance, and reports whether the state must stay suspended.
func (s *State) checkRise(cluster *model.Cluster, evidence *Evidence) (isPending bool) {
	check, census := s.riseCheck, &evidence.Census
	if s.riseCheck = (riseCheck{}); !s.IsSuspended() || s.IsUnverified() || !s.isOutputKeptByPolicy(&cluster.Policy) {
		return false
	}
	if evidence.MarkedSlot == 0 {
		s.riseCheck = riseCheck{cmp.Or(check.first, s.slot), check.deadline}
		return true
	}
	check.deadline = cmp.Or(check.deadline, s.slot+GetPartialReleaseSlots(evidence.ActionDelay))
	// A site applies a marked slot only up to this age.
	maxMarkAge := evidence.ActionDelay + ArmedSlots + model.MaxStrideSlots
	mayApplyEarlierSlot := check.first == 0 || s.slot-maxMarkAge <= evidence.Anchor && evidence.Anchor < check.first
	if mayApplyEarlierSlot || census.highestOutput >= s.policy.Output || s.slot >= check.deadline {
		return false
	}
	// Until the marks of the slots before check.first are too old, a site can apply one of them after its statement.
	isFinal := evidence.Anchor > check.first+maxMarkAge
	if !isFinal || !census.IsPresent() || slices.ContainsFunc(evidence.Excluded, cluster.IsMember) {
		s.riseCheck = check
		return true
	}
	s.policy.Output, s.policy.Latch = census.highestOutput, min(s.policy.Latch, census.highestOutput)
	return false
}

// getHighestOutput returns Census.highestOutput for the site of statement.
func (s *State) getHighestOutput(statement *Statement) uint32 {
	switch {
	case s.riseCheck.first == 0:
		return 0
	case statement.IsOutputStored:
		// The previous process can have applied the rise without storing it.
		return s.policy.Output
	default:
		return statement.Output.Kilowatts
	}
}
