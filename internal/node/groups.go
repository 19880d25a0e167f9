package node

import (
	"context"
	"fmt"

	"github.com/mistral-grid/gridpact/client"
	"github.com/mistral-grid/gridpact/internal/backend"
	"github.com/mistral-grid/gridpact/internal/protocol/model"
)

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

// newLevelAuditor returns an observer of the events. It logs each change of a level that the controller shows, because
// the start and the end of a scheduled order have no request, and a decision does not name the commands for groups.
func (n *Node) newLevelAuditor() func(*model.Event) {
	var logged model.GroupLevels
	loggedCluster := &n.GetConfiguration().Cluster
	return func(event *model.Event) {
		if event.Kind != model.EventOutputChanged || event.Output.Slot == 0 || event.Output.Levels == logged {
			return
		}
		levels, cluster := event.Output.Levels, &n.GetConfiguration().GetOutputConfiguration(event.Output).Cluster
		var changed []client.GroupLevel
		for id := range logged.ListLevels() {
			if levels.GetKilowatts(id) == 0 {
				changed = append(changed, client.GroupLevel{Name: backend.GetGroupName(loggedCluster, id)})
			}
		}
		for id, kilowatts := range levels.ListLevels() {
			if logged.GetKilowatts(id) != kilowatts {
				changed = append(changed, client.GroupLevel{Name: backend.GetGroupName(cluster, id), Kilowatts: int64(kilowatts)})
			}
		}
		logged, loggedCluster = levels, cluster
		n.auditLog.RecordLevels(event.At+n.eventTimeCorrection, event.Output.Slot, changed)
	}
}
