package api

import (
	"fmt"
	"io"
	"net"
	"testing"
	"time"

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

func TestConnectionPoolOfOneSourceIsServed(t *testing.T) {
	f := startFixture(t, newOptions())
	pool := []rawConnection{f.openConnection(1, ""), f.openConnection(1, ""), f.openConnection(2, "")}
	for kilowatts, index := range []int{2, 0, 1, 0, 2, 2} {
		_, _ = io.WriteString(pool[index], formatRawRequest("PUT /v1/proposal", fmt.Sprintf(`{"setpoint_kw": %d}`, kilowatts)))
		_, _ = io.Copy(io.Discard, f.readReplyHeader(pool[index]))
		testutil.RequireEqual(t, "proposed kW", int(f.backend.ListProposals()[kilowatts].Kilowatts), kilowatts)
	}
}
