// Package iec104 serves a controller as an IEC 60870-5-104 controlled station. See docs/iec104.md.
//
// The library otfabric/go-iec104 implements the encoding, the sequence numbers, the windows and the timers.
package iec104

import (
	"errors"
	"fmt"
	"net"
	"sync"
	"time"

	library "github.com/otfabric/go-iec104"
	"github.com/otfabric/go-iec104/apci"
	"github.com/otfabric/go-iec104/asdu"
	"github.com/otfabric/go-iec104/server"

	"github.com/mistral-grid/gridpact/internal/backend"
	"github.com/mistral-grid/gridpact/internal/fieldbus"
	"github.com/mistral-grid/gridpact/internal/protocol/model"
)

// globalAddress is the common address of a request to all stations.
const globalAddress = 0xffff

// Options configures the server.
type Options struct {
	fieldbus.Options
	// CommonAddress is the station's address, from 1 to 65,534.
	CommonAddress uint16
	// RequiresSelect refuses an execute command that no select command precedes.
	RequiresSelect bool
	// Link holds the windows k and w, and the timeouts t1 to t3.
	Link apci.Params
}

// NewOptions returns the default options. The windows and timeouts are the standard's defaults.
// The proposal lifetime is the maximum, because a master sends a setpoint command only once.
func NewOptions() Options {
	return Options{Options: fieldbus.Options{ProposalLifetime: 24 * time.Hour}, CommonAddress: 1, Link: apci.DefaultParams()}
}

// Server is a running IEC 60870-5-104 server.
type Server struct {
	options           Options
	controller        backend.Backend
	station           *fieldbus.Station
	transport         *server.Server
	disconnectWarning *fieldbus.Warning
	// sessions maps each connected *server.Session to its *session.
	sessions   sync.Map
	goroutines sync.WaitGroup
}

// Start validates options and serves in the background. Each error is one of configuration.
func Start(options Options, controller backend.Backend) (*Server, error) {
	if options.CommonAddress == 0 || options.CommonAddress == globalAddress {
		return nil, fmt.Errorf("--iec104-common-address=%d, expected 1 to %d", options.CommonAddress, globalAddress-1)
	}
	if err := options.Link.Validate(); err != nil {
		return nil, fmt.Errorf("--iec104-k, -w, -t1, -t2 or -t3: %w", err)
	}
	s := &Server{options: options, controller: controller}
	var err error
	s.transport, err = server.New(server.HandlerFunc(s.handleRequest), server.WithParams(options.Link), server.WithStateHandler(s.handleState))
	if err != nil {
		return nil, err
	}
	if s.station, err = fieldbus.OpenStation(model.InterfaceIEC104, options.Options, controller); err != nil {
		return nil, err
	}
	s.disconnectWarning = fieldbus.NewWarning(s.station.Logger, "disconnected a master after a timeout or a protocol error")
	// The listener has no error before Close, so Serve runs until then.
	s.goroutines.Go(func() { _ = s.transport.Serve(s.station.Listener) })
	return s, nil
}

// GetAddress returns the bound address.
func (s *Server) GetAddress() net.Addr { return s.station.Listener.Addr() }

// Close closes all connections and waits for their goroutines.
func (s *Server) Close() {
	_ = s.transport.Close()
	s.station.Close()
	s.goroutines.Wait()
}

// handleState and handleRequest run on one goroutine for each connection. The first state is StateStopped.
func (s *Server) handleState(connection *server.Session, state library.State, err error) {
	if state == library.StateDisconnected {
		s.sessions.Delete(connection)
		if errors.Is(err, library.ErrTimeout) || errors.Is(err, library.ErrProtocol) {
			s.disconnectWarning.Log("connection", connection.RemoteAddr().String(), "error", err)
		}
		return
	}
	if _, exists := s.sessions.Load(connection); !exists {
		ctx := connection.Context()
		changes := backend.WatchOutput(ctx, s.controller)
		added := newSession(ctx, connection, s.station, s.options)
		s.sessions.Store(connection, added)
		s.goroutines.Go(func() { added.reporter.reportChanges(ctx, changes) })
	}
}

func (s *Server) handleRequest(connection *server.Session, request *asdu.ASDU) {
	entry, _ := s.sessions.Load(connection)
	entry.(*session).handleRequest(connection.Context(), request)
}
