package modbus

import (
	"bytes"
	"errors"
	"fmt"
	"io"
	"net"
	"os/exec"
	"strings"
	"testing"
	"time"

	"github.com/mistral-grid/gridpact/client"
	"github.com/mistral-grid/gridpact/internal/backend"
	"github.com/mistral-grid/gridpact/internal/backend/backendtest"
	"github.com/mistral-grid/gridpact/internal/fieldbus"
	"github.com/mistral-grid/gridpact/internal/fieldbus/fieldbustest"
	"github.com/mistral-grid/gridpact/internal/protocol/model"
	"github.com/mistral-grid/gridpact/internal/testutil"
)

const readValid = "04 0002 0001"

func startServer(t *testing.T) (*fieldbus.Station, *backendtest.Backend) {
	t.Helper()
	controller := fieldbustest.NewBackend()
	server, err := Start(fieldbustest.NewOptions(), controller)
	testutil.RequireNoError(t, err)
	t.Cleanup(server.Close)
	return server, controller
}

func dialServer(t *testing.T, server *fieldbus.Station) net.Conn {
	return fieldbustest.DialFrom(t, "127.0.0.1", server.GetAddress())
}

func newProposal(host string, kilowatts uint32) model.ProposalRequest {
	return fieldbustest.NewProposal(model.InterfaceModbus, host, kilowatts)
}

func encodeTestFrame(pdu string) []byte {
	return fieldbustest.DecodeHex(fmt.Sprintf("abcd 0000 %04x 09 %s", len(fieldbustest.DecodeHex(pdu))+1, pdu))
}

func assertResponse(t *testing.T, connection net.Conn, request, response string) {
	t.Helper()
	expected := encodeTestFrame(response)
	actual := make([]byte, len(expected))
	_, _ = connection.Write(encodeTestFrame(request))
	if _, err := io.ReadFull(connection, actual); err != nil || !bytes.Equal(actual, expected) {
		t.Fatalf("request=%s: response=%x error=%v, expected %x", request, actual, err, expected)
	}
}

func TestInputRegisters(t *testing.T) {
	server, controller := startServer(t)
	connection := dialServer(t, server)
	assertResponse(t, connection, "04 0000 0020", "04 40 0001d4c0 0001 0002 00000001ad2747ff 00000001 0001 0001 00005dc0"+
		"0001 0001 0000 0000 0000 0000 0000 0000 0001d4c0 00005dc0 00030d40 000f4240 00000000")

	for index, shedding := range []model.SheddingStatus{{Holds: []model.Hold{{Kilowatts: 1}}, Blocked: []model.NodeID{2}}, {HasOrder: true}, {IsRestoring: true}, {Blocked: []model.NodeID{1}}} {
		controller.UpdateState(func(state *backendtest.State) { state.Status.Shedding = shedding })
		assertResponse(t, connection, "04 0011 0004", "04 08"+strings.Repeat("0000", index)+"0001"+strings.Repeat("0000", 3-index))
	}
	controller.Publish(model.Instant{}, []model.Event{{Kind: model.EventKnown, Depth: 1, Excluded: []model.NodeID{0, 3}}})
	assertResponse(t, connection, "04 001e 0002", "04 04 0007a120")
}

func TestInvalidOutputKeepsItsValue(t *testing.T) {
	server, controller := startServer(t)
	controller.SetOutput(model.Actuation{Slot: backendtest.CurrentSlot - 16, Kilowatts: 120_000})
	controller.UpdateState(func(state *backendtest.State) { state.Status.Live = false })
	assertResponse(t, dialServer(t, server), "04 0000 000f", "04 1e 0001d4c0 0000 0000 00000001ad2747f0 00000010 0000 0000 00005dc0 0001")
}

func TestRegistersWithoutOutputOrSheddableLoad(t *testing.T) {
	server, controller := startServer(t)
	controller.SetOutput(model.Actuation{})
	controller.UpdateConfiguration(func(configuration *backend.Configuration) { configuration.Cluster.Policy = model.Policy{} })
	assertResponse(t, dialServer(t, server), "04 0000 0010", "04 20 00000000 0000 0000 0000000000000000 ffffffff 0001 0000 00000000 0000 0000")
}

func TestShadowModeShowsNoShedding(t *testing.T) {
	server, controller := startServer(t)
	connection := dialServer(t, server)
	controller.UpdateConfiguration(func(configuration *backend.Configuration) { configuration.Cluster.Policy.IsShadow = true })
	assertResponse(t, connection, "04 0000 0003", "04 06 00000000 0001")
	assertResponse(t, connection, "04 000c 0005", "04 0a 00000000 0001 0001 0001")
	assertResponse(t, connection, "04 0016 0004", "04 08 0001d4c0 00005dc0")
}

func TestRequestValidation(t *testing.T) {
	server, controller := startServer(t)
	connection := dialServer(t, server)
	for _, exchange := range [][2]string{
		{readValid, "04 02 0001"},
		{"04 001f 0002", "84 02"},
		{"04 ffff 0002", "84 02"},
		{"04 0000 0000", "84 03"},
		{"04 0000", "84 03"},
		{"03 0000 0002", "03 04 ffffffff"},
		{"10 0000 0002 04 000f4240", "10 0000 0002"},
		{"10 0000 0002 04 000f4241", "90 03"},
		{"10 0000 0002 04 ffffffff", "90 03"},
		{"06 0000 0001", "86 02"},
		{"06 0001 0001", "86 02"},
		{"10 0000 0001 02 0001", "90 02"},
		{"10 0001 0001 02 0001", "90 02"},
		{"10 0001 0002 04 00000001", "90 02"},
		{"10 0000 0003 06 000000010000", "90 02"},
		{"10 0000 0002 04 0001", "90 03"},
		{"10 0000 0002 02 00000001", "90 03"},
		{"01 0000 0001", "81 01"},
		{"03 0000 0002", "03 04 000f4240"},
	} {
		assertResponse(t, connection, exchange[0], exchange[1])
	}
	testutil.RequireEqual(t, "proposals", controller.ListProposals(), []model.ProposalRequest{newProposal("127.0.0.1", fieldbustest.MaxKilowatts)})
}

func TestRefusalSelectsException(t *testing.T) {
	const writeOneKilowatt = "10 0000 0002 04 00000001"
	server, controller := startServer(t)
	connection := dialServer(t, server)
	for response, cause := range map[string]error{"90 03": model.ErrRefused, "90 06": model.ErrUndeliverable, "90 04": errors.New("stopping")} {
		controller.UpdateState(func(state *backendtest.State) { state.RequestError = fmt.Errorf("test: %w", cause) })
		assertResponse(t, connection, writeOneKilowatt, response)
	}
	controller.UpdateState(func(state *backendtest.State) { state.RequestError = nil })
	controller.UpdateConfiguration(func(configuration *backend.Configuration) {
		configuration.Cluster.Policy.ProposalCaps = []uint32{9, 0, 9, 9}
	})
	assertResponse(t, connection, writeOneKilowatt, "90 03")
	assertResponse(t, connection, "03 0000 0002", "03 04 ffffffff")
	controller.UpdateState(func(state *backendtest.State) { state.Error = errors.New("stopping") })
	assertResponse(t, connection, readValid, "84 04")
}

func TestEachMasterIsOneSourceAcrossConnections(t *testing.T) {
	server, controller := startServer(t)
	var expected []model.ProposalRequest
	for index, host := range []string{"127.0.0.2", "127.0.0.3", "127.0.0.2"} {
		assertResponse(t, fieldbustest.DialFrom(t, host, server.GetAddress()), fmt.Sprintf("10 0000 0002 04 %08x", index), "10 0000 0002")
		expected = append(expected, newProposal(host, uint32(index)))
	}
	testutil.RequireEqual(t, "proposals", controller.ListProposals(), expected)
}

func TestWritesOfAConnectionThatItsMasterLeftOpenDoNotReplaceALaterOne(t *testing.T) {
	const host, writeZero, written = "127.0.0.2", "10 0000 0002 04 00000000", "10 0000 0002"
	server, controller := startServer(t)
	abandoned := fieldbustest.DialFrom(t, host, server.GetAddress())
	assertResponse(t, fieldbustest.DialFrom(t, host, server.GetAddress()), "10 0000 0002 04 00001388", written)
	assertResponse(t, abandoned, readValid, "04 02 0001")
	assertResponse(t, abandoned, writeZero, "90 06")
	fieldbustest.RequireDisconnected(t, abandoned)
	testutil.RequireEqual(t, "proposals", controller.ListProposals(), []model.ProposalRequest{newProposal(host, 5000)})
	assertResponse(t, fieldbustest.DialFrom(t, host, server.GetAddress()), writeZero, written)
}

func TestOnlyAnUnchangedValueIsAcceptedOnAlternatingConnections(t *testing.T) {
	const writeZero, writeLoad, written = "10 0000 0002 04 00000000", "10 0000 0002 04 00001388", "10 0000 0002"
	for _, host := range []string{"127.0.0.1", "127.0.0.2"} {
		server, controller := startServer(t)
		first, second := fieldbustest.DialFrom(t, host, server.GetAddress()), fieldbustest.DialFrom(t, host, server.GetAddress())
		time.Sleep(model.SlotDuration)
		for _, connection := range []net.Conn{second, first, second, first} {
			assertResponse(t, connection, writeLoad, written)
		}
		// Either connection can be the abandoned one.
		assertResponse(t, first, writeZero, "90 06")
		assertResponse(t, second, writeZero, "90 06")
		testutil.RequireEqual(t, "proposal count", len(controller.ListProposals()), 4)
	}
}

func TestUnorderedConnectionIsClosedAtAnUnchangedValueInsteadOfARise(t *testing.T) {
	const writeZero, writeLoad, written = "10 0000 0002 04 00000000", "10 0000 0002 04 00001388", "10 0000 0002"
	server, _ := startServer(t)
	openConnection := func() net.Conn { return fieldbustest.DialFrom(t, "127.0.0.2", server.GetAddress()) }
	master := openConnection()
	time.Sleep(model.SlotDuration)
	assertResponse(t, openConnection(), writeZero, written)
	assertResponse(t, master, writeZero, written)
	assertResponse(t, master, writeZero, "90 06")
	assertResponse(t, openConnection(), writeLoad, written)
}

func TestMasterThatReconnectsAfterEachWriteIsServed(t *testing.T) {
	t.Parallel()
	server, _ := startServer(t)
	for kilowatts := range 4 {
		connection := fieldbustest.DialFrom(t, "127.0.0.2", server.GetAddress())
		time.Sleep(2 * model.SlotDuration)
		assertResponse(t, connection, fmt.Sprintf("10 0000 0002 04 %08x", kilowatts), "10 0000 0002")
		_ = connection.Close()
	}
}

func TestUnconfirmedWriteGetsExceptionEleven(t *testing.T) {
	t.Parallel()
	server, controller := startServer(t)
	connection := dialServer(t, server)
	for _, confirmation := range []backend.Confirmation{make(chan error), backend.NewConfirmation(backend.ErrOutcomeUnknown)} {
		controller.UpdateState(func(state *backendtest.State) { state.Confirmation = confirmation })
		assertResponse(t, connection, "10 0000 0002 04 00000007", "90 0b")
		assertResponse(t, connection, "03 0000 0002", "03 04 00000007")
	}
}

func TestPipelinedWritesRunBeforeTheFirstIsConfirmed(t *testing.T) {
	const writeCount = 100
	server, controller := startServer(t)
	connection := dialServer(t, server)
	controller.UpdateState(func(state *backendtest.State) { state.Confirmation = make(chan error) })
	for kilowatts := range writeCount {
		_, _ = connection.Write(encodeTestFrame(fmt.Sprintf("10 0000 0002 04 %08x", kilowatts)))
	}
	// One after another, the writes would take writeCount*DefaultResponseTimeout.
	testutil.WaitUntil(t, writeCount*DefaultResponseTimeout/4, "all writes have run", func() bool { return len(controller.ListProposals()) == writeCount })
	_, _ = connection.Write(encodeTestFrame(readValid))
	expected := append(bytes.Repeat(encodeTestFrame("90 0b"), writeCount), encodeTestFrame("04 02 0001")...)
	actual := make([]byte, len(expected))
	_, err := io.ReadFull(connection, actual)
	testutil.RequireNoError(t, err)
	testutil.RequireEqual(t, "responses", actual, expected)
}

func TestProposalAboveTheCapIsAudited(t *testing.T) {
	server, controller := startServer(t)
	assertResponse(t, dialServer(t, server), "10 0000 0002 04 000f4241", "90 03")
	page, _ := controller.GetAuditLog().ListEntries(client.AuditQuery{Count: 2})
	if len(page.Entries) != 1 || page.Entries[0].Outcome != client.AuditRefused || page.Entries[0].Source != "127.0.0.1" {
		t.Errorf("entries=%+v, expected the refusal of the master's proposal", page.Entries)
	}
}

func TestBrokenFrameClosesConnection(t *testing.T) {
	t.Parallel()
	server, controller := startServer(t)
	truncatedWrite := encodeTestFrame("10 0000 0002 04 0000 0001")[:15]
	for _, request := range [][]byte{fieldbustest.DecodeHex("0001 0000 0001 01"), fieldbustest.DecodeHex("0001 0000 00ff 01"), []byte("POST / HTTP/1.1\r\n"), truncatedWrite} {
		connection := dialServer(t, server)
		_, _ = connection.Write(request)
		fieldbustest.RequireDisconnected(t, connection)
	}
	testutil.RequireEqual(t, "proposals", controller.ListProposals(), nil)
}

func TestMbpoll(t *testing.T) {
	testutil.RequireProbeSuccess(t, "mbpoll", "-V")
	server, controller := startServer(t)
	for _, call := range [][2]string{
		{"-t 4:int -B -r 0 127.0.0.1 250000", "Written 1 references"},
		{"-t 4:int -B -r 0 127.0.0.1", "[0]: 250000"},
		{"-t 3:int -B -r 0 127.0.0.1", "[0]: 120000"},
		{"-t 3:int -B -r 12 127.0.0.1", "[12]: 24000"},
		{"-t 3 -r 2 -c 2 127.0.0.1", "[2]: 1 [3]: 2"},
		{"-t 4 -r 1 127.0.0.1 5", "Illegal data address"},
		{"-t 4:int -B -r 0 127.0.0.1 1000001", "Illegal data value"},
	} {
		arguments := strings.Fields(fmt.Sprintf("-0 -1 -o 10 -p %d %s", server.GetAddress().(*net.TCPAddr).Port, call[0]))
		output, _ := exec.CommandContext(t.Context(), "mbpoll", arguments...).CombinedOutput()
		if !strings.Contains(strings.Join(strings.Fields(string(output)), " "), call[1]) {
			t.Errorf("mbpoll %v: output=%s, expected %q", arguments, output, call[1])
		}
	}
	testutil.RequireEqual(t, "proposals", controller.ListProposals(), []model.ProposalRequest{newProposal("127.0.0.1", 250_000)})
}

func FuzzRequest(f *testing.F) {
	for _, pdu := range []string{readValid, "03 0000 0002", "06 0000 0001", "10 0000 0002 04 00000001"} {
		f.Add(encodeTestFrame(pdu))
	}
	f.Fuzz(func(t *testing.T, frame []byte) {
		_, request, err := readFrame(bytes.NewReader(frame))
		if err != nil {
			return
		}
		controller := fieldbustest.NewBackend()
		station, err := fieldbus.OpenStation(model.InterfaceModbus, fieldbustest.NewOptions(), controller)
		testutil.RequireNoError(t, err)
		defer station.Close()
		registers := registerMap{server: newServer(station, DefaultResponseTimeout), connection: fieldbustest.AcceptFrom(t, "127.0.0.1", station)}
		response := registers.handleRequest(t.Context(), request)()
		if len(response) < 2 || len(response) > maxPDUBytes || response[0]|0x80 != request[0]|0x80 {
			t.Fatalf("request=%x: response=%x, expected a PDU of the same function", request, response)
		}
		for _, proposal := range controller.ListProposals() {
			if proposal.Kilowatts > fieldbustest.MaxKilowatts || !bytes.Equal(request, fieldbustest.DecodeHex(fmt.Sprintf("10 0000 0002 04 %08x", proposal.Kilowatts))) {
				t.Fatalf("request=%x proposed %d kW, expected only a whole value within the limit", request, proposal.Kilowatts)
			}
		}
	})
}

func TestDelayedWriteOfThePrimaryDoesNotReplaceOneOfTheStandby(t *testing.T) {
	controller := fieldbustest.NewBackend()
	testutil.RequireNoError(t, controller.GetSourceMap().AddRule(model.InterfaceModbus, "modbus=127.0.0.2,127.0.0.3"))
	server, err := Start(fieldbustest.NewOptions(), controller)
	testutil.RequireNoError(t, err)
	defer server.Close()
	primary, standby := fieldbustest.DialFrom(t, "127.0.0.2", server.GetAddress()), fieldbustest.DialFrom(t, "127.0.0.3", server.GetAddress())
	assertResponse(t, standby, "10 0000 0002 04 00001388", "10 0000 0002")
	assertResponse(t, primary, "10 0000 0002 04 00000000", "90 06")
}
