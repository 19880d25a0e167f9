package dnp3

import (
	"encoding/binary"
	"fmt"
	"strings"
	"testing"
	"time"

	"github.com/mistral-grid/gridpact/internal/backend/sourcemap"
	"github.com/mistral-grid/gridpact/internal/fieldbus"
	"github.com/mistral-grid/gridpact/internal/fieldbus/fieldbustest"
	"github.com/mistral-grid/gridpact/internal/protocol/model"
	"github.com/mistral-grid/gridpact/internal/testutil"
)

// A master discards a response with one object that it does not know, so class 0 has only objects of level 2.
func TestIntegrityPollHasOnlyObjectsOfLevel2(t *testing.T) {
	master := startFixture(t, newTestOptions()).dialMaster("127.0.0.1")
	master.requireResponse(readEvents+"3c0106",
		"CON iin=8000 "+initialEvents+" g30v1 "+initialLoads+" g1v2 "+initialFlags+" g10v2 0=0 1=0")
}

func TestStaticReads(t *testing.T) {
	master := startFixture(t, newTestOptions()).startMaster("127.0.0.1")
	for request, expected := range map[string]string{
		"1e0006": "g30v1 " + initialLoads, "1e0101 0100 0200": "g30v1 1=24000 2=120000", "1e0507 01": "g30v5 0=120000",
		"1e0117 02 04 00": "g30v1 4=200000 0=120000", "010028 0100 0a00": "g1v2 10=0", "280006": "g40v1 0=0/03 1=0",
		// A variation without flags gets them.
		"010100 0000": "g1v2 0=1", "1e0300 0000": "g30v1 0=120000",
		// A master that reads only 16 bits must not get the low half of a value.
		"1e0200 0001": "g30v2 0=32767/21 1=24000", "1e0400 0000": "g30v2 0=32767/21",
		// One unknown object or missing point costs no other.
		"140006 1e0100 0000": "iin=0002 g30v1 0=120000", "1e0100 0607": "iin=0004 g30v1 6=0",
		"1e0100 0000 1e01": "iin=0004 g30v1 0=120000", "1e0100 0100": "iin=0004", "1e015b": "iin=0004",
		"3c0200 0001": "iin=0004", "3c0107 01": "iin=0004", "3c0506": "iin=0002", "": "",
	} {
		master.requireResponse("01"+request, expected)
	}
}

func TestValueThatEquipmentMustFollowStaysOnline(t *testing.T) {
	f := startFixture(t, newTestOptions())
	master, output := f.startMaster("127.0.0.1"), fieldbustest.NewOutput(120_000)
	output.Valid = false
	f.controller.SetOutput(output)
	testutil.RequireEqual(t, "events", master.pollEvents(),
		"CON g32v1 0=120000/05 1=24000/05 2=120000/05 3=24000/05 g2v2 0=0")
	f.controller.SetOutput(model.Actuation{})
	master.requireResponse(readOutput, "iin=0200 g30v1 0=0/02")
}

func TestReadWithARepeatedSequenceNumberGetsCurrentValues(t *testing.T) {
	f := startFixture(t, newTestOptions())
	master := f.startMaster("127.0.0.1")
	master.requireResponse(readOutput, "g30v1 0=120000")
	f.setOutput(500)
	master.reuseSequence()
	master.requireResponse(readOutput, "iin=0200 g30v1 0=500")
}

func TestEventStaysDueUntilItIsConfirmed(t *testing.T) {
	f := startFixture(t, newTestOptions())
	master := f.startMaster("127.0.0.1")
	f.setOutput(500)
	master.requireResponse(readEvents, "CON "+riseEvents)
	outdated := master.lastFragment
	master.requireResponse(readEvents, "CON "+riseEvents)
	master.confirmFragment(outdated)
	master.confirmFragment([]byte{master.lastFragment[0] | fragmentIsUnsolicited})
	master.requireResponse(readEvents, "CON "+riseEvents)
	master.sendConfirmation()
	master.requireResponse(readEvents, "")
}

func TestMasterWithoutAGroupGetsOnlyTheNewestValue(t *testing.T) {
	f := startFixture(t, newTestOptions())
	master := f.startMaster("127.0.0.1")
	f.setOutput(500)
	f.setOutput(0)
	testutil.RequireEqual(t, "events", master.pollEvents(), "CON "+fallEvents)
}

// The master can have got the other value from a static read, or on a redundant connection.
func TestValueThatReturnsBetweenTwoPollsIsAnEvent(t *testing.T) {
	f := startFixture(t, newTestOptions())
	master := f.startMaster("127.0.0.1")
	f.setOutput(500)
	f.setOutput(120_000)
	testutil.RequireEqual(t, "events", master.pollEvents(), "CON g32v1 0=120000 1=24000 2=120000 3=24000")
}

func TestMasterThatSkipsTheIntegrityPollAfterAReconnectGetsAllPoints(t *testing.T) {
	f := startFixture(t, newTestOptions())
	testutil.RequireNoError(t, f.startMaster("127.0.0.1").Close())
	testutil.RequireEqual(t, "events", f.dialMaster("127.0.0.1").pollEvents(), "CON "+initialEvents)
}

func newGroupOptions() Options {
	options := newTestOptions()
	options.EventGroups = []sourcemap.Clients{{"127.0.0.2", "127.0.0.3"}}
	return options
}

func TestUnconfirmedEventsOfAGroupSurviveAReconnect(t *testing.T) {
	f := startFixture(t, newGroupOptions())
	primary := f.startMaster("127.0.0.2")
	f.setOutput(500)
	primary.requireResponse(readEvents, "CON "+riseEvents)
	testutil.RequireNoError(t, primary.Close())
	f.setOutput(0)
	testutil.RequireEqual(t, "events", f.dialMaster("127.0.0.3").pollEvents(),
		"CON iin=8000 "+riseEvents+" 0=0 1=0 2=0 3=0")
}

func TestClassesAndLimitedCountsAreConfirmedByThemselves(t *testing.T) {
	f := startFixture(t, newGroupOptions())
	master := f.startMaster("127.0.0.2")
	f.setOutput(500)
	f.controller.SetExampleFeeders().ApplyWindow(0, 0)
	for _, step := range [][2]string{
		{"3c0406", "CON iin=0600 g2v2 2000=0 2001=0 2021=0 1999=0"},
		{"3c0207 03", "CON iin=0600 g32v1 0=500 1=100 2=500"},
		{"200206", "CON iin=0400 g32v2 3=100"},
		{"020108 0200", "CON iin=0400 g2v1 1000=0 1001=1"},
		{"3c0206 3c0306", "CON g2v2 1002=0 1003=1 1042=0 1043=0"},
	} {
		master.requireResponse("01"+step[0], step[1])
		master.sendConfirmation()
	}
	master.requireResponse(readEvents, "")
}

func TestOverflowIsIndicatedUntilItIsConfirmed(t *testing.T) {
	f := startFixture(t, newGroupOptions())
	master, other := f.startMaster("127.0.0.2"), f.startMaster("127.0.0.4")
	for index := range uint32(fieldbus.MaxEventCount + 1) {
		f.setOutput(5 * index)
	}
	master.requireResponse(readOutput, "iin=0208 g30v1 0=10240")
	fragments := master.readAllFragments(readEvents)
	testutil.RequireEqual(t, "start", strings.HasPrefix(fragments[0], "CON MORE iin=0208 g32v1 0=5 1=1 2=5 3=1 0=10 "),
		true)
	testutil.RequireEqual(t, "second start", strings.HasPrefix(fragments[1], "CON MORE iin=0200 "), true)
	testutil.RequireEqual(t, "event count", strings.Count(strings.Join(fragments, " "), " 0="), fieldbus.MaxEventCount)
	master.requireResponse(readEvents, "")
	other.requireResponse(readEvents, "CON g32v1 0=10240 1=2048 2=10240 3=2048")
}

func TestTimeOfAnAnalogEventIsTheActionTime(t *testing.T) {
	options := newTestOptions()
	options.AnalogEventVariation = 3
	f := startFixture(t, options)
	master, output := f.startMaster("127.0.0.1"), fieldbustest.NewOutput(500)
	output.ChangedAt = 1_700_000_000_123 * time.Millisecond
	f.controller.SetOutput(output)
	master.requireResponse("01 3c0207 01", "CON iin=0200 g32v3 0=500")
	milliseconds := binary.LittleEndian.Uint64(master.lastFragment[len(master.lastFragment)-8:]) >> 16
	testutil.RequireEqual(t, "time", milliseconds, 1_700_000_000_123)
}

func TestLargestSiteGetsEachPointOnceAndNoOldCommand(t *testing.T) {
	f, table := startFixture(t, newTestOptions()), make(model.FeederTable, model.MaxFeedersPerSite)
	for index := range table {
		table[index] = model.Feeder{Point: uint8(index), Priority: 1, NominalKilowatts: 1000}
	}
	site := f.controller.SetFeeders(table, make([]string, len(table)))
	site.ApplyWindow(0, len(table))
	master := f.dialMaster("127.0.0.1")
	all := strings.Join(master.readAllFragments(readEvents+"3c0106 280006"), " ") + " "
	for point := range table {
		testutil.RequireEqual(t, "events of a command", strings.Count(all, fmt.Sprintf(" %d=0 %d=1 ",
			1001+2*point, 1000+2*point)) >= 1, true)
		testutil.RequireEqual(t, "values of an inhibit", strings.Count(all, fmt.Sprintf(" %d=0 ", 2000+point)), 3)
		testutil.RequireEqual(t, "statuses of a position", strings.Count(all, fmt.Sprintf(" %d=0/03 ", 3000+point)), 2)
	}

	master.sendRequest("01 280006 010201 e803 e903")
	master.readFragment()
	f.startMaster("127.0.0.1").selectAndOperate(encodeBinary(2000, codeLatchOn), "0")
	master.sendConfirmation()
	if last := summarizeFragment(t, master.readFragment()); !strings.HasSuffix(last, "g1v2 1000=0 1001=0") {
		t.Errorf("last fragment=%s, expected no command after the inhibit", last)
	}
}

func TestRestartIsIndicatedToEachMasterUntilItClearsIt(t *testing.T) {
	f := startFixture(t, newTestOptions())
	master := f.dialMaster("127.0.0.1")
	master.requireResponse("02 500100 0707 01", "iin=8204")
	master.requireResponse("02 500100 0404 00", "iin=8204")
	master.requireResponse(clearRestart, "iin=0200")
	f.dialMaster("127.0.0.1").requireResponse("01", "iin=0200")
	f.dialMaster("127.0.0.2").requireResponse("01", "iin=8200")
}

func TestTimeAndRestartRequestsChangeNothing(t *testing.T) {
	master := startFixture(t, newTestOptions()).startMaster("127.0.0.1")
	master.requireResponse("02 320107 01 000000000000", "iin=0002")
	master.sendRequest("08 140006")
	for _, function := range []string{"07 140006", "0d", "0e", "16 3c0206", "18", "20"} {
		master.requireResponse(function, "iin=0001")
	}
	master.sendRequest("17")
	testutil.RequireEqual(t, "delay measurement",
		master.readFragment()[1:8], fieldbustest.DecodeHex("81 0000 340207 01"))
}
