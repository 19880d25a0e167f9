package migration

import (
	"slices"

	"github.com/mistral-grid/gridpact/internal/protocol/model"
	"github.com/mistral-grid/gridpact/internal/protocol/rules/consensus"
	"github.com/mistral-grid/gridpact/internal/protocol/setpoint/bounds"
	"github.com/mistral-grid/gridpact/internal/protocol/setpoint/shedding"
)

// maxListedSites bounds the blocks of a released state, and the sites that it names as holders.
const maxListedSites = 32

// releasedState is what the conversion needs of an output state of format 2 to 5.
type releasedState struct {
	shedding.Summary
	// isFallAuthorized means that a release or an order has allowed the fall that is in progress.
	isFallAuthorized bool
	// unappliedKilowatts is the part of the output that no site was known to have applied, under a restoration policy.
	unappliedKilowatts uint32
	// hasHolderSection is false if any site can be a holder. With k = 1 and a floor of 0, none is then.
	hasHolderSection bool
	// holders is a superset of the sites that have a confirmed hold, if areHoldersKnown.
	holders         []model.NodeID
	areHoldersKnown bool
}

// readState returns the summary of the output state of value, a released value of slot. Each format identifies itself.
// An unreadable state becomes an order of its output, as in the release that wrote it.
func readState(slot model.Slot, value model.Value) shedding.Summary {
	output := value.Output.Kilowatts
	plain := shedding.Summary{OutputKilowatts: output, LatchKilowatts: output, RetainedKilowatts: output, HasUnknownHolds: true}
	if value.Output.Encoded == "" {
		return plain
	}
	s, r := releasedState{Summary: plain}, &fieldReader{buffer: []byte(value.Output.Encoded), slot: slot}
	if r.flags = r.readVarint(allFlags); r.flags&format3Marker == format3Marker {
		s.readFormat3(r, value.Proposal)
		s.deriveBounds(value.Epoch.GetEpoch())
	} else {
		s.readFormat2(r, value.Proposal)
	}
	s.Blocked = sortSites(s.Blocked)
	demand := max(value.Kilowatts, s.FloorKilowatts, s.RetainedKilowatts, s.Order.Kilowatts)
	if r.hasFailed || len(r.buffer) > 0 || demand > output || max(len(s.Blocked), len(s.holders)) > maxListedSites {
		plain.Order = shedding.Order{Kilowatts: output, Last: shedding.Forever}
		return plain
	}
	if s.isFallAuthorized {
		s.LatchKilowatts = s.Order.Kilowatts
	}
	return s.Summary
}

// deriveBounds covers every confirmed hold. One can exceed the floor unless the confirmation count has always been 1.
func (s *releasedState) deriveBounds(epoch uint32) {
	if s.holders = sortSites(s.holders); s.FloorKilowatts == 0 {
		s.FloorCount = 0
	}
	bound := bounds.Unlimited
	if epoch == 1 && s.FloorCount == 1 {
		bound.Kilowatts = s.FloorKilowatts
	}
	switch {
	// With fewer bounds than FloorCount, the floor would fall without a census.
	case s.areHoldersKnown && len(s.holders) >= s.FloorCount:
		s.Bounds, s.HasUnknownHolds = bounds.NewSiteTable(bound, s.holders...), false
	case epoch > 1 && (s.FloorKilowatts > 0 || s.hasHolderSection):
		s.Bounds = bounds.NewUniformTable(bound)
	}
}

func sortSites(sites []model.NodeID) []model.NodeID {
	slices.Sort(sites)
	return slices.Compact(sites)
}

// valueConverter reads neither a configuration, which a site can lack, nor the request files, which differ from site
// to site. So all sites convert one value to the same bytes, and a quorum of equal votes remains one.
type valueConverter struct {
	// isShadow supplies what a state of format 2 omits.
	isShadow bool
}

func (c valueConverter) convertVote(slot model.Slot, value model.Value) model.Value {
	return c.replaceState(slot, value, readState(slot, value))
}

// convertStoredVote also flags a round's vote that can have replaced another, which no released format records.
func (c valueConverter) convertStoredVote(vote model.Vote) model.Vote {
	vote.Value = c.convertVote(vote.Slot, vote.Value)
	if consensus.IsRoundBallot(vote.Accepted) && (vote.IsAdopted || vote.Accepted >= consensus.GetGatheredBallot(2)) {
		vote.Evidence.EarlierBallots |= model.UnlistedBallots
	}
	return vote
}

// convertCheckpoint allows for what a released version changed without a new checkpoint: any hold up to the output, and
// the end of an authorized fall.
func (c valueConverter) convertCheckpoint(slot model.Slot, value model.Value) model.Value {
	summary := readState(slot, value)
	summary.FloorKilowatts, summary.LatchKilowatts, summary.HasUnknownHolds = summary.OutputKilowatts, summary.OutputKilowatts, true
	summary.Verification, summary.HasStoredHolds = shedding.Verification{}, false
	return c.replaceState(slot, value, summary)
}

func (c valueConverter) replaceState(slot model.Slot, value model.Value, summary shedding.Summary) model.Value {
	summary.ImplicitSources, summary.OmitsHoldsAboveFloor = model.MigratedSource, summary.HasUnknownHolds
	if summary.IsShadow = summary.IsShadow || c.isShadow; value.Output.Present {
		value.Output = shedding.ConvertState(slot, value.Proposal, summary)
	}
	return value
}
