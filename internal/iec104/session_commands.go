package iec104

import (
	"context"
	"errors"
	"time"

	"github.com/otfabric/go-iec104/asdu"

	"github.com/mistral-grid/gridpact/internal/backend"
)

var errNotSelected = errors.New("deactivation of an object that is not selected")

// pendingCommand is a command that has run. A master can match replies to its commands only
// by their order, so even a refusal waits for the results of the commands before it.
type pendingCommand struct {
	request  *asdu.ASDU
	isSelect bool
	result   backend.Confirmation
}

func (s *session) handleControl(ctx context.Context, request *asdu.ASDU) {
	now, result := time.Now(), backend.NewConfirmation(nil)
	parsed, err := parseControl(request, now)
	if parsed.isReading {
		s.handleReading(ctx, request, parsed, err)
		return
	}
	switch {
	case request.Cause == asdu.CauseDeactivation:
		if err = nil; !s.selector.cancelSelection(now) || s.selector.selected.address != parsed.address {
			err = errNotSelected
		}
	case err == nil && parsed.isSelect:
		s.selector.selectOperation(parsed.operation, now)
		s.expirePendingCommands()
		err = s.checkOperation(parsed.operation)
	case err == nil:
		result, err = s.executeControl(ctx, parsed, now)
	}
	if err != nil {
		s.selector.cancelSelection(now)
		s.recordRefusal(parsed.operation, err)
		result = backend.NewConfirmation(err)
	}
	s.pendingCommands = append(s.pendingCommands, pendingCommand{request, parsed.isSelect, result})
}

func (s *session) executeControl(ctx context.Context, parsed control, now time.Time) (backend.Confirmation, error) {
	if err := s.selector.consumeSelection(parsed.operation, now); err != nil {
		return nil, err
	}
	s.arrival.TimeTag = parsed.timeTag.Time
	if command, isOperatorCommand := parsed.getOperatorCommand(); isOperatorCommand {
		return s.station.StartCommand(ctx, s.arrival, command)
	}
	if inhibit, isInhibit := parsed.getInhibit(); isInhibit {
		inhibit.SentAfter = s.arrival.GetEarliestSendTime()
		return s.station.StartInhibit(ctx, s.arrival, inhibit)
	}
	return s.station.SetProposal(ctx, s.arrival, parsed.kilowatts)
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
	request, isSelect := s.pendingCommands[0].request, s.pendingCommands[0].isSelect
	s.pendingCommands = s.pendingCommands[1:]
	if errors.Is(result, backend.ErrOutcomeUnknown) || errors.Is(result, backend.ErrOrderNotApplied) {
		// A positive confirmation would end the master's repeats, and a negative one would say that nothing changed.
		s.sendReply(request.Reply(asdu.CauseActivationTerm, true))
		return
	}
	s.sendConfirmation(request, result == nil)
	if result == nil && request.Cause == asdu.CauseActivation && !isSelect {
		s.sendReply(request.Reply(asdu.CauseActivationTerm, false))
	}
}
