package iec104

import (
	"context"
	"errors"
	"time"

	"github.com/otfabric/go-iec104/asdu"

	"github.com/mistral-grid/gridpact/internal/backend"
	"github.com/mistral-grid/gridpact/internal/fieldbus"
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
	id, rejection := s.findControl(ctx, request)
	if rejection != 0 {
		s.rejectRequest(request, rejection)
		return
	}
	// Readings have a selector of their own, so that cyclic ones do not end the selection of a command.
	selector := &s.selector
	if id.IsReading() {
		selector = &fieldbus.Selector[fieldbus.Operation]{}
	}
	now, result := time.Now(), backend.NewConfirmation(nil)
	parsed, err := parseControl(request, id, now)
	switch {
	case request.Cause == asdu.CauseDeactivation:
		err = nil
		if selected, wasInForce := selector.EndSelection(now); !wasInForce || selected.ControlID != id {
			err = errNotSelected
		}
	case err == nil && parsed.isSelect:
		selector.StartSelection(parsed.Operation, now)
		if !id.IsReading() {
			s.expirePendingCommands()
		}
		err = s.station.CheckOperation(s.arrival.Connection, parsed.Operation)
	case err == nil:
		result, err = s.executeControl(ctx, parsed, selector.ConsumeSelection(parsed.Operation, now))
	}
	if err != nil {
		selector.EndSelection(now)
		s.station.RecordRefusal(s.arrival.Connection, parsed.Operation, err)
		result = backend.NewConfirmation(err)
	}
	s.pendingCommands = append(s.pendingCommands, pendingCommand{request, parsed.isSelect, result})
}

// executeControl takes the result of ConsumeSelection. A direct command looks like one whose selection has expired.
func (s *session) executeControl(ctx context.Context, parsed control, selectionError error) (backend.Confirmation, error) {
	if selectionError != nil && !errors.Is(selectionError, fieldbus.ErrSelectionDiffers) {
		selectionError = s.station.CheckUnselected(parsed.ControlID)
	}
	if selectionError != nil {
		return nil, selectionError
	}
	if !parsed.IsReading() {
		s.arrival.TimeTag = parsed.timeTag.Time
	}
	return s.station.StartOperation(ctx, s.arrival, parsed.Operation)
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
	if fieldbus.ClassifyResult(result) == fieldbus.OutcomeUnknown {
		// A positive confirmation would end the master's repeats, and a negative one would say that nothing changed.
		s.sendReply(request.Reply(asdu.CauseActivationTerm, true))
		return
	}
	s.sendConfirmation(request, result == nil)
	if result == nil && request.Cause == asdu.CauseActivation && !isSelect {
		s.sendReply(request.Reply(asdu.CauseActivationTerm, false))
	}
}
