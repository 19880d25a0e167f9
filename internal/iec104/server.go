// Package iec104 serves a controller as an IEC 60870-5-104 controlled station. See docs/iec104.md.
//
// The library otfabric/go-iec104 encodes frames and ASDUs. The state machine of a connection is in link.go.
package iec104

import (
	"context"
	"errors"
	"fmt"
	"slices"
	"time"

	"github.com/otfabric/go-iec104/apci"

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
	// Link holds the windows k and w, and the timeouts t1 to t3.
	Link apci.Params
}

// NewOptions returns the default options. The windows and timeouts are the standard's defaults.
// The proposal lifetime is the maximum, because a master sends a setpoint command only once.
func NewOptions() Options {
	return Options{Options: fieldbus.Options{ProposalLifetime: 24 * time.Hour}, CommonAddress: 1, Link: apci.DefaultParams()}
}

// Start validates options and serves in the background, until the station is closed. Each error is one of configuration.
func Start(options Options, controller backend.Backend) (*fieldbus.Station, error) {
	if options.CommonAddress == 0 || options.CommonAddress == globalAddress {
		return nil, fmt.Errorf("--iec104-common-address=%d, expected 1 to %d", options.CommonAddress, globalAddress-1)
	}
	if err := options.Link.Validate(); err != nil {
		return nil, fmt.Errorf("--iec104-k, -w, -t1, -t2 or -t3: %w", err)
	}
	station, err := fieldbus.OpenStation(model.InterfaceIEC104, options.Options, controller)
	if err != nil {
		return nil, err
	}
	var events *fieldbus.EventBuffer
	if len(options.EventGroups) > 0 {
		events = fieldbus.NewEventBuffer(station, options.EventGroups)
		station.StartTask(events.RunRecorder)
	}
	history := &reportHistory{}
	station.ServeConnections(func(ctx context.Context, connection *fieldbus.Connection) {
		masterLink := openLink(ctx, connection, options.Link)
		changes := backend.WatchChanges(ctx, controller)
		current := newSession(ctx, masterLink, station, options, history)
		hasEventGroup := slices.Concat(options.EventGroups...).ContainsClient(connection.ClientName)
		if hasEventGroup {
			current.reporter.events = events.OpenCursor(connection.ClientName)
		}
		masterLink.commands = station.TrackCommands(connection, hasEventGroup)
		defer masterLink.commands.Close()
		serveSession(ctx, masterLink, current, changes)
		if errors.Is(masterLink.err, errProtocol) {
			station.LogDisconnection(connection.Conn, masterLink.err, "dropped_request_count", len(masterLink.requests))
		}
	})
	return station, nil
}

// serveSession alternates between reports and requests until the link fails. Besides at each
// of changes, it reads the state once per slot, for the points that are not part of the output.
func serveSession(ctx context.Context, masterLink *link, current *session, changes <-chan struct{}) {
	ticker := time.NewTicker(model.SlotDuration)
	defer ticker.Stop()
	var startCount int
	for isReportDue := false; masterLink.err == nil && ctx.Err() == nil; {
		// A backlog of requests can keep the loop from reaching the select below.
		select {
		case <-changes:
			isReportDue = true
		case <-ticker.C:
			isReportDue = true
		default:
		}
		if masterLink.canSend() && startCount != masterLink.startCount {
			startCount, isReportDue = masterLink.startCount, true
			current.handleStart(ctx, masterLink.connection.Conn)
		}
		if isReportDue && masterLink.canSend() {
			// Points can change while a report waits for the window, so another report follows one that sent anything.
			var err error
			if isReportDue, err = current.reporter.sendChanges(ctx); !errors.Is(err, errTransferStopped) {
				// A master keeps the last reported quality for as long as its connection lasts.
				masterLink.recordFailure(err)
			}
			if !isReportDue && err == nil {
				masterLink.commands.RecordIdleReads(ctx)
			}
		}
		var nextResult backend.Confirmation
		if masterLink.canSend() {
			nextResult = current.getNextResult()
		} else if masterLink.state != transferStarted {
			current.pendingCommands = nil
		}
		if len(nextResult) > 0 {
			current.answerCommand(<-nextResult)
		} else if next, found := masterLink.takeRequest(); found {
			current.handleRequest(ctx, next)
		} else if masterLink.err == nil && (!isReportDue || !masterLink.canSend()) {
			if nextResult != nil {
				// The command's reply can take longer than the master's t1.
				masterLink.sendAcknowledgement()
			}
			select {
			case received := <-masterLink.frames:
				masterLink.handleFrame(received)
			case <-masterLink.resetTimer():
				masterLink.handleTimer()
			case result := <-nextResult:
				current.answerCommand(result)
			case <-changes:
				isReportDue = true
			case <-ticker.C:
				isReportDue = true
			}
		}
	}
}
