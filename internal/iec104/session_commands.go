package iec104

import (
	"context"
	"errors"
	"time"

	"github.com/otfabric/go-iec104/asdu"

	"github.com/mistral-grid/gridpact/internal/backend"
)

var errNotSelected = errors.New("deactivation without a selection")

// pendingCommand is a setpoint command that has run. A master can match replies to its commands only
// by their order, so even a refusal waits for the results of the commands before it.
type pendingCommand struct {
	request *asdu.ASDU
	result  backend.Confirmation
}

func (s *session) handleSetpoint(ctx context.Context, request *asdu.ASDU) {
	result, err := s.runSetpoint(ctx, request, time.Now())
	if err != nil {
		s.selector.cancelSelection(time.Now())
		s.station.LogRefusal(s.arrival.Connection.Host, err)
		result = backend.NewConfirmation(err)
	}
	s.pendingCommands = append(s.pendingCommands, pendingCommand{request, result})
}

// runSetpoint performs a deactivation, a select or an execute command. Only the last waits for its confirmation.
func (s *session) runSetpoint(ctx context.Context, request *asdu.ASDU, now time.Time) (backend.Confirmation, error) {
	if request.Cause == asdu.CauseDeactivation {
		if !s.selector.cancelSelection(now) {
			return nil, errNotSelected
		}
		return backend.NewConfirmation(nil), nil
	}
	kilowatts, err := parseSetpoint(request, now)
	if err != nil {
		return nil, err
	}
	command := request.First().(asdu.SetpointFloat)
	if command.Select {
		s.selector.selectSetpoint(kilowatts, now)
		s.expirePendingCommands()
		return backend.NewConfirmation(nil), s.station.CheckProposal(s.arrival.Connection.Host, kilowatts)
	}
	if err := s.selector.consumeSelection(kilowatts, now); err != nil {
		return nil, err
	}
	s.arrival.TimeTag = command.Time.Time
	return s.station.SetProposal(ctx, s.arrival, kilowatts)
}

// expirePendingCommands ends the waits for confirmations, because a master executes its next setpoint only after the reply to the select.
func (s *session) expirePendingCommands() {
	for index, pending := range s.pendingCommands {
		if len(pending.result) == 0 {
			s.pendingCommands[index].result = backend.NewConfirmation(backend.ErrOutcomeUnknown)
		}
	}
}

// getNextResult returns the result of the oldest pending command, or nil. The caller passes what it receives to answerCommand.
func (s *session) getNextResult() backend.Confirmation {
	if len(s.pendingCommands) == 0 {
		return nil
	}
	return s.pendingCommands[0].result
}

// answerCommand replies to the oldest pending command.
func (s *session) answerCommand(result error) {
	request := s.pendingCommands[0].request
	s.pendingCommands = s.pendingCommands[1:]
	if errors.Is(result, backend.ErrOutcomeUnknown) {
		// A positive confirmation would end the master's repeats, and a negative one would say that nothing changed.
		s.sendReply(request.Reply(asdu.CauseActivationTerm, true))
		return
	}
	s.sendConfirmation(request, result == nil)
	if result == nil && request.Cause == asdu.CauseActivation && !request.First().(asdu.SetpointFloat).Select {
		s.sendReply(request.Reply(asdu.CauseActivationTerm, false))
	}
}
