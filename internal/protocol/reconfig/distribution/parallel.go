package distribution

import (
	"slices"

	"github.com/mistral-grid/gridpact/internal/protocol/model"
	"github.com/mistral-grid/gridpact/internal/protocol/network/wire"
)

// A source serves only fanOut chunks per slot, which is too slow for a fenced controller that needs a large configuration.
// So that asks further peers for later chunks. It keeps those peers, because each has to compress the record first.

const (
	// maxSources fill half of the reference link.
	maxSources = 6
	noOffset   = -1
)

// parallelSource is a further source of a download. Its request for requestedOffset expires at the start of retrySlot.
type parallelSource struct {
	id              model.NodeID
	requestedOffset int
	retrySlot       model.Slot
}

func (d *download) findParallelSource(id model.NodeID) (index int) {
	return slices.IndexFunc(d.parallelSources, func(source parallelSource) bool { return source.id == id })
}

// findUnrequestedOffset returns the offset of the first byte that is neither received nor requested, or noOffset.
func (d *download) findUnrequestedOffset() int {
	offset, isAdvancing := len(d.received.data), true
	skipRange := func(start, size int) {
		if start != noOffset && start <= offset && offset < start+size {
			offset, isAdvancing = start+size, true
		}
	}
	for isAdvancing {
		isAdvancing = false
		for _, chunk := range d.received.earlyChunks {
			skipRange(chunk.Offset, len(chunk.Data))
		}
		for _, source := range d.parallelSources {
			skipRange(source.requestedOffset, wire.MaxChunkBytes)
		}
		if d.failureCount == 0 {
			skipRange(d.requestedOffset, wire.MaxChunkBytes)
		}
	}
	if offset >= d.received.size {
		return noOffset
	}
	return offset
}

// countSources returns from how many peers the download may fetch at once.
func (d *Distributor) countSources() int {
	running := &d.download
	if !running.IsUrgent || running.Key.Hash != 0 || running.received == nil || running.received.size <= 2*fanOut*wire.MaxChunkBytes {
		return 1
	}
	sourceTime := fanOut * d.schedule.Topology.Cluster.GetLink(d.ctx.ID).GetSerializationTime(chunkHeaderBytes+wire.MaxChunkBytes)
	return int(min(maxSources, 1+unlistedFactor*maxLinkTime/max(sourceTime, 1)))
}

// sendParallelRequests replaces the further sources that have timed out, and gives each idle one a request.
func (d *Distributor) sendParallelRequests() {
	running, count := &d.download, d.countSources()-1
	running.parallelSources = slices.DeleteFunc(running.parallelSources, func(source parallelSource) bool {
		return count == 0 || source.id == running.source || source.requestedOffset != noOffset && d.ctx.Slot >= source.retrySlot
	})
	for range count - len(running.parallelSources) {
		// A trunk has no capacity for more than one source.
		if id := d.chooseEstablishedPeer(); id != running.source && running.findParallelSource(id) < 0 && d.isLocal(d.ctx.ID, id) {
			running.parallelSources = append(running.parallelSources, parallelSource{id: id, requestedOffset: noOffset})
		}
	}
	for index := range running.parallelSources {
		if source := &running.parallelSources[index]; source.requestedOffset == noOffset {
			if offset := running.findUnrequestedOffset(); offset != noOffset && d.requestChunk(source.id, offset) {
				source.requestedOffset, source.retrySlot = offset, d.ctx.Slot+d.getTimeoutSlots()
			}
		}
	}
}
