package overlay

import "github.com/mistral-grid/gridpact/internal/protocol/model"

// Offers reach the coordinators through the collectors. Either those are the heads, and offers go up the tree, or
// every controller offers directly to a collector. That saves the hops of the relays, and needs more collectors.

// OfferReceiver is the next hop of an offer.
type OfferReceiver struct {
	// Index is the group of a collector if IsCollector is set, and else the position of a relay.
	Index       int
	IsCollector bool
}

// placeCollectors sets b.Collectors, without their times.
func (b *builder) placeCollectors() {
	b.Collectors = nil
	if b.directCollectorCount == 0 {
		for _, head := range b.Heads {
			b.Collectors = append(b.Collectors, *b.Positions[head])
		}
		return
	}
	for group := range b.directCollectorCount {
		collector := Position{Parent: NoParent, Group: group}
		for index := group; index < len(b.Positions); index += b.directCollectorCount {
			if !b.Positions[index].IsHead() {
				collector.Children = append(collector.Children, index)
			}
		}
		b.Collectors = append(b.Collectors, collector)
	}
}

// listOfferSources returns the positions that offer to position, which is not a collector.
func (t *Tree) listOfferSources(position *Position) []int {
	if t.directCollectorCount > 0 {
		return nil
	}
	return position.Children
}

// MergesOffers reports whether position, which is not a collector, receives offers.
func (t *Tree) MergesOffers(position *Position) bool { return len(t.listOfferSources(position)) > 0 }

// GetOfferPosition returns the position of id, with the positions that offer to it as its Children.
func (l *Layout) GetOfferPosition(id model.NodeID) Position {
	position := *l.GetPosition(id)
	position.Children = l.listOfferSources(&position)
	return position
}

// GetOfferReceivers returns where the position at index, which is not a head, sends its offer and its backup offer.
// The two paths share no relay and no collector. An edge site sends its backup offer to its standby hub instead, and that
// sends the merged ones to the backup receiver of the cell's position.
func (t *Tree) GetOfferReceivers(index int) (primary, backup OfferReceiver) {
	if count := t.directCollectorCount; count > 0 {
		// The backup offers of one collector's sources are spread over all other collectors.
		return OfferReceiver{index % count, true}, OfferReceiver{(index + 1 + index/count%(count-1)) % count, true}
	}
	other := (index + len(t.Positions)/2) % len(t.Positions)
	if group := t.Positions[index].Group; t.Positions[other].Group == group || t.isHubBelowHead(index) {
		other = t.Heads[(group+1)%len(t.Heads)]
	}
	if t.Positions[other].IsLeaf() {
		other = t.Positions[other].Parent
	}
	return t.getOfferReceiverAt(t.Positions[index].Parent), t.getOfferReceiverAt(other)
}

// isHubBelowHead reports whether the position at index is that of a cell, and offers directly to a collector.
func (t *Tree) isHubBelowHead(index int) bool {
	return t.Positions[index].IsHub && t.Positions[t.Positions[index].Parent].IsHead()
}

func (t *Tree) getOfferReceiverAt(index int) OfferReceiver {
	if position := t.Positions[index]; position.IsHead() {
		return OfferReceiver{position.Group, true}
	}
	return OfferReceiver{index, false}
}

// GetCollectorSlot returns the slot whose Roles.Collectors receive the offers of slot: the newest that is due, because until then
// its own traffic occupies their links. In a small cluster all links are busy, and the roles' loads assume the previous slot.
func (l *Layout) GetCollectorSlot(slot model.Slot) model.Slot {
	strideSlots := l.Roster.GetName().Stride.CountSlots()
	if l.isRingIdle {
		return slot - max(l.Timing.ActionDelay, strideSlots)
	}
	return slot - strideSlots
}
