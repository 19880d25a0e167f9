package shedding

import (
	"github.com/mistral-grid/gridpact/internal/protocol/model"
	"github.com/mistral-grid/gridpact/internal/protocol/setpoint/bounds"
)

// Statement is what one site knows when it acknowledges an anchor.
type Statement struct {
	Site model.NodeID
	// Holds covers the site's known holds above 0 kW in the anchor, and Highest is the highest of them.
	Holds   bounds.Bound
	Highest Request
	// HasStandingRequest also counts holds of 0 kW.
	HasStandingRequest bool
	// IsUncounted is set if Holds can lack a confirmed hold, or include one that a command has ended.
	IsUncounted bool
	// Inherited, unless it is zero, covers all holds that Holds lacks.
	Inherited bounds.Bound
	// IsRenewed is set if the write of Highest has repeated the previous value.
	IsRenewed bool
	// AwaitsCensus is set while a write is unconfirmed.
	AwaitsCensus bool
	// Output is the site's last output. IsOutputStored is set if this process has applied no slot.
	Output         model.Actuation
	IsOutputStored bool
	// ActionDelay is that of the anchor.
	ActionDelay model.Slot
	// Stored is read only if the anchor awaits the disks.
	Stored StoredHolds
}

// NewCensus returns one site's census of anchor. It omits whatever can neither change the state nor name a hold
// in the status, so that nearly every acknowledgement of a slot without writes has no census.
func NewCensus(cluster *model.Cluster, anchor *State, statement *Statement) Census {
	census := Census{
		hasStandingRequest: statement.HasStandingRequest && anchor.isRetainingSetpoint(),
		isAwaited:          statement.AwaitsCensus,
		shownSince:         anchor.getShownSince(statement.Output),
		highestOutput:      anchor.getHighestOutput(statement),
		disks:              anchor.newDiskCensus(cluster, statement),
	}
	if output := anchor.policy.Output; anchor.IsSuspended() && output > anchor.setpoint.Kilowatts || anchor.IsBelowDemand() && output > 0 {
		mayBeEarlierEvent := !anchor.IsBelowDemand() && statement.Output.Slot < anchor.getFirstRecentSlot(statement.ActionDelay)
		census.isOutputShown = statement.Output.Kilowatts == output && !mayBeEarlierEvent
		census.isRiseWithheld = statement.IsOutputStored && statement.Output.Kilowatts < output && anchor.IsBelowDemand()
	}
	if highest := statement.Highest; highest.Kilowatts > 0 && (!anchor.isStanding || !anchor.setpoint.Exceeds(highest.GetProposal())) {
		census.requests = ranking{highest}
	}
	if statement.IsUncounted {
		census.uncounted = []model.NodeID{statement.Site}
	}
	holds := statement.Holds.Join(statement.Inherited)
	if statement.IsUncounted && statement.Inherited.Kilowatts > 0 && cluster.GetSize() > maxUncountedSites {
		census.inherited = ranking{{Site: statement.Site, Kilowatts: holds.Kilowatts, Last: Forever}}
	}
	correction, isUseful := anchor.selectCorrection(cluster, statement.Site, holds, statement.IsRenewed)
	// A raise that waits is still offered, and only the highest holds need the census to give them a bound.
	isPaced := mayPaceRaises(cluster) && statement.Highest.IsStanding && len(census.requests) == 0 && !anchor.GetBound(statement.Site).Covers(holds)
	if isUseful && !isPaced && (!statement.IsUncounted || statement.Inherited.Kilowatts > 0) {
		census.corrections = newCorrection(statement.Site, correction)
		census.allowsLongCorrections = !anchor.IsAwaitingCensus() && hasFastLinks(cluster)
	}
	if census.getFlags() != 0 {
		census.limit = cluster.GetConfirmationCount()
	}
	return census
}

// getShownSince returns Census.shownSince for a site with output.
func (s *State) getShownSince(output model.Actuation) model.Slot {
	switch changeSlot := model.GetSlot(output.ChangedAt + model.SlotDuration - 1); {
	case !s.policy.HoldTimer.IsInterrupted && !s.policy.StepTimer.IsInterrupted:
		return 0
	case output.Kilowatts != s.policy.Output || changeSlot <= 0:
		return s.slot + 1
	default:
		return min(changeSlot, s.slot+1)
	}
}
