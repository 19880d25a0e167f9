package inbound_test

import (
	"bufio"
	"fmt"
	"io"
	"log/slog"
	"net"
	"net/http"
	"testing"
	"time"

	"github.com/mistral-grid/gridpact/internal/api"
	"github.com/mistral-grid/gridpact/internal/backend/backendtest"
	"github.com/mistral-grid/gridpact/internal/fieldbus/fieldbustest"
	"github.com/mistral-grid/gridpact/internal/modbus"
	"github.com/mistral-grid/gridpact/internal/protocol/model"
	"github.com/mistral-grid/gridpact/internal/testutil"
)

// These tests deliver each segment when the network would. A current request arrives in the same way.

func listProposedKilowatts(controller *backendtest.Backend) (kilowatts []uint32) {
	for _, proposal := range controller.ListProposals() {
		kilowatts = append(kilowatts, proposal.Kilowatts)
	}
	return kilowatts
}

func startModbusServer(t *testing.T) (net.Addr, *backendtest.Backend) {
	controller := fieldbustest.NewBackend()
	server, err := modbus.Start(fieldbustest.NewOptions(), controller)
	testutil.RequireNoError(t, err)
	t.Cleanup(func() { server.Close() })
	return server.GetAddress(), controller
}

// writeProposalRegisters returns once the reply has begun, or the server has closed the connection.
func writeProposalRegisters(connection net.Conn, kilowatts uint32) {
	_, _ = connection.Write(fieldbustest.DecodeHex(fmt.Sprintf("0001 0000 000b 01 10 0000 0002 04 %08x", kilowatts)))
	_, _ = connection.Read(make([]byte, 1))
}

func TestStaleWriteBehindAPipelinedRequestDoesNotRun(t *testing.T) {
	controller := fieldbustest.NewBackend()
	server, err := api.Start(api.Options{Address: "127.0.0.1:0", Logger: slog.New(slog.DiscardHandler)}, controller)
	testutil.RequireNoError(t, err)
	defer server.Close()
	deliverRequest := func(connection net.Conn, target, body string) {
		_, _ = fmt.Fprintf(connection, "%s HTTP/1.1\r\nHost: localhost\r\nContent-Length: %d\r\n\r\n%s", target, len(body), body)
		response, err := http.ReadResponse(bufio.NewReader(connection), nil)
		testutil.RequireNoError(t, err)
		_, _ = io.Copy(io.Discard, response.Body)
		testutil.RequireNoError(t, response.Body.Close())
	}
	abandoned := fieldbustest.DialFrom(t, "127.0.0.2", server.GetAddress())
	deliverRequest(fieldbustest.DialFrom(t, "127.0.0.2", server.GetAddress()), "PUT /v1/proposal", `{"setpoint_kw": 5000}`)
	time.Sleep(model.SlotDuration)
	// The client wrote both requests before that one. The second is lost once more than the first.
	deliverRequest(abandoned, "GET /v1/output", "")
	deliverRequest(abandoned, "PUT /v1/proposal", `{"setpoint_kw": 0}`)
	testutil.RequireEqual(t, "proposed kW", listProposedKilowatts(controller), []uint32{5000})
}

func TestStaleWriteBehindAWaitingWriteDoesNotRun(t *testing.T) {
	controller, confirmation := fieldbustest.NewBackend(), make(chan error)
	controller.UpdateState(func(state *backendtest.State) { state.Confirmation = confirmation })
	address := startHTTPServer(t, controller)
	sendProposal := func(connection net.Conn, count int) {
		_, _ = connection.Write(encodeHTTPWrite(count))
		testutil.WaitUntil(t, fieldbustest.Timeout, "the write runs", func() bool { return len(controller.ListProposals()) == count })
	}
	abandoned := fieldbustest.DialFrom(t, "127.0.0.2", address)
	sendProposal(abandoned, 1)
	// The client pipelines 0 kW here, which is lost until the reply to the first write has arrived.
	time.Sleep(model.SlotDuration)
	sendProposal(fieldbustest.DialFrom(t, "127.0.0.2", address), 2)
	close(confirmation)
	readUntil(t, abandoned, []byte("}"))
	_, _ = abandoned.Write(encodeHTTPWrite(0))
	readUntil(t, abandoned, []byte("}"))
	testutil.RequireEqual(t, "proposed kW", listProposedKilowatts(controller), []uint32{1, 2})
}

func TestChangedValueOnTheOtherConnectionRunsWhenItIsRepeated(t *testing.T) {
	address, controller := startModbusServer(t)
	first, second := fieldbustest.DialFrom(t, "127.0.0.2", address), fieldbustest.DialFrom(t, "127.0.0.2", address)
	writeProposalRegisters(second, 5000)
	writeProposalRegisters(first, 0)
	testutil.RequireEqual(t, "proposed kW", listProposedKilowatts(controller), []uint32{5000})
	writeProposalRegisters(fieldbustest.DialFrom(t, "127.0.0.2", address), 0)
	testutil.RequireEqual(t, "proposed kW", listProposedKilowatts(controller), []uint32{5000, 0})
}
