package iec104

import (
	"context"
	"fmt"
	"slices"
	"time"

	"github.com/otfabric/go-iec104/asdu"

	"github.com/mistral-grid/gridpact/internal/fieldbus"
	"github.com/mistral-grid/gridpact/internal/inbound"
)

// masterConnection is the sending side of a link.
type masterConnection interface {
	waitForWindow() error
	sendMessage(message *asdu.ASDU) error
	callAfterAcknowledgement(observe func())
}

// requestType lists what a request of one type identification must contain, and its handler.
type requestType struct {
	causes []asdu.Cause
	// acceptsGlobalAddress is set for the types that the standard allows to be broadcast.
	acceptsGlobalAddress bool
	// isControl is set for the types that control the process. The others need the address 0, except a read command.
	isControl bool
	// needsProbe is set for the controls that can change the output. A breaker's position must not wait.
	needsProbe bool
	handle     func(*session, context.Context, *asdu.ASDU)
}

var (
	activationCauses = []asdu.Cause{asdu.CauseActivation}
	commandCauses    = []asdu.Cause{asdu.CauseActivation, asdu.CauseDeactivation}

	commandType  = requestType{causes: commandCauses, isControl: true, needsProbe: true, handle: (*session).handleControl}
	positionType = requestType{causes: commandCauses, isControl: true, handle: (*session).handleControl}

	requestTypes = map[asdu.TypeID]requestType{
		asdu.C_SE_NC_1: commandType, asdu.C_SE_TC_1: commandType, asdu.C_SC_NA_1: commandType, asdu.C_SC_TA_1: commandType,
		asdu.C_DC_NA_1: positionType, asdu.C_DC_TA_1: positionType,
		asdu.C_IC_NA_1: {causes: commandCauses, acceptsGlobalAddress: true, handle: (*session).handleInterrogation},
		asdu.C_RD_NA_1: {causes: []asdu.Cause{asdu.CauseRequest}, handle: (*session).handleRead},
		asdu.C_CS_NA_1: {causes: activationCauses, acceptsGlobalAddress: true, handle: (*session).refuseClockSynchronization},
		asdu.C_TS_TA_1: {causes: activationCauses, handle: (*session).confirmTestCommand},
	}
)

// session answers the requests of one connection. It is not safe for concurrent use.
type session struct {
	connection    masterConnection
	station       *fieldbus.Station
	commonAddress asdu.CommonAddr
	reporter      *reporter
	selector      fieldbus.Selector[fieldbus.Operation]
	// arrival is that of the request which is being handled.
	arrival inbound.Write
	// pendingCommands holds the unanswered commands, oldest first. The input rate and backend.WriteTimeout bound it.
	pendingCommands []pendingCommand
}

func newSession(
	ctx context.Context, connection masterConnection, station *fieldbus.Station, options Options, history *reportHistory,
) *session {
	commonAddress := asdu.CommonAddr(options.CommonAddress)
	return &session{
		connection: connection, station: station, commonAddress: commonAddress,
		reporter: newReporter(ctx, connection, station, commonAddress, history),
	}
}

// handleStart follows STARTDT con. If the master's source has written on another connection, it sends a change or
// the output, so that the master has an I frame to acknowledge. That proves that its next command follows the other write.
func (s *session) handleStart(ctx context.Context, socket *inbound.Conn) {
	s.reporter.resumeReports()
	if hasSent, _ := s.reporter.sendChanges(ctx); !hasSent && s.station.NeedsProofOfOrder(socket) {
		isOutput := func(id fieldbus.PointID) bool { return id == fieldbus.OutputPoint }
		_, _ = s.reporter.sendPoints(ctx, &asdu.ASDU{}, asdu.CauseBackground, isOutput)
	}
}

func (s *session) handleRequest(ctx context.Context, received receivedRequest) {
	s.arrival = received.arrival
	if received.isFirstAfterStart {
		s.selector.EndSelection(time.Now())
	}
	request, err := asdu.Decode(received.encoded, asdu.IEC104)
	if err != nil {
		s.rejectMalformedRequest(received.encoded, err)
		return
	}
	kind, isKnown := requestTypes[request.Type]
	if kind.acceptsGlobalAddress && request.CommonAddr == globalAddress {
		request.CommonAddr = s.commonAddress // The standard requires the station's own address in the replies.
	}
	switch {
	case request.CommonAddr != s.commonAddress:
		s.rejectRequest(request, asdu.CauseUnknownCommonAddr)
	case !isKnown:
		s.rejectRequest(request, asdu.CauseUnknownType)
	case !slices.Contains(kind.causes, request.Cause) || request.Negative:
		s.rejectRequest(request, asdu.CauseUnknownCause)
	case len(request.Objects) != 1, !kind.isControl && request.Type != asdu.C_RD_NA_1 && request.First().Address() != 0:
		s.rejectRequest(request, asdu.CauseUnknownIOA)
	default:
		kind.handle(s, ctx, request)
	}
}

// rejectMalformedRequest mirrors an ASDU whose length does not fit its type. The usual
// cause is a master with the field sizes of IEC 101, such as a two-octet object address.
func (s *session) rejectMalformedRequest(encoded []byte, cause error) {
	// The codec keeps the objects of an undefined type, such as 0, as raw bytes. The link has checked the length of the header.
	request, _ := asdu.Decode(append([]byte{0}, encoded[1:]...), asdu.IEC104)
	request.Type = asdu.TypeID(encoded[0])
	s.rejectRequest(request, asdu.CauseUnknownIOA,
		"error", fmt.Errorf("%w; expected 2 octets of cause, 2 of common address and 3 of object address", cause))
}

// rejectRequest mirrors request negatively with cause, and logs it with attributes.
func (s *session) rejectRequest(request *asdu.ASDU, cause asdu.Cause, attributes ...any) {
	if object := request.First(); object != nil {
		attributes = append(attributes, "object", object.Address())
	}
	s.station.LogRejection(s.arrival.Connection, append([]any{"request", request, "reply", cause}, attributes...)...)
	// IEC 60870-5-101 reserves these types for process information in the control direction.
	if request.Type >= asdu.C_SC_NA_1 && request.Type < asdu.M_EI_NA_1 {
		s.station.LogRefusal(s.arrival.Connection, fmt.Errorf("request=%v: %v", request, cause))
	}
	s.sendReply(request.Reply(cause, true))
}

// sendReply drops reply if the master has stopped data transfer or has disconnected.
func (s *session) sendReply(reply *asdu.ASDU) { _ = s.connection.sendMessage(reply) }

func (s *session) sendConfirmation(request *asdu.ASDU, isPositive bool) {
	cause := asdu.CauseActivationCon
	if request.Cause == asdu.CauseDeactivation {
		cause = asdu.CauseDeactivationCon
	}
	s.sendReply(request.Reply(cause, !isPositive))
}

// handleInterrogation refuses a group interrogation, and a deactivation, which always comes after the termination.
func (s *session) handleInterrogation(ctx context.Context, request *asdu.ASDU) {
	interrogation := request.First().(asdu.Interrogation)
	isAccepted := request.Cause == asdu.CauseActivation && interrogation.Qualifier == asdu.QOIStation
	s.sendConfirmation(request, isAccepted)
	if isAccepted {
		_, err := s.reporter.sendPoints(ctx, request, asdu.CauseInterrogatedStation, func(fieldbus.PointID) bool { return true })
		s.sendReply(request.Reply(asdu.CauseActivationTerm, err != nil))
	}
}

func (s *session) handleRead(ctx context.Context, request *asdu.ASDU) {
	isRequested := func(id fieldbus.PointID) bool { return getAddress(id) == request.First().Address() }
	pointCount, err := s.reporter.sendPoints(ctx, request, asdu.CauseRequest, isRequested)
	if err == nil && pointCount == 0 {
		s.rejectRequest(request, asdu.CauseUnknownIOA)
	}
}

// refuseClockSynchronization keeps a master from moving the clock that numbers the slots.
func (s *session) refuseClockSynchronization(_ context.Context, request *asdu.ASDU) {
	s.sendConfirmation(request, false)
}

func (s *session) confirmTestCommand(_ context.Context, request *asdu.ASDU) {
	s.sendConfirmation(request, true)
}
