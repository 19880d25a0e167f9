package iec104

import (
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
	if command, isOperatorCommand := requested.getOperatorCommand(); isOperatorCommand {
		return s.station.CheckCommand(s.arrival.Connection, command)
	}
	if _, isInhibit := requested.getInhibit(); isInhibit {
		return s.station.CheckOperator(s.arrival.Connection)
	}
	return s.station.CheckProposal(s.arrival.Connection, requested.kilowatts)
}

func (s *session) recordRefusal(refused operation, cause error) {
	if command, isOperatorCommand := refused.getOperatorCommand(); isOperatorCommand {
		s.station.RecordCommandRefusal(s.arrival.Connection, command, cause)
	} else {
		s.station.LogRefusal(s.arrival.Connection, cause)
	}
}
