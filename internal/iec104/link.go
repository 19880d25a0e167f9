package iec104

import (
	"bufio"
	"cmp"
	"context"
	"errors"
	"fmt"
	"net"
	"time"

	"github.com/otfabric/go-iec104/apci"
	"github.com/otfabric/go-iec104/asdu"

	"github.com/mistral-grid/gridpact/internal/fieldbus"
	"github.com/mistral-grid/gridpact/internal/inbound"
)

const (
	// From throttleQueueLength waiting requests on, the link withholds acknowledgements, which stops the master at its window k.
	throttleQueueLength = 64
	// maxQueueLength is reached only by a master that ignores its window.
	maxQueueLength = 4096
	// asduHeaderBytes is the length of the type, the structure qualifier, the cause and the common address.
	asduHeaderBytes = 6
)

var (
	errProtocol        = errors.New("IEC 104 protocol error")
	errTransferStopped = errors.New("data transfer is stopped")
)

// transferState is a state of the start and stop procedure of IEC 60870-5-104, section 5.3.
type transferState uint8

const (
	transferStopped transferState = iota
	transferStarted
	// transferStopping lasts from STOPDT act until the master has acknowledged every I frame.
	transferStopping
)

// receivedFrame is a frame, a request for a probe, or the error that ended the input.
type receivedFrame struct {
	apci.Frame
	receivedAt time.Time
	err        error
	// probeSent is nil unless this is a request for a probe.
	probeSent chan struct{}
}

// receivedRequest is the ASDU of an I frame. It has at least asduHeaderBytes.
type receivedRequest struct {
	encoded           []byte
	arrival           inbound.Write
	isFirstAfterStart bool
}

type sentFrame struct {
	sentAt time.Time
	// observeAcknowledgement can be nil.
	observeAcknowledgement func()
}

// link is the state machine of one connection: sequence numbers, windows, timeouts, and the start, stop
// and test procedures. One goroutine uses it. A method that waits handles frames and timeouts meanwhile.
type link struct {
	connection *fieldbus.Connection
	parameters apci.Params
	frames     chan receivedFrame
	timer      *time.Timer
	// err is the first failure. After it, the link sends no frame and returns no request.
	err error

	state             transferState
	isFirstAfterStart bool
	requests          []receivedRequest
	// sendSequence and receiveSequence are V(S) and V(R). acknowledgedSequence is the last N(R) that was sent.
	sendSequence, receiveSequence, acknowledgedSequence uint16
	// unacknowledged holds the sent I frames that the master has not acknowledged, oldest first.
	unacknowledged []sentFrame
	commands       fieldbus.CommandTracker
	// provenSendTime is when the newest frame was sent that the master has provably received. Its further requests are newer.
	provenSendTime time.Time
	// startCount is the number of times that the master has started data transfer.
	startCount int
	// These are the ends of t1 for TESTFR act, of t2 and of t3. Each is zero while its timeout is not running.
	testDeadline, acknowledgementDeadline, idleDeadline time.Time
}

// openLink reads frames from connection until ctx ends.
func openLink(ctx context.Context, connection *fieldbus.Connection, parameters apci.Params) *link {
	l := &link{connection: connection, parameters: parameters, frames: make(chan receivedFrame), timer: time.NewTimer(0)}
	l.restartIdleTimeout()
	go l.readFrames(ctx)
	return l
}

func (l *link) readFrames(ctx context.Context) {
	reader := bufio.NewReaderSize(l.connection.Stream, 2*apci.MaxFrameLength)
	for {
		frame, err := apci.ReadFrame(reader)
		if errors.Is(err, apci.ErrInvalidStart) || errors.Is(err, apci.ErrInvalidLength) || errors.Is(err, apci.ErrInvalidControl) {
			err = fmt.Errorf("%w: %w", errProtocol, err)
		}
		received := receivedFrame{Frame: frame, receivedAt: l.connection.GetReceiveTime(), err: err}
		if len(frame.ASDU) >= asduHeaderBytes && requestTypes[asdu.TypeID(frame.ASDU[0])].needsProbe {
			l.connection.WaitForAbandonment(func() { l.requestProbe(ctx) })
		}
		select {
		case l.frames <- received:
		case <-ctx.Done():
			return
		}
		if err != nil {
			return
		}
	}
}

// requestProbe returns once the link has sent TESTFR act.
// Any data would do, but TESTFR con spares the wait for a delayed TCP acknowledgement. The link does not require it.
func (l *link) requestProbe(ctx context.Context) {
	probeSent := make(chan struct{})
	select {
	case l.frames <- receivedFrame{probeSent: probeSent}:
		<-probeSent
	case <-ctx.Done():
	}
}

func (l *link) recordFailure(err error) { l.err = cmp.Or(l.err, err) }

func (l *link) recordProtocolError(format string, arguments ...any) {
	l.recordFailure(fmt.Errorf("%w: %s", errProtocol, fmt.Sprintf(format, arguments...)))
}

// waitUntil returns an error if the link fails or data transfer stops before isMet returns true.
func (l *link) waitUntil(isMet func() bool) error {
	for l.err == nil && l.state == transferStarted {
		if isMet() {
			return nil
		}
		select {
		case received := <-l.frames:
			l.handleFrame(received)
		case <-l.resetTimer():
			l.handleTimer()
		case <-l.connection.GetContext().Done():
			l.recordFailure(net.ErrClosed)
		}
	}
	return cmp.Or(l.err, errTransferStopped)
}

func (l *link) canSend() bool {
	return l.err == nil && l.state == transferStarted && len(l.unacknowledged) < l.parameters.K
}

// waitForWindow returns nil when the next sendMessage will not wait.
func (l *link) waitForWindow() error { return l.waitUntil(l.canSend) }

// takeRequest returns the oldest request, but only while a reply to it can be sent at once.
func (l *link) takeRequest() (request receivedRequest, found bool) {
	if !l.canSend() || len(l.requests) == 0 {
		return request, false
	}
	request, l.requests = l.requests[0], l.requests[1:]
	return request, true
}

// sendMessage sends message in an I frame as soon as the window k has room.
func (l *link) sendMessage(message *asdu.ASDU) error {
	encoded, err := message.Encode(asdu.IEC104)
	if err = cmp.Or(err, l.waitForWindow()); err != nil {
		return err
	}
	if !l.isThrottled() {
		l.acknowledgedSequence, l.acknowledgementDeadline = l.receiveSequence, time.Time{}
	}
	// The master can act on the frame before writeFrame returns, so a later time would prove too much.
	sentAt := time.Now()
	l.recordFailure(l.commands.SendCommands(listCommands(message), func() error {
		l.writeFrame(apci.NewI(l.sendSequence, l.acknowledgedSequence, encoded))
		return l.err
	}))
	l.sendSequence, l.unacknowledged = apci.SeqNext(l.sendSequence), append(l.unacknowledged, sentFrame{sentAt: sentAt})
	return l.err
}

// callAfterAcknowledgement must directly follow a successful sendMessage, to whose I frame it applies.
func (l *link) callAfterAcknowledgement(observe func()) {
	l.unacknowledged[len(l.unacknowledged)-1].observeAcknowledgement = observe
}

func (l *link) isThrottled() bool { return len(l.requests) >= throttleQueueLength }

// sendAcknowledgement sends an S frame if a received I frame is unacknowledged.
func (l *link) sendAcknowledgement() {
	if l.acknowledgedSequence != l.receiveSequence {
		l.acknowledgedSequence, l.acknowledgementDeadline = l.receiveSequence, time.Time{}
		l.writeFrame(apci.NewS(l.receiveSequence))
	}
}

func (l *link) sendTestFrame() {
	l.testDeadline = time.Now().Add(l.parameters.T1)
	l.writeFrame(apci.NewU(apci.TestFRAct))
}

func (l *link) writeFrame(frame apci.Frame) {
	encoded, err := frame.MarshalBinary()
	if l.recordFailure(err); l.err == nil {
		_ = l.connection.SetWriteDeadline(time.Now().Add(l.parameters.T1))
		_, l.err = l.connection.Stream.Write(encoded)
	}
}
