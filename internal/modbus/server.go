// Package modbus serves a controller's proposal and output as Modbus TCP registers.
package modbus

import (
	"bufio"
	"context"
	"fmt"
	"time"

	"github.com/mistral-grid/gridpact/internal/backend"
	"github.com/mistral-grid/gridpact/internal/fieldbus"
	"github.com/mistral-grid/gridpact/internal/inbound"
	"github.com/mistral-grid/gridpact/internal/protocol/model"
)

const (
	idleTimeout = 2 * time.Minute
	// requestTimeout runs from the first byte to the last of a request, and of a response.
	requestTimeout = 5 * time.Second
	// maxQueuedResponses is the number of responses of one connection from which further requests wait.
	maxQueuedResponses = 1024
)

// DefaultProposalLifetime suits a master that writes its proposal about once a second.
const DefaultProposalLifetime = 5 * time.Second

// DefaultResponseTimeout leaves the network 100 ms of the 500 ms for which libmodbus waits by default.
const DefaultResponseTimeout = 400 * time.Millisecond

// server holds what the connections of one station share.
type server struct {
	station         *fieldbus.Station
	responseTimeout time.Duration
	timeoutWarning  *inbound.Warning
}

func newServer(station *fieldbus.Station, responseTimeout time.Duration) *server {
	return &server{
		station: station, responseTimeout: responseTimeout,
		timeoutWarning: inbound.NewWarning(station.Logger, "answered a write with exception 11, because it is not protected yet"),
	}
}

// Start validates options and serves in the background, until the station is closed. Each error is one of configuration.
func Start(options fieldbus.Options, controller backend.Backend) (*fieldbus.Station, error) {
	if options.ResponseTimeout <= 0 {
		return nil, fmt.Errorf("--modbus-response-timeout=%v, expected a positive duration", options.ResponseTimeout)
	}
	station, err := fieldbus.OpenStation(model.InterfaceModbus, options, controller)
	if err != nil {
		return nil, err
	}
	station.ServeConnections(newServer(station, options.ResponseTimeout).serveConnection)
	return station, nil
}

// serveConnection runs each request when it arrives, and responds in the same order. So a write that waits for its confirmation delays no later write.
func (s *server) serveConnection(ctx context.Context, connection *fieldbus.Connection) {
	frames := make(chan deferredResponse, maxQueuedResponses)
	go func() {
		defer close(frames)
		s.runRequests(ctx, connection, frames)
	}()
	for buildFrame := range frames {
		frame := buildFrame()
		_ = connection.SetWriteDeadline(time.Now().Add(requestTimeout))
		if _, err := connection.Write(frame); err != nil {
			_ = connection.Close()
		}
	}
}

// runRequests returns at the first framing or I/O error: TCP framing cannot resynchronize.
func (s *server) runRequests(ctx context.Context, connection *fieldbus.Connection, frames chan<- deferredResponse) {
	registers := registerMap{server: s, connection: connection.Conn}
	reader := bufio.NewReaderSize(connection, headerBytes+maxPDUBytes)
	for !registers.mayBeAbandoned && ctx.Err() == nil {
		_ = connection.SetReadDeadline(time.Now().Add(idleTimeout))
		if _, err := reader.Peek(1); err != nil {
			return
		}
		_ = connection.SetReadDeadline(time.Now().Add(requestTimeout))
		header, request, err := readFrame(reader)
		if err != nil {
			s.station.LogDisconnection(connection.Conn, fmt.Errorf("malformed or incomplete frame: %w", err))
			return
		}
		buildResponse := registers.handleRequest(ctx, request)
		frames <- func() []byte { return encodeFrame(header, buildResponse()) }
	}
}
