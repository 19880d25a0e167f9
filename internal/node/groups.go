package node

import (
	"context"
	"fmt"
	"slices"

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

// findRaiseInForce returns the slot of the output if command is a permitted raise that would change nothing, and
// else 0. Relays repeat their writes, each of which would otherwise cost an offer and two audit entries.
func (n *Node) findRaiseInForce(ctx context.Context, command *model.Command) model.Slot {
	if command.Kind != model.CommandGroupRaise {
		return 0
	}
	status, err := n.GetStatus(ctx)
	if err != nil || !status.Output.Armed || slices.Contains(status.Shedding.Blocked, status.ID) {
		return 0
	}
	configuration, amount := n.GetConfiguration(), command.Group.Amount
	for id := range command.Group.Groups.ListIDs() {
		if configuration.CheckRaise(id, amount) != nil {
			return 0
		}
		kilowatts := amount.ConvertToKilowatts(configuration.Cluster.SumGroupLoad(configuration.Cluster.GetGroup(id)))
		isCovered := slices.ContainsFunc(status.GroupOrders, func(order model.GroupOrder) bool {
			return order.Group == id && order.HasStarted() && order.EndSlot == 0 && order.Amount.Value >= kilowatts
		})
		if kilowatts > 0 && (!isCovered || !status.Output.Valid || status.Output.Levels.GetKilowatts(id) < kilowatts) {
			return 0
		}
	}
	return status.Output.Slot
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
				changed = append(changed, backend.NewGroupLevel(loggedCluster, id, 0))
			}
		}
		for id, kilowatts := range levels.ListLevels() {
			if logged.GetKilowatts(id) != kilowatts {
				changed = append(changed, backend.NewGroupLevel(cluster, id, kilowatts))
			}
		}
		logged, loggedCluster = levels, cluster
		n.auditLog.RecordLevels(event.At+n.eventTimeCorrection, event.Output.Slot, changed)
	}
}
