package dnp3

import (
	"bufio"
	"context"
	"errors"
	"fmt"
	"sync"
	"time"

	"github.com/mistral-grid/gridpact/internal/fieldbus"
	"github.com/mistral-grid/gridpact/internal/inbound"
)

// writeTimeout ends the connection of a master that does not read.
const writeTimeout = 15 * time.Second

// linkInput is what a link passes to its session.
type linkInput struct {
	masterAddress int
	// fragment is nil for a frame that completes none.
	fragment []byte
	arrival  inbound.Write
	// isPipelined is set if further bytes arrived with the fragment, which the master sent without its response.
	isPipelined bool
}

// link is the data link and the transport function of one connection. The goroutine in readInputs answers the link's
// own requests. The methods that send are safe for concurrent use.
type link struct {
	station    *fieldbus.Station
	connection *fieldbus.Connection
	address    uint16

	// Only readInputs uses these. expectedCountBit applies once isReset is set.
	reassembler      reassembler
	isReset          bool
	expectedCountBit byte

	// mutex guards the rest, and keeps the frames of a fragment together.
	mutex sync.Mutex
	// masterAddress is AnyMaster until the first frame, unless the options state it.
	masterAddress int
	segmenter     segmenter
	// receivedAt is the time of the last frame, or else of the connection's start.
	receivedAt, probedAt time.Time
	unansweredProbeCount int
	// provenSendTime is when the newest probe was sent that the master has answered. Its further requests are newer.
	provenSendTime time.Time
}

// readInputs closes inputs when the connection ends.
func (l *link) readInputs(ctx context.Context, inputs chan<- linkInput) {
	defer close(inputs)
	reader := bufio.NewReaderSize(l.connection.Stream, 2*maxEncodedFrameBytes)
	for {
		received, err := readFrame(reader)
		if err != nil && !errors.Is(err, errMalformedFrame) {
			return
		}
		var input linkInput
		if err == nil {
			input, err = l.handleFrame(received)
		}
		if err != nil {
			l.station.LogRejection(l.connection.Conn, "error", err)
			continue
		}
		input.isPipelined = reader.Buffered() > 0
		if len(input.fragment) >= requestHeaderBytes && isOperateFunction(input.fragment[1]) {
			l.connection.WaitForAbandonment(l.sendProbe)
		}
		select {
		case inputs <- input:
		case <-ctx.Done():
			return
		}
	}
}

func (l *link) handleFrame(received frame) (input linkInput, err error) {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	switch source := int(received.source); {
	case received.destination != l.address:
		return input, fmt.Errorf("destination=%d, expected --dnp3-address=%d", received.destination, l.address)
	case received.control&linkIsFromMaster == 0 || source > maxAddress:
		return input, fmt.Errorf("control=%#x and source=%d, expected the DIR bit and the address of a master",
			received.control, source)
	case l.masterAddress != AnyMaster && source != l.masterAddress:
		return input, fmt.Errorf("source=%d, expected %d from --dnp3-master-address or the first frame",
			source, l.masterAddress)
	}
	l.masterAddress, l.receivedAt = int(received.source), time.Now()
	hasNewData := false
	if received.control&linkIsPrimary == 0 {
		l.handleSecondary(received.control & linkFunctionMask)
	} else {
		hasNewData, err = l.handlePrimary(received)
	}
	if hasNewData {
		input.fragment, err = l.reassembler.addSegment(received.data)
	}
	input.masterAddress = l.masterAddress
	input.arrival = inbound.Write{
		Connection: l.connection.Conn, ReceivedAt: l.connection.GetReceiveTime(), SentAfter: l.provenSendTime,
	}
	return input, err
}

// handleSecondary requires the mutex. A link status does not name its request, so only the last one proves a time.
func (l *link) handleSecondary(function byte) {
	if function != linkStatus || l.unansweredProbeCount == 0 {
		return
	}
	l.unansweredProbeCount--
	if l.unansweredProbeCount == 0 {
		l.provenSendTime = l.probedAt
	}
}

// handlePrimary requires the mutex.
func (l *link) handlePrimary(received frame) (hasNewData bool, err error) {
	function := received.control & linkFunctionMask
	isCounted := function == linkTest || function == linkConfirmedData
	if hasCountBit := received.control&linkHasCountBit != 0; hasCountBit != isCounted {
		return false, fmt.Errorf("link function=%d has FCV=%t, expected %t", function, hasCountBit, isCounted)
	}
	switch {
	case function == linkUnconfirmedData:
		return true, nil
	case function == linkRequestStatus:
		return false, l.writeFrames(linkStatus, nil)
	case function == linkReset:
		l.isReset, l.expectedCountBit = true, linkCountBit
		return false, l.writeFrames(linkAcknowledge, nil)
	case !isCounted:
		return false, errors.Join(fmt.Errorf("link function=%d is unsupported",
			function), l.writeFrames(linkUnsupported, nil))
	case !l.isReset:
		return false, errors.Join(fmt.Errorf("link function=%d precedes a reset",
			function), l.writeFrames(linkRefuse, nil))
	case received.control&linkCountBit != l.expectedCountBit:
		// The master repeats a frame whose acknowledgement it has missed.
		return false, l.writeFrames(linkAcknowledge, nil)
	default:
		l.expectedCountBit ^= linkCountBit
		return function == linkConfirmedData, l.writeFrames(linkAcknowledge, nil)
	}
}

// sendProbe requests the link status.
func (l *link) sendProbe() {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	l.probedAt = time.Now()
	l.unansweredProbeCount++
	_ = l.writeFrames(linkIsPrimary|linkRequestStatus, nil)
}

// sendKeepAlive probes a master that has been idle for interval, and returns the time since its last frame.
func (l *link) sendKeepAlive(interval time.Duration) (idleDuration time.Duration) {
	l.mutex.Lock()
	idleDuration = time.Since(l.receivedAt)
	isDue := l.masterAddress != AnyMaster && min(idleDuration, time.Since(l.probedAt)) >= interval
	l.mutex.Unlock()
	if isDue {
		l.sendProbe()
	}
	return idleDuration
}

// sendFragment needs the master's address.
func (l *link) sendFragment(fragment []byte) error {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	return l.writeFrames(linkIsPrimary|linkUnconfirmedData, l.segmenter.splitFragment(fragment)...)
}

// writeFrames writes one frame for each of segments. It requires the mutex, and closes the connection after an error.
func (l *link) writeFrames(control byte, segments ...[]byte) error {
	var encoded []byte
	for _, segment := range segments {
		encoded = appendFrame(encoded, frame{control, uint16(l.masterAddress), l.address, segment})
	}
	_ = l.connection.SetWriteDeadline(time.Now().Add(writeTimeout))
	_, err := l.connection.Stream.Write(encoded)
	if err != nil {
		_ = l.connection.Close()
	}
	return err
}
