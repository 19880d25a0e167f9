package node

import (
	"errors"
	"log/slog"
	"time"

	"github.com/mistral-grid/gridpact/internal/node/hostio"
	"github.com/mistral-grid/gridpact/internal/protocol/model"
)

const (
	// maxBatchesPerWake exceeds what the socket buffer holds, so that only a flood
	// reaches it. It keeps a flood from starving timers and API requests.
	maxBatchesPerWake = 256
	// pauseThreshold is the gap between two clock readings after which the socket is read again.
	pauseThreshold = 2 * time.Millisecond
	// warningInterval is the shortest time between two warnings of one kind.
	warningInterval = time.Minute
	// timerTolerance absorbs the noise with which the engine converts one deadline between the clocks at each call.
	timerTolerance = 10 * time.Microsecond
	// maxTimerDelay keeps model.Never from overflowing the kernel's timer.
	maxTimerDelay = time.Hour
)

var errStopped = errors.New("the controller is stopping")

// readClock returns the engine's time, which in lab mode includes injected steps.
func (n *Node) readClock() model.Instant {
	now := n.clock.ReadInstant()
	if n.lab != nil {
		now.Wall += n.lab.clockStep
	}
	return now
}

// handleWake is one iteration of the event loop. Queued datagrams go before
// timers: after a pause they hold the replies whose timeouts have expired.
func (n *Node) handleWake(timerExpired bool) (done bool) {
	n.mutex.Lock()
	defer n.mutex.Unlock()
	if n.isStopped {
		return true
	}
	if timerExpired {
		n.timerDeadline = model.Never
	}
	now, drained := n.receiveDatagrams()
	if deadline := n.engine.GetNextWake(); now.Monotonic >= deadline {
		if n.lab != nil {
			n.lab.observeHostDelay(now, now.Monotonic-deadline)
		}
		n.engine.HandleTimer(now, &n.output)
		n.applyOutput(now)
	}
	if n.lab != nil {
		n.sendDueDatagrams()
		n.lab.flushTraffic(now)
	}
	if drained {
		n.updateTimer()
	} else {
		n.timerDeadline = now.Monotonic
		n.poller.SetTimer(0)
	}
	return false
}

// receiveDatagrams passes queued datagrams to the engine. If drained is true,
// the socket was empty at most pauseThreshold before now.
func (n *Node) receiveDatagrams() (now model.Instant, drained bool) {
	now = n.readClock()
	for range maxBatchesPerWake {
		readStart := now.Monotonic
		packets := n.socket.ReceiveBatch()
		for index := range packets {
			if now = n.readClock(); n.lab == nil || !n.lab.interceptPacket(now, &packets[index]) {
				n.deliverDatagram(now, packets[index].Payload)
			}
		}
		if n.lab != nil {
			n.deliverDueDatagrams()
		}
		if now = n.readClock(); len(packets) < hostio.BatchSize && now.Monotonic-readStart < pauseThreshold {
			return now, true
		}
	}
	return now, false
}

func (n *Node) deliverDatagram(now model.Instant, payload []byte) {
	n.engine.HandleDatagram(now, payload, &n.output)
	n.applyOutput(now)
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
	output := &n.output
	if n.lab != nil {
		n.lab.holdDatagrams(now, output)
	} else {
		for _, datagram := range output.Datagrams {
			n.sendDatagram(datagram.To, datagram.Payload)
		}
	}
	var diskError error
	if output.SyncSequence != 0 {
		diskError = n.queueVotes(output)
	}
	if len(output.Records) > 0 {
		diskError = errors.Join(diskError, n.storeRecords(now, output))
	}
	if len(output.Events) > 0 {
		if n.lab != nil {
			n.lab.writeEvents(now, output.Events)
		}
		n.hub.Publish(now, output.Events)
		n.logEvents(output.Events)
	}
	output.Reset()
	if n.lab != nil && n.lab.firedChain != nil {
		n.killByChain(now)
	}
	if diskError != nil && !n.hasDiskFailed {
		n.handleDiskFailure(now, diskError)
		n.applyOutput(now)
	}
}

// sendDatagram treats a send error as loss, which the protocol repairs.
func (n *Node) sendDatagram(to model.NodeID, payload []byte) {
	// Counting first keeps the count exact if SIGKILL arrives during the system call.
	n.sentDatagrams.Add(1)
	peer := &n.options.Config.Controllers[to]
	if err := n.socket.Send(peer.Address, payload); err != nil {
		n.sentDatagrams.Add(^uint64(0))
		if now := n.readClock().Monotonic; now >= n.nextSendWarning {
			n.nextSendWarning = now + warningInterval
			n.log.addEntry(slog.LevelWarn, "cannot send datagram", "peer_id", to, "peer", peer.Name, "address", peer.Address, "error", err)
		}
	}
}

// updateTimer sets the timer to the earliest deadline, unless it is set to it already.
func (n *Node) updateTimer() {
	deadline := n.engine.GetNextWake()
	if n.lab != nil {
		deadline = min(deadline, n.lab.egress.getNextDue(), n.lab.ingress.getNextDue())
	}
	// An expired timer must be replaced even by one for model.Never, which clears its readiness.
	if (deadline-n.timerDeadline).Abs() > timerTolerance || deadline == model.Never {
		n.timerDeadline = deadline
		n.poller.SetTimer(min(deadline-n.readClock().Monotonic, maxTimerDelay))
	}
}
