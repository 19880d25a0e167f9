package distribution

import (
	"cmp"
	"slices"
	"time"

	"github.com/mistral-grid/gridpact/internal/protocol/core/schedule"
	"github.com/mistral-grid/gridpact/internal/protocol/core/step"
	"github.com/mistral-grid/gridpact/internal/protocol/model"
	"github.com/mistral-grid/gridpact/internal/protocol/network/budget"
	"github.com/mistral-grid/gridpact/internal/protocol/network/wire"
	"github.com/mistral-grid/gridpact/internal/protocol/reconfig/catalog"
)

const (
	// maxLinkTime is for how long chunks may occupy a link in one slot. The schedule leaves a fifth of the slot free.
	maxLinkTime = model.SlotDuration / 10
	// No slot waits for an unlisted controller, so its link may carry chunks for unlistedFactor times as long.
	unlistedFactor = 5
	// transfersPerTrunk allows for the tree's one, and for a few controllers that catch up.
	transfersPerTrunk = 4
	// chunkHeaderBytes is about the rest of a chunk's UDP payload. minChunkBytes keeps that from being most of the traffic on the slowest links.
	chunkHeaderBytes, minChunkBytes = 48, 96
	maxWaiters, cachedPayloads      = 8, 4
	// maxWaitSlots covers the time in which the first chunk reaches the lowest level of the largest tree.
	maxWaitSlots = 20
)

// waiter is a request that has not been answered.
type waiter struct {
	id      model.NodeID
	request wire.ChunkRequest
	slot    model.Slot
}

type server struct {
	waiters []waiter
	// payloads holds those that were last built or received.
	payloads []*payload
	// isEncoding is set while a task builds a payload.
	isEncoding bool
	// usedLinkTime is that of this slot's chunks. They leave from windowStart on, which is 0 until it is drawn.
	usedLinkTime, windowStart time.Duration
}

func (s *server) cachePayload(added *payload) {
	s.payloads = append(s.payloads[max(0, len(s.payloads)+1-cachedPayloads):], added)
}

func (d *Distributor) startServing() {
	d.usedLinkTime, d.windowStart = 0, 0
	d.waiters = slices.DeleteFunc(d.waiters, func(w waiter) bool { return w.slot < d.ctx.Slot-maxWaitSlots || w.slot > d.ctx.Slot })
	d.scheduleServing()
}

// scheduleServing keeps the chunks within one window between two decisions.
func (d *Distributor) scheduleServing() {
	if len(d.waiters) == 0 {
		return
	}
	if d.windowStart == 0 {
		d.windowStart = d.schedule.DrawQuietTime()
	}
	if d.ctx.Now < d.windowStart+2*maxLinkTime {
		d.SetTimer(timerServe, 0, max(d.ctx.Now, d.windowStart))
	}
}

func (d *Distributor) findItem(key wire.ConfigurationKey) *catalog.Item {
	if key.Hash == 0 {
		return d.catalog.FindCommitted(key.Epoch)
	}
	return d.catalog.FindByHash(key.Hash)
}

// HandleRequest queues a request for a configuration that the controller holds, or that it fetches from an origin itself.
func (d *Distributor) HandleRequest(from model.NodeID, request *wire.ChunkRequest) {
	d.waiters = slices.DeleteFunc(d.waiters, func(w waiter) bool { return w.id == from })
	// The sender can be ahead by the decision that announces the hash.
	mayArrive := request.Key.Hash != 0 && request.Key.Epoch > d.catalog.GetCurrent().Epoch
	if from != d.ctx.ID && len(d.waiters) < maxWaiters && (mayArrive || d.findItem(request.Key) != nil) {
		d.waiters = append(d.waiters, waiter{from, *request, d.ctx.Slot})
		// The further sources of a download would miss its first slot if their drawn windows had passed.
		earliest, latest := d.schedule.GetQuietTime(0), d.schedule.GetQuietTime(schedule.MaxQuietDelay)
		if d.windowStart == 0 && earliest < latest && request.Offset > 0 && request.Key.Hash == 0 {
			d.windowStart = min(max(d.ctx.Now, earliest), latest)
		}
		d.scheduleServing()
	}
}

// findPayload returns what answers request, or nil. It can be incomplete. If the controller holds the
// configuration, a later call finds it.
func (d *Distributor) findPayload(request wire.ChunkRequest) *payload {
	base := d.catalog.FindByHash(request.Base)
	if base == nil {
		request.Base = 0
	}
	if index := slices.IndexFunc(d.payloads, func(cached *payload) bool { return cached.canAnswer(&request) }); index >= 0 {
		return d.payloads[index]
	}
	if item := d.findItem(request.Key); item != nil {
		d.startEncoding(request.Key, item, base)
		return nil
	}
	if d.download.received.canAnswer(&request) {
		return d.download.received
	}
	return nil
}

// startEncoding builds one payload at a time, so that requests cannot occupy more than one core. base can be nil.
func (d *Distributor) startEncoding(key wire.ConfigurationKey, item, base *catalog.Item) {
	if d.isEncoding {
		return
	}
	d.isEncoding = true
	var built *payload
	d.ctx.StartTask(step.TaskEncode, func() { built = compressItem(key, item, base) }, func() {
		d.isEncoding = false
		d.cachePayload(built)
		d.scheduleServing()
	})
}

// getLinkTime returns for how long a chunk of dataBytes to or from peer occupies the link of id, or its share of a trunk between them.
func (d *Distributor) getLinkTime(id, peer model.NodeID, dataBytes int) time.Duration {
	topology, payloadBytes := d.schedule.Topology, chunkHeaderBytes+dataBytes
	members, _ := d.schedule.Decisions.GetNewestRoster()
	link := topology.GetScheduledLink(id, members.GetSlowdown(id))
	if !members.Lists(id) {
		link.RateKbitPerSecond *= unlistedFactor
	}
	if cluster := &topology.Cluster; cluster.TrunkKbitPerSecond > 0 && !cluster.AreInSameZone(id, peer) {
		link.RateKbitPerSecond = min(link.RateKbitPerSecond, cluster.TrunkKbitPerSecond/transfersPerTrunk)
	}
	return link.GetSerializationTime(payloadBytes)
}

// getChunkBytes returns the largest size, by halving, that occupies neither the link of receiver nor the own for more than maxLinkTime.
func (d *Distributor) getChunkBytes(receiver model.NodeID) int {
	size := wire.MaxChunkBytes
	for size/2 >= minChunkBytes && max(d.getLinkTime(receiver, d.ctx.ID, size), d.getLinkTime(d.ctx.ID, receiver, size)) > maxLinkTime {
		size /= 2
	}
	return size
}

func (d *Distributor) serveWaiters() {
	isBusy := d.schedule.IsBusyRoot(d.ctx.ID) && !d.schedule.IsStalled()
	// The waiter that is furthest ahead can serve the others. If all took turns, they would share the rate of a slow origin.
	slices.SortStableFunc(d.waiters, func(a, b waiter) int { return cmp.Compare(b.request.Offset, a.request.Offset) })
	d.waiters = slices.DeleteFunc(d.waiters, func(w waiter) bool {
		// A rotating role defers a request by one slot only, because in a small cluster every holder can have one in every slot.
		if isBusy && w.slot == d.ctx.Slot {
			return false
		}
		source, offset := d.findPayload(w.request), 0
		if source != nil && source.checksum == w.request.Checksum {
			offset = w.request.Offset
		}
		if source == nil || offset >= len(source.data) || d.ctx.Governor.GetRemaining(budget.Reply) == 0 {
			return false
		}
		data := source.data[offset:min(len(source.data), offset+d.getChunkBytes(w.id))]
		linkTime := d.getLinkTime(d.ctx.ID, w.id, len(data))
		if d.usedLinkTime > 0 && d.usedLinkTime+linkTime > maxLinkTime {
			return false
		}
		d.usedLinkTime += linkTime
		header := wire.ChunkRequest{Key: source.key, Base: source.base, Checksum: source.checksum, Offset: offset}
		d.ctx.Reply(w.id, budget.Reply, &wire.Chunk{ChunkRequest: header, Size: source.size, Data: string(data)})
		return true
	})
}
