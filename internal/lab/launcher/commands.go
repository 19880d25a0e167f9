package launcher

import (
	"context"
	"strconv"

	"github.com/mistral-grid/gridpact/internal/protocol/model"
)

// sendCommand does not repeat a command that fails. The controller records the request and its success.
func (c *controller) sendCommand(ctx context.Context, command model.Command) {
	if !c.canAnswer() {
		return
	}
	switch site := strconv.Itoa(int(command.Target)); command.Kind {
	case model.CommandRelease:
		_, _ = c.api.ReleaseHolds(ctx)
	case model.CommandReleaseAbsent:
		_, _ = c.api.ReleaseAbsentHolds(ctx)
	case model.CommandOrder:
		_, _ = c.api.OrderSetpoint(ctx, int64(command.Kilowatts), command.SlotCount)
	case model.CommandBlock:
		_, _ = c.api.BlockProposer(ctx, site)
	case model.CommandUnblock:
		_, _ = c.api.UnblockProposer(ctx, site)
	}
}
