package dnp3

import (
	"errors"
	"fmt"
	"math"
	"strings"
	"testing"
	"time"

	"github.com/mistral-grid/gridpact/client"
	"github.com/mistral-grid/gridpact/internal/backend"
	"github.com/mistral-grid/gridpact/internal/backend/backendtest"
	"github.com/mistral-grid/gridpact/internal/fieldbus"
	"github.com/mistral-grid/gridpact/internal/fieldbus/fieldbustest"
	"github.com/mistral-grid/gridpact/internal/inbound"
	"github.com/mistral-grid/gridpact/internal/protocol/model"
	"github.com/mistral-grid/gridpact/internal/testutil"
)

func TestProposalValues(t *testing.T) {
	f := startFixture(t, newTestOptions())
	master := f.startMaster("127.0.0.2")
	for _, objects := range []string{
		encodeAnalog(0, -1), encodeAnalog(0, fieldbustest.MaxKilowatts+1), encodeAnalog(0, math.MinInt32),
		encodeCommand(41, 2, 0, int16(-1)),
		encodeCommand(41, 3, 0, float32(0.9)), encodeCommand(41, 3, 0, float32(math.NaN())),
		encodeCommand(41, 4, 0, math.Inf(1)),
	} {
		master.requireStatuses(functionSelect, objects, "12")
		master.requireStatuses(functionDirectOperate, objects, "12")
	}
	master.requireStatuses(functionDirectOperate, encodeAnalog(2, 1), "4")
	master.sendRequest("06" + encodeAnalog(0, 7))
	for _, objects := range []string{
		encodeAnalog(0, 120_000), encodeCommand(41, 2, 0, int16(300)), encodeCommand(41, 3, 0, float32(1499.9999)),
		encodeCommand(41, 4, 0, 70_000.0), "290117 01 00 09000000 00",
	} {
		master.requireStatuses(functionDirectOperate, objects, "0")
	}
	f.requireProposals(7, 120_000, 300, 1500, 70_000, 9)
	master.requireResponse("01 280100 0000", "g40v1 0=9")
}

func TestRequestWithAnUnknownOrTruncatedObjectRunsNoCommand(t *testing.T) {
	f := startFixture(t, newTestOptions())
	master, proposal := f.startMaster("127.0.0.1"), "05"+encodeAnalog(0, 500)
	master.requireResponse(proposal+"290528 0100 0000 00", "iin=0002")
	master.requireResponse(proposal+"290128 0200 0000 00000000 00", "iin=0004")
	master.requireResponse(proposal+"290100 0000 00000000 00", "iin=0004")
	master.requireResponse("05", "iin=0004")
	f.requireProposals()
}

func TestOperateMustDirectlyFollowItsSelect(t *testing.T) {
	options := newTestOptions()
	options.RequiresSelect = true
	f := startFixture(t, options)
	master, other, proposal := f.startMaster("127.0.0.1"), f.startMaster("127.0.0.1"), encodeAnalog(0, 500)
	master.requireStatuses(functionDirectOperate, proposal, "2")
	master.requireStatuses(functionOperate, proposal, "2")
	for _, disturb := range []func(){
		func() { master.requireResponse("01", ""); master.reuseSequence() },
		func() { master.sequence++ },
		// A wrong operate request must not leave the selection valid.
		func() { master.requireStatuses(functionOperate, encodeAnalog(0, 501), "2"); master.reuseSequence() },
		func() { master.requireResponse("04 ff", "iin=0004"); master.reuseSequence() },
	} {
		master.requireStatuses(functionSelect, proposal, "0")
		disturb()
		master.requireStatuses(functionOperate, proposal, "2")
	}
	master.requireStatuses(functionSelect, proposal, "0")
	other.sequence = master.sequence
	other.requireStatuses(functionOperate, proposal, "2")
	f.requireProposals()
	master.requireStatuses(functionOperate, proposal, "0")
	master.requireStatuses(functionOperate, proposal, "2")
	f.requireProposals(500)
}

func TestExpiredSelectionGetsTheStatusTimeout(t *testing.T) {
	var selector fieldbus.Selector[selection]
	selector.StartSelection(selection{}, time.Now().Add(-fieldbus.SelectTimeout))
	testutil.RequireEqual(t, "status", convertResult(selector.ConsumeSelection(selection{}, time.Now())), statusTimeout)
}

func TestRepeatedRequestGetsItsResponseAgainAndDoesNotRunTwice(t *testing.T) {
	f := startFixture(t, newTestOptions())
	master := f.startMaster("127.0.0.1")
	for _, step := range []struct {
		function byte
		objects  string
	}{
		{functionDirectOperate, encodeAnalog(0, 500)},
		{functionSelect, encodeBinary(0, codeLatchOn)}, {functionOperate, encodeBinary(0, codeLatchOn)},
	} {
		master.requireStatuses(step.function, step.objects, "0")
		master.reuseSequence()
		master.requireStatuses(step.function, step.objects, "0")
	}
	f.requireProposals(500)
	testutil.RequireEqual(t, "command count", len(f.controller.ListCommands()), 1)
}

func TestOperatorCommandNeedsANamedMasterAndASelection(t *testing.T) {
	for objects, expected := range map[string]model.Command{
		encodeAnalog(1, 60_000):      {Kind: model.CommandOrder, Kilowatts: 60_000},
		encodeBinary(0, codePulseOn): {Kind: model.CommandRelease},
		encodeBinary(1, codeLatchOn): {Kind: model.CommandReleaseAbsent},
	} {
		f := startFixture(t, newTestOptions())
		other, operator := f.startMaster("127.0.0.2"), f.startMaster("127.0.0.1")
		for _, function := range []byte{functionSelect, functionOperate, functionDirectOperate} {
			other.requireStatuses(function, objects, "9")
		}
		operator.requireStatuses(functionDirectOperate, objects, "2")
		page, _ := f.controller.GetAuditLog().ListEntries(client.AuditQuery{Count: 9})
		if len(page.Entries) != 1 || page.Entries[0].Interface != "dnp3" ||
			page.Entries[0].Outcome != client.AuditRefused {
			t.Errorf("entries=%+v, expected only the operator's refused command", page.Entries)
		}
		operator.selectAndOperate(objects, "0")
		expected.Source = model.Source{Interface: model.InterfaceDNP3, Name: "127.0.0.1"}
		testutil.RequireEqual(t, "commands", f.controller.ListCommands(), []model.Command{expected})
	}
}

func TestReleaseNeedsOneOperationToOn(t *testing.T) {
	master := startFixture(t, newTestOptions()).startMaster("127.0.0.1")
	for code, expected := range map[byte]string{0x04: "12", 0x81: "12", 0x00: "4", 0x02: "4", 0x23: "4", 0xc1: "4"} {
		master.requireStatuses(functionSelect, encodeBinary(0, code), expected)
	}
	master.requireStatuses(functionSelect, encodeCommand(12, 1, 0, [10]byte{codeLatchOn, 0}), "4")
}

func TestEachOutcomeHasItsStatus(t *testing.T) {
	f := startFixture(t, newTestOptions())
	master := f.startMaster("127.0.0.1")
	for cause, expected := range map[error]string{
		model.ErrRefused: "10", model.ErrCommandSuperseded: "10", model.ErrUndeliverable: "11",
		errors.New("stopping"):    "6",
		backend.ErrOutcomeUnknown: "18", backend.ErrOrderNotApplied: "18",
	} {
		f.controller.UpdateState(func(state *backendtest.State) { state.RequestError = cause })
		master.selectAndOperate(encodeAnalog(1, 500), expected)
	}
}

func TestUnprotectedProposalGetsStatus18(t *testing.T) {
	options := newTestOptions()
	options.ResponseTimeout = 50 * time.Millisecond
	f := startFixture(t, options)
	f.controller.UpdateState(func(state *backendtest.State) { state.Confirmation = make(chan error, 1) })
	f.startMaster("127.0.0.1").requireStatuses(functionDirectOperate, encodeAnalog(0, 500), "18")
	f.requireProposals(500)
}

func TestWaitingResponseDelaysNoEventAndNoLaterProposal(t *testing.T) {
	f, result := startFixture(t, newTestOptions()), make(chan error, 1)
	master := f.startUnsolicited()
	f.controller.UpdateState(func(state *backendtest.State) { state.Confirmation = result })
	master.sendRequest("05" + encodeAnalog(0, 400))
	master.sendRequest("05" + encodeAnalog(0, 500))
	testutil.WaitUntil(t, fieldbustest.Timeout, "both proposals",
		func() bool { return len(f.controller.ListProposals()) == 2 })
	f.setOutput(500)
	master.requireFragment("UNS CON " + riseEvents)
	result <- nil
	testutil.RequireEqual(t, "echo",
		master.readFragment()[responseHeaderBytes:], fieldbustest.DecodeHex(encodeAnalog(0, 500)))
}

func TestDelayedProposalDoesNotReplaceANewerOneButItsRepetitionDoes(t *testing.T) {
	t.Parallel()
	f := startFixture(t, newTestOptions())
	former := f.startMaster("127.0.0.1")
	time.Sleep(2 * model.SlotDuration)
	f.startMaster("127.0.0.1").requireStatuses(functionDirectOperate, encodeAnalog(0, 500), "0")
	former.requireStatuses(functionDirectOperate, encodeAnalog(0, 0), "11")
	f.requireProposals(500)
	// The master has answered the request for the link status since, which proves the order.
	former.requireStatuses(functionDirectOperate, encodeAnalog(0, 0), "0")
	f.requireProposals(500, 0)
}

func TestCommandOfAMasterThatHasClosedDoesNotRun(t *testing.T) {
	t.Parallel()
	f := startFixture(t, newTestOptions())
	master := f.startMaster("127.0.0.1")
	time.Sleep(2 * model.SlotDuration)
	// The stopped backend keeps the command from running before the close.
	f.controller.UpdateState(func(*backendtest.State) {
		master.sendRequest("05" + encodeAnalog(0, 500))
		testutil.RequireNoError(t, master.Close())
	})
	time.Sleep(2 * model.SlotDuration)
	f.requireProposals()
}

func TestDelayedReleaseDoesNotEndALaterOrder(t *testing.T) {
	f, release := startFixture(t, newTestOptions()), encodeBinary(0, codeLatchOn)
	primary, standby := f.startMaster("127.0.0.1"), f.startMaster("127.0.0.1")
	primary.requireStatuses(functionSelect, release, "0")
	standby.selectAndOperate(encodeAnalog(1, 500), "0")
	primary.requireStatuses(functionOperate, release, "11")
	testutil.RequireEqual(t, "command count", len(f.controller.ListCommands()), 1)
	time.Sleep(inbound.MinRetransmissionTimeout)
	primary.selectAndOperate(release, "0")
}

func TestSelectThatArrivesWithItsOperateProvesNoOrder(t *testing.T) {
	f, release := startFixture(t, newTestOptions()), encodeBinary(0, codeLatchOn)
	primary := f.startMaster("127.0.0.1")
	f.startMaster("127.0.0.1").selectAndOperate(encodeAnalog(1, 500), "0")
	time.Sleep(inbound.MinRetransmissionTimeout)
	_, _ = primary.Write(append(primary.encodeRequest("03"+release), primary.encodeRequest("04"+release)...))
	primary.sequence = (primary.sequence - 1) & fragmentSequenceMask
	primary.readFragment()
	primary.sequence = (primary.sequence + 1) & fragmentSequenceMask
	echo := primary.readFragment()
	testutil.RequireEqual(t, "status", echo[len(echo)-1], statusProcessingLimited)
}

func TestInvalidOptionsNameTheirFlag(t *testing.T) {
	for flag, modify := range map[string]func(*Options){
		"address":                func(o *Options) { o.LinkAddress = 0xfff0 },
		"master-address":         func(o *Options) { o.MasterAddress = -2 },
		"response-timeout":       func(o *Options) { o.ResponseTimeout = 0 },
		"confirm-timeout":        func(o *Options) { o.ConfirmTimeout = 0 },
		"analog-event-variation": func(o *Options) { o.AnalogEventVariation = 6 },
		"allow":                  func(o *Options) { o.Address = "192.0.2.1:20000" },
		"operators":              func(o *Options) { o.Operators = []string{"scada"} },
	} {
		options := newTestOptions()
		modify(&options)
		if _, err := Start(options, fieldbustest.NewBackend()); !strings.Contains(fmt.Sprint(err), "--dnp3-"+flag) {
			t.Errorf("error=%v, expected one that names --dnp3-%s", err, flag)
		}
	}
}

// Any two requests get well-formed responses within the size limit, and only an operate function changes anything.
func FuzzRequests(f *testing.F) {
	for _, requests := range [][2]string{
		{readEvents + "3c0106", "00"}, {"03" + encodeAnalog(1, 5), "04" + encodeAnalog(1, 5)},
		{clearRestart, enableUnsolicited},
		{"05" + encodeAnalog(0, 5) + encodeBinary(3001, codeTrip), "01 1e0117 02 04 00 280001 e803 e903"},
	} {
		f.Add(fieldbustest.DecodeHex("c0"+requests[0]), fieldbustest.DecodeHex("c1"+requests[1]))
	}
	f.Fuzz(func(t *testing.T, first, second []byte) {
		controller := fieldbustest.NewBackend()
		site := controller.SetExampleFeeders()
		before, _ := site.ListFeeders(t.Context())
		s, err := openServer(newTestOptions(), controller)
		testutil.RequireNoError(t, err)
		defer s.station.Close()
		socket := fieldbustest.AcceptFrom(t, "127.0.0.1", s.station)
		current := s.newSession(socket, func(fragment []byte) error {
			testutil.RequireEqual(t, "fits", len(fragment) <= maxFragmentBytes, true)
			if _, err := parseCommands(
				fragment[responseHeaderBytes:],
			); err != nil &&
				!strings.HasPrefix(string(fragment[4:]), "\x34\x02") {
				summarizeFragment(t, fragment)
			}
			return nil
		})
		mayChange := false
		for _, request := range [][]byte{first, second} {
			mayChange = mayChange || len(request) >= requestHeaderBytes && isOperateFunction(request[1])
			arrival := inbound.Write{Connection: socket, ReceivedAt: time.Now()}
			current.handleInput(t.Context(), linkInput{masterAddress: 1, fragment: request, arrival: arrival})
			current.sendUnsolicited()
		}
		if after, _ := site.ListFeeders(t.Context()); !mayChange {
			testutil.RequireEqual(t, "feeders", after, before)
			testutil.RequireEqual(t, "write count", len(controller.ListProposals())+len(controller.ListCommands()), 0)
		}
		for _, proposal := range controller.ListProposals() {
			testutil.RequireEqual(t, "is within the cap", proposal.Kilowatts <= fieldbustest.MaxKilowatts, true)
		}
	})
}
