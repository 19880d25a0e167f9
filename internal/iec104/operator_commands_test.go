package iec104

import (
	"testing"
	"time"

	"github.com/otfabric/go-iec104/asdu"

	"github.com/mistral-grid/gridpact/internal/backend"
	"github.com/mistral-grid/gridpact/internal/backend/backendtest"
	"github.com/mistral-grid/gridpact/internal/fieldbus/fieldbustest"
	"github.com/mistral-grid/gridpact/internal/protocol/model"
	"github.com/mistral-grid/gridpact/internal/testutil"
)

// newOperatorRequest returns an order of 60,000 kW, or the single command ON.
func newOperatorRequest(address asdu.IOA, isSelect bool) *asdu.ASDU {
	if address == orderAddress {
		return newActivation(asdu.SetpointFloat{IOA: address, Value: 60_000, Select: isSelect})
	}
	return newActivation(asdu.SingleCommand{IOA: address, Value: true, Select: isSelect})
}

func newOperatorFixture(t *testing.T) sessionFixture {
	f := newSessionFixture(t)
	f.session.station.Operators = []string{"127.0.0.7"}
	return f
}

func TestOperatorCommandNeedsANamedMasterAndASelection(t *testing.T) {
	for address, expected := range map[asdu.IOA]model.Command{
		2001: {Kind: model.CommandOrder, Kilowatts: 60_000}, 2100: {Kind: model.CommandRelease}, 2101: {Kind: model.CommandReleaseAbsent},
	} {
		f, selection, execution := newSessionFixture(t), newOperatorRequest(address, true), newOperatorRequest(address, false)
		f.session.station.Operators = []string{"127.0.0.8"}
		f.requireReplies(selection, refused)
		f.requireReplies(execution, refused)
		f.session.station.Operators = []string{"127.0.0.7"}
		f.requireReplies(execution, refused)
		f.requireReplies(selection, confirmed)
		f.requireReplies(execution, executed)
		f.requireReplies(execution, refused)
		expected.Source = model.Source{Interface: model.InterfaceIEC104, Name: "127.0.0.7"}
		testutil.RequireEqual(t, "commands", f.controller.ListCommands(), []model.Command{expected})
	}
}

func TestInvalidOperatorCommandChangesNothing(t *testing.T) {
	f := newOperatorFixture(t)
	f.requireReplies(newSelect(60_000), confirmed)
	f.requireReplies(newOperatorRequest(orderAddress, false), refused)
	f.requireReplies(newOperatorRequest(releaseAbsentAddress, true), confirmed)
	f.requireReplies(newOperatorRequest(releaseAddress, false), refused)
	for _, object := range []asdu.InformationObject{
		asdu.SingleCommand{IOA: releaseAddress, Select: true},
		asdu.SingleCommand{IOA: releaseAddress, Value: true, Select: true, Time: asdu.At(time.Now().Add(-time.Minute))},
		asdu.SetpointFloat{IOA: orderAddress, Value: fieldbustest.MaxKilowatts + 1, Select: true},
	} {
		f.requireReplies(newActivation(object), refused)
	}
	testutil.RequireEqual(t, "commands", f.controller.ListCommands(), nil)
}

func TestOnlyAFailedOperatorCommandIsConfirmedNegatively(t *testing.T) {
	f := newOperatorFixture(t)
	for cause, expected := range map[error]string{
		model.ErrCommandSuperseded: refused, backend.ErrOutcomeUnknown: "10 negative", backend.ErrOrderNotApplied: "10 negative",
	} {
		f.controller.UpdateState(func(state *backendtest.State) { state.RequestError = cause })
		f.requireReplies(newOperatorRequest(orderAddress, true), confirmed)
		f.requireReplies(newOperatorRequest(orderAddress, false), expected)
	}
}

func TestDelayedReleaseDoesNotEndALaterOrder(t *testing.T) {
	options := newTestOptions()
	options.Operators = []string{"127.0.0.1"}
	primary, standby, controller := startMasters(t, options, 12)
	for master, address := range map[*testMaster]asdu.IOA{primary: releaseAddress, standby: orderAddress} {
		master.sendRequest(newOperatorRequest(address, true))
		master.requireMessages(confirmed)
		master.sendAcknowledgement()
	}
	standby.sendRequest(newOperatorRequest(orderAddress, false))
	standby.requireMessages(executed)
	primary.sendRequest(newOperatorRequest(releaseAddress, false))
	primary.requireMessages(refused)
	testutil.RequireEqual(t, "command count", len(controller.ListCommands()), 1)
}
