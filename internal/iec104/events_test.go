package iec104

import (
	"math"
	"testing"

	"github.com/otfabric/go-iec104/apci"

	"github.com/mistral-grid/gridpact/internal/backend/sourcemap"
	"github.com/mistral-grid/gridpact/internal/fieldbus"
	"github.com/mistral-grid/gridpact/internal/fieldbus/fieldbustest"
	"github.com/mistral-grid/gridpact/internal/testutil"
)

const initialEvents = "4; 3 1000=120000 1001=24000 1002=120000 1003=24000 1004=200000 1005=1000000 1006=0; 3 1100=true 1101=true " +
	"1102=true 1103=true 1104=true 1105=false 1106=false 1107=false 1108=false 1109=false 1110=false"

func TestEventStaysBufferedUntilAMasterOfItsGroupAcknowledgesIt(t *testing.T) {
	const rise, fall = "3 1000=500 1001=100 1002=500 1003=100", "3 1000=0 1001=0 1002=0 1003=0"
	options := newTestOptions()
	options.EventGroups = []sourcemap.Clients{{"127.0.0.2", "127.0.0.3"}, {"127.0.0.4"}}
	server, controller := startServer(t, options)
	connectMaster := func(host string) *testMaster { return &testMaster{t: t, Conn: startTransfer(t, server, host)} }
	primary := connectMaster("127.0.0.2")
	primary.requireMessages(initialEvents)
	primary.sendAcknowledgement()
	primary.writeFrame(apci.NewU(apci.TestFRAct))
	primary.requireControl(apci.TestFRCon)
	controller.SetOutput(fieldbustest.NewOutput(500))
	primary.requireMessages(rise)
	testutil.RequireNoError(t, primary.Close())
	controller.SetOutput(fieldbustest.NewOutput(0))

	for host, events := range map[string]string{
		"127.0.0.3": rise + "; " + fall + "; ", "127.0.0.4": initialEvents + "; " + rise + "; " + fall + "; ", "127.0.0.5": "",
	} {
		master := connectMaster(host)
		master.sendRequest(newRead(outputAddress))
		master.requireMessages(events + "5 1000=0")
	}
}

func TestOverflowIsReportedBeforeTheNewestEvents(t *testing.T) {
	f := newSessionFixture(t)
	buffer := fieldbus.NewEventBuffer(f.session.station, []sourcemap.Clients{{"scada"}})
	f.session.reporter.events, f.connection.sendLimit = buffer.OpenCursor("scada"), math.MaxInt
	for index := range uint32(fieldbus.MaxEventCount + 1) {
		f.controller.SetOutput(fieldbustest.NewOutput(5 * index))
		testutil.RequireNoError(t, buffer.RecordChanges(t.Context()))
	}
	_, err := f.session.reporter.flushChanges(t.Context())
	testutil.RequireNoError(t, err)
	testutil.RequireEqual(t, "message count", len(f.connection.messages), fieldbus.MaxEventCount+1)
	testutil.RequireEqual(t, "first messages", summarizeMessages(f.connection.messages[:2]),
		"3 1200=true 1200=false; 3 1000=5 1001=1 1002=5 1003=1")
}

func TestOutputThatIsReplacedBeforeTheNextReadIsAnEvent(t *testing.T) {
	f := newSessionFixture(t)
	buffer := fieldbus.NewEventBuffer(f.session.station, []sourcemap.Clients{{"scada"}})
	f.session.reporter.events = buffer.OpenCursor("scada")
	testutil.RequireEqual(t, "first events", summarizeMessages(f.sendAllChanges()), initialEvents)
	for _, kilowatts := range []uint32{500, 0, 120_000} {
		f.controller.SetOutput(fieldbustest.NewOutput(kilowatts))
	}
	testutil.RequireEqual(t, "events", summarizeMessages(f.sendAllChanges()),
		"3 1000=500 1001=100 1002=500 1003=100; 3 1000=0 1001=0 1002=0 1003=0; 3 1000=120000 1001=24000 1002=120000 1003=24000")
}
