package node

import (
	"context"
	"errors"
	"net/netip"
	"time"

	"github.com/mistral-grid/gridpact/internal/node/hostio"
	"github.com/mistral-grid/gridpact/internal/protocol"
	"github.com/mistral-grid/gridpact/internal/protocol/model"
	"github.com/mistral-grid/gridpact/internal/sitekey"
)

const (
	// maxBatchesPerWake exceeds what the socket buffer holds, so that only a flood
	// reaches it. It keeps a flood from starving timers and API requests.
	maxBatchesPerWake = 256
	// pauseThreshold is the gap between two clock readings after which the socket is read again.
	pauseThreshold = 2 * time.Millisecond
)

var errStopped = errors.New("the controller is stopping")

func (n *Node) readClock() model.Instant { return n.options.Host.Clock.ReadInstant() }

// readProtocolTime takes the mutex.
func (n *Node) readProtocolTime() time.Duration {
	n.mutex.Lock()
	defer n.mutex.Unlock()
	return n.engine.GetProtocolTime(n.readClock())
}

// handleWake is one iteration of the event loop. Queued datagrams go before
// timers: after a pause they hold the replies whose timeouts have expired. It reads the
// transport also if that was not readable, because a pause can have come in between.
func (n *Node) handleWake(bool) (done bool) {
	n.mutex.Lock()
	defer n.mutex.Unlock()
	if n.isStopped {
		return true
	}
	now, drained := n.receiveDatagrams()
	if deadline := n.engine.GetNextWake(); now.Monotonic >= deadline {
		n.options.Host.Observer.ObserveTimer(now, now.Monotonic-deadline)
		n.engine.HandleTimer(now, &n.output)
		n.applyOutput(now)
	}
	n.checkHost(now)
	n.options.Parallelism.updateLimit(now.Monotonic)
	if n.loopReached != nil {
		close(n.loopReached)
		n.loopReached = nil
	}
	if drained {
		n.updateTimer()
	} else {
		n.options.Host.Transport.SetDeadline(now.Monotonic)
	}
	return false
}

// receiveDatagrams passes queued datagrams to the engine. If drained is true,
// the socket was empty at most pauseThreshold before now.
func (n *Node) receiveDatagrams() (now model.Instant, drained bool) {
	now = n.readClock()
	for range maxBatchesPerWake {
		readStart := now.Monotonic
		packets, hasMore := n.options.Host.Transport.ReceiveBatch()
		for index := range packets {
			n.deliverDatagram(n.readClock(), &packets[index])
		}
		if now = n.readClock(); !hasMore && now.Monotonic-readStart < pauseThreshold {
			n.drainedAt = readStart
			return now, true
		}
	}
	return now, false
}

// getSocketWait returns how long packet has waited in the socket. Its timestamp is a wall time, which a step of the
// clock falsifies, so the monotonic time drainedAt, after which it has arrived, bounds the result.
func getSocketWait(now model.Instant, packet *hostio.Packet, drainedAt time.Duration) time.Duration {
	return max(0, min(now.Wall-packet.ReceivedAt, now.Monotonic-drainedAt))
}

func (n *Node) deliverDatagram(now model.Instant, packet *hostio.Packet) {
	n.usage.received.addDatagram(packet.Payload)
	if n.sources.BlockDatagram(now.Monotonic, packet.From) {
		n.host.duplicateIDCount++
		return
	}
	if sitekey.IsProof(packet.Payload) {
		n.handleKeyProof(packet.Payload)
		return
	}
	receipt := n.engine.HandleDatagram(now, protocol.Packet{
		Payload: packet.Payload, Source: packet.From, SocketWait: getSocketWait(now, packet, n.drainedAt),
	}, &n.output)
	n.addresses.observeClaimedSource(now.Monotonic, receipt.Sender, packet.From)
	n.observeKeyUse(now, receipt.Sender, receipt.IsAuthentic)
	if receipt.IsAuthentic {
		n.observeSource(now, &receipt, packet.From)
	}
	n.applyOutput(now)
}

// WaitForLoop wakes the event loop, and returns when it has completed an iteration.
// It ignores ctx while the loop is blocked inside one.
func (n *Node) WaitForLoop(ctx context.Context) error {
	n.mutex.Lock()
	if n.isStopped {
		n.mutex.Unlock()
		return errStopped
	}
	if n.loopReached == nil {
		n.loopReached = make(chan struct{})
	}
	reached := n.loopReached
	n.options.Host.Transport.SetDeadline(0)
	n.mutex.Unlock()
	select {
	case <-reached:
		return nil
	case <-ctx.Done():
		return ctx.Err()
	}
}

// callEngine runs call under the mutex, from outside the event loop, and applies its output.
func (n *Node) callEngine(call func(now model.Instant)) error {
	n.mutex.Lock()
	defer n.mutex.Unlock()
	if n.isStopped {
		return errStopped
	}
	now := n.readClock()
	call(now)
	n.applyOutput(now)
	n.updateTimer()
	return nil
}

// applyOutput performs the effects of the last engine call. Datagrams go first,
// for latency. Records precede events, so that a reported decision is
// written unless the disk stalls.
func (n *Node) applyOutput(now model.Instant) {
	output, host := &n.output, &n.options.Host
	n.stalls.observeActivity(now.Monotonic, n.engine.GetNextSlotStart())
	n.queueFileWrites(output.Files)
	n.followMaintenance(now)
	n.endRefusedMaintenance(now)
	if n.followConfigurations(now, output.Events); n.failure != nil {
		output.Reset()
		return
	}
	host.Observer.BeginEffects(now, output)
	for index := range output.Datagrams {
		n.sendDatagram(&output.Datagrams[index])
	}
	for _, task := range output.Tasks {
		go n.runTask(task)
	}
	var diskError error
	if output.SyncSequence != 0 {
		diskError = n.queueVotes(output)
	}
	n.store.RaisePrunedEnd(output.PrunedEnd)
	if output.Transitions != nil || output.OpenFeeders != nil || output.EmptyVoteLog != 0 {
		n.store.BufferTransitions(output.Transitions)
		n.store.BufferOpenFeeders(output.OpenFeeders)
		n.store.BufferEmptyVoteLog(output.EmptyVoteLog)
		sendSignal(n.outputSyncRequested)
	}
	if output.Replacement != nil {
		n.queueReplacement(output.Replacement)
	}
	if output.ConfigurationSequence != 0 {
		n.queueConfigurations(output)
	}
	if hasNewKilowatts := n.journalOutputs(now, output.Events); hasNewKilowatts || len(output.Records) > 0 {
		diskError = errors.Join(diskError, n.storeRecords(now, output, hasNewKilowatts))
	}
	host.Observer.EndEffects(now, output)
	n.resolveWrites(now)
	if len(output.Events) > 0 {
		n.eventTimeCorrection = n.engine.GetProtocolTime(now) - now.Wall
		n.hub.Publish(now, output.Events)
		n.logEvents(output.Events)
	}
	output.Reset()
	if diskError != nil && !n.hasDiskFailed.Load() {
		n.handleDiskFailure(now, diskError)
		n.applyOutput(now)
	}
}

// sendDatagram reads the clock around the send, because the slot of the engine call can have ended.
func (n *Node) sendDatagram(datagram *protocol.Datagram) {
	time.Sleep(n.engine.GetSendDelay(n.readClock().Monotonic))
	now := n.readClock()
	n.sendKeyProof(now, datagram.To, datagram.Address)
	n.engine.BeginSend(now.Monotonic, datagram)
	address, copyAddress := n.addresses.getDestinations(now.Monotonic, datagram)
	if n.transmitDatagram(now, address, datagram) {
		n.engine.EndSend(n.readClock().Monotonic, datagram)
	} else {
		n.engine.CancelSend(datagram)
	}
	n.transmitDatagram(now, copyAddress, datagram)
}

// transmitDatagram reports whether the transport has taken datagram. address can be zero.
func (n *Node) transmitDatagram(now model.Instant, address netip.AddrPort, datagram *protocol.Datagram) (isSent bool) {
	if isSent = address.IsValid() && n.options.Host.Transport.Send(now, address, datagram); isSent {
		n.usage.sent.addDatagram(datagram.Payload)
	}
	return isSent
}

func (n *Node) updateTimer() { n.options.Host.Transport.SetDeadline(n.engine.GetNextWake()) }
