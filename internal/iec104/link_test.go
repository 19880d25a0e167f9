package iec104

import (
	"errors"
	"io"
	"log/slog"
	"net"
	"os"
	"strings"
	"testing"
	"time"

	"github.com/otfabric/go-iec104/apci"
	"github.com/otfabric/go-iec104/asdu"

	"github.com/mistral-grid/gridpact/internal/backend"
	"github.com/mistral-grid/gridpact/internal/backend/backendtest"
	"github.com/mistral-grid/gridpact/internal/fieldbus/fieldbustest"
	"github.com/mistral-grid/gridpact/internal/inbound"
	"github.com/mistral-grid/gridpact/internal/testutil"
)

// testMaster acknowledges I frames only in sendAcknowledgement.
type testMaster struct {
	net.Conn
	t                                                   *testing.T
	sendSequence, receiveSequence, acknowledgedSequence uint16
}

// startMasters returns two connections of one master to a station with the window k, whose output no proposal changes.
func startMasters(t *testing.T, options Options, k int) (first, second *testMaster, controller *backendtest.Backend) {
	t.Parallel()
	options.Link.K, options.Link.W, controller = k, k, fieldbustest.NewBackend()
	server, err := Start(options, controller)
	testutil.RequireNoError(t, err)
	t.Cleanup(server.Close)
	return &testMaster{t: t, Conn: startTransfer(t, server, "127.0.0.1")}, &testMaster{t: t, Conn: startTransfer(t, server, "127.0.0.1")}, controller
}

func (m *testMaster) writeFrame(frame apci.Frame) {
	encoded, err := frame.MarshalBinary()
	testutil.RequireNoError(m.t, err)
	_, _ = m.Write(encoded)
}

func (m *testMaster) sendRequest(request *asdu.ASDU) {
	encoded, err := request.Encode(asdu.IEC104)
	testutil.RequireNoError(m.t, err)
	m.writeFrame(apci.NewI(m.sendSequence, m.acknowledgedSequence, encoded))
	m.sendSequence++
}

func (m *testMaster) sendAcknowledgement() {
	m.acknowledgedSequence = m.receiveSequence
	m.writeFrame(apci.NewS(m.receiveSequence))
}

// requireMessages compares the next ASDUs with expected, in the form of summarizeMessages. It answers test frames.
func (m *testMaster) requireMessages(expected string) {
	m.t.Helper()
	var messages []*asdu.ASDU
	for len(messages) <= strings.Count(expected, ";") {
		frame, err := apci.ReadFrame(m)
		testutil.RequireNoError(m.t, err)
		if frame.Format == apci.FormatI {
			message, err := asdu.Decode(frame.ASDU, asdu.IEC104)
			testutil.RequireNoError(m.t, err)
			testutil.RequireEqual(m.t, "N(S)", frame.SendSeq, m.receiveSequence)
			messages, m.receiveSequence = append(messages, message), m.receiveSequence+1
		} else if frame.Function == apci.TestFRAct {
			m.writeFrame(apci.NewU(apci.TestFRCon))
		}
	}
	testutil.RequireEqual(m.t, "messages", summarizeMessages(messages), expected)
}

// requireControl skips S frames and the probes that precede commands, and expects a U frame with function.
func (m *testMaster) requireControl(function apci.UFunction) {
	m.t.Helper()
	frame, err := apci.ReadFrame(m)
	for err == nil && (frame.Format == apci.FormatS || frame.Function == apci.TestFRAct) {
		frame, err = apci.ReadFrame(m)
	}
	testutil.RequireNoError(m.t, err)
	testutil.RequireEqual(m.t, "frame", frame, apci.NewU(function))
}

// queueBehindFullWindow fills a window of 1, and returns when the station has received request.
func (m *testMaster) queueBehindFullWindow(request *asdu.ASDU) {
	m.t.Helper()
	m.sendRequest(newRead(1000))
	m.requireMessages("5 1000=120000")
	m.sendRequest(request)
	m.writeFrame(apci.NewU(apci.TestFRAct))
	m.requireControl(apci.TestFRCon)
}

func requireProposedKilowatts(t *testing.T, controller *backendtest.Backend, expected ...uint32) {
	t.Helper()
	var actual []uint32
	for _, proposal := range controller.ListProposals() {
		actual = append(actual, proposal.Kilowatts)
	}
	testutil.RequireEqual(t, "proposed kW", actual, expected)
}

func TestQueuedCommandDoesNotRunAfterTimeout(t *testing.T) {
	options := newTestOptions()
	options.Link.T1, options.Link.T2 = 3*time.Second, time.Second
	master, other, controller := startMasters(t, options, 1)
	master.queueBehindFullWindow(newRead(1000))
	master.sendRequest(newExecute(0))
	if _, err := io.ReadAll(master); errors.Is(err, os.ErrDeadlineExceeded) {
		t.Fatal("the connection is open, expected t1 to close it")
	}
	other.sendRequest(newRead(1000))
	other.requireMessages("5 1000=120000")
	requireProposedKilowatts(t, controller)
}

func TestQueuedCommandRunsWhenWindowOpens(t *testing.T) {
	master, _, controller := startMasters(t, newTestOptions(), 1)
	master.queueBehindFullWindow(newExecute(7))
	master.sendAcknowledgement()
	master.requireMessages(confirmed)
	requireProposedKilowatts(t, controller, 7)
}

func TestQueuedCommandDoesNotReplaceLaterOne(t *testing.T) {
	master, other, controller := startMasters(t, newTestOptions(), 1)
	master.queueBehindFullWindow(newExecute(0))
	other.sendRequest(newExecute(5000))
	other.requireMessages(confirmed)
	master.sendAcknowledgement()
	master.requireMessages(refused)
	requireProposedKilowatts(t, controller, 5000)
}

func TestStopWaitsForAcknowledgementAndDropsQueuedCommand(t *testing.T) {
	master, _, controller := startMasters(t, newTestOptions(), 1)
	master.queueBehindFullWindow(newExecute(0))
	requireFrames(t, master, stopActivation+testActivation, testConfirmation)
	master.sendAcknowledgement()
	requireFrames(t, master, startActivation, stopConfirmation+startConfirmation)
	master.sendRequest(newRead(1000))
	master.requireMessages("5 1000=120000")
	requireProposedKilowatts(t, controller)
}

func TestStopEndsSelection(t *testing.T) {
	options := newTestOptions()
	options.RequiresSelect = true
	master, _, _ := startMasters(t, options, 12)
	master.sendRequest(newSelect(5))
	master.requireMessages(confirmed)
	master.sendAcknowledgement()
	requireFrames(t, master, stopActivation+startActivation, stopConfirmation+startConfirmation)
	master.sendRequest(newExecute(5))
	master.requireMessages(refused)
}

func TestCommandAfterStopClosesConnection(t *testing.T) {
	stopping, stopped, controller := startMasters(t, newTestOptions(), 12)
	stopping.sendRequest(newRead(1000))
	stopping.requireMessages("5 1000=120000")
	stopping.writeFrame(apci.NewU(apci.StopDTAct))
	requireFrames(t, stopped, stopActivation, stopConfirmation)
	for _, master := range []*testMaster{stopping, stopped} {
		master.sendRequest(newExecute(0))
		fieldbustest.RequireDisconnected(t, master)
	}
	requireProposedKilowatts(t, controller)
}

// acknowledgeNewReply proves that the connection's further requests follow every earlier command.
func (m *testMaster) acknowledgeNewReply() {
	m.sendRequest(newRead(1000))
	m.requireMessages("5 1000=120000")
	m.sendAcknowledgement()
}

func TestCommandOnAnotherConnectionMustAcknowledgeAFrameThatFollowsTheLastCommand(t *testing.T) {
	earlier, later, controller := startMasters(t, newTestOptions(), 12)
	later.sendRequest(newExecute(5000))
	later.requireMessages(executed)
	for range 2 {
		earlier.sendRequest(newExecute(0))
		earlier.requireMessages(refused)
	}
	earlier.sendAcknowledgement()
	earlier.sendRequest(newExecute(7))
	earlier.requireMessages(executed)
	requireProposedKilowatts(t, controller, 5000, 7)
}

const backgroundReport = "2 1000=120000"

func TestFirstCommandAfterASwitchToTheStandbyConnectionRuns(t *testing.T) {
	standby, active, controller := startMasters(t, newTestOptions(), 12)
	requireFrames(t, standby, stopActivation, stopConfirmation)
	active.sendRequest(newExecute(5000))
	active.requireMessages(executed)
	requireFrames(t, standby, startActivation, startConfirmation)
	standby.requireMessages(backgroundReport)
	standby.acknowledgedSequence = standby.receiveSequence
	standby.sendRequest(newExecute(7))
	standby.requireMessages(executed)
	requireProposedKilowatts(t, controller, 5000, 7)
}

func TestCommandThatDidNotWaitForTheStartConfirmationDoesNotReplaceALaterOne(t *testing.T) {
	delayed, active, controller := startMasters(t, newTestOptions(), 12)
	requireFrames(t, delayed, stopActivation, stopConfirmation)
	active.sendRequest(newExecute(5000))
	active.requireMessages(executed)
	requireFrames(t, delayed, startActivation+"68 12 0000 0000 32 01 0600 0100 d00700 00000000 00", startConfirmation)
	delayed.requireMessages(backgroundReport + "; " + refused)
	requireProposedKilowatts(t, controller, 5000)
}

func TestStaleCommandThatArrivesAfterTheStartConfirmationDoesNotRun(t *testing.T) {
	delayed, active, controller := startMasters(t, newTestOptions(), 12)
	requireFrames(t, delayed, stopActivation, stopConfirmation)
	active.sendRequest(newExecute(5000))
	active.requireMessages(executed)
	time.Sleep(inbound.MinRetransmissionTimeout)
	// The master wrote both frames before that command. The second is lost once more than the first.
	requireFrames(t, delayed, startActivation, startConfirmation)
	delayed.sendRequest(newExecute(0))
	delayed.requireMessages(backgroundReport + "; " + refused)
	requireProposedKilowatts(t, controller, 5000)
}

func TestOlderTimeTagIsRefusedOnEveryConnection(t *testing.T) {
	first, second, controller := startMasters(t, newTestOptions(), 12)
	now := time.Now()
	for index, step := range []struct {
		master   *testMaster
		offset   time.Duration
		expected string
	}{{first, 0, executed}, {first, -time.Millisecond, refused}, {second, -time.Second, refused}, {second, 0, executed}, {first, time.Millisecond, executed}} {
		step.master.acknowledgeNewReply()
		step.master.sendRequest(newActivation(asdu.SetpointFloat{IOA: proposalAddress, Value: float32(index), Time: asdu.At(now.Add(step.offset))}))
		step.master.requireMessages(step.expected)
	}
	requireProposedKilowatts(t, controller, 0, 3, 4)
}

func TestValuesAreReadWhenWindowOpens(t *testing.T) {
	master, observer, controller := startMasters(t, newTestOptions(), 1)
	master.queueBehindFullWindow(newRead(1000))
	controller.SetOutput(fieldbustest.NewOutput(0))
	observer.requireMessages("3 1000=0 1001=0 1002=0 1003=0")
	controller.SetOutput(fieldbustest.NewOutput(500))
	master.sendAcknowledgement()
	master.requireMessages("3 1000=500 1001=100 1002=500 1003=100")
	master.sendAcknowledgement()
	master.requireMessages("5 1000=500")
}

func TestReportPrecedesABacklogOfCommands(t *testing.T) {
	master, observer, controller := startMasters(t, newTestOptions(), 2)
	// After one unacknowledged reply, the window always fills between a confirmation and its termination.
	master.sendRequest(newRead(1000))
	for range 4 {
		master.sendRequest(newExecute(7))
	}
	master.requireMessages("5 1000=120000; 7")
	controller.SetOutput(fieldbustest.NewOutput(0))
	observer.requireMessages("3 1000=0 1001=0 1002=0 1003=0")
	master.sendAcknowledgement()
	master.requireMessages("10; 3 1000=0 1001=0 1002=0 1003=0")
}

func TestPendingConfirmationDelaysOnlyTheRepliesToLaterCommands(t *testing.T) {
	master, _, controller := startMasters(t, newTestOptions(), 12)
	confirmation := make(chan error, 2)
	controller.UpdateState(func(state *backendtest.State) { state.Confirmation = confirmation })
	for _, request := range []*asdu.ASDU{newExecute(1), newExecute(-1), newExecute(2), newRead(1000)} {
		master.sendRequest(request)
	}
	master.requireMessages("5 1000=120000")
	requireProposedKilowatts(t, controller, 1, 2)
	controller.SetOutput(fieldbustest.NewOutput(0))
	master.requireMessages("3 1000=0 1001=0 1002=0 1003=0")
	confirmation <- backend.ErrOutcomeUnknown
	master.requireMessages("10 negative; " + refused)
	confirmation <- nil
	master.requireMessages(executed)

	master.sendAcknowledgement()
	master.sendRequest(newExecute(3))
	master.writeFrame(apci.NewU(apci.StopDTAct))
	master.requireControl(apci.StopDTCon)
	requireFrames(t, master, startActivation, startConfirmation)
	master.sendRequest(newSelect(4))
	master.requireMessages(confirmed)
}

func TestSelectDoesNotWaitForAnEarlierConfirmation(t *testing.T) {
	master, _, controller := startMasters(t, newTestOptions(), 12)
	controller.UpdateState(func(state *backendtest.State) { state.Confirmation = make(chan error) })
	master.sendRequest(newExecute(1))
	master.sendRequest(newSelect(2))
	master.requireMessages("10 negative; " + confirmed)
}

func TestPendingCommandIsAcknowledgedAtOnce(t *testing.T) {
	options := newTestOptions()
	options.Link.T1, options.Link.T2, options.Link.T3 = 200*time.Second, 100*time.Second, 250*time.Second
	master, _, controller := startMasters(t, options, 12)
	controller.UpdateState(func(state *backendtest.State) { state.Confirmation = make(chan error) })
	master.sendRequest(newExecute(1))
	requireFrames(t, master, "", "68 04 0100 0200")
}

func TestStoppedControllerClosesTheConnection(t *testing.T) {
	options := newTestOptions()
	options.Link.T3 = 250 * time.Second
	master, _, controller := startMasters(t, options, 12)
	controller.UpdateState(func(state *backendtest.State) { state.Error = net.ErrClosed })
	fieldbustest.RequireDisconnected(t, master)
}

func TestAcknowledgementWhileStoppedClosesConnection(t *testing.T) {
	master, _, _ := startMasters(t, newTestOptions(), 12)
	requireFrames(t, master, stopActivation, stopConfirmation)
	master.sendAcknowledgement()
	fieldbustest.RequireDisconnected(t, master)
}

func TestLongQueueWithholdsAcknowledgements(t *testing.T) {
	const requestCount = throttleQueueLength + 5
	master, _, _ := startMasters(t, newTestOptions(), 1)
	master.sendRequest(newRead(1000))
	master.requireMessages("5 1000=120000")
	for index := range requestCount {
		if master.sendRequest(newRead(1000)); index < throttleQueueLength-1 {
			frame, _ := apci.ReadFrame(master)
			testutil.RequireEqual(t, "frame", frame, apci.NewS(master.sendSequence))
		}
	}
	requireFrames(t, master, testActivation, testConfirmation)
	for range requestCount - 1 {
		master.sendAcknowledgement()
		master.requireMessages("5 1000=120000")
	}
	master.sendAcknowledgement()
	frame, _ := apci.ReadFrame(master)
	testutil.RequireEqual(t, "N(R) of the last reply", frame.RecvSeq, master.sendSequence)
}

func TestTwoOctetObjectAddressIsRejectedAndLogged(t *testing.T) {
	var log strings.Builder
	options := newTestOptions()
	options.Logger = slog.New(slog.NewTextHandler(&log, nil))
	server, controller := startServer(t, options)
	connection := startTransfer(t, server, "127.0.0.1")
	requireFrames(t, connection, "68 11 0000 0000 32 01 0600 0100 d007 00606a47 00", "68 11 0000 0200 32 01 6f00 0100 d007 00606a47 00")
	requireFrames(t, connection, encodeRead(1, 1), encodeReadReply(1, 2))
	server.Close()
	if !strings.Contains(log.String(), "3 of object address") {
		t.Errorf("log=%s, expected the field sizes", &log)
	}
	requireProposedKilowatts(t, controller)
}
