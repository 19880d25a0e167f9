package overlay

import (
	"time"

	"github.com/mistral-grid/gridpact/internal/protocol/model"
	"github.com/mistral-grid/gridpact/internal/protocol/model/timeconst"
)

const (
	// offerEntryBytes is what one standing request adds to an offer.
	offerEntryBytes = 9
)

// CollectionTiming is the part of a slot's schedule that precedes the first proposal.
type CollectionTiming struct {
	// Collect is the offset by which round 1's coordinators have an offer from each running head.
	// CollectLimit is the offset by which they have its final offer, if every site offers.
	Collect, CollectLimit time.Duration
	// OfferTimeout is how much later than another head's offer that of a running head can arrive.
	OfferTimeout time.Duration
	// MaxOfferBytes is the UDP payload of an offer with confirmation_count requests.
	MaxOfferBytes int
}

// deriveCollection sets the offers' deadlines, Collect and Announce.
func (b *builder) deriveCollection() {
	timing := &b.Timing
	// A head addresses the coordinators one after another, and they receive from all heads at once.
	lastHop := b.core.GetLatency(b.core) + b.core.getBurst(b.PreparedSetSize/2+len(b.Heads)) - b.core.Jitter/2
	typicalCollect := b.deriveOfferDeadlines(timing.Hop) + lastHop
	if spare := timeconst.MaxLeadFreeCollect - typicalCollect; spare > 0 {
		typicalCollect = b.deriveOfferDeadlines(timing.Hop+spare) + lastHop
	}
	timing.Collect = max(typicalCollect+timeconst.SkewAllowance+b.core.Jitter/2, timing.RoundTrip)
	timing.Announce = typicalCollect + timing.VoteTime
}

// deriveCollectionLimits sets the rest of CollectionTiming, which depends on the broadcast.
func (b *builder) deriveCollectionLimits() {
	timing := &b.Timing
	timing.MaxOfferBytes = model.TypicalPayloadBytes + offerEntryBytes*b.Cluster.GetConfirmationCount()
	// The two heads' clocks, deadlines and egress queues differ.
	timing.OfferTimeout = max(2*timeconst.SkewAllowance, timing.Hop/2+b.core.getBurst(timeconst.QueuedDatagrams-1)) + b.core.queueDelay + timing.getQueueAllowance()
	lastBurst := time.Duration(b.PreparedSetSize/2+len(b.Heads)) * b.core.GetSerializationTime(timing.MaxOfferBytes)
	timing.CollectLimit = max(b.deriveOfferLimits()+timeconst.SkewAllowance+lastBurst, timing.Collect) + timing.Hop
}

// extendCollection raises CollectLimit to the latest offset from which round 1 can end in its window. Other traffic can share a head's ingress.
func (b *builder) extendCollection(limit time.Duration) {
	for _, head := range b.Heads {
		b.Positions[head].OfferLimit += limit - b.Timing.CollectLimit
	}
	b.Timing.CollectLimit = limit
}

// deriveOfferDeadlines gives a leaf whose hop exceeds hopLimit a lead. It returns when the heads typically offer.
func (b *builder) deriveOfferDeadlines(hopLimit time.Duration) (latest time.Duration) {
	for index := len(b.Positions) - 1; index >= 0; index-- {
		position, path := &b.Positions[index], b.getPathAt(index)
		position.OfferDeadline, position.Lead = 0, 0
		if position.IsSlow && position.Hop > hopLimit {
			// The offer can queue behind the leaf's acknowledgement and its copies.
			position.Lead = min(position.Hop-b.Timing.Hop+path.getBurst(1+maxCopies), timeconst.MaxCutOffLead)
		}
		for _, childIndex := range position.Children {
			child, childPath := &b.Positions[childIndex], b.getPathAt(childIndex)
			// A head allows for queues as long as its own, and a child can have a longer one.
			queueExcess := max(0, childPath.getBurst(len(child.Children))-path.getBurst(len(position.Children)))
			position.OfferDeadline = max(position.OfferDeadline, child.OfferDeadline+queueExcess-child.Lead+path.GetLatency(childPath))
		}
		if position.IsHead() {
			queueTime := path.getBurst(len(position.Children))
			latest = max(latest, position.OfferDeadline+max(timeconst.SkewAllowance+queueTime/5, queueTime*2/3))
		}
	}
	return latest
}

// deriveOfferLimits sets each Position.OfferLimit, and returns the latest. The ingress of a position
// receives an offer from each leaf, two from each relay, and backup offers from other groups.
func (b *builder) deriveOfferLimits() (latest time.Duration) {
	backupCounts := make([]int, len(b.Positions))
	for index := range b.Positions {
		if !b.Positions[index].IsHead() {
			backupCounts[b.GetBackupParent(index)]++
		}
	}
	for index := len(b.Positions) - 1; index >= 0; index-- {
		position, path := &b.Positions[index], b.getPathAt(index)
		if position.IsLeaf() {
			continue
		}
		offerTime := path.GetSerializationTime(b.Timing.MaxOfferBytes)
		queueEnd := position.OfferDeadline + timeconst.SkewAllowance + path.getBurst(timeconst.QueuedDatagrams+len(position.Children)+backupCounts[index])
		var finalArrivals []time.Duration
		for _, childIndex := range position.Children {
			if child := &b.Positions[childIndex]; !child.IsLeaf() {
				finalArrivals = append(finalArrivals, child.OfferLimit+child.Hop+offerTime)
			}
		}
		position.OfferLimit = getQueueEnd(append(finalArrivals, queueEnd), offerTime)
		latest = max(latest, position.OfferLimit)
	}
	return latest
}

// GetDraftEnd returns the offset until which drafts arrive. No coordinator proposes before it.
func (t *Timing) GetDraftEnd() time.Duration { return t.Collect * 2 / 3 }

// GetCollectorSlot returns the slot whose heads collect the offers of slot: the newest that is due, because until then
// its own traffic occupies their links. In a small cluster all links are busy, and the roles' loads assume the previous slot.
func (l *Layout) GetCollectorSlot(slot model.Slot) model.Slot {
	strideSlots := l.Roster.GetName().Stride.CountSlots()
	if l.isRingIdle {
		return slot - max(l.Timing.ActionDelay, strideSlots)
	}
	return slot - strideSlots
}

// GetBackupParent returns a position in another group, so that a second copy of an offer shares no relay with the first.
func (t *Tree) GetBackupParent(index int) int {
	other := (index + len(t.Positions)/2) % len(t.Positions)
	if group := t.Positions[index].Group; t.Positions[other].Group == group {
		other = t.Heads[(group+1)%len(t.Heads)]
	}
	if t.Positions[other].IsLeaf() {
		return t.Positions[other].Parent
	}
	return other
}
