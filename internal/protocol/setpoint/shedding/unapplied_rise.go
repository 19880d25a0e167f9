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
// Without a mark, no census can lower the floor, so its holds can have ended.
func (s *State) isOutputKeptByPolicy(settings *model.Policy, hasMark bool) bool {
	known := *s
	if !hasMark {
		known.floor = 0
	}
	isLatched := (settings.MinHold > 0 || s.NeedsCommand()) && s.policy.Latch > known.getDemand()
	return known.getTotalDemand() < uint64(s.policy.Output) && (isLatched || settings.RestoreStepKilowatts > 0)
}

// checkRise precedes policy.Advance, and reports whether the state must stay suspended.
func (s *State) checkRise(cluster *model.Cluster, evidence *Evidence) (isPending bool) {
	check, census := s.riseCheck, &evidence.Census
	hasMark := evidence.MarkedSlot != 0
	if s.riseCheck = (riseCheck{}); hasMark && !s.IsSuspended() || s.IsUnverified() || !s.isOutputKeptByPolicy(&cluster.Policy, hasMark) {
		return false
	}
	if !hasMark {
		s.riseCheck = riseCheck{cmp.Or(check.first, s.slot), check.deadline}
		return true
	}
	check.deadline = cmp.Or(check.deadline, s.slot+GetPartialReleaseSlots(evidence.ActionDelay))
	maxMarkAge, highestOutput := getMaxMarkAge(evidence.ActionDelay), census.highestOutput
	// The census omits old outputs. It has the last one that was applied if any site, such as this coordinator, has a recent one.
	hasRecentOutput := evidence.Output.Slot >= s.getFirstRecentSlot(evidence.AnchorActionDelay)
	if hasRecentOutput {
		highestOutput = max(highestOutput, evidence.Output.Kilowatts)
	}
	mayApplyEarlierSlot := check.first == 0 || s.slot-maxMarkAge <= evidence.Anchor && evidence.Anchor < check.first
	if mayApplyEarlierSlot || highestOutput >= s.policy.Output || s.slot >= check.deadline {
		return false
	}
	// Until the marks of the slots before check.first are too old, a site can apply one of them after its statement.
	isFinal := evidence.Anchor > check.first+maxMarkAge
	if !isFinal || !hasRecentOutput || !census.IsPresent() || slices.ContainsFunc(evidence.Excluded, cluster.IsMember) {
		s.riseCheck = check
		return true
	}
	s.policy.Output, s.policy.Latch = highestOutput, min(s.policy.Latch, highestOutput)
	return false
}

// getMaxMarkAge returns the age up to which a site applies a marked slot.
func getMaxMarkAge(actionDelay model.Slot) model.Slot {
	return actionDelay + ArmedSlots + model.MaxStrideSlots
}

// getFirstRecentSlot returns a lower bound of the last slot that was marked before the suspension. The output
// of an earlier slot is no evidence of a rise, because its site can have missed a fall that the others have applied.
func (s *State) getFirstRecentSlot(actionDelay model.Slot) model.Slot {
	return s.policy.SuspendedSince - getMaxMarkAge(actionDelay)
}

// getHighestOutput returns Census.highestOutput for the site of statement.
func (s *State) getHighestOutput(statement *Statement) uint32 {
	switch {
	case s.riseCheck.first == 0:
		return 0
	case statement.IsOutputStored:
		// The previous process can have applied the rise without storing it.
		return s.policy.Output
	case statement.Output.Slot < s.getFirstRecentSlot(statement.ActionDelay):
		return 0
	default:
		return statement.Output.Kilowatts
	}
}
