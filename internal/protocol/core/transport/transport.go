// Package transport authenticates and counts a controller's datagrams, and keeps what that shows about each peer.
package transport

import (
	"errors"
	"time"

	"github.com/mistral-grid/gridpact/internal/protocol/core/step"
	"github.com/mistral-grid/gridpact/internal/protocol/model"
	"github.com/mistral-grid/gridpact/internal/protocol/network/wire"
	"github.com/mistral-grid/gridpact/internal/protocol/rules/knowledge"
)

const (
	// restartMargin is how long before the start a datagram may be stamped, since the clocks differ.
	restartMargin = 40 * time.Millisecond
	// countedSlots is how many slots' counts are kept.
	countedSlots = knowledge.WindowSlots
)

type slotCounts struct {
	slot model.Slot
	sent model.Counts
	// isInexact is set if a send has spanned a boundary of the slot.
	isInexact bool
}

// Transport is the only way in and out of the engine.
type Transport struct {
	endpoint   *wire.Endpoint
	references References
	counters   model.Counters
	counts     [countedSlots]slotCounts
	// exactFrom is the first slot of which this run has counted every datagram.
	exactFrom model.Slot
	// rejectedAt holds, for each peer whose last datagram failed authentication, the monotonic time of that.
	rejectedAt map[model.NodeID]time.Duration
	// nextRelease is the result of GetNextRelease.
	nextRelease time.Duration
	// sendDelay is by how much the host has delayed the datagrams of the last Flush so far.
	sendDelay time.Duration

	directory Directory
	// flows is indexed by edge site. An edge site has contacts instead, with at most one entry per core site.
	flows    map[model.NodeID]flow
	contacts map[model.NodeID]Contact
	// flowsExpiredAt is the monotonic time at which ExpireFlows last had an effect.
	flowsExpiredAt time.Duration
}

// Config holds what a Transport needs to start.
type Config struct {
	ID            model.NodeID
	ClusterSize   int
	Authenticator wire.Authenticator
	// StartedAt is the monotonic time of the controller's start.
	StartedAt time.Duration
	// GetTagContext is that of wire.Endpoint.
	GetTagContext func(model.Slot) uint64
	// References, unless it is nil, enables deltas against earlier slots.
	References References
	// Directory can be nil without edge sites.
	Directory Directory
}

// New returns the transport of one controller.
func New(config Config) *Transport {
	endpoint := wire.NewEndpoint(config.ID, config.ClusterSize, config.Authenticator, config.StartedAt, restartMargin)
	endpoint.GetTagContext = config.GetTagContext
	if config.References != nil {
		endpoint.FindValue = config.References.FindValue
	}
	return &Transport{
		endpoint: endpoint, references: config.References,
		rejectedAt: map[model.NodeID]time.Duration{}, nextRelease: model.Never,
		directory: config.Directory, flows: map[model.NodeID]flow{}, contacts: map[model.NodeID]Contact{},
	}
}

// Receive authenticates and decodes a datagram. Most tags cover bits of the receiver's clock, so
// a failure counts against the peer's key only if isTimeKnown, or if the tag does not depend on the clock.
func (t *Transport) Receive(ctx *step.Context, payload []byte, isTimeKnown bool) (received wire.Received, isAuthentic bool) {
	received, isAuthentic = t.openDatagram(ctx, payload, isTimeKnown)
	t.counters.ReceivedBytes += uint64(len(payload) + model.HeaderOverheadBytes)
	if isAuthentic {
		t.counters.ReceivedDatagrams++
		ctx.Governor.CountReceived()
	}
	return received, isAuthentic
}

func (t *Transport) openDatagram(ctx *step.Context, payload []byte, isTimeKnown bool) (wire.Received, bool) {
	received, err := t.endpoint.Open(model.Instant{Wall: ctx.Now, Monotonic: ctx.Instant.Monotonic}, payload)
	switch {
	case err == nil:
		if len(t.rejectedAt) > 0 {
			delete(t.rejectedAt, received.Sender)
		}
	case errors.Is(err, wire.ErrForged):
		if t.counters.ForgedDatagrams++; isTimeKnown || received.HasFullTimestamp {
			t.rejectedAt[received.Sender] = ctx.Instant.Monotonic
		}
	case errors.Is(err, wire.ErrReplayed):
		t.counters.ReplayedDatagrams++
	default:
		t.counters.MalformedDatagrams++
	}
	return received, err == nil
}

// Meter observes the datagrams that leave.
type Meter interface {
	// Stamp may add to a bundle just before it is sealed.
	Stamp(bundle *step.Bundle)
	ObserveSent(payloadBytes int)
	// GetEgressTimes returns how long a typical datagram that is sent now waits for the link, and how long it then occupies it.
	GetEgressTimes() (queueTime, serializationTime time.Duration)
}

func (t *Transport) sealBundle(ctx *step.Context, bundle *step.Bundle) []byte {
	sentAt := ctx.Now + bundle.QueueTime + time.Duration(bundle.CopyIndex)*time.Millisecond
	return t.endpoint.SealWithReference(bundle.To, sentAt, t.selectReference(bundle), bundle.GetMessages()...)
}

// sendBundle seals the bundle at index of the outbox into the effects. It splits one that exceeds a datagram.
func (t *Transport) sendBundle(ctx *step.Context, meter Meter, index int) {
	bundle, fitsDatagram := &ctx.Outbox[index], true
	path := t.selectRoute(ctx, bundle)
	if path.nextHop != bundle.To {
		wrapper, fitsForward := t.wrapBundle(ctx, bundle, path.nextHop)
		bundle, fitsDatagram = &wrapper, fitsForward
	}
	meter.Stamp(bundle)
	payload := t.sealBundle(ctx, bundle)
	if !fitsDatagram || len(payload) > wire.GetMaxBytes(bundle.GetMessages()[0]) {
		if !ctx.SplitBundle(index) {
			t.counters.ThrottledDatagrams++
		}
		return
	}
	if t.isEdge(ctx.ID) {
		t.contacts[bundle.To] = Contact{ctx.Instant.Monotonic, t.contacts[bundle.To].HeardAt}
	}
	meter.ObserveSent(len(payload))
	t.counters.SentDatagrams++
	t.counters.SentBytes += uint64(len(payload) + model.HeaderOverheadBytes)
	datagram := step.Datagram{
		To: bundle.To, Address: path.address, Slot: ctx.Slot, Payload: payload,
		IsReply: bundle.IsReply, QueueTime: bundle.QueueTime,
	}
	t.countDatagram(&datagram, 1)
	ctx.Effects.Datagrams = append(ctx.Effects.Datagrams, datagram)
}

// countDatagram adds datagram to the counts of its slot if sign is 1, and subtracts it if sign is -1.
func (t *Transport) countDatagram(datagram *step.Datagram, sign int) {
	counts := &t.counts[uint64(datagram.Slot)%countedSlots]
	if counts.slot != datagram.Slot {
		*counts = slotCounts{slot: datagram.Slot}
	}
	counts.sent.Datagrams += uint32(sign)
	counts.sent.Bytes += uint32(sign * (len(datagram.Payload) + model.HeaderOverheadBytes))
	if !datagram.IsReply {
		counts.sent.Calls += uint32(sign)
	}
}

// InvalidateCounts records that the time has jumped from one slot to another, so that the counts of both are wrong.
func (t *Transport) InvalidateCounts(from, to model.Slot) {
	// After a longer step back, the slots in between count only what is sent once they come again.
	if t.exactFrom = max(t.exactFrom, from+1, to+1); t.exactFrom > to+2*countedSlots {
		t.exactFrom = to + 1
	}
	// After a step back, the later slots come again. Their entries survive until then if the slots that share them send nothing.
	for index := range t.counts {
		if t.counts[index].slot > to {
			t.counts[index] = slotCounts{}
		}
	}
}

// GetSent returns what the controller sent in slot, and false unless that is exact and final.
func (t *Transport) GetSent(ctx *step.Context, slot model.Slot) (model.Counts, bool) {
	if slot < t.exactFrom || slot >= ctx.Slot || slot <= ctx.Slot-countedSlots {
		return model.Counts{}, false
	}
	if counts := &t.counts[uint64(slot)%countedSlots]; counts.slot == slot {
		return counts.sent, !counts.isInexact
	}
	return model.Counts{}, true
}

// GetCounters returns the totals since the start.
func (t *Transport) GetCounters() model.Counters { return t.counters }

// ListRejectedPeers returns the peers whose last datagram failed authentication, at the monotonic time since or later.
func (t *Transport) ListRejectedPeers(since time.Duration) (peers []model.NodeID) {
	for id, rejectedAt := range t.rejectedAt {
		if rejectedAt >= since {
			peers = append(peers, id)
		}
	}
	return peers
}

// References supplies the values against which messages carry deltas.
type References interface {
	SelectReference(receiver model.NodeID, first wire.Message) wire.StateReference
	FindValue(slot model.Slot) (value model.Value, isKnown bool)
}

func (t *Transport) selectReference(bundle *step.Bundle) (reference wire.StateReference) {
	if t.references != nil {
		reference = t.references.SelectReference(bundle.To, bundle.GetMessages()[0])
	}
	// The receiver of a reply may have asked after a restart.
	reference.IsUnconfirmed = reference.IsUnconfirmed || bundle.IsReply && bundle.CopyIndex == 0
	return reference
}
