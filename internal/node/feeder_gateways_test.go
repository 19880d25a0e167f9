package node

import (
	"testing"

	"github.com/mistral-grid/gridpact/internal/protocol/model"
	"github.com/mistral-grid/gridpact/internal/testutil"
)

func TestCloseCountsOnlyForAReporterOnceAGatewayIsKnown(t *testing.T) {
	gateway := model.Source{Interface: model.InterfaceModbus, Name: "192.0.2.1"}
	reader := model.Source{Interface: model.InterfaceHTTP, Name: "192.0.2.1"}
	reads := []model.FeederCommandRead{{Command: model.FeederCommandOpen}, {Point: 1, Command: model.FeederCommandClose}}
	var gateways feederGateways
	testutil.RequireEqual(t, "reads without a reporter", gateways.filterReads(reader, reads), reads)
	gateways.recordReporter(gateway)
	testutil.RequireEqual(t, "reads beside a client that only reports", gateways.filterReads(reader, reads), reads)
	testutil.RequireEqual(t, "reads of the gateway", gateways.filterReads(gateway, reads), reads)
	testutil.RequireEqual(t, "reads of a display", gateways.filterReads(reader, reads),
		[]model.FeederCommandRead{{Command: model.FeederCommandOpen}, {Point: 1, Command: model.FeederCommandNone}})
	testutil.RequireEqual(t, "reads of a publisher", gateways.filterReads(model.Source{}, reads), reads)
	gateways.recordReporter(reader)
	testutil.RequireEqual(t, "reads of a second gateway", gateways.filterReads(reader, reads), reads)
	testutil.RequireEqual(t, "command in the argument", reads[1].Command, model.FeederCommandClose)
}
