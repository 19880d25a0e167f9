package wire

import (
	"math"

	"github.com/mistral-grid/gridpact/internal/protocol/consensus"
	"github.com/mistral-grid/gridpact/internal/protocol/knowledge"
	"github.com/mistral-grid/gridpact/internal/protocol/model"
	"github.com/mistral-grid/gridpact/internal/protocol/roster"
)

// codeProposal codes 0 for no proposal, or else kilowatts+1 and the proposer.
func (c *coder) codeProposal(proposal *model.Proposal) {
	var encoded uint64
	if proposal.Present {
		encoded = uint64(proposal.Kilowatts) + 1
	}
	codeUnsigned(c, &encoded, math.MaxUint32)
	if encoded > 0 {
		if c.isDecoding {
			proposal.Present, proposal.Kilowatts = true, uint32(encoded-1)
		}
		c.codeNode(&proposal.Proposer)
	}
}

// codeRosterID codes the two reserved IDs as themselves, and any other as its distance from the base slot, plus 2.
func (c *coder) codeRosterID(id *model.RosterID) {
	const reservedCount = uint64(roster.UnknownID) + 1
	base, encoded := roster.GetID(c.baseSlot, 0), uint64(*id)
	if encoded >= reservedCount {
		encoded = encodeZigzag(int64(base-*id)) + reservedCount
	}
	codeMapped(c, id, encoded, maxSlotDistance<<roster.AuthorBits, func(encoded uint64) model.RosterID {
		if encoded < reservedCount {
			return model.RosterID(encoded)
		}
		return base - model.RosterID(decodeZigzag(encoded-reservedCount))
	})
}

func (c *coder) codeValue(value *model.Value) {
	c.codeProposal(&value.Proposal)
	c.codeRosterID(&value.Roster)
}

func (c *coder) codeRoster(members *roster.Roster) {
	c.codeRosterID(&members.ID)
	codeSet(c, &members.Unlisted)
	codeSet(c, &members.Suspect)
	codeSet(c, &members.Weak)
}

func (c *coder) codeBallot(ballot *model.Ballot) { codeUnsigned(c, ballot, math.MaxUint64) }

// codeRound codes a round from 1 to consensus.MaxRound.
func (c *coder) codeRound(round *int) {
	codeUnsigned(c, round, consensus.MaxRound)
	c.require(*round >= 1)
}

// codeLevels codes runs of equal depth as length*16+depth. Length 0 is the rest of the window.
func (c *coder) codeLevels(levels *knowledge.Levels) {
	for index := 0; index < len(levels) && !c.hasFailed; {
		end := index + 1
		for !c.isDecoding && end < len(levels) && levels[end] == levels[index] {
			end++
		}
		run := int(levels[index])
		if end < len(levels) {
			run += (end - index) * 16
		}
		codeUnsigned(c, &run, uint64(len(levels)-index)*16-1)
		if end = index + run/16; end == index {
			end = len(levels)
		}
		c.require(run%16 <= model.MaxDepth)
		for ; c.isDecoding && index < end; index++ {
			levels[index] = uint8(run % 16)
		}
		index = end
	}
}

// codeCounts codes all fields but Complete, which the message holds among its flags.
func (c *coder) codeCounts(counts *model.Counts) {
	codeUnsigned(c, &counts.Datagrams, math.MaxUint32)
	codeUnsigned(c, &counts.Bytes, math.MaxUint32)
	codeUnsigned(c, &counts.Calls, math.MaxUint32)
	c.codeByte(&counts.Rounds)
	c.codeByte(&counts.Hops)
}

func (c *coder) codeRuns(runs *[]consensus.Run) {
	slotCount := 0
	codeList(c, runs, consensus.MaxRuns, func(run *consensus.Run) {
		codeUnsigned(c, &run.Count, consensus.MaxClosingSlots)
		c.codeBallot(&run.Accepted)
		c.codeValue(&run.Value)
		slotCount += run.Count
	})
	c.require(slotCount <= consensus.MaxClosingSlots)
}
