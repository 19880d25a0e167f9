// Package dnp3 serves a controller as a DNP3 outstation (IEEE 1815) over TCP or TLS. See docs/dnp3.md.
//
// frame.go, link.go and transport.go are the lower layers. The files session*.go are the application layer's state
// machine, and the others encode its objects. The points and the rules for writes are those of package fieldbus.
package dnp3

import (
	"context"
	"fmt"
	"time"

	"github.com/mistral-grid/gridpact/internal/backend"
	"github.com/mistral-grid/gridpact/internal/fieldbus"
	"github.com/mistral-grid/gridpact/internal/protocol/model"
)

const (
	// AnyMaster is the MasterAddress with which each connection takes the address from its first frame.
	AnyMaster = -1
	// maxAddress is the highest link address of a device. The higher ones are for broadcasts, or reserved.
	maxAddress = 0xffef
)

// Options configures the server.
type Options struct {
	fieldbus.Options
	// LinkAddress is the outstation's, and MasterAddress that of all masters.
	LinkAddress, MasterAddress int
	// ConfirmTimeout is how long a fragment awaits its confirmation.
	ConfirmTimeout time.Duration
	// AnalogEventVariation is the variation of group 32 in class polls and unsolicited responses.
	AnalogEventVariation uint8
}

// NewOptions returns the default options. The proposal lifetime is the maximum, because a master sends a setpoint only
// once. The response timeout is below the 5 s for which masters commonly wait.
func NewOptions() Options {
	return Options{
		Options:     fieldbus.Options{ProposalLifetime: 24 * time.Hour, ResponseTimeout: 4 * time.Second},
		LinkAddress: 10, MasterAddress: AnyMaster, ConfirmTimeout: 5 * time.Second, AnalogEventVariation: 1,
	}
}

func (o Options) validateOptions() error {
	_, isVariationKnown := encodings[objectType{groupAnalogEvent, o.AnalogEventVariation}]
	switch {
	case o.LinkAddress < 0 || o.LinkAddress > maxAddress:
		return fmt.Errorf("--dnp3-address=%d, expected 0 to %d", o.LinkAddress, maxAddress)
	case o.MasterAddress < AnyMaster || o.MasterAddress > maxAddress:
		return fmt.Errorf("--dnp3-master-address=%d, expected 0 to %d, or %d for any",
			o.MasterAddress, maxAddress, AnyMaster)
	case o.ResponseTimeout <= 0:
		return fmt.Errorf("--dnp3-response-timeout=%v, expected a positive duration", o.ResponseTimeout)
	case o.ConfirmTimeout < minConfirmTimeout:
		return fmt.Errorf("--dnp3-confirm-timeout=%v, expected at least %v", o.ConfirmTimeout, minConfirmTimeout)
	case !isVariationKnown || o.AnalogEventVariation == 0:
		return fmt.Errorf("--dnp3-analog-event-variation=%d, expected 1 to 5, or 7", o.AnalogEventVariation)
	default:
		return nil
	}
}

// minConfirmTimeout bounds the rate of unsolicited responses to a master that confirms none.
const minConfirmTimeout = 100 * time.Millisecond

// server holds what the connections of one station share.
type server struct {
	options      Options
	controller   backend.Backend
	station      *fieldbus.Station
	events       *fieldbus.EventBuffer
	associations associationTable
}

// Start validates options and serves in the background, until the station is closed. Each error is one of
// configuration.
func Start(options Options, controller backend.Backend) (*fieldbus.Station, error) {
	s, err := openServer(options, controller)
	if err != nil {
		return nil, err
	}
	s.station.StartTask(s.events.RunRecorder)
	s.station.ServeConnections(s.serveConnection)
	return s.station, nil
}

func openServer(options Options, controller backend.Backend) (*server, error) {
	if err := options.validateOptions(); err != nil {
		return nil, err
	}
	station, err := fieldbus.OpenStation(model.InterfaceDNP3, options.Options, controller)
	if err != nil {
		return nil, err
	}
	events := fieldbus.NewEventBuffer(station, options.EventGroups)
	return &server{options: options, controller: controller, station: station, events: events}, nil
}

// serveConnection reads the state once per slot, and at each change if the master wants unsolicited responses. That
// read fails once the controller stops. The connection then ends, because a master keeps the last quality until it
// does.
func (s *server) serveConnection(ctx context.Context, connection *fieldbus.Connection) {
	masterLink := &link{
		station: s.station, connection: connection, receivedAt: time.Now(),
		address: uint16(s.options.LinkAddress), masterAddress: s.options.MasterAddress,
	}
	current := s.newSession(connection.Conn, masterLink.sendFragment)
	current.setMasterAddress(s.options.MasterAddress)
	current.commands = s.station.TrackCommands(connection, current.cursor.HasGroup())
	defer current.commands.Close()
	inputs, changes, timer := make(chan linkInput), backend.WatchChanges(ctx, s.controller), time.NewTimer(0)
	defer timer.Stop()
	go masterLink.readInputs(ctx, inputs)
	for nextReadTime := time.Now(); current.err == nil && ctx.Err() == nil; {
		if !time.Now().Before(nextReadTime) {
			nextReadTime = time.Now().Add(model.SlotDuration)
			current.recordFailure(s.events.RecordChanges(ctx))
			current.checkIdleDuration(masterLink.sendKeepAlive(current.getKeepAliveInterval()))
		}
		current.handleTimeouts(ctx)
		current.sendUnsolicited()
		timer.Reset(time.Until(current.getNextDeadline(nextReadTime)))
		select {
		case input, isOpen := <-inputs:
			if !isOpen {
				return
			}
			current.handleInput(ctx, input)
		case result := <-current.getNextResult():
			current.handleResult(result)
		case <-changes:
			if current.association.unsolicitedBlocks != 0 {
				nextReadTime = time.Now()
			}
		case <-timer.C:
		}
	}
}
