package fieldbus

import (
	"context"
	"slices"
	"sync"

	"github.com/mistral-grid/gridpact/internal/backend"
	"github.com/mistral-grid/gridpact/internal/inbound"
	"github.com/mistral-grid/gridpact/internal/protocol/model"
	"github.com/mistral-grid/gridpact/internal/timeutil"
)

// undeliveredCommands holds the feeders' commands that are in the send queue of one connection. After a network
// failure TCP would deliver them however old they are, and only a reset removes them. It is safe for concurrent use.
type undeliveredCommands struct {
	socket   *inbound.Conn
	mutex    sync.Mutex
	commands []sentCommand
}

type sentCommand struct {
	model.FeederCommandRead
	// endByteCount is the number of bytes that the connection has written up to the end of the command's frame.
	endByteCount uint64
}

// observeCommands must directly follow the write of commands.
func (u *undeliveredCommands) observeCommands(commands []model.FeederCommandRead) {
	u.mutex.Lock()
	defer u.mutex.Unlock()
	for _, command := range commands {
		if command.Command != model.FeederCommandNone {
			u.commands = append(u.commands, sentCommand{command, u.socket.GetWrittenByteCount()})
		}
	}
}

// listRetransmitted returns the commands that the master's host lacks, if TCP is retransmitting.
func (u *undeliveredCommands) listRetransmitted() []sentCommand {
	u.mutex.Lock()
	defer u.mutex.Unlock()
	if len(u.commands) == 0 {
		return nil
	}
	acknowledgedCount, _ := u.socket.GetSendProgress()
	u.commands = slices.DeleteFunc(u.commands, func(command sentCommand) bool { return command.endByteCount <= acknowledgedCount })
	if !u.socket.IsRetransmitting() {
		return nil
	}
	return slices.Clone(u.commands)
}

// runChecks resets the connection once TCP retransmits a command that is no longer in force. It returns when ctx ends.
func (u *undeliveredCommands) runChecks(ctx context.Context, station *Station) {
	for timeutil.SleepUnlessDone(ctx, model.SlotDuration) {
		commands := u.listRetransmitted()
		if len(commands) == 0 {
			continue
		}
		list, _ := station.ListFeeders(ctx) // An error means that the controller is stopping, which withdraws all commands.
		if index := slices.IndexFunc(commands, func(command sentCommand) bool { return !command.isInForce(list) }); index >= 0 {
			station.resetWarning.Log("master", u.socket.ClientName, "point", commands[index].Point)
			u.socket.ResetConnection()
		}
	}
}

func (c sentCommand) isInForce(list backend.FeederList) bool {
	return slices.ContainsFunc(list.Feeders, func(feeder backend.Feeder) bool {
		return feeder.Point == c.Point && feeder.Command == c.Command
	})
}
