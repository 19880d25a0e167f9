package dnp3

import (
	"cmp"
	"context"
	"fmt"
	"slices"
	"time"

	"github.com/mistral-grid/gridpact/internal/backend"
	"github.com/mistral-grid/gridpact/internal/fieldbus"
	"github.com/mistral-grid/gridpact/internal/inbound"
)

// selection is what an operate request must match.
type selection struct {
	operateSequence byte
	objects         string
}

func (s selection) String() string {
	return fmt.Sprintf("sequence=%d with objects=%.32x", s.operateSequence, s.objects)
}

// commandExchange is the last request, if that has commands.
type commandExchange struct {
	// request is nil if a repetition may run again.
	request  []byte
	sequence byte
	// echo is the objects of the response. It is nil for a function without one.
	echo []byte
	// pending holds the commands whose status is not in echo yet. They get statusDownstreamFailure at deadline.
	pending  []pendingCommand
	deadline time.Time
}

type pendingCommand struct {
	command
	result backend.Confirmation
}

// decodedCommand has an err if it must not run.
type decodedCommand struct {
	command
	operation fieldbus.Operation
	err       error
}

// handleCommands returns an error, and runs nothing, unless all objects of the request are commands.
func (s *session) handleCommands(ctx context.Context, input linkInput) error {
	sequence, function := input.fragment[0]&fragmentSequenceMask, input.fragment[1]
	objects, now := input.fragment[requestHeaderBytes:], time.Now()
	var selectionError error
	if function == functionOperate {
		selectionError = s.selector.ConsumeSelection(selection{sequence, string(objects)}, now)
	}
	exchange := commandExchange{
		sequence: sequence,
		echo:     slices.Clone(objects),
		deadline: now.Add(s.options.ResponseTimeout),
	}
	commands, err := s.decodeCommands(ctx, exchange.echo)
	if err != nil {
		return err
	}
	switch function {
	case functionSelect:
		exchange.request = input.fragment
		if s.checkCommands(input.arrival.Connection, commands) {
			s.selector.StartSelection(selection{(sequence + 1) & fragmentSequenceMask, string(objects)}, now)
		}
		// A master operates only after this response, unless it has shown that it does not wait.
		s.selectionProofTime = now
		if input.isPipelined {
			s.selectionProofTime = time.Time{}
		}
	case functionOperate:
		exchange.request = input.fragment
		if selectionError == nil {
			s.recordProof(s.selectionProofTime)
		}
		exchange.pending = s.startCommands(
			ctx,
			input.arrival,
			commands,
			func(fieldbus.ControlID) error { return selectionError },
		)
	default:
		exchange.pending = s.startCommands(ctx, input.arrival, commands, s.station.CheckUnselected)
		// A repetition may run again if it only refreshes readings, or if nothing has taken effect.
		if slices.ContainsFunc(
			commands,
			func(c decodedCommand) bool { return c.err == nil && !c.operation.IsReading() },
		) {
			exchange.request = input.fragment
		}
	}
	if function == functionDirectOperateNoResponse {
		exchange.echo, exchange.pending = nil, nil
	}
	s.exchange = exchange
	s.answerCommands()
	return nil
}

func (s *session) decodeCommands(ctx context.Context, objects []byte) (decoded []decodedCommand, err error) {
	commands, err := parseCommands(objects)
	list, _ := s.station.ListFeeders(ctx) // An error means that the controller is stopping, which ends the connection.
	for _, parsed := range commands {
		operation, err := parsed.decodeOperation(s.station, list)
		decoded = append(decoded, decodedCommand{parsed, operation, err})
	}
	return decoded, err
}

func (s *session) refuseCommand(master *inbound.Conn, refused decodedCommand, cause error) {
	s.station.RecordRefusal(master, refused.operation, cause)
	refused.setStatus(cause)
}

// checkCommands sets the statuses for a select. A master does not operate after any refusal, so one faulty meter or
// removed feeder would hide all other readings. If there are valid readings and no other valid commands, the refusals
// are therefore left to the operate request.
func (s *session) checkCommands(master *inbound.Conn, commands []decodedCommand) (isSelected bool) {
	valid := slices.DeleteFunc(slices.Clone(commands), func(c decodedCommand) bool { return c.err != nil })
	if len(valid) > 0 && !slices.ContainsFunc(valid, func(c decodedCommand) bool { return !c.operation.IsReading() }) {
		for _, checked := range commands {
			checked.setStatus(nil)
		}
		commands = valid
	}
	isSelected = true
	for _, checked := range commands {
		if checked.err == nil {
			checked.err = s.station.CheckOperation(master, checked.operation)
		}
		checked.setStatus(nil)
		if checked.err != nil {
			s.refuseCommand(master, checked, checked.err)
			isSelected = false
		}
	}
	return isSelected
}

// startCommands sets err in each of commands that it refuses, and returns the others.
func (s *session) startCommands(
	ctx context.Context, write inbound.Write, commands []decodedCommand, checkSelection func(fieldbus.ControlID) error,
) (pending []pendingCommand) {
	s.recordProof(write.SentAfter)
	write.SentAfter = s.provenSendTime
	for index := range commands {
		current := &commands[index]
		var result backend.Confirmation
		switch selectionError := checkSelection(current.operation.ControlID); {
		case current.err != nil:
		case selectionError != nil:
			// A missing permission is the more useful cause, and a security event.
			current.err = cmp.Or(s.station.CheckOperation(write.Connection, current.operation), selectionError)
		default:
			result, current.err = s.station.StartOperation(ctx, write, current.operation)
		}
		if current.err != nil {
			s.refuseCommand(write.Connection, *current, current.err)
		} else {
			pending = append(pending, pendingCommand{current.command, result})
		}
	}
	return pending
}

// getNextResult returns nil unless a response waits. The caller passes what it receives to handleResult.
func (s *session) getNextResult() backend.Confirmation {
	if len(s.exchange.pending) == 0 {
		return nil
	}
	return s.exchange.pending[0].result
}

func (s *session) handleResult(result error) {
	s.exchange.pending[0].result = backend.NewConfirmation(result)
	s.answerCommands()
}

// answerCommands sends the response once each command has its result, or the deadline has passed.
func (s *session) answerCommands() {
	exchange := &s.exchange
	for ; len(exchange.pending) > 0; exchange.pending = exchange.pending[1:] {
		switch next := exchange.pending[0]; {
		case len(next.result) > 0:
			next.setStatus(<-next.result)
		case time.Now().Before(exchange.deadline):
			return
		default:
			next.setStatus(backend.ErrOutcomeUnknown)
		}
	}
	if exchange.echo != nil {
		s.sendResponse(fragmentIsComplete|exchange.sequence, response{objects: exchange.echo})
	}
}
