package iec104

import (
	"context"
	"slices"
	"sync"

	"github.com/otfabric/go-iec104/asdu"

	"github.com/mistral-grid/gridpact/internal/backend"
	"github.com/mistral-grid/gridpact/internal/fieldbus"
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
	asdu.DoublePoint
	// endByteCount is the number of bytes that the connection has written up to the end of the command's frame.
	endByteCount uint64
}

// observeMessage must directly follow the write of message.
func (u *undeliveredCommands) observeMessage(message *asdu.ASDU) {
	u.mutex.Lock()
	defer u.mutex.Unlock()
	for _, object := range message.Objects {
		if command, isCommand := object.(asdu.DoublePoint); isCommand && command.Value != asdu.DoubleIntermediate {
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
func (u *undeliveredCommands) runChecks(ctx context.Context, station *fieldbus.Station, warning *inbound.Warning) {
	for timeutil.SleepUnlessDone(ctx, model.SlotDuration) {
		commands := u.listRetransmitted()
		if len(commands) == 0 {
			continue
		}
		list, _ := station.ListFeeders(ctx) // An error means that the controller is stopping, which withdraws all commands.
		if index := slices.IndexFunc(commands, func(command sentCommand) bool { return !command.isInForce(list) }); index >= 0 {
			warning.Log("master", u.socket.ClientName, "object", commands[index].IOA)
			u.socket.ResetConnection()
		}
	}
}

func (c sentCommand) isInForce(list backend.FeederList) bool {
	_, point := splitAddress(c.IOA)
	return slices.ContainsFunc(list.Feeders, func(feeder backend.Feeder) bool {
		return int(feeder.Point) == point && asdu.DoubleState(feeder.Command) == c.Value
	})
}
