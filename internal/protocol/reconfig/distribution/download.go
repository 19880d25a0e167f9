// Package distribution fetches the configurations that a controller lacks, and serves those that it holds.
//
// A receiver pulls one chunk at a time from a peer, so no link gets more than it has asked for. A new configuration follows a tree of idle
// controllers below its origin, each of which serves the chunks that it already has. After a timeout, a receiver asks any peer.
package distribution

import (
	"time"

	"github.com/mistral-grid/gridpact/internal/protocol/core/schedule"
	"github.com/mistral-grid/gridpact/internal/protocol/core/step"
	"github.com/mistral-grid/gridpact/internal/protocol/model"
	"github.com/mistral-grid/gridpact/internal/protocol/network/budget"
	"github.com/mistral-grid/gridpact/internal/protocol/network/wire"
	"github.com/mistral-grid/gridpact/internal/protocol/reconfig/catalog"
)

const (
	timerRequest step.TimerKind = iota
	timerServe
)

const (
	// timeoutSlots allows for a source that serves once in each slot, and skips one for a rotating role.
	// It doubles after each attemptsPerDoubling requests without an answer, maxDoublings times, except while all wait for the download.
	timeoutSlots, attemptsPerDoubling, maxDoublings = 3, 8, 4
)

// Need is a configuration that the controller lacks. The zero value is "none".
type Need struct {
	Key wire.ConfigurationKey
	// Base is the most similar configuration that the controller holds.
	Base model.ConfigurationHash
	// Announcement is the state that asks all controllers to fetch the configuration, or zero.
	Announcement model.EpochState
	// IsUrgent asks in every slot, because the controller is fenced meanwhile.
	IsUrgent bool
}

// Receiver is the owner of the catalog.
type Receiver interface {
	GetNeed(isStalled bool) Need
	// AddFetchedItem calls finish once it has added or refused item, which can take further tasks.
	AddFetchedItem(item *catalog.Item, finish func())
}

type downloadStage uint8

const (
	stageFetching downloadStage = iota
	// In stageDecoding, a task reads the complete payload. The download sends no request, and ignores a new need.
	stageDecoding
	stageComplete
)

type download struct {
	Need
	// received is nil before the first chunk.
	received *payload
	stage    downloadStage
	source   model.NodeID
	// failureCount counts the timeouts since the last chunk. The next one expires at the start of retrySlot.
	failureCount int
	retrySlot    model.Slot
	// delayEndSlot is the slot of the first request if getFetchDelay has delayed that, and else 0.
	delayEndSlot model.Slot
	// requestedOffset is that of the unanswered request to source, or noOffset. lastSender was the source of the last chunk.
	requestedOffset int
	lastSender      model.NodeID
	parallelSources []parallelSource
}

// Progress describes the last new chunk of a configuration that was requested by its hash.
type Progress struct {
	Hash model.ConfigurationHash
	Slot model.Slot
	// ChunkCount is the number of chunks, and so of slots, that the whole payload takes on the slowest link.
	ChunkCount int
}

// Distributor belongs to one controller.
type Distributor struct {
	step.Timers
	Progress Progress
	// HasNewChunk is set by each new chunk. The caller resets it.
	HasNewChunk bool

	ctx      *step.Context
	schedule *schedule.Schedule
	catalog  *catalog.Catalog
	receiver Receiver
	download download
	// interrupted is the last incomplete payload whose need has ended, as in each stall, or nil.
	interrupted *payload
	server
}

// New returns a distributor that serves items, and fetches what receiver needs.
func New(ctx *step.Context, slotSchedule *schedule.Schedule, items *catalog.Catalog, receiver Receiver) *Distributor {
	return &Distributor{ctx: ctx, schedule: slotSchedule, catalog: items, receiver: receiver}
}

// StartSlot schedules the slot's request and chunks.
func (d *Distributor) StartSlot() {
	d.startServing()
	running := &d.download
	if running.stage == stageDecoding {
		return
	}
	// The second condition holds after the time has gone back.
	if d.UpdateNeed(); running.Key.Epoch == 0 || d.HasTimer(timerRequest, 0) || d.ctx.Slot < running.retrySlot && d.ctx.Slot > running.retrySlot-2*timeoutSlots<<maxDoublings {
		return
	}
	// One timeout is most likely a lost datagram, if the source has served before.
	if running.failureCount++; running.failureCount > 1 || running.received == nil {
		running.source = d.choosePeer()
	}
	d.SetTimer(timerRequest, 0, d.schedule.DrawQuietTime())
}

// UpdateNeed starts or drops a download if the receiver's need has changed.
func (d *Distributor) UpdateNeed() {
	if d.download.stage == stageDecoding {
		return
	}
	need := d.receiver.GetNeed(d.schedule.IsStalled())
	// Only the preparation has time for a delay.
	endsDelay := need.Announcement != d.download.Announcement && d.ctx.Slot < d.download.delayEndSlot
	if need.Key == d.download.Key && !endsDelay {
		d.download.Need = need
		return
	}
	d.CancelTimer(timerRequest, 0)
	previous := d.download
	if previous.received != nil {
		d.interrupted = previous.received
	}
	if d.download = (download{Need: need}); need.Key.Epoch == 0 {
		return
	}
	if d.interrupted != nil && d.interrupted.key == need.Key {
		d.download.received, d.interrupted = d.interrupted, nil
	}
	parent, depth, delay := d.findParent(need.Announcement)
	if delay > 0 {
		d.download.delayEndSlot = need.Announcement.Since + delay
		delay = min(delay, max(0, d.download.delayEndSlot-d.ctx.Slot))
	}
	switch {
	case depth > 0:
	case previous.stage == stageComplete && need.Key.Epoch < previous.Key.Epoch:
		// The peer that had one epoch probably has the earlier ones. Most idle peers can be new sites that lack them too.
		parent = previous.lastSender
	default:
		parent = d.choosePeer()
	}
	d.download.source, d.download.retrySlot = parent, d.ctx.Slot+delay+model.Slot(2*depth)
	d.SetTimer(timerRequest, 0, max(d.ctx.Now, d.schedule.DrawQuietTime()+delay.GetStart()))
}

// ObserveHolder takes a peer that is known to be ahead. A download that has no chunk yet, or has lost its source, asks it at once.
func (d *Distributor) ObserveHolder(holder model.NodeID) {
	if d.download.stage == stageDecoding {
		return
	}
	if d.UpdateNeed(); d.download.Key.Epoch != 0 && (d.download.received == nil || d.download.failureCount > 1) {
		d.download = download{Need: d.download.Need, received: d.download.received, source: holder}
		d.SetTimer(timerRequest, 0, d.ctx.Now)
	}
}

// HandleTimer runs a timer that is due.
func (d *Distributor) HandleTimer(timer step.Timer) {
	if timer.Kind == timerServe {
		d.serveWaiters()
	} else {
		d.sendRequest()
	}
}

func (d *Distributor) getTimeoutSlots() model.Slot {
	return timeoutSlots + model.GetSlot(2*d.schedule.GetOwnPath().GetHop(d.schedule.GetTiming().Core))
}

func (d *Distributor) requestChunk(source model.NodeID, offset int) (isSent bool) {
	request := &wire.ChunkRequest{Key: d.download.Key, Base: d.download.Base, Offset: offset}
	if received := d.download.received; received != nil {
		request.Checksum = received.checksum
	}
	return d.ctx.Send(source, budget.Recovery, request)
}

func (d *Distributor) sendRequest() {
	running, timeout, offset := &d.download, d.getTimeoutSlots(), 0
	if running.requestedOffset = noOffset; running.received != nil {
		// The last chunks are requested twice, because another source can have failed.
		if offset = running.findUnrequestedOffset(); offset == noOffset {
			offset = len(running.received.data)
		}
	} else if running.IsUrgent {
		timeout = 1
	}
	if running.Announcement.Hash == 0 {
		timeout <<= min(running.failureCount/attemptsPerDoubling, maxDoublings)
	}
	if d.requestChunk(running.source, offset) {
		running.requestedOffset, running.retrySlot = offset, max(running.retrySlot, d.ctx.Slot+timeout)
	}
	d.sendParallelRequests()
}

// HandleChunk continues the download.
func (d *Distributor) HandleChunk(from model.NodeID, chunk *wire.Chunk) {
	running := &d.download
	// A removed controller gets the epoch that has removed it instead of a later one.
	isSubstitute := running.Key.Hash == 0 && chunk.Key.Hash == 0 && chunk.Key.Epoch < running.Key.Epoch && chunk.Key.Epoch > d.catalog.GetCurrent().Epoch
	if running.Key.Epoch == 0 || running.stage == stageDecoding || chunk.Key != running.Key && !isSubstitute {
		return
	}
	if chunk.Offset == 0 && (running.received == nil || from == running.source && chunk.Checksum != running.received.checksum) {
		running.parallelSources = nil
		running.received = &payload{key: chunk.Key, base: chunk.Base, checksum: chunk.Checksum, size: chunk.Size}
	}
	received := running.received
	if received == nil || chunk.Checksum != received.checksum || chunk.Size != received.size {
		return
	}
	isNew := received.addChunk(chunk)
	d.HasNewChunk = d.HasNewChunk || isNew
	if d.scheduleServing(); isNew && running.Key.Hash != 0 {
		d.Progress = Progress{running.Key.Hash, d.ctx.Slot, received.size / minChunkBytes}
	}
	if index := running.findParallelSource(from); index >= 0 {
		if answered := &running.parallelSources[index]; answered.requestedOffset == chunk.Offset {
			answered.requestedOffset = noOffset
			d.sendParallelRequests()
		}
	} else if isNew || from == running.source && chunk.Offset == running.requestedOffset {
		d.continueWithSource(from, len(chunk.Data))
	}
	if len(received.data) >= received.size {
		d.startDecoding(received)
	}
}

// startDecoding passes the configuration in a complete payload to the receiver. Peers get its chunks meanwhile.
func (d *Distributor) startDecoding(received *payload) {
	d.download.stage = stageDecoding
	d.CancelTimer(timerRequest, 0)
	base, current := d.catalog.FindByHash(received.base), d.catalog.GetCurrent()
	var item *catalog.Item
	decodeItem := func() *model.Configuration {
		var err error
		if item, err = received.decompressItem(base, current); err != nil {
			return nil
		}
		return item.Configuration
	}
	d.ctx.Effects.Tasks = append(d.ctx.Effects.Tasks, step.Task{Kind: step.TaskDecode, Run: decodeItem, Finish: func() {
		if item == nil {
			// An unreadable payload is fetched again from another peer.
			d.endDecoding(stageFetching)
			return
		}
		d.cachePayload(received)
		d.receiver.AddFetchedItem(item, func() { d.endDecoding(stageComplete) })
	}})
}

func (d *Distributor) endDecoding(next downloadStage) {
	d.download.stage, d.download.received, d.download.parallelSources = next, nil, nil
	d.UpdateNeed()
}

// continueWithSource schedules the next request to the sender of a chunk of dataBytes.
func (d *Distributor) continueWithSource(sender model.NodeID, dataBytes int) {
	running, delay := &d.download, time.Duration(0)
	running.source, running.lastSender, running.requestedOffset, running.failureCount, running.retrySlot = sender, sender, noOffset, 0, 0
	// A slow link takes one chunk per slot.
	if 2*d.getLinkTime(d.ctx.ID, sender, dataBytes) > maxLinkTime {
		delay = model.SlotDuration / 2
	}
	d.SetTimer(timerRequest, 0, d.ctx.Now+delay)
}
