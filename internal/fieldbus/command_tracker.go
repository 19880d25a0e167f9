package fieldbus

import (
	"context"
	"time"

	"github.com/mistral-grid/gridpact/internal/protocol/model"
)

// CommandTracker follows the feeders' commands that one connection sends, until the master's host has them.
// Its methods are for the goroutine that sends.
type CommandTracker struct {
	station *Station
	// Each is nil where it does not apply.
	reads       *commandReads
	undelivered *undeliveredCommands
}

// TrackCommands starts a tracker that runs until connection ends. The caller must call Close before that.
// A master with an event group asks for old values, and operates no equipment unless it is a gateway.
func (s *Station) TrackCommands(connection *Connection, hasEventGroup bool) CommandTracker {
	tracker := CommandTracker{station: s}
	if !hasEventGroup {
		tracker.undelivered = &undeliveredCommands{socket: connection.Conn}
		go tracker.undelivered.runChecks(connection.GetContext(), s)
	}
	if !hasEventGroup || s.checkGateway(connection.Conn) == nil {
		tracker.reads = &commandReads{
			socket:       connection.Conn,
			recordReads:  func(reads []model.FeederCommandRead) { s.RecordCommandReads(connection.Conn, reads) },
			idleReadTime: time.Now(),
		}
		go tracker.reads.runChecks(connection.GetContext())
	}
	return tracker
}

// SendCommands returns the result of writeMessage, whose message has commands. Those can be empty.
func (t CommandTracker) SendCommands(commands []model.FeederCommandRead, writeMessage func() error) (err error) {
	if t.reads == nil {
		err = writeMessage()
	} else {
		err = t.reads.sendReads(commands, writeMessage)
	}
	if t.undelivered != nil {
		t.undelivered.observeCommands(commands)
	}
	return err
}

// RecordIdleReads follows a report or a poll that has found no change of a command to send.
func (t CommandTracker) RecordIdleReads(ctx context.Context) {
	if t.reads != nil {
		t.reads.recordIdleReads(ctx, t.station)
	}
}

// Close passes on the commands that were delivered last.
func (t CommandTracker) Close() {
	if t.reads != nil {
		t.reads.recordDeliveredReads()
	}
}
