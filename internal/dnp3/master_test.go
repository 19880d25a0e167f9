package dnp3

import (
	"bufio"
	"encoding/binary"
	"fmt"
	"math"
	"net"
	"strings"
	"testing"
	"time"

	"github.com/mistral-grid/gridpact/internal/backend/backendtest"
	"github.com/mistral-grid/gridpact/internal/fieldbus"
	"github.com/mistral-grid/gridpact/internal/fieldbus/fieldbustest"
	"github.com/mistral-grid/gridpact/internal/protocol/model"
	"github.com/mistral-grid/gridpact/internal/testutil"
)

// Requests, from the function code on.
const (
	readEvents         = "01 3c0206 3c0306 3c0406"
	readClass0         = "01 3c0106"
	readOutput         = "01 1e0100 0000"
	clearRestart       = "02 500100 0707 00"
	enableUnsolicited  = "14 3c0206 3c0306 3c0406"
	disableUnsolicited = "15 3c0206 3c0306 3c0406"
)

// Summaries of the state of fieldbustest.NewBackend. See summarizeFragment.
const (
	initialLoads  = "0=120000 1=24000 2=120000 3=24000 4=200000 5=1000000 6=0"
	initialFlags  = "0=1 1=1 2=1 3=1 4=1 5=0 6=0 7=0 8=0 9=0 10=0"
	initialEvents = "g32v1 " + initialLoads + " g2v2 " + initialFlags
	riseEvents    = "g32v1 0=500 1=100 2=500 3=100"
	fallEvents    = "g32v1 0=0 1=0 2=0 3=0"
)

type fixture struct {
	t          *testing.T
	station    *fieldbus.Station
	controller *backendtest.Backend
}

func newTestOptions() Options {
	options := NewOptions()
	options.Options = fieldbustest.NewOptions()
	options.Operators, options.ResponseTimeout, options.ConfirmTimeout = []string{
		"127.0.0.1",
	}, fieldbustest.Timeout, time.Hour
	return options
}

func startFixture(t *testing.T, options Options) fixture {
	t.Helper()
	controller := fieldbustest.NewBackend()
	station, err := Start(options, controller)
	testutil.RequireNoError(t, err)
	t.Cleanup(station.Close)
	return fixture{t, station, controller}
}

func (f fixture) setOutput(kilowatts uint32) {
	f.controller.SetOutput(fieldbustest.NewOutput(kilowatts))
}

func (f fixture) requireProposals(expected ...uint32) {
	f.t.Helper()
	var actual []uint32
	for _, proposal := range f.controller.ListProposals() {
		testutil.RequireEqual(f.t, "proposal", proposal,
			fieldbustest.NewProposal(model.InterfaceDNP3, proposal.Source.Name, proposal.Kilowatts))
		actual = append(actual, proposal.Kilowatts)
	}
	testutil.RequireEqual(f.t, "proposed kW", actual, expected)
}

// testMaster has the link address 1. It confirms only in sendConfirmation, and answers requests for the link status.
type testMaster struct {
	net.Conn
	t         *testing.T
	reader    *bufio.Reader
	segmenter segmenter
	// sequence is that of the last request, and lastFragment the last received one.
	sequence     byte
	lastFragment []byte
}

func (f fixture) dialMaster(host string) *testMaster {
	connection := fieldbustest.DialFrom(f.t, host, f.station.GetAddress())
	return &testMaster{Conn: connection, t: f.t, reader: bufio.NewReader(connection)}
}

// startMaster clears the restart indication, and confirms all events.
func (f fixture) startMaster(host string) *testMaster {
	f.t.Helper()
	master := f.dialMaster(host)
	master.sendRequest(clearRestart)
	master.readFragment()
	master.pollEvents()
	return master
}

func (m *testMaster) writeFrame(control byte, data []byte) {
	_, _ = m.Write(appendFrame(nil, frame{linkIsFromMaster | control, 10, 1, data}))
}

func (m *testMaster) encodeFragment(control byte, request string) (encoded []byte) {
	for _, segment := range m.segmenter.splitFragment(append([]byte{control}, fieldbustest.DecodeHex(request)...)) {
		encoded = appendFrame(encoded, frame{linkIsFromMaster | linkIsPrimary | linkUnconfirmedData, 10, 1, segment})
	}
	return encoded
}

func (m *testMaster) encodeRequest(request string) []byte {
	m.sequence = (m.sequence + 1) & fragmentSequenceMask
	return m.encodeFragment(fragmentIsComplete|m.sequence, request)
}

func (m *testMaster) sendRequest(request string) { _, _ = m.Write(m.encodeRequest(request)) }

// reuseSequence gives the next request the sequence number of the last one.
func (m *testMaster) reuseSequence() { m.sequence-- }

func (m *testMaster) confirmFragment(fragment []byte) {
	_, _ = m.Write(m.encodeFragment(fragmentIsComplete|fragment[0]&(fragmentIsUnsolicited|fragmentSequenceMask), "00"))
}

func (m *testMaster) sendConfirmation() { m.confirmFragment(m.lastFragment) }

func (m *testMaster) readFragment() []byte {
	m.t.Helper()
	var segments reassembler
	for m.lastFragment = nil; m.lastFragment == nil; {
		received, err := readFrame(m.reader)
		testutil.RequireNoError(m.t, err)
		if received.control == linkIsPrimary|linkRequestStatus {
			m.writeFrame(linkStatus, nil)
			continue
		}
		m.lastFragment, err = segments.addSegment(received.data)
		testutil.RequireNoError(m.t, err)
	}
	if m.lastFragment[1] == functionResponse && m.lastFragment[0]&fragmentIsFirst != 0 {
		testutil.RequireEqual(m.t, "sequence", m.lastFragment[0]&fragmentSequenceMask, m.sequence)
	}
	return m.lastFragment
}

func (m *testMaster) requireFragment(expected string) {
	m.t.Helper()
	testutil.RequireEqual(m.t, "fragment", summarizeFragment(m.t, m.readFragment()), expected)
}

func (m *testMaster) requireResponse(request, expected string) {
	m.t.Helper()
	m.sendRequest(request)
	testutil.RequireEqual(m.t, "response to "+request, summarizeFragment(m.t, m.readFragment()), expected)
}

// readAllFragments confirms each fragment that asks for it.
func (m *testMaster) readAllFragments(request string) (summaries []string) {
	m.t.Helper()
	m.sendRequest(request)
	for offset := byte(0); ; offset++ {
		fragment := m.readFragment()
		testutil.RequireEqual(m.t, "sequence", fragment[0]&fragmentSequenceMask,
			(m.sequence+offset)&fragmentSequenceMask)
		summaries = append(summaries, summarizeFragment(m.t, fragment))
		if fragment[0]&fragmentNeedsConfirm != 0 {
			m.sendConfirmation()
		}
		if fragment[0]&fragmentIsFinal != 0 {
			return summaries
		}
	}
}

func (m *testMaster) pollEvents() string { return strings.Join(m.readAllFragments(readEvents), "; ") }

// requireStatuses sends function with objects, and compares the statuses in its echo, such as "0 12".
func (m *testMaster) requireStatuses(function byte, objects, expected string) {
	m.t.Helper()
	m.sendRequest(fmt.Sprintf("%02x%s", function, objects))
	commands, err := parseCommands(m.readFragment()[responseHeaderBytes:])
	testutil.RequireNoError(m.t, err)
	var statuses []string
	for _, echoed := range commands {
		statuses = append(statuses, fmt.Sprint(echoed.content[len(echoed.content)-1]))
		echoed.setStatus(nil)
	}
	testutil.RequireEqual(m.t, "echo", m.lastFragment[responseHeaderBytes:], fieldbustest.DecodeHex(objects))
	testutil.RequireEqual(m.t, fmt.Sprintf("statuses for function %d with %s",
		function, objects), strings.Join(statuses, " "), expected)
}

func (m *testMaster) selectAndOperate(objects, expected string) {
	m.t.Helper()
	m.requireStatuses(functionSelect, objects, "0")
	m.requireStatuses(functionOperate, objects, expected)
}

func encodeCommand(group, variation byte, index uint16, value any) string {
	encoded, _ := binary.Append(binary.LittleEndian.AppendUint16(nil, index), binary.LittleEndian, value)
	return fmt.Sprintf("%02x%02x28 0100 %x 00", group, variation, encoded)
}

func encodeAnalog(index uint16, value int32) string { return encodeCommand(41, 1, index, value) }

func encodeBinary(index uint16, code byte) string {
	return encodeCommand(12, 1, index, [10]byte{code, 1})
}

// objectSizes is stated apart from encodings. A size includes the flags and the time.
var objectSizes = map[string]int{
	"g1v2": 1, "g2v1": 1, "g2v2": 7, "g10v2": 1, "g30v1": 5, "g30v2": 3, "g30v5": 5, "g40v1": 5, "g40v2": 3, "g40v3": 5,
	"g32v1": 5, "g32v2": 3, "g32v3": 11, "g32v4": 9, "g32v5": 5, "g32v7": 11,
}

// summarizeFragment lists UNS, CON, MORE without FIN, the indications unless 0, and then the objects as INDEX=VALUE,
// with /FLAGS unless those are only "online".
func summarizeFragment(t *testing.T, fragment []byte) string {
	t.Helper()
	var words []string
	addWord := func(isPresent bool, word string) {
		if isPresent {
			words = append(words, word)
		}
	}
	addWord(fragment[1] == functionUnsolicitedResponse && fragment[0]&fragmentIsUnsolicited != 0, "UNS")
	addWord(fragment[0]&fragmentNeedsConfirm != 0, "CON")
	addWord(fragment[0]&fragmentIsFinal == 0, "MORE")
	addWord(fragment[2]|fragment[3] != 0, fmt.Sprintf("iin=%x", fragment[2:4]))
	reader, previous := objectReader{rest: fragment[responseHeaderBytes:]}, objectType{}
	for reader.hasInput() {
		header := reader.readHeader()
		name := header.String()
		addWord(header.objectType != previous, name)
		previous = header.objectType
		if objectSizes[name] == 0 {
			t.Fatalf("fragment=%x has the unexpected object %s", fragment, name)
		}
		for offset := range header.count {
			index := header.first + offset
			if header.indexBytes > 0 {
				index = reader.readNumber(header.indexBytes)
			}
			words = append(words, fmt.Sprintf("%d=%s",
				index, summarizeObject(name, reader.readBytes(objectSizes[name]))))
		}
	}
	testutil.RequireNoError(t, reader.err)
	return strings.Join(words, " ")
}

func summarizeObject(name string, content []byte) string {
	var value any
	switch size := len(content); {
	case size == 1 || size == 7:
		value = content[0] >> 7
	case size == 3 || size == 9:
		value = int16(binary.LittleEndian.Uint16(content[1:]))
	case strings.Contains("g30v5 g32v5 g32v7 g40v3", name):
		value = math.Float32frombits(binary.LittleEndian.Uint32(content[1:]))
	default:
		value = int32(binary.LittleEndian.Uint32(content[1:]))
	}
	return strings.TrimSuffix(fmt.Sprintf("%v/%02x", value, content[0]&0x7f), "/01")
}
