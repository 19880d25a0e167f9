package fieldbus

import (
	"context"
	"errors"
	"fmt"

	"github.com/mistral-grid/gridpact/internal/backend"
	"github.com/mistral-grid/gridpact/internal/inbound"
	"github.com/mistral-grid/gridpact/internal/protocol/model"
)

// getLevelKilowatts returns the level that equipment sees.
func (s State) getLevelKilowatts(id model.GroupID) uint32 {
	if s.IsShadow {
		return 0
	}
	return s.Levels.GetKilowatts(id)
}

func getRaiseOrderKey(master *inbound.Conn) string { return "raises of " + master.ClientName }

// checkRaise returns an error if the settings or the configuration in force forbid master the raise.
func (s *Station) checkRaise(master *inbound.Conn, raise Operation) error {
	if !s.Operators.ContainsClient(master.ClientName) &&
		!s.controller.GetSourceMap().MayHaveSource(s.getClient(master)) {
		return fmt.Errorf("%w: only a source or an operator may raise a group; to permit it, add %s to --%v-source",
			ErrDenied, master.ClientName, s.protocol)
	}
	err := s.controller.GetConfiguration().CheckRaise(model.GroupID(raise.Index), model.Amount{Value: raise.Kilowatts})
	switch {
	case errors.Is(err, model.ErrNotPermitted):
		return fmt.Errorf("%w: %w", ErrDenied, err)
	case errors.Is(err, model.ErrInvalidAmount):
		return fmt.Errorf("%w: %w", ErrOutOfRange, err)
	default:
		return err
	}
}

// startRaise dates the raise by its arrival, like a proposal. The opening of the connection, which dates an operator's
// command, would make every raise of a relay that stays connected older than the group's last release.
func (s *Station) startRaise(ctx context.Context, write inbound.Write, raise Operation) (backend.Confirmation, error) {
	if err := s.checkRaise(write.Connection, raise); err != nil {
		return nil, err
	}
	status, err := s.controller.GetStatus(ctx)
	if err != nil {
		return nil, err
	}
	command := model.Command{
		Kind: model.CommandGroupRaise, Source: s.getClient(write.Connection),
		Slot: inbound.ConvertToSlot(write.ReceivedAt, status.Slot),
		Group: model.GroupRequest{Groups: model.NewGroupSet(model.GroupID(raise.Index)),
			Amount: model.Amount{Value: raise.Kilowatts}},
	}
	result := make(chan error, 1)
	return result, s.runOrdered(getRaiseOrderKey(write.Connection), write, func() error {
		go func() {
			// A relay that disconnects after its response timeout still needs the load to be shed.
			_, err := s.controller.ExecuteCommand(s.Listener.ctx, command)
			if errors.Is(err, model.ErrCommandSuperseded) {
				// A repetition is newer than the concurrent release.
				err = fmt.Errorf("%w: %w", model.ErrUndeliverable, err)
			}
			result <- err
		}()
		return nil
	})
}
