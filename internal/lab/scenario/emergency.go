package scenario

import (
	"cmp"
	"errors"
	"fmt"
	"slices"

	"github.com/mistral-grid/gridpact/internal/protocol/model"
)

// Trend selects the values that the sites of PatternEmergency ask for during an event. The zero value means TrendEqual.
type Trend string

// Trends.
const (
	// TrendEqual: all sites ask for one value.
	TrendEqual Trend = "equal"
	// TrendDistinct: each site asks for a value of its own.
	TrendDistinct Trend = "distinct"
	// TrendRising and TrendFalling: the values cross the whole range during the event, with noise that changes the highest site.
	TrendRising  Trend = "rising"
	TrendFalling Trend = "falling"
)

// trendNoise is the random share of a rising or falling value.
const trendNoise = 0.1

func (p *Proposals) validateEmergency(controllerCount int) error {
	switch {
	case p.Pattern != PatternEmergency && (p.Trend != "" || p.StaggerSlots != 0 || p.RepeatSlots != 0):
		return errors.New("trend, stagger_slots and repeat_slots apply only to pattern=emergency")
	case p.Pattern != PatternEmergency:
		return nil
	case !slices.Contains([]Trend{"", TrendEqual, TrendDistinct, TrendRising, TrendFalling}, p.Trend):
		return fmt.Errorf("trend=%q, expected equal, distinct, rising or falling", p.Trend)
	}
	return cmp.Or(checkRange("per_slot", p.PerSlot, 1, controllerCount), checkRange("active_slots", p.ActiveSlots, 1, MaxSlots),
		checkRange("stagger_slots", p.StaggerSlots, 0, MaxSlots), checkRange("repeat_slots", p.RepeatSlots, 0, MaxSlots))
}

// appendEmergencyProposals appends the writes of PatternEmergency. Each site alternates between GapSlots in which it asks
// for 0 and ActiveSlots of an event. It writes at the start of each, and then every RepeatSlots.
func (p *ProposalSource) appendEmergencyProposals(proposals []model.Proposal, slot int) []model.Proposal {
	settings := &p.scenario.Proposals
	period := settings.GapSlots + settings.ActiveSlots
	for rank, id := range p.controllerByRank[:settings.PerSlot] {
		elapsed := slot - rank*settings.StaggerSlots/max(settings.PerSlot-1, 1)
		if slot == 0 {
			elapsed = 0
		}
		offset, isActive := elapsed%period, elapsed%period >= settings.GapSlots
		if isActive {
			offset -= settings.GapSlots
		}
		if elapsed < 0 || offset%cmp.Or(settings.RepeatSlots, period) != 0 {
			continue
		}
		proposal := model.Proposal{Proposer: model.NodeID(id), Present: true}
		if isActive {
			share := p.drawEventShare(elapsed/period, offset, id)
			proposal.Kilowatts = uint32(settings.MinKilowatts + int(share*float64(settings.MaxKilowatts-settings.MinKilowatts)))
		}
		proposals = append(proposals, proposal)
	}
	return proposals
}

// drawEventShare returns a site's value, from 0 to 1, offset slots into an event.
func (p *ProposalSource) drawEventShare(event, offset, id int) float64 {
	progress := float64(offset+1) / float64(p.scenario.Proposals.ActiveSlots)
	switch p.scenario.Proposals.Trend {
	case TrendDistinct:
		return p.scenario.NewRandom(streamEmergency, event, id).Float64()
	case TrendFalling:
		progress = 1 - progress
	case TrendRising:
	default:
		return p.scenario.NewRandom(streamEmergency, event).Float64()
	}
	return (1-trendNoise)*progress + trendNoise*p.scenario.NewRandom(streamEmergency, event, id, offset).Float64()
}
