package iec104

import (
	"context"
	"net"
	"slices"
	"time"

	"github.com/otfabric/go-iec104/asdu"

	"github.com/mistral-grid/gridpact/internal/fieldbus"
)

// masterConnection is the library's side of one connection.
type masterConnection interface {
	// Send blocks while the window k is full. It fails while data transfer is stopped.
	Send(ctx context.Context, message *asdu.ASDU) error
	RemoteAddr() net.Addr
}

// requestType lists what a request of one type identification must contain, and its handler.
type requestType struct {
	causes []asdu.Cause
	// acceptsGlobalAddress is set for the types that the standard allows to be broadcast.
	acceptsGlobalAddress bool
	handle               func(*session, context.Context, *asdu.ASDU)
}

var (
	activationCauses = []asdu.Cause{asdu.CauseActivation}
	commandCauses    = []asdu.Cause{asdu.CauseActivation, asdu.CauseDeactivation}

	requestTypes = map[asdu.TypeID]requestType{
		asdu.C_SE_NC_1: {causes: commandCauses, handle: (*session).handleSetpoint},
		asdu.C_SE_TC_1: {causes: commandCauses, handle: (*session).handleSetpoint},
		asdu.C_IC_NA_1: {causes: commandCauses, acceptsGlobalAddress: true, handle: (*session).handleInterrogation},
		asdu.C_RD_NA_1: {causes: []asdu.Cause{asdu.CauseRequest}, handle: (*session).handleRead},
		asdu.C_CS_NA_1: {causes: activationCauses, acceptsGlobalAddress: true, handle: (*session).refuseClockSynchronization},
		asdu.C_TS_TA_1: {causes: activationCauses, handle: (*session).confirmTestCommand},
	}
)

// session answers the requests of one connection. Only one goroutine may call handleRequest.
type session struct {
	connection    masterConnection
	station       *fieldbus.Station
	commonAddress asdu.CommonAddr
	reporter      *reporter
	selector      selector
}

func newSession(ctx context.Context, connection masterConnection, station *fieldbus.Station, options Options) *session {
	commonAddress := asdu.CommonAddr(options.CommonAddress)
	return &session{
		connection: connection, station: station, commonAddress: commonAddress,
		reporter: newReporter(ctx, connection, station, commonAddress), selector: selector{isSelectRequired: options.RequiresSelect},
	}
}

func (s *session) handleRequest(ctx context.Context, request *asdu.ASDU) {
	kind, isKnown := requestTypes[request.Type]
	if kind.acceptsGlobalAddress && request.CommonAddr == globalAddress {
		request.CommonAddr = s.commonAddress // The standard requires the station's own address in the replies.
	}
	switch {
	case request.CommonAddr != s.commonAddress:
		s.sendReply(ctx, request.Reply(asdu.CauseUnknownCommonAddr, true))
	case !isKnown:
		s.sendReply(ctx, request.Reply(asdu.CauseUnknownType, true))
	case !slices.Contains(kind.causes, request.Cause) || request.Negative:
		s.sendReply(ctx, request.Reply(asdu.CauseUnknownCause, true))
	case len(request.Objects) != 1:
		s.sendReply(ctx, request.Reply(asdu.CauseUnknownIOA, true))
	default:
		kind.handle(s, ctx, request)
	}
}

// sendReply drops reply if the master has stopped data transfer or has disconnected.
func (s *session) sendReply(ctx context.Context, reply *asdu.ASDU) { _ = s.connection.Send(ctx, reply) }

func (s *session) sendConfirmation(ctx context.Context, request *asdu.ASDU, isPositive bool) {
	cause := asdu.CauseActivationCon
	if request.Cause == asdu.CauseDeactivation {
		cause = asdu.CauseDeactivationCon
	}
	s.sendReply(ctx, request.Reply(cause, !isPositive))
}

// handleInterrogation refuses a group interrogation, and a deactivation, which always comes after the termination.
func (s *session) handleInterrogation(ctx context.Context, request *asdu.ASDU) {
	interrogation := request.First().(asdu.Interrogation)
	if interrogation.IOA != 0 {
		s.sendReply(ctx, request.Reply(asdu.CauseUnknownIOA, true))
		return
	}
	isAccepted := request.Cause == asdu.CauseActivation && interrogation.Qualifier == asdu.QOIStation
	s.sendConfirmation(ctx, request, isAccepted)
	if isAccepted {
		_, err := s.reporter.sendPoints(ctx, request, asdu.CauseInterrogatedStation, func(point) bool { return true })
		s.sendReply(ctx, request.Reply(asdu.CauseActivationTerm, err != nil))
	}
}

func (s *session) handleRead(ctx context.Context, request *asdu.ASDU) {
	pointCount, err := s.reporter.sendPoints(ctx, request, asdu.CauseRequest, func(candidate point) bool { return candidate.address == request.First().Address() })
	if err == nil && pointCount == 0 {
		s.sendReply(ctx, request.Reply(asdu.CauseUnknownIOA, true))
	}
}

// refuseClockSynchronization keeps a master from moving the clock that numbers the slots.
func (s *session) refuseClockSynchronization(ctx context.Context, request *asdu.ASDU) {
	s.sendConfirmation(ctx, request, false)
}

func (s *session) confirmTestCommand(ctx context.Context, request *asdu.ASDU) {
	s.sendConfirmation(ctx, request, true)
}

func (s *session) handleSetpoint(ctx context.Context, request *asdu.ASDU) {
	command := request.First().(asdu.SetpointFloat)
	switch {
	case command.IOA != proposalAddress:
		s.sendReply(ctx, request.Reply(asdu.CauseUnknownIOA, true))
	case request.Cause == asdu.CauseDeactivation:
		s.sendConfirmation(ctx, request, s.selector.cancelSelection(time.Now()))
	default:
		err := s.activateSetpoint(ctx, request, time.Now())
		s.sendConfirmation(ctx, request, err == nil)
		if err != nil {
			s.selector.cancelSelection(time.Now())
			s.station.LogRefusal(s.connection.RemoteAddr(), err)
		} else if !command.Select {
			s.sendReply(ctx, request.Reply(asdu.CauseActivationTerm, false))
		}
	}
}

// activateSetpoint performs a select or an execute command.
func (s *session) activateSetpoint(ctx context.Context, request *asdu.ASDU, now time.Time) error {
	kilowatts, err := parseSetpoint(request, now)
	if err != nil {
		return err
	}
	if request.First().(asdu.SetpointFloat).Select {
		s.selector.selectSetpoint(kilowatts, now)
		return s.station.CheckProposal(kilowatts)
	}
	if err := s.selector.consumeSelection(kilowatts, now); err != nil {
		return err
	}
	return s.station.SetProposal(ctx, s.connection.RemoteAddr(), kilowatts)
}
