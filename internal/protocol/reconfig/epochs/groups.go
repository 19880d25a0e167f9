package epochs

import (
	"errors"
	"fmt"
	"slices"

	"github.com/mistral-grid/gridpact/internal/protocol/model"
	"github.com/mistral-grid/gridpact/internal/protocol/rules/consensus"
	"github.com/mistral-grid/gridpact/internal/protocol/setpoint/shares"
	"github.com/mistral-grid/gridpact/internal/protocol/setpoint/shedding"
)

// Orders belong to a group's ID, so they outlast a change of its name, its parent and its sites.

var errGroupsWithCommittee = errors.New("a change of the committee or max_faults must not also " +
	"remove or rename a group, because it cannot be abandoned if the group is ordered meanwhile")

// checkOrderedGroups returns an error if next, as the successor of current after the state base, would end an order
// of a group, pass it to other customers, or restore its load against the restoration policy.
func checkOrderedGroups(current, next *model.Cluster, base consensus.Predecessor) error {
	state := shedding.DecodeState(base.Slot, base.Value)
	decided := state.GetGroups()
	for _, order := range decided.GetOrders() {
		before, after := current.GetGroup(order.Group), next.GetGroup(order.Group)
		switch {
		case before == nil:
		case after == nil:
			return fmt.Errorf("group %s has an order, so it cannot be removed; run `gridpact release --group %[1]s` first",
				before.Name)
		case after.Name != before.Name && !slices.Equal(after.Sites, before.Sites):
			return fmt.Errorf("group %s has an order, which would pass to %s, because that has its id=%d and other sites; "+
				"change the name and the sites separately, or give a new group another id", before.Name, after.Name, after.ID)
		}
	}
	if output := state.GetOutput(); output.Levels != "" && isRestorationRestricted(current, base) {
		return shares.CheckGroupRestoration(current, next, output)
	}
	return nil
}
