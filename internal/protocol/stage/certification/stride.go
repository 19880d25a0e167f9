package certification

import (
	"time"

	"github.com/mistral-grid/gridpact/internal/protocol/model"
	"github.com/mistral-grid/gridpact/internal/protocol/network/overlay"
	"github.com/mistral-grid/gridpact/internal/protocol/network/overload"
	"github.com/mistral-grid/gridpact/internal/protocol/rules/roster"
)

// minBusyHostDelay is the host delay from which a bare quorum needs headroom.
const minBusyHostDelay = 20 * time.Millisecond

// listInstanceSamples returns what this controller has observed of the recent instances under stride, newest first.
func (c *Certifier) listInstanceSamples(layout *overlay.Layout, stride model.Stride) (samples []overload.InstanceSample) {
	timing, newest := &layout.Timing, c.decisions.NewestDecided
	var extension time.Duration
	if timing.ActionDelay > 1 && c.schedule.Topology.GetTopologyOf(layout.Roster).HasAmpleRates(layout.Roster, timing) {
		extension = overload.GetDeadlineExtension(getScheduledSample(newest, timing))
	}
	for slot := stride.RoundDown(newest); slot > newest-overload.SampleWindowSlots; slot -= stride.CountSlots() {
		entry, previous := c.decisions.FindDecided(slot), c.decisions.FindDecided(slot-stride.CountSlots())
		if entry == nil || !entry.HasValue() {
			continue
		}
		if roster.ParseID(entry.Value.Roster).Stride != stride {
			break
		}
		sample := overload.InstanceSample{
			Slot: slot, Latency: entry.Record.DecidedAt - slot.GetStart(),
			IsTimely: entry.IsTimely, IsMarkLate: c.isMarkLate(slot), DeadlineExtension: extension,
		}
		if previous != nil && previous.HasValue() && entry.Record.Round <= 2 {
			// In a backlog, the lateness includes the wait for the previous instance.
			lateness := max(0, sample.Latency-timing.Announce-max(timing.Spread, layout.GetPosition(c.ctx.ID).Arrival))
			sample.CycleTime = max(1, min(timing.Cycle+lateness, entry.Record.DecidedAt-previous.Record.DecidedAt))
		}
		samples = append(samples, sample)
	}
	return samples
}

// getScheduledSample returns the instance of slot as timing expects it.
func getScheduledSample(slot model.Slot, timing *overlay.Timing) overload.InstanceSample {
	return overload.InstanceSample{Slot: slot, Latency: timing.Announce + timing.Spread, CycleTime: timing.Cycle}
}

// getMinStride returns the shortest stride that the links of draft and the overload state permit.
func (c *Certifier) getMinStride(anchor model.Slot, draft *roster.Roster) model.Stride {
	topology := c.schedule.Topology
	return max(topology.GetTree(anchor, draft).Timing.GetRequiredStride(), c.schedule.Overload.GetMinStride(), topology.GetTopologyOf(draft).GetMinStride())
}

// chooseStride returns the stride of draft, the successor of base.
func (c *Certifier) chooseStride(round *certifierSlot, base, draft *roster.Roster) model.Stride {
	current, scheduled := base.GetName().Stride, getScheduledSample(round.anchor.GetSlot(), &round.layout.Timing)
	samples := c.listInstanceSamples(round.layout, current)
	// With a bare quorum, each late vote of a busy host delays its instance, and only headroom drains the resulting backlog.
	needsHeadroom := c.schedule.Topology.HasBareQuorum(draft) && c.schedule.GetHostDelay() >= minBusyHostDelay
	isProbeDue := c.schedule.Overload.IsProbeDue() && !needsHeadroom
	measured := overload.ChooseStride(current, scheduled, samples, isProbeDue)
	if c.schedule.Host.IsSaturated() {
		measured = max(measured, overload.GetMinStrideOnSaturatedHost(current, scheduled, samples, c.schedule.GetHostDelay()))
	}
	return max(measured, c.getMinStride(scheduled.Slot, draft))
}

// refutesStride reports whether draft raises the stride although the recent instances have reached this controller on time.
func (c *Certifier) refutesStride(anchor model.Slot, draft *roster.Roster) bool {
	newest, slot := c.decisions.GetNewestRoster()
	current, drafted := newest.GetName().Stride, draft.GetName().Stride
	if drafted <= current || slot < anchor || c.schedule.IsStalled() {
		return false
	}
	layout := c.schedule.GetLayout(slot)
	// getMinStride can build a tree, so it comes last.
	return overload.IsStrideSufficient(current, getScheduledSample(slot, &layout.Timing), c.listInstanceSamples(layout, current)) && drafted > c.getMinStride(anchor, draft)
}
