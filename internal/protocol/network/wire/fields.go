package wire

import (
	"cmp"
	"math"
	"time"

	"github.com/mistral-grid/gridpact/internal/protocol/model"
	"github.com/mistral-grid/gridpact/internal/protocol/rules/consensus"
	"github.com/mistral-grid/gridpact/internal/protocol/rules/knowledge"
	"github.com/mistral-grid/gridpact/internal/protocol/rules/roster"
	"github.com/mistral-grid/gridpact/internal/protocol/setpoint/shedding"
)

// codeOptional codes a value only if isPresent. The message holds isPresent among its flags.
func codeOptional[T any](isPresent bool, value *T, code func(*T)) {
	if isPresent {
		code(value)
	}
}

// codeDefault codes a value unless isDefault, in which case decoding yields defaultValue.
func codeDefault[T any](c *coder, isDefault bool, value *T, defaultValue T, code func(*T)) {
	if !isDefault {
		code(value)
	} else if c.isDecoding {
		*value = defaultValue
	}
}

func (c *coder) codeUint32(value *uint32) { codeUnsigned(c, value, math.MaxUint32) }

// codeSlotAndHops codes both in one integer: the slot's zigzag distance times 16, plus the hops. From 15 on, the hops follow.
func (c *coder) codeSlotAndHops(slot *model.Slot, hops *uint8) {
	const escape = 15
	packed := encodeZigzag(int64(*slot-c.baseSlot))*16 + uint64(min(*hops, escape))
	codeUnsigned(c, &packed, maxSlotDistance)
	if c.isDecoding {
		*slot, *hops = c.baseSlot+model.Slot(decodeZigzag(packed/16)), uint8(packed%16)
	}
	c.require(*slot >= 0)
	codeOptional(packed%16 == escape, hops, c.codeByte)
}

// codeSetpoint codes a proposal that is present.
func (c *coder) codeSetpoint(proposal *model.Proposal) {
	c.codeUint32(&proposal.Kilowatts)
	c.codeNode(&proposal.Proposer)
}

// codeRosterID codes a recent draft without transitions as its age times 4 plus its author, followed by
// its timing if hasTiming. A stride above model.Stride1 precedes the timing, as a byte whose action delay is 0.
// With an advance, the timing is one byte for model.MaxStride plus the action delay, which equals the lookback,
// and one for the advance in milliseconds. Any other ID is roster.InitialAuthor, followed by the whole ID.
func (c *coder) codeRosterID(id *model.RosterID, hasTiming bool) {
	name, packed := roster.ParseID(*id), uint64(roster.InitialAuthor)
	hasShortTiming := name.ActionDelay > 0 && max(name.ActionDelay, name.Lookback) <= roster.MaxShortActionDelay
	timing := uint8(name.ActionDelay<<4 | name.Lookback)
	first, advance := cmp.Or(uint8(name.Stride), timing), uint8(name.Advance.Milliseconds())
	if advance > 0 {
		first = uint8(model.MaxStride) + uint8(name.ActionDelay)
		hasShortTiming = hasShortTiming && name.Lookback == name.ActionDelay && first < 1<<4
	}
	if age := c.baseSlot - name.Anchor; !name.IsInitial() && !name.HasTransitions && hasShortTiming && age >= 0 && age < 1<<26 {
		packed = uint64(age)*4 + uint64(name.Author)
	}
	if codeUnsigned(c, &packed, 1<<28); packed%4 == roster.InitialAuthor {
		codeUnsigned(c, id, math.MaxUint64)
		return
	}
	stride := model.Stride1
	switch codeDefault(c, !hasTiming, &first, 1<<4|1, c.codeByte); {
	case first == 0 || first >= 1<<4:
		timing, advance = first, 0
	case first <= uint8(model.MaxStride):
		stride, advance = model.Stride(first), 0
		c.codeByte(&timing)
	default:
		timing = (first - uint8(model.MaxStride)) * (1<<4 | 1)
		c.codeByte(&advance)
	}
	if c.isDecoding {
		*id = roster.Name{
			Anchor: c.baseSlot - model.Slot(packed/4), Author: int(packed % 4),
			ActionDelay: model.Slot(timing >> 4), Lookback: model.Slot(timing & 15), Stride: stride,
			Advance: time.Duration(advance) * time.Millisecond,
		}.GetID()
	}
}

func hasRosterTiming(id model.RosterID) bool {
	name := roster.ParseID(id)
	return name.ActionDelay != 1 || name.Lookback != 1 || name.Stride != model.Stride1 || name.Advance != 0
}

func (c *coder) codeOffer(offer *shedding.Offer, slot model.Slot) {
	if !c.isDecoding {
		c.buffer = offer.Append(c.buffer, slot)
		return
	}
	var ok bool
	*offer, c.buffer, ok = shedding.ParseOffer(c.buffer, slot, c.clusterSize)
	c.require(ok)
}

func (c *coder) codeCensus(census *shedding.Census, anchor model.Slot) {
	if !c.isDecoding {
		c.buffer = census.Append(c.buffer, anchor)
		return
	}
	var ok bool
	*census, c.buffer, ok = shedding.ParseCensus(c.buffer, anchor, c.clusterSize)
	c.require(ok)
}

func (c *coder) codeValue(value *model.Value) {
	output := &value.Output
	followsSetpoint, hasEncoded, hasTiming := output.Kilowatts == value.Kilowatts, output.Encoded != "", hasRosterTiming(value.Roster)
	// The state of a standing setpoint is one byte, which needs no length.
	isOneByte, hasEpoch := len(output.Encoded) == 1, value.Epoch != model.EpochState{}
	// The flag of that case without hasEncoded marks a delta.
	if c.prefersDelta(output.Encoded) {
		hasEncoded, isOneByte = false, true
	}
	c.codeFlags(&value.Present, &output.Present, &followsSetpoint, &hasEncoded, &hasTiming, &isOneByte, &hasEpoch)
	codeOptional(hasEpoch, &value.Epoch, c.codeEpochState)
	codeOptional(value.Present, &value.Proposal, c.codeSetpoint)
	c.codeRosterID(&value.Roster, hasTiming)
	codeDefault(c, followsSetpoint, &output.Kilowatts, value.Kilowatts, c.codeUint32)
	if isOneByte && !hasEncoded {
		c.codeStateDelta(&output.Encoded)
	} else if isOneByte {
		c.codeFixedString(&output.Encoded, 1)
	} else if hasEncoded {
		c.codeString(&output.Encoded, model.MaxOutputStateBytes)
	}
}

func (c *coder) codeDecision(decision *model.Decision) {
	followsSetpoint := decision.OutputKilowatts == decision.Kilowatts
	c.codeFlags(&decision.Present, &decision.HasOutput, &followsSetpoint)
	codeOptional(decision.Present, &decision.Proposal, c.codeSetpoint)
	c.codeByte(&decision.Round)
	codeDefault(c, followsSetpoint, &decision.OutputKilowatts, decision.Kilowatts, c.codeUint32)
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

func (c *coder) codeRuns(runs *[]consensus.Run) {
	slotCount := 0
	codeList(c, runs, consensus.MaxRuns, func(run *consensus.Run) {
		codeUnsigned(c, &run.Count, consensus.MaxRecoverySlots)
		hasEarlierBallots, impliedCount := run.Evidence.EarlierBallots != 0, int(run.Evidence.ImpliedCount)
		c.codeIndexAndFlags(&impliedCount, &run.IsAdopted, &run.Evidence.WasIntact, &hasEarlierBallots)
		if c.require(impliedCount < model.MaxStrideSlots); c.isDecoding {
			run.Evidence.ImpliedCount = uint8(impliedCount)
		}
		if hasEarlierBallots {
			codeUnsigned(c, &run.Evidence.EarlierBallots, math.MaxUint64)
			c.require(run.Evidence.EarlierBallots != 0)
		}
		c.codeBallot(&run.Accepted)
		c.codeValue(&run.Value)
		slotCount += run.Count
	})
	c.require(slotCount <= consensus.MaxRecoverySlots)
}
