package certification

import (
	"github.com/mistral-grid/gridpact/internal/protocol/model"
	"github.com/mistral-grid/gridpact/internal/protocol/network/overload"
	"github.com/mistral-grid/gridpact/internal/protocol/rules/roster"
)

// listInstanceSamples returns what this controller has observed of the recent instances under stride, newest first.
func (c *Certifier) listInstanceSamples(round *certifierSlot, stride model.Stride) (samples []overload.InstanceSample) {
	timing, newest := &round.layout.Timing, c.decisions.NewestDecided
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
			IsTimely: entry.IsTimely, IsMarkLate: c.isMarkLate(slot),
		}
		if previous != nil && previous.HasValue() && entry.Record.Round <= 2 {
			// In a backlog, the lateness includes the wait for the previous instance.
			lateness := max(0, sample.Latency-timing.Announce-max(timing.Spread, round.layout.GetPosition(c.ctx.ID).Arrival))
			sample.CycleTime = max(1, min(timing.Cycle+lateness, entry.Record.DecidedAt-previous.Record.DecidedAt))
		}
		samples = append(samples, sample)
	}
	return samples
}

// chooseStride returns the stride of draft, the successor of base.
func (c *Certifier) chooseStride(round *certifierSlot, base, draft *roster.Roster) model.Stride {
	current, timing := base.GetName().Stride, &round.layout.Timing
	scheduled := overload.InstanceSample{Slot: round.anchor.GetSlot(), Latency: timing.Announce + timing.Spread, CycleTime: timing.Cycle}
	samples := c.listInstanceSamples(round, current)
	measured := overload.ChooseStride(current, scheduled, samples, c.schedule.Overload.IsProbeDue())
	if c.schedule.Host.IsSaturated() {
		measured = max(measured, overload.GetMinStrideOnSaturatedHost(current, scheduled, samples, c.schedule.GetHostDelay()))
	}
	required := c.schedule.Topology.GetTree(scheduled.Slot, draft).Timing.GetRequiredStride()
	return max(measured, required, c.schedule.Overload.GetMinStride(), c.schedule.Topology.GetTopologyOf(draft).GetMinStride())
}
