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
	return s.startOrdered(write, func() error {
		_, err := s.controller.ExecuteCommand(ctx, command)
		return err
	})
}

// startOrdered calls execute on a goroutine, unless write may precede the last command of any operator.
func (s *Station) startOrdered(write inbound.Write, execute func() error) (backend.Confirmation, error) {
	result := make(chan error, 1)
	return result, s.runOrdered(commandOrderKey, write, func() error {
		go func() { result <- execute() }()
		return nil
	})
}

// runOrdered is inbound.WriteGuard.RunWrite for a write that is no proposal.
func (s *Station) runOrdered(orderKey string, write inbound.Write, applyWrite func() error) error {
	// The guard lets equal proposals run in any order, but a repeated release can end newer holds.
	write.Proposal.SlotCount = s.commandCount.Add(1)
	return s.writeGuard.RunWrite(orderKey, write, applyWrite)
}
