package iec104

import (
	"fmt"

	"github.com/otfabric/go-iec104/asdu"

	"github.com/mistral-grid/gridpact/internal/protocol/model"
)

var operatorCommandKinds = map[asdu.IOA]model.CommandKind{
	orderAddress: model.CommandOrder, releaseAddress: model.CommandRelease, releaseAbsentAddress: model.CommandReleaseAbsent,
}

// getOperatorCommand returns false for a proposal or an inhibit.
func (o operation) getOperatorCommand() (command model.Command, found bool) {
	kind, found := operatorCommandKinds[o.address]
	return model.Command{Kind: kind, Kilowatts: o.kilowatts}, found
}

// checkOperation returns an error if the master may not select requested.
func (s *session) checkOperation(requested operation) error {
	command, isOperatorCommand := requested.getOperatorCommand()
	_, isInhibit := requested.getInhibit()
	switch master := s.arrival.Connection.ClientName; {
	case !isOperatorCommand && !isInhibit:
		return s.station.CheckProposal(s.arrival.Connection, requested.kilowatts)
	case !s.operators.ContainsClient(master):
		err := fmt.Errorf("object %d needs a master in --iec104-operators", requested.address)
		s.station.LogDenial(s.arrival.Connection, err)
		return err
	case isInhibit:
		return nil
	default:
		return s.station.CheckCommand(command)
	}
}
