package certification

import (
	"slices"
	"time"

	"github.com/mistral-grid/gridpact/internal/protocol/model"
	"github.com/mistral-grid/gridpact/internal/protocol/model/timeconst"
	"github.com/mistral-grid/gridpact/internal/protocol/network/wire"
	"github.com/mistral-grid/gridpact/internal/protocol/rules/roster"
)

// Spare time lengthens the action time beyond what the links need, so that outputs still change together on busy hosts
// and on links with outages. Each named certificate states how late its round's last acknowledgement was, and there is
// spare time while most are late. A crashed controller never acknowledges, so it adds nothing. See journal/spare-time.md.

const (
	// maxSpareTime bounds what lateness adds. Only congestion adds more, in whole slots.
	maxSpareTime = model.SlotDuration / 2
	// spareTimeStep keeps the roster from changing with every sample.
	spareTimeStep = maxSpareTime / 5
	// Spare time follows shortLatenessRun rounds, and lasts for about half of longLatenessRun after the lateness has ended.
	shortLatenessRun, longLatenessRun = 12, 32
	// latenessWindowSlots holds most of a long run even if all slots are steady.
	latenessWindowSlots = 3 * longLatenessRun
)

// measureLateness returns the wire.Certificate.Lateness of round. It is unknown if a collector is missing,
// because the crash of that delays the acknowledgements of its subtree.
func (r *certifierSlot) measureLateness() wire.Lateness {
	isCollector := func(index int) bool {
		position := r.layout.Positions[index]
		return position.IsHead() || !position.IsLeaf() && r.layout.Roster.Lists(r.layout.GetOccupant(index))
	}
	if r.tally.IsMissing(isCollector) {
		return wire.LatenessUnknown
	}
	timing := &r.layout.Timing
	return wire.NewLateness(r.lastAckAt - r.anchor.GetSlot().GetStart() - timing.GetLastAckTime())
}

// isLatenessSample reports whether a statement about the positions [first, end), without the offsets in missing, can
// show late hosts. One that adds only a few edge sites cannot: among many, each round has some with a loss or an outage.
// Nor can a controller that returns after its timeout, because no spare time would have covered its outage.
func (c *Certifier) isLatenessSample(round *certifierSlot, first, end int, missing []uint16) bool {
	edgeCount := 0
	for index := max(0, first); index < min(end, len(round.layout.Positions)); index++ {
		if _, isMissing := slices.BinarySearch(missing, uint16(index-first)); isMissing || round.tally.Covers(index) || !c.isAwaited(round, index) {
			continue
		}
		edgeCount++
		if !round.layout.Positions[index].IsEdge || edgeCount > maxLostLeaves {
			return true
		}
	}
	return false
}

// chooseSpareTime returns the spare time that the recent rounds call for.
func (c *Certifier) chooseSpareTime() time.Duration {
	// Rounds without a sample count as on time.
	var samples [longLatenessRun]time.Duration
	count := 0
	for slot := c.ctx.Slot; slot > c.ctx.Slot-latenessWindowSlots && count < len(samples); slot-- {
		if entry := c.decisions.FindDecided(slot); entry != nil && entry.HasLateness {
			samples[count] = entry.Lateness
			count++
		}
	}
	return max(getSpareTimeFor(samples[:shortLatenessRun]), getSpareTimeFor(samples[:]))
}

// getSpareTimeFor returns 0 unless most of samples are late by a step, and then the time that covers seven in eight of them.
func getSpareTimeFor(samples []time.Duration) time.Duration {
	sorted := slices.Sorted(slices.Values(samples))
	if sorted[(len(sorted)-1)/2] < spareTimeStep {
		return 0
	}
	return min((sorted[len(sorted)*7/8] + spareTimeStep - 1).Truncate(spareTimeStep), maxSpareTime)
}

// setActionTime sets the action delay, the stride and the advance in name, which is that of draft, the successor of base.
// The action time is what the links need, plus the spare time for lateness, unless congestion or a stride needs more.
func (c *Certifier) setActionTime(name *roster.Name, round *certifierSlot, base, draft *roster.Roster) {
	timing := &c.schedule.Topology.GetTree(name.Anchor, draft).Timing
	name.ActionDelay = max(timing.ActionDelay, c.getCongestedDelay(round, base, draft))
	name.SetStride(c.chooseStride(round, base, draft), timing.ActionDelay)
	if name.Stride > model.Stride1 || name.ActionDelay > timing.ActionDelay {
		return
	}
	actionTime := timing.ActionTime + c.chooseSpareTime()
	name.ActionDelay = roster.LimitActionDelay(max(name.ActionDelay, model.GetSlot(actionTime+model.SlotDuration-1)), timing.ActionDelay)
	// A larger fall would leave the outputs invalid while a change awaits the longer leases, unless these reach its boundary.
	// The ID of a roster with transitions cannot state so small a step.
	if previous := base.GetName().GetActionTime(); previous < name.ActionDelay.GetStart() && !name.HasTransitions {
		actionTime = max(actionTime, previous-timeconst.SkewAllowance)
	}
	name.Advance = max(0, name.ActionDelay.GetStart()-actionTime)
}
