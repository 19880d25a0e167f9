// Package fieldbustest holds the fixtures that the tests of the Modbus, IEC 104 and DNP3 servers share.
package fieldbustest

import (
	"encoding/hex"
	"errors"
	"io"
	"log/slog"
	"net"
	"os"
	"strings"
	"testing"
	"time"

	"github.com/mistral-grid/gridpact/internal/backend"
	"github.com/mistral-grid/gridpact/internal/backend/backendtest"
	"github.com/mistral-grid/gridpact/internal/fieldbus"
	"github.com/mistral-grid/gridpact/internal/inbound"
	"github.com/mistral-grid/gridpact/internal/protocol/model"
	"github.com/mistral-grid/gridpact/internal/testutil"
)

const (
	// MaxKilowatts is the proposal cap of NewBackend.
	MaxKilowatts = 1_000_000
	// Timeout bounds each wait for a server.
	Timeout = 30 * time.Second
)

// NewOptions returns options for a free loopback port, with a proposal lifetime of 5 slots.
func NewOptions() fieldbus.Options {
	return fieldbus.Options{
		Address: "127.0.0.1:0", ProposalLifetime: 1100 * time.Millisecond, ResponseTimeout: 400 * time.Millisecond,
		Logger: slog.New(slog.DiscardHandler),
	}
}

// NewProposal returns the request that a server with NewOptions makes for the master at host.
func NewProposal(protocol model.Interface, host string, kilowatts uint32) model.ProposalRequest {
	return model.ProposalRequest{Source: model.Source{Interface: protocol, Name: host}, Kilowatts: kilowatts, SlotCount: 5, HoldsUntilLowered: true}
}

// NewOutput returns a valid output of the slot that ended last.
func NewOutput(kilowatts uint32) model.Actuation {
	return model.Actuation{Slot: backendtest.CurrentSlot - 1, Kilowatts: kilowatts, KnownDepth: 2, Armed: true, Valid: true}
}

// NewBackend returns a controller with a valid output of 120,000 kW, and a fifth of the sheddable load.
func NewBackend() *backendtest.Backend {
	controller := backendtest.NewBackend()
	controller.UpdateConfiguration(func(configuration *backend.Configuration) {
		configuration.Cluster.MaxSetpointKilowatts = MaxKilowatts
		configuration.Cluster.Policy.SheddableKilowatts = []uint32{100_000, 200_000, 300_000, 400_000}
	})
	controller.SetOutput(NewOutput(120_000))
	return controller
}

// DialFrom connects to address from the loopback address host. The connection has a deadline, and ends with the test.
func DialFrom(t *testing.T, host string, address net.Addr) net.Conn {
	t.Helper()
	dialer := net.Dialer{LocalAddr: &net.TCPAddr{IP: net.ParseIP(host)}}
	connection, err := dialer.DialContext(t.Context(), "tcp", address.String())
	testutil.RequireNoError(t, err)
	t.Cleanup(func() { _ = connection.Close() })
	testutil.RequireNoError(t, connection.SetDeadline(time.Now().Add(Timeout)))
	return connection
}

// AcceptFrom returns the server's side of a new connection from the loopback address host.
func AcceptFrom(t *testing.T, host string, station *fieldbus.Station) *inbound.Conn {
	t.Helper()
	DialFrom(t, host, station.GetAddress())
	connection, err := station.Listener.AcceptConnection()
	testutil.RequireNoError(t, err)
	t.Cleanup(connection.EvictClient) // A reset leaves no socket in TIME_WAIT, of which a fuzzer would create too many.
	return connection.Conn
}

// RequireDisconnected ends the test unless the server closes connection without sending more.
func RequireDisconnected(t *testing.T, connection net.Conn) {
	t.Helper()
	if received, err := io.ReadAll(connection); len(received) > 0 || errors.Is(err, os.ErrDeadlineExceeded) {
		t.Fatalf("received=%x error=%v, expected a closed connection", received, err)
	}
}

// DecodeHex ignores spaces, and panics on an invalid digit.
func DecodeHex(text string) []byte {
	content, err := hex.DecodeString(strings.ReplaceAll(text, " ", ""))
	if err != nil {
		panic(err)
	}
	return content
}
