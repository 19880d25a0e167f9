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
	// requestTimeout runs from the first byte of a request to the last byte of its response.
	requestTimeout = 5 * time.Second
	// confirmationTimeout is below the usual response timeout of a master, 1 s.
	confirmationTimeout = 800 * time.Millisecond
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

// serveConnection returns at the first framing or I/O error: TCP framing cannot resynchronize.
func serveConnection(ctx context.Context, station *fieldbus.Station, connection *fieldbus.Connection) {
	registers := registerMap{station: station, connection: connection.Conn}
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
		response := registers.handleRequest(ctx, request)
		if _, err := connection.Write(encodeFrame(header, response)); err != nil || registers.mayBeAbandoned {
			return
		}
	}
}
