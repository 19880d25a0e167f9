package dnp3

import (
	"io"
	"math"
	"slices"
	"testing"

	"github.com/mistral-grid/gridpact/internal/backend/backendtest"
	"github.com/mistral-grid/gridpact/internal/fieldbus/fieldbustest"
	"github.com/mistral-grid/gridpact/internal/protocol/model"
	"github.com/mistral-grid/gridpact/internal/testutil"
)

const readReadings = "01 280101 e803 e903 280101 b80b b90b"

func startFeederFixture(t *testing.T) (fixture, *backendtest.Feeders) {
	f := startFixture(t, newTestOptions())
	site := f.controller.SetExampleFeeders()
	site.ApplyWindow(0, 0)
	return f, site
}

func TestSiteWithoutFeedersHasNoFeederPoints(t *testing.T) {
	master := startFixture(t, newTestOptions()).startMaster("127.0.0.1")
	master.requireStatuses(functionDirectOperate, encodeAnalog(1000, 1)+encodeBinary(1999, codeLatchOn), "4 4")
	master.requireResponse("01 010201 e803 e903", "iin=0004")
}

func TestFeederReadingsDetermineTheCommands(t *testing.T) {
	f, site := startFeederFixture(t)
	master := f.startMaster("127.0.0.1")
	master.requireStatuses(functionDirectOperate, encodeAnalog(1000, 7400)+encodeAnalog(1001, -300), "0 0")
	site.ApplyWindow(0, 2)
	testutil.RequireEqual(t, "events", master.pollEvents(), "CON g2v2 1001=0 1000=1")
	master.selectAndOperate(encodeBinary(3000, codeLatchOff), "0")
	testutil.RequireEqual(t, "off kW", site.ApplyWindow(0, 2).OffKilowatts, 7400)
	master.requireResponse(readReadings, "g40v1 1000=7400 1001=-300 3000=1 3001=0/03")
	master.requireStatuses(functionDirectOperate, encodeAnalog(1001, math.MinInt32)+encodeAnalog(3000, 3), "0 0")
	master.requireResponse(readReadings, "g40v1 1000=7400 1001=0/03 3000=0/03 3001=0/03")
	f.requireProposals()
}

func TestTripAndCloseWorkWithoutThePulseBit(t *testing.T) {
	f, _ := startFeederFixture(t)
	master := f.startMaster("127.0.0.1")
	for _, codes := range [][2]byte{{0x80, 0x40}, {0x81, 0x41}, {0x04, 0x03}} {
		for isClosed, expected := range []string{"g10v2 3021=0", "g10v2 3021=1"} {
			master.requireStatuses(functionDirectOperate, encodeBinary(3021, codes[isClosed]), "0")
			master.requireResponse("01 0a0228 0100 cd0b", expected)
		}
	}
	master.requireStatuses(functionDirectOperate, encodeBinary(3021, codePulseOn), "4")
}

func TestFaultyValueOfOneFeederRefusesNoOther(t *testing.T) {
	f, _ := startFeederFixture(t)
	master, faulty := f.startMaster("127.0.0.1"), encodeAnalog(1000, math.MaxInt32)+encodeAnalog(1002, 5)
	master.requireStatuses(functionDirectOperate, faulty+encodeAnalog(1001, 300), "12 4 0")
	master.requireStatuses(functionSelect, faulty, "12 4")
	master.requireStatuses(functionSelect, faulty+encodeAnalog(3001, 1), "0 0 0")
	master.requireStatuses(functionOperate, faulty+encodeAnalog(3001, 1), "12 4 0")
	master.requireResponse(readReadings, "g40v1 1000=0/03 1001=300 3000=0/03 3001=1")
}

func TestOnlyAGatewayReportsAndOnlyAnOperatorInhibits(t *testing.T) {
	f, site := startFeederFixture(t)
	other, operator := f.startMaster("127.0.0.2"), f.startMaster("127.0.0.1")
	for _, function := range []byte{functionSelect, functionOperate, functionDirectOperate} {
		other.requireStatuses(function,
			encodeAnalog(1000, 1)+encodeBinary(3000, codeTrip)+encodeBinary(2001, codeLatchOn), "9 9 9")
	}
	operator.requireStatuses(functionDirectOperate, encodeBinary(2001, codeLatchOn), "2")
	testutil.RequireEqual(t, "inhibits", site.ListInhibitSources(), nil)
	operator.selectAndOperate(encodeBinary(2001, codeLatchOn), "0")
	testutil.RequireEqual(t, "events", operator.pollEvents(), "CON g2v2 1002=0 1003=0 2001=1")
	operator.selectAndOperate(encodeBinary(1999, codeLatchOn), "0")
	testutil.RequireEqual(t, "events", operator.pollEvents(), "CON g2v2 1000=0 1001=0 1999=1")
	operator.selectAndOperate(encodeBinary(2001, codeLatchOff), "0")
	operator.requireResponse("01 0a0201 cf07 d107", "iin=0800 g10v2 1999=1 2000=0 2001=0")
}

func TestRemovedFeederLosesItsCommand(t *testing.T) {
	f, _ := startFeederFixture(t)
	master := f.startMaster("127.0.0.1")
	f.controller.SetFeeders(model.FeederTable{{Point: 0, Priority: 1, NominalKilowatts: 8000}},
		[]string{"A"}).ApplyWindow(0, 0)
	testutil.RequireEqual(t, "events", master.pollEvents(), "CON g2v2 1002=0/02 1003=0/02 1042=0/02 1043=0/02")
}

func TestOnlyTheInputThatIsOnDeliversACommand(t *testing.T) {
	f, site := startFeederFixture(t)
	site.ApplyWindow(0, 1)
	master := f.dialMaster("127.0.0.1")
	master.requireResponse("01 010201 e903 eb03", "iin=8e00 g1v2 1001=0 1002=0 1003=1")
	testutil.WaitUntil(t, fieldbustest.Timeout, "a read", func() bool { return len(site.ListCommandReads()) > 0 })
	testutil.RequireEqual(t, "reads", site.ListCommandReads(),
		[]model.FeederCommandRead{{Point: 1, Command: model.FeederCommandClose}})
	master.pollEvents()
	testutil.WaitUntil(t, fieldbustest.Timeout, "a read of the command to open", func() bool {
		return slices.Contains(site.ListCommandReads(), model.FeederCommandRead{Command: model.FeederCommandOpen})
	})
}

func TestMasterThatAwaitsUnsolicitedCommandsCountsAsPollingWhileItAnswers(t *testing.T) {
	t.Parallel()
	f, site := startFeederFixture(t)
	master := f.startUnsolicited()
	// The first three reads are those of the initial events.
	for len(site.ListCommandReads()) < 6 {
		received, err := readFrame(master.reader)
		testutil.RequireNoError(t, err)
		testutil.RequireEqual(t, "control", received.control, linkIsPrimary|linkRequestStatus)
		master.writeFrame(linkStatus, nil)
	}
}

func TestHungMasterCountsAsNoPollAndIsDisconnected(t *testing.T) {
	t.Parallel()
	f, site := startFeederFixture(t)
	_, err := io.Copy(io.Discard, f.startUnsolicited())
	testutil.RequireNoError(t, err)
	testutil.RequireEqual(t, "read count", len(site.ListCommandReads()), 3)
}
