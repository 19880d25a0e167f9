// Package distribution fetches the configurations that a controller lacks, and serves those that it holds.
//
// A receiver pulls one chunk at a time, so no link gets more than it has asked for. A new configuration follows a tree of idle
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
	AddItem(item *catalog.Item)
}

type download struct {
	Need
	// received is nil before the first chunk.
	received   *payload
	isComplete bool
	source     model.NodeID
	// failureCount counts the timeouts since the last chunk. The next one expires at the start of retrySlot.
	failureCount int
	retrySlot    model.Slot
	// isRotating is set while source has replaced lastSender, which sent the last chunk. rotationFailures counts the timeouts of such sources.
	isRotating       bool
	lastSender       model.NodeID
	rotationFailures int
}

// Distributor belongs to one controller.
type Distributor struct {
	step.Timers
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
	// The second condition holds after the time has gone back.
	if d.UpdateNeed(); running.Key.Epoch == 0 || d.HasTimer(timerRequest, 0) || d.ctx.Slot < running.retrySlot && d.ctx.Slot > running.retrySlot-2*timeoutSlots<<maxDoublings {
		return
	}
	// One timeout is most likely a lost datagram, if the source has served before.
	if running.failureCount++; running.failureCount > 1 || running.received == nil {
		running.source = d.choosePeer()
	} else if running.isRotating {
		running.source, running.isRotating = running.lastSender, false
		running.rotationFailures++
	}
	d.SetTimer(timerRequest, 0, d.schedule.DrawQuietTime())
}

// UpdateNeed starts or drops a download if the receiver's need has changed.
func (d *Distributor) UpdateNeed() {
	need := d.receiver.GetNeed(d.schedule.IsStalled())
	if need.Key == d.download.Key {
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
	parent, depth := d.findParent(need.Announcement)
	switch {
	case depth > 0:
	case previous.isComplete && need.Key.Epoch < previous.Key.Epoch:
		// The peer that had one epoch probably has the earlier ones. Most idle peers can be new sites that lack them too.
		parent = previous.lastSender
	default:
		parent = d.choosePeer()
	}
	d.download.source, d.download.retrySlot = parent, d.ctx.Slot+model.Slot(2*depth)
	d.SetTimer(timerRequest, 0, max(d.ctx.Now, d.schedule.DrawQuietTime()))
}

// ObserveHolder takes a peer that is known to be ahead. A download that has no chunk yet, or has lost its source, asks it at once.
func (d *Distributor) ObserveHolder(holder model.NodeID) {
	if d.UpdateNeed(); d.download.Key.Epoch != 0 && (d.download.received == nil || d.download.failureCount > 1) {
		d.download = download{Need: d.download.Need, received: d.download.received, source: holder, rotationFailures: d.download.rotationFailures}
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

func (d *Distributor) sendRequest() {
	running := &d.download
	request := &wire.ChunkRequest{Key: running.Key, Base: running.Base}
	timeout := timeoutSlots + model.GetSlot(2*d.schedule.GetOwnPath().GetHop(d.schedule.GetTiming().Core))
	if running.received != nil {
		request.Checksum, request.Offset = running.received.checksum, len(running.received.data)
	}
	if running.isRotating || running.received == nil && running.IsUrgent {
		timeout = 1
	}
	if running.Announcement.Hash == 0 {
		timeout <<= min(running.failureCount/attemptsPerDoubling, maxDoublings)
	}
	if d.ctx.Send(running.source, budget.Recovery, request) {
		running.retrySlot = max(running.retrySlot, d.ctx.Slot+timeout)
	}
}

// HandleChunk continues the download.
func (d *Distributor) HandleChunk(from model.NodeID, chunk *wire.Chunk) {
	running := &d.download
	// A removed controller gets the epoch that has removed it instead of a later one.
	isSubstitute := running.Key.Hash == 0 && chunk.Key.Hash == 0 && chunk.Key.Epoch < running.Key.Epoch && chunk.Key.Epoch > d.catalog.GetCurrent().Epoch
	if running.Key.Epoch == 0 || chunk.Key != running.Key && !isSubstitute {
		return
	}
	if chunk.Offset == 0 && (running.received == nil || from == running.source && chunk.Checksum != running.received.checksum) {
		// Peers that compress differently would restart a rotating download with every chunk.
		if running.received != nil {
			running.rotationFailures = maxRotationFailures
		}
		running.received = &payload{key: chunk.Key, base: chunk.Base, checksum: chunk.Checksum, size: chunk.Size}
	}
	received := running.received
	if received == nil || chunk.Checksum != received.checksum || chunk.Offset != len(received.data) {
		return
	}
	received.data = append(received.data, chunk.Data...)
	running.source, running.failureCount, running.retrySlot = from, 0, 0
	running.lastSender, running.isRotating = from, false
	if d.scheduleServing(); len(received.data) < received.size {
		// A slow link takes one chunk per slot.
		delay := time.Duration(0)
		if 2*d.getLinkTime(d.ctx.ID, from, len(chunk.Data)) > maxLinkTime {
			delay = model.SlotDuration / 2
		} else if d.canRotateSource() {
			running.source, running.isRotating = d.chooseEstablishedPeer(), true
		}
		d.SetTimer(timerRequest, 0, d.ctx.Now+delay)
		return
	}
	// An unreadable payload is fetched again from another peer.
	if item, err := received.decompressItem(d.catalog); err == nil {
		d.cachePayload(received)
		d.receiver.AddItem(item)
		running.isComplete = true
	}
	running.received = nil
	d.UpdateNeed()
}
