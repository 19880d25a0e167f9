package wire

import (
	"slices"
	"sort"

	"github.com/mistral-grid/gridpact/internal/protocol/model"
)

// maxBodyBytes leaves room in a datagram for the envelope with a full timestamp, and for an Echo.
const maxBodyBytes = MaxDatagramBytes - MinDatagramBytes - 16

// IDRange is the controllers from First up to, but not including, End.
type IDRange struct{ First, End model.NodeID }

func (c *coder) codeIDRange(ids *IDRange) {
	codeUnsigned(c, &ids.First, model.MaxControllers)
	codeUnsigned(c, &ids.End, model.MaxControllers)
	c.require(ids.First < ids.End)
}

// FitMessage returns messages that replace message in slot, each of which fits a datagram. One set of controllers always
// fits, as a bitmap, but two need not. A Roster is split into parts. A Verdict loses its totals, and an Ack
// some requests and returning controllers, whose origins repeat them, as an Offer does its commands for groups.
// The result is nil if that does not suffice.
func FitMessage(slot model.Slot, message Message) []Message {
	if MeasureBody(slot, message) <= maxBodyBytes {
		return []Message{message}
	}
	switch typed := message.(type) {
	case *Roster:
		lower, upper := typed.splitRange()
		return append(FitMessage(slot, lower), FitMessage(slot, upper)...)
	case *Verdict:
		if shorter := *typed; len(typed.Totals) > 0 {
			shorter.Totals = nil
			return FitMessage(slot, &shorter)
		}
	case *Offer:
		if shorter := *typed; shorter.Content.HalveGroupCommands() {
			return FitMessage(slot, &shorter)
		}
	case *Ack:
		if shorter := *typed; len(typed.Requests)+len(typed.Returning) > 0 {
			shorter.Requests, shorter.Returning = typed.Requests[:len(typed.Requests)/2], typed.Returning[:len(typed.Returning)/2]
			return FitMessage(slot, &shorter)
		}
	}
	return nil
}

// splitRange halves the range of IDs, so that the parts of all senders have the same boundaries.
func (m *Roster) splitRange() (lower, upper *Roster) {
	ids := m.Part
	if ids == (IDRange{}) {
		ids.End = model.MaxControllers
	}
	middle := (ids.First + ids.End) / 2
	toggleCount, _ := slices.BinarySearch(m.UnlistedToggles, middle)
	changeCount := sort.Search(len(m.Changes), func(index int) bool { return m.Changes[index].ID >= middle })
	lower, upper = new(*m), new(*m)
	lower.Part, lower.UnlistedToggles, lower.Changes = IDRange{ids.First, middle}, m.UnlistedToggles[:toggleCount], m.Changes[:changeCount]
	upper.Part, upper.UnlistedToggles, upper.Changes = IDRange{middle, ids.End}, m.UnlistedToggles[toggleCount:], m.Changes[changeCount:]
	return lower, upper
}

// maxRosterParts bounds the parts that a RosterAssembler keeps. Beyond it, the oldest is dropped.
const maxRosterParts = 16

// RosterAssembler joins the parts of Roster messages. The zero value is ready to use.
type RosterAssembler struct{ parts []*Roster }

// AddMessage returns message if that is whole, the joined message if it is the last missing part, and else nil.
func (a *RosterAssembler) AddMessage(message *Roster) *Roster {
	if message.Part == (IDRange{}) {
		return message
	}
	a.parts = append(a.parts[max(0, len(a.parts)+1-maxRosterParts):], message)
	joined := *message
	joined.Part, joined.UnlistedToggles, joined.Changes = IDRange{}, nil, nil
	for next := model.NodeID(0); next < model.MaxControllers; {
		part := a.findLongestPart(message, next)
		if part == nil {
			return nil
		}
		joined.UnlistedToggles, joined.Changes = joined.UnlistedToggles.Union(part.UnlistedToggles), joined.Changes.Override(part.Changes)
		next = part.Part.End
	}
	a.parts = slices.DeleteFunc(a.parts, message.hasSameDelta)
	return &joined
}

func (a *RosterAssembler) findLongestPart(message *Roster, first model.NodeID) (longest *Roster) {
	for _, part := range a.parts {
		if message.hasSameDelta(part) && part.Part.First == first && (longest == nil || part.Part.End > longest.Part.End) {
			longest = part
		}
	}
	return longest
}

// hasSameDelta reports whether m and other are parts of one message.
func (m *Roster) hasSameDelta(other *Roster) bool {
	return m.ID == other.ID && m.BaseID == other.BaseID && m.Digest == other.Digest && m.Conversion == other.Conversion
}
