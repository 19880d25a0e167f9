package api

import (
	"fmt"
	"io"
	"net"
	"net/http"
	"strings"
	"testing"
	"time"

	"github.com/mistral-grid/gridpact/client"
	"github.com/mistral-grid/gridpact/internal/backend/backendtest"
	"github.com/mistral-grid/gridpact/internal/protocol/model"
	"github.com/mistral-grid/gridpact/internal/testutil"
)

const delaySlots = 4

func formatRawRequest(methodAndPath, body string) string {
	return fmt.Sprintf("%s HTTP/1.1\r\nHost: localhost\r\nContent-Length: %d\r\n\r\n%s", methodAndPath, len(body), body)
}

// delayRequests blocks the server's default lane during sendRequests, and for delaySlots afterward.
func delayRequests(f *fixture, observed *observedBackend, sendRequests func()) {
	f.backend.UpdateState(func(*backendtest.State) {
		f.openConnection(1, healthRequest)
		testutil.WaitUntil(f, ioTimeout, "a handler holds the lane", func() bool { return observed.activeCount.Load() == 1 })
		sendRequests()
		time.Sleep(delaySlots * model.SlotDuration)
	})
}

func TestDelayedRequestOfClosedConnectionChangesNothing(t *testing.T) {
	t.Parallel()
	f, observed := startObservedFixture(t)
	var connections []rawConnection
	delayRequests(f, observed, func() {
		for target, body := range map[string]string{
			"PUT /v1/proposal": `{"setpoint_kw": 0}`, "DELETE /v1/proposal": "", "POST /v1/release": "", "PUT /v1/order": `{"setpoint_kw": 0}`, "PUT /v1/blocked/0": "",
		} {
			connection := f.openConnection(1, formatRawRequest(target, body))
			testutil.RequireNoError(t, connection.Conn.(*net.TCPConn).CloseWrite())
			connections = append(connections, connection)
		}
	})
	for _, connection := range connections {
		statusLine, _ := connection.reader.ReadString('\r')
		testutil.RequireEqual(t, "status line", statusLine, "HTTP/1.1 409 Conflict\r")
	}
	testutil.RequireEqual(t, "executed request count", len(f.backend.ListProposals())+len(f.backend.ListCommands()), 0)
}

func TestDelayedCommandKeepsSlotOfItsStart(t *testing.T) {
	for name, startRelease := range map[string]func(*fixture) (waitForReply func()){
		"without header": func(f *fixture) func() {
			connection := f.openConnection(1, formatRawRequest("POST /v1/release", ""))
			return func() { f.readReplyHeader(connection) }
		},
		"Go client": func(f *fixture) func() {
			result := make(chan error, 1)
			go func() {
				_, err := f.client.ReleaseHolds(f.Context())
				result <- err
			}()
			testutil.WaitUntil(f, ioTimeout, "the client connects", func() bool { return f.server.service.listener.GetConnectionCount() == 2 })
			return func() { testutil.RequireNoError(f, <-result) }
		},
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			f, observed := startObservedFixture(t)
			var waitForReply func()
			delayRequests(f, observed, func() { waitForReply = startRelease(f) })
			observed.resume <- struct{}{}
			waitForReply()
			f.backend.UpdateState(func(state *backendtest.State) {
				if age := currentSlot - state.LastCommandSlot; age < delaySlots-1 || age.GetStart() > ioTimeout {
					t.Errorf("age of the command=%d slots, expected about %d", age, delaySlots)
				}
			})
		})
	}
}

func TestConnectionPoolOfOneSourceIsServedWithAtMostOneRedirect(t *testing.T) {
	f := startFixture(t, newOptions())
	var pool []rawConnection
	for index := range 12 {
		pool = append(pool, f.openConnection(byte(1+index%2), ""))
	}
	time.Sleep(model.SlotDuration)
	for index, kilowatts := range []int{3, 4, 5, 2, 1, 0} {
		sendProposal := func(connection rawConnection, target string) (location string) {
			_, _ = io.WriteString(connection, formatRawRequest("PUT /v1/"+target, fmt.Sprintf(`{"setpoint_kw": %d}`, kilowatts)))
			response, err := http.ReadResponse(connection.reader, nil)
			testutil.RequireNoError(t, err)
			testutil.RequireNoError(t, response.Body.Close())
			testutil.RequireEqual(t, "closes the connection", response.Close, response.StatusCode == http.StatusTemporaryRedirect)
			return response.Header.Get("Location")
		}
		if location := sendProposal(pool[2*index], "proposal"); location != "" {
			sendProposal(pool[2*index+1], location)
		}
		testutil.RequireEqual(t, "proposed kW", int(f.backend.ListProposals()[index].Kilowatts), kilowatts)
	}
}

func TestWriteThatStatesItsSlotExpires(t *testing.T) {
	f := startFixture(t, newOptions())
	for age, expected := range map[model.Slot]int{model.CommandLifetimeSlots - 1: 200, model.CommandLifetimeSlots: 409} {
		header := fmt.Sprintf("Gridpact-Command-Slot: %d\r\nHost:", currentSlot-age)
		request := strings.Replace(formatRawProposal(7), "Host:", header, 1)
		testutil.RequireEqual(t, fmt.Sprint("status at age=", age), f.readStatusCode(f.openConnection(1, request)), expected)
	}
	testutil.RequireEqual(t, "proposal count", len(f.backend.ListProposals()), 1)
}

func TestLaterInputDoesNotRenewTheSlotOfADelayedCommand(t *testing.T) {
	for name, earlierRequest := range map[string]string{"first request": "", "pipelined request": formatRawRequest("GET /missing", "")} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			f, observed := startObservedFixture(t)
			var connection rawConnection
			delayRequests(f, observed, func() {
				connection = f.openConnection(1, earlierRequest+formatRawRequest("POST /v1/release", ""))
				time.Sleep(delaySlots * model.SlotDuration)
				_, err := io.WriteString(connection, healthRequest)
				testutil.RequireNoError(t, err)
			})
			observed.resume <- struct{}{}
			testutil.WaitUntil(t, ioTimeout, "the command has run", func() bool { return len(f.backend.ListCommands()) == 1 })
			f.backend.UpdateState(func(state *backendtest.State) {
				if age := currentSlot - state.LastCommandSlot; age < 2*delaySlots-1 {
					t.Errorf("age of the command=%d slots, expected at least %d", age, 2*delaySlots-1)
				}
			})
		})
	}
}

func TestMaintenanceRequestExpiresWithItsStatedSlot(t *testing.T) {
	f := startFixture(t, newOptions())
	header := fmt.Sprint(client.CommandSlotHeader, ": ", currentSlot-model.CommandLifetimeSlots)
	f.assertError(f.sendRequest("PUT", "/v1/maintenance", "", header), http.StatusConflict, "expired")
}
