// Package modbus serves a controller's proposal and output as Modbus TCP registers.
package modbus

import (
	"bufio"
	"context"
	"time"

	"github.com/mistral-grid/gridpact/internal/backend"
	"github.com/mistral-grid/gridpact/internal/fieldbus"
	"github.com/mistral-grid/gridpact/internal/protocol/model"
)

const (
	idleTimeout = 2 * time.Minute
	// requestTimeout runs from the first byte to the last of a request, and of a response.
	requestTimeout = 5 * time.Second
	// confirmationTimeout is below the usual response timeout of a master, 1 s.
	confirmationTimeout = 800 * time.Millisecond
	// maxQueuedResponses is the number of responses of one connection from which further requests wait.
	maxQueuedResponses = 1024
)

// DefaultProposalLifetime suits a master that writes its proposal about once a second.
const DefaultProposalLifetime = 5 * time.Second

// Start validates options and serves in the background, until the station is closed. Each error is one of configuration.
func Start(options fieldbus.Options, controller backend.Backend) (*fieldbus.Station, error) {
	station, err := fieldbus.OpenStation(model.InterfaceModbus, options, controller)
	if err != nil {
		return nil, err
	}
	station.ServeConnections(func(ctx context.Context, connection *fieldbus.Connection) { serveConnection(ctx, station, connection) })
	return station, nil
}

// serveConnection runs each request when it arrives, and responds in the same order. So a write that waits for its confirmation delays no later write.
func serveConnection(ctx context.Context, station *fieldbus.Station, connection *fieldbus.Connection) {
	frames := make(chan deferredResponse, maxQueuedResponses)
	go func() {
		defer close(frames)
		runRequests(ctx, station, connection, frames)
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
func runRequests(ctx context.Context, station *fieldbus.Station, connection *fieldbus.Connection, frames chan<- deferredResponse) {
	registers := registerMap{station: station, connection: connection.Conn}
	reader := bufio.NewReaderSize(connection, headerBytes+maxPDUBytes)
	for !registers.mayBeAbandoned && ctx.Err() == nil {
		_ = connection.SetReadDeadline(time.Now().Add(idleTimeout))
		if _, err := reader.Peek(1); err != nil {
			return
		}
		_ = connection.SetReadDeadline(time.Now().Add(requestTimeout))
		header, request, err := readFrame(reader)
		if err != nil {
			return
		}
		buildResponse := registers.handleRequest(ctx, request)
		frames <- func() []byte { return encodeFrame(header, buildResponse()) }
	}
}
