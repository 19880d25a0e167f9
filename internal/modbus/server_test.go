package modbus

import (
	"bytes"
	"encoding/hex"
	"errors"
	"fmt"
	"io"
	"log/slog"
	"net"
	"os"
	"os/exec"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/mistral-grid/gridpact/internal/backend/backendtest"
	"github.com/mistral-grid/gridpact/internal/protocol/model"
)

const (
	maxKilowatts = 1_000_000
	readValid    = "04 0002 0001"
)

func newOptions() Options {
	return Options{Address: "127.0.0.1:0", ProposalLifetime: 1100 * time.Millisecond, MaxSetpointKilowatts: maxKilowatts, Logger: slog.New(slog.DiscardHandler)}
}

func startServer(t *testing.T, options Options) (*Server, *backendtest.Backend) {
	t.Helper()
	backend := backendtest.NewBackend()
	server, err := Start(options, backend)
	if err != nil {
		t.Fatal(err)
	}
	t.Cleanup(func() { server.Close() })
	return server, backend
}

func applyOutput(state *backendtest.State) {
	state.Status.Output = model.Actuation{Slot: backendtest.CurrentSlot - 1, Kilowatts: 120_000, KnownDepth: 2, Valid: true}
}

func dialServer(t *testing.T, server *Server) net.Conn {
	t.Helper()
	connection, err := net.Dial("tcp", server.GetAddress().String())
	if err != nil {
		t.Fatal(err)
	}
	t.Cleanup(func() { connection.Close() })
	_ = connection.SetDeadline(time.Now().Add(4 * requestTimeout))
	return connection
}

func decodeHex(text string) []byte {
	content, err := hex.DecodeString(strings.ReplaceAll(text, " ", ""))
	if err != nil {
		panic(err)
	}
	return content
}

func encodeTestFrame(pdu string) []byte {
	return decodeHex(fmt.Sprintf("abcd 0000 %04x 09 %s", len(decodeHex(pdu))+1, pdu))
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

func assertDisconnected(t *testing.T, connection net.Conn, request []byte) {
	t.Helper()
	_, _ = connection.Write(request)
	if response, err := io.ReadAll(connection); len(response) > 0 || errors.Is(err, os.ErrDeadlineExceeded) {
		t.Errorf("request=%x: response=%x error=%v, expected a closed connection", request, response, err)
	}
}

func TestRegisters(t *testing.T) {
	server, backend := startServer(t, newOptions())
	connection := dialServer(t, server)
	assertResponse(t, connection, "04 0000 000b", "04 16 00000000 0000 0000 0000000000000000 ffffffff 0001")
	backend.UpdateState(applyOutput)
	for _, exchange := range [][2]string{
		{"04 0000 000b", "04 16 0001d4c0 0001 0002 00000001ad2747ff 00000001 0001"},
		{readValid, "04 02 0001"},
		{"04 000a 0002", "84 02"},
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
	if actual, expected := backend.ListProposals(), []model.ProposalRequest{{Kilowatts: maxKilowatts, SlotCount: 5}}; !slices.Equal(actual, expected) {
		t.Errorf("proposals=%v, expected %v", actual, expected)
	}
	backend.UpdateState(func(state *backendtest.State) { state.Error = errors.New("stopping") })
	assertResponse(t, connection, readValid, "84 04")
	assertResponse(t, connection, "10 0000 0002 04 00000001", "90 04")
}

func TestBrokenFrameClosesConnection(t *testing.T) {
	t.Parallel()
	server, backend := startServer(t, newOptions())
	truncatedWrite := encodeTestFrame("10 0000 0002 04 0000 0001")[:15]
	for _, request := range [][]byte{decodeHex("0001 0000 0001 01"), decodeHex("0001 0000 00ff 01"), []byte("POST / HTTP/1.1\r\n"), truncatedWrite} {
		assertDisconnected(t, dialServer(t, server), request)
	}
	if proposals := backend.ListProposals(); len(proposals) != 0 {
		t.Errorf("proposals=%v, expected none", proposals)
	}
}

func TestAllowedClients(t *testing.T) {
	options := newOptions()
	options.Address = ":0"
	for _, options.AllowedClients = range [][]string{nil, {"plc.example"}, {"127.0.0.1/33"}} {
		if _, err := Start(options, backendtest.NewBackend()); err == nil || !strings.Contains(err.Error(), "--modbus-allow") {
			t.Errorf("clients=%q: error=%v, expected one that names --modbus-allow", options.AllowedClients, err)
		}
	}
	options.Address, options.AllowedClients = "127.0.0.1:0", []string{"127.0.0.2"}
	server, _ := startServer(t, options)
	assertDisconnected(t, dialServer(t, server), encodeTestFrame(readValid))
	options.AllowedClients = append(options.AllowedClients, "127.0.0.0/31")
	server, _ = startServer(t, options)
	assertResponse(t, dialServer(t, server), readValid, "04 02 0000")
}

func TestConnectionAndRateLimits(t *testing.T) {
	server, _ := startServer(t, newOptions())
	var connection net.Conn
	for range maxConnections {
		connection = dialServer(t, server)
		assertResponse(t, connection, readValid, "04 02 0000")
	}
	assertDisconnected(t, dialServer(t, server), encodeTestFrame(readValid))

	go func() { _, _ = connection.Write(bytes.Repeat(encodeTestFrame(readValid), 100*requestBurst)) }()
	for answeredCount := 0; ; answeredCount++ {
		_, response, err := readFrame(connection)
		if err != nil {
			t.Fatalf("no busy exception in %d responses: %v", answeredCount, err)
		}
		if bytes.Equal(response, decodeHex("84 06")) && answeredCount >= requestBurst {
			return
		}
	}
}

func TestMbpoll(t *testing.T) {
	if _, err := exec.LookPath("mbpoll"); err != nil {
		t.Skip("mbpoll is not installed")
	}
	server, backend := startServer(t, newOptions())
	backend.UpdateState(applyOutput)
	for _, call := range [][2]string{
		{"-t 4:int -B -r 0 127.0.0.1 250000", "Written 1 references"},
		{"-t 4:int -B -r 0 127.0.0.1", "[0]: 250000"},
		{"-t 3:int -B -r 0 127.0.0.1", "[0]: 120000"},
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
	if actual, expected := backend.ListProposals(), []model.ProposalRequest{{Kilowatts: 250_000, SlotCount: 5}}; !slices.Equal(actual, expected) {
		t.Errorf("proposals=%v, expected %v", actual, expected)
	}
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
		backend := backendtest.NewBackend()
		response := newRegisterMap(backend, maxKilowatts, 1).handleRequest(t.Context(), request)
		if len(response) < 2 || len(response) > maxPDUBytes || response[0]|0x80 != request[0]|0x80 {
			t.Fatalf("request=%x: response=%x, expected a PDU of the same function", request, response)
		}
		for _, proposal := range backend.ListProposals() {
			if proposal.Kilowatts > maxKilowatts || !bytes.Equal(request, decodeHex(fmt.Sprintf("10 0000 0002 04 %08x", proposal.Kilowatts))) {
				t.Fatalf("request=%x proposed %d kW, expected only a whole value within the limit", request, proposal.Kilowatts)
			}
		}
	})
}
