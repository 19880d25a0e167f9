package node

import (
	"context"
	"fmt"

	"github.com/mistral-grid/gridpact/internal/backend"
	"github.com/mistral-grid/gridpact/internal/protocol/model"
)

// ListGroups returns the status of each load group, ascending by ID, and the output to which the levels belong.
// The levels are unknown while the Slot of that is 0.
func (n *Node) ListGroups(context.Context) (groups []model.GroupStatus, output backend.Output, err error) {
	err = n.callEngine(func(now model.Instant) {
		n.engine.ObserveClock(now, &n.output)
		configuration := n.GetConfiguration()
		output = configuration.NewOutput(n.engine.GetOutput(now), now.Wall)
		groups = n.engine.ListGroups(&configuration.GetOutputConfiguration(output.Actuation).Cluster, &output.Actuation)
	})
	return groups, output, err
}

// shedsGroupsNow reports whether command asks for load of a group before the controller can be armed again.
func (n *Node) shedsGroupsNow(command *model.Command) bool {
	switch command.Kind {
	case model.CommandGroupOrder:
		return command.Group.StartSlot <= model.GetSlot(n.readClock().Wall)+1
	case model.CommandGroupRaise:
		return command.Group.Amount != model.Amount{}
	default:
		return false
	}
}

// waitForLevels waits until the controller shows the levels of slot, which has decided a command for groups.
// Unless shedsNow, it returns nil in any case, and does not wait while the controller is disarmed.
func (n *Node) waitForLevels(ctx context.Context, slot model.Slot, shedsNow bool) error {
	isShown := false
	n.waitForEffect(ctx, func(now model.Instant) bool {
		isShown = n.engine.ShowsLevelsOf(slot)
		return isShown || !shedsNow && !n.engine.GetOutput(now).Armed
	})
	if shedsNow && !isShown {
		return fmt.Errorf("%w: slot %d takes effect when the cluster is armed again, "+
			"unless the order ends or is released first",
			backend.ErrOrderNotApplied, slot)
	}
	return nil
}
