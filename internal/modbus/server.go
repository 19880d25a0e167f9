// Package modbus serves a controller's proposal and output as Modbus TCP registers.
package modbus

import (
	"bufio"
	"context"
	"net"
	"sync"
	"time"

	"github.com/mistral-grid/gridpact/internal/backend"
	"github.com/mistral-grid/gridpact/internal/fieldbus"
	"github.com/mistral-grid/gridpact/internal/protocol/model"
)

const (
	idleTimeout = 2 * time.Minute
	// requestTimeout runs from the first byte of a request to the last byte of its response.
	requestTimeout = 5 * time.Second
)

// DefaultProposalLifetime suits a master that writes its proposal about once a second.
const DefaultProposalLifetime = 5 * time.Second

// Server is a running Modbus TCP server.
type Server struct {
	station    *fieldbus.Station
	registers  *registerMap
	cancel     context.CancelFunc
	goroutines sync.WaitGroup
}

// Start validates options and serves in the background. Each error is one of configuration.
func Start(options fieldbus.Options, controller backend.Backend) (*Server, error) {
	station, err := fieldbus.OpenStation(model.InterfaceModbus, options, controller)
	if err != nil {
		return nil, err
	}
	ctx, cancel := context.WithCancel(context.Background())
	server := &Server{station: station, registers: newRegisterMap(station), cancel: cancel}
	server.goroutines.Go(func() { server.acceptConnections(ctx) })
	return server, nil
}

// GetAddress returns the bound address.
func (s *Server) GetAddress() net.Addr { return s.station.Listener.Addr() }

// Close closes all connections and waits for their goroutines.
func (s *Server) Close() {
	s.cancel()
	s.station.Close()
	s.goroutines.Wait()
}

func (s *Server) acceptConnections(ctx context.Context) {
	for {
		connection, err := s.station.Listener.Accept()
		if err != nil {
			return
		}
		s.goroutines.Go(func() { s.serveConnection(ctx, connection) })
	}
}

// serveConnection returns at the first framing or I/O error: TCP framing cannot resynchronize.
func (s *Server) serveConnection(ctx context.Context, connection net.Conn) {
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	context.AfterFunc(ctx, func() { _ = connection.Close() })
	reader := bufio.NewReaderSize(connection, headerBytes+maxPDUBytes)
	for {
		_ = connection.SetDeadline(time.Now().Add(idleTimeout))
		if _, err := reader.Peek(1); err != nil {
			return
		}
		_ = connection.SetDeadline(time.Now().Add(requestTimeout))
		header, request, err := readFrame(reader)
		if err != nil {
			return
		}
		response := s.registers.handleRequest(ctx, connection.RemoteAddr(), request)
		if _, err := connection.Write(encodeFrame(header, response)); err != nil {
			return
		}
	}
}
