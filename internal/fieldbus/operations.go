package fieldbus

import (
	"context"
	"fmt"

	"github.com/mistral-grid/gridpact/internal/backend"
	"github.com/mistral-grid/gridpact/internal/inbound"
	"github.com/mistral-grid/gridpact/internal/protocol/model"
)

var commandKinds = map[Target]model.CommandKind{
	TargetOrder: model.CommandOrder, TargetRelease: model.CommandRelease,
	TargetReleaseAbsent: model.CommandReleaseAbsent,
}

// getCommand returns false for a proposal, a raise, an inhibit or a reading.
func (o Operation) getCommand() (command model.Command, isCommand bool) {
	kind, isCommand := commandKinds[o.Target]
	return model.Command{Kind: kind, Kilowatts: o.Kilowatts}, isCommand
}

// CheckOperation returns an error if master may not select operation.
func (s *Station) CheckOperation(master *inbound.Conn, operation Operation) error {
	command, isCommand := operation.getCommand()
	switch role := operation.Target.GetLayout().role; {
	case isCommand:
		return s.checkCommand(master, command)
	case operation.Target == TargetGroupRaise:
		return s.checkRaise(master, operation)
	case role == roleOperator:
		return s.checkOperator(master)
	case role == roleGateway:
		return s.checkGateway(master)
	default:
		return s.checkProposal(master, operation.Kilowatts)
	}
}

// CheckUnselected returns an error that wraps ErrNotSelected if a protocol with selections requires one for id.
func (s *Station) CheckUnselected(id ControlID) error {
	switch role := id.Target.GetLayout().role; {
	case role == roleOperator:
		return fmt.Errorf("%w, which the %v requires", ErrNotSelected, id)
	case role == roleSource && s.RequiresSelect:
		return fmt.Errorf("%w, which --%v-require-select requires", ErrNotSelected, s.protocol)
	default:
		return nil
	}
}

// StartOperation checks the master's permission and the order of write, and puts operation into force. It does not wait
// for the outcome. After an error nothing has changed. The controller stops offering a command when ctx ends.
func (s *Station) StartOperation(
	ctx context.Context, write inbound.Write, operation Operation,
) (backend.Confirmation, error) {
	command, isCommand := operation.getCommand()
	switch {
	case isCommand:
		return s.startCommand(ctx, write, command)
	case operation.Target == TargetGroupRaise:
		return s.startRaise(ctx, write, operation)
	case operation.IsReading():
		return backend.NewConfirmation(nil), s.RecordReadings(ctx, write, operation.Index, operation.Reading)
	case operation.Target == TargetProposal:
		return s.SetProposal(ctx, write, operation.Kilowatts)
	default:
		isForSite := operation.Target == TargetSiteInhibit
		inhibit := backend.Inhibit{IsForSite: isForSite, Point: uint8(operation.Index), IsOn: operation.IsOn}
		return s.startInhibit(ctx, write, inhibit)
	}
}

// RecordRefusal audits an operator's command that has not reached the controller, and logs any other operation.
func (s *Station) RecordRefusal(master *inbound.Conn, operation Operation, cause error) {
	command, isCommand := operation.getCommand()
	if isCommand {
		s.recordCommandRefusal(master, command, cause)
	} else {
		s.LogRefusal(master, cause)
	}
}
