package fieldbus

import (
	"context"
	"fmt"
	"time"

	"github.com/mistral-grid/gridpact/internal/backend"
	"github.com/mistral-grid/gridpact/internal/inbound"
	"github.com/mistral-grid/gridpact/internal/protocol/model"
)

// commandOrderKey orders the operator commands of all masters like the writes of one source.
const commandOrderKey = "commands"

// CheckCommand returns an error if the configuration in force forbids an operator's command here.
func (s *Station) CheckCommand(command model.Command) error {
	configuration := s.controller.GetConfiguration()
	if limit := configuration.Cluster.MaxSetpointKilowatts; command.Kilowatts > limit {
		return fmt.Errorf("%w: order=%d kW, expected at most max_setpoint_kw=%d", model.ErrRefused, command.Kilowatts, limit)
	}
	return configuration.Content.CheckCommandSite(configuration.ID)
}

// StartCommand submits the operator's command that write carries, unless it may precede the last one. The result
// is the error of backend.Backend.ExecuteCommand. The controller stops offering the command when ctx ends.
func (s *Station) StartCommand(ctx context.Context, write inbound.Write, command model.Command) (backend.Confirmation, error) {
	status, err := s.controller.GetStatus(ctx)
	if err != nil {
		return nil, err
	}
	command.Source = s.getClient(write.Connection)
	command.Slot = status.Slot - model.Slot(time.Since(write.ReceivedAt)/model.SlotDuration)
	// The guard lets equal proposals run in any order, but a repeated release can end newer holds.
	write.Proposal.SlotCount = s.commandCount.Add(1)
	result := make(chan error, 1)
	return result, s.writeGuard.RunWrite(commandOrderKey, write, func() error {
		go func() {
			_, err := s.controller.ExecuteCommand(ctx, command)
			result <- err
		}()
		return nil
	})
}
