package iec104

import (
	"time"

	"github.com/otfabric/go-iec104/apci"

	"github.com/mistral-grid/gridpact/internal/inbound"
)

func (l *link) handleFrame(received receivedFrame) {
	l.restartIdleTimeout()
	switch {
	case received.err != nil:
		l.recordFailure(received.err)
	case received.probeSent != nil:
		if l.state == transferStarted {
			l.writeFrame(apci.NewU(apci.TestFRAct))
		}
		close(received.probeSent)
	case received.Format == apci.FormatI:
		l.handleInformation(received)
	case received.Format == apci.FormatS && l.state == transferStopped:
		l.recordProtocolError("S frame while data transfer is stopped, expected STARTDT act first")
	case received.Format == apci.FormatS:
		l.handleAcknowledgement(received.RecvSeq)
	default:
		l.handleControl(received.Function)
	}
	if l.state == transferStopping && len(l.unacknowledged) == 0 {
		l.state = transferStopped
		l.writeFrame(apci.NewU(apci.StopDTCon))
	}
}

func (l *link) handleInformation(received receivedFrame) {
	switch {
	case l.state != transferStarted:
		l.recordProtocolError("I frame while data transfer is stopped, expected STARTDT act first")
	case received.SendSeq != l.receiveSequence:
		l.recordProtocolError("N(S)=%d, expected %d", received.SendSeq, l.receiveSequence)
	case len(received.ASDU) < asduHeaderBytes:
		l.recordProtocolError("ASDU length=%d, expected at least %d", len(received.ASDU), asduHeaderBytes)
	case len(l.requests) == maxQueueLength:
		l.recordProtocolError("%d requests are waiting, expected the master to stop at its window k", maxQueueLength)
	default:
		l.handleAcknowledgement(received.RecvSeq)
		l.queueRequest(received)
	}
}

func (l *link) queueRequest(received receivedFrame) {
	l.requests = append(l.requests, receivedRequest{encoded: received.ASDU, isFirstAfterStart: l.isFirstAfterStart, arrival: inbound.Write{
		Connection: l.connection.Conn, ReceivedAt: received.receivedAt, SentAfter: l.provenSendTime, WasBlocked: !l.canSend(),
	}})
	l.receiveSequence, l.isFirstAfterStart = apci.SeqNext(l.receiveSequence), false
	switch unacknowledgedCount := apci.SeqDiff(l.receiveSequence, l.acknowledgedSequence); {
	case unacknowledgedCount >= l.parameters.W:
		// A throttled link sends this acknowledgement as soon as its queue is shorter.
		if l.acknowledgementDeadline = time.Now(); !l.isThrottled() {
			l.sendAcknowledgement()
		}
	case unacknowledgedCount == 1:
		l.acknowledgementDeadline = time.Now().Add(l.parameters.T2)
	}
}

func (l *link) handleAcknowledgement(sequence uint16) {
	remainingCount := apci.SeqDiff(l.sendSequence, sequence)
	if remainingCount > len(l.unacknowledged) {
		l.recordProtocolError("N(R)=%d, expected %d or at most %d less", sequence, l.sendSequence, len(l.unacknowledged))
		return
	}
	for ; len(l.unacknowledged) > remainingCount; l.unacknowledged = l.unacknowledged[1:] {
		frame := l.unacknowledged[0]
		if l.provenSendTime = frame.sentAt; frame.observeAcknowledgement != nil {
			frame.observeAcknowledgement()
		}
	}
}

// handleControl ignores STARTDT con and STOPDT con, which only a controlled station sends.
func (l *link) handleControl(function apci.UFunction) {
	switch function {
	case apci.TestFRAct:
		l.writeFrame(apci.NewU(apci.TestFRCon))
	case apci.TestFRCon:
		l.testDeadline = time.Time{}
	case apci.StartDTAct:
		l.startCount++
		l.state = transferStarted
		l.writeFrame(apci.NewU(apci.StartDTCon))
	case apci.StopDTAct:
		// The waiting requests can no longer be confirmed, and the master can continue on a redundant connection.
		l.state, l.requests, l.isFirstAfterStart = transferStopping, nil, true
		l.sendAcknowledgement()
	}
}
