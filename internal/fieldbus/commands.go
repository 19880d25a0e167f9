package fieldbus

import (
	"cmp"
	"context"

	"github.com/mistral-grid/gridpact/internal/backend"
	"github.com/mistral-grid/gridpact/internal/inbound"
	"github.com/mistral-grid/gridpact/internal/protocol/model"
)

// commandOrderKey orders the operator commands of all masters like the writes of one source.
const commandOrderKey = "commands"

// startCommand submits the operator's command that write carries, unless it may precede the last one. The result
// is the error of backend.Backend.ExecuteCommand. The controller stops offering the command when ctx ends.
func (s *Station) startCommand(ctx context.Context, write inbound.Write, command model.Command) (backend.Confirmation, error) {
	status, err := s.controller.GetStatus(ctx)
	if err := cmp.Or(s.checkCommand(write.Connection, command), err); err != nil {
		return nil, err
	}
	command.Source = s.getClient(write.Connection)
	// ReceivedAt is only an upper bound: it follows any delay in the network, and can be that of a later frame.
	command.Slot = inbound.ConvertToSlot(write.ReceivedAt, status.Slot)
	command.SentAfterSlot = inbound.ConvertToSlot(write.GetEarliestSendTime(), status.Slot)
	result := make(chan error, 1)
	return result, s.runOrdered(commandOrderKey, write, func() error {
		go func() {
			_, err := s.controller.ExecuteCommand(ctx, command)
			result <- err
		}()
		return nil
	})
}

// runOrdered is inbound.WriteGuard.RunWrite for a write that is no proposal.
func (s *Station) runOrdered(orderKey string, write inbound.Write, applyWrite func() error) error {
	// The guard lets equal proposals run in any order, but a repeated release can end newer holds.
	write.Proposal.SlotCount = s.commandCount.Add(1)
	// The clocks of two masters can differ by twice inbound.MaxTimeTagSkew.
	write.ClockName = write.Connection.ClientName
	return s.writeGuard.RunWrite(orderKey, write, applyWrite)
}
