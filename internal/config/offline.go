package config

import (
	"errors"
	"fmt"
	"reflect"
	"slices"

	"github.com/mistral-grid/gridpact/internal/protocol/model"
	"github.com/mistral-grid/gridpact/internal/protocol/network/overlay"
	"github.com/mistral-grid/gridpact/internal/protocol/setpoint/shares"
)

// BuildOfflineSuccessor returns the epoch that follows stored without a decision, and its changes. Nobody
// hands over votes, leases or replicas then, so it keeps the members, the committee and the replica groups.
func BuildOfflineSuccessor(stored *model.Configuration, edited *Config, earlierPolicies ...model.Policy) (successor model.Configuration, changes []Change, err error) {
	current, err := Decode(stored)
	if err != nil {
		return successor, nil, err
	}
	next, err := BuildSuccessor(current, edited)
	if err != nil {
		return successor, nil, err
	}
	before, after := &current.Cluster, &next.Cluster
	// Load can still wait for a release after its policy has been removed.
	mayAwaitRelease := slices.ContainsFunc(earlierPolicies, func(policy model.Policy) bool { return policy.RestoresOnlyOnRelease })
	switch changes = Diff(current, next); {
	case max(edited.Epoch, 1) != stored.Epoch:
		err = fmt.Errorf("epoch=%d, expected the stored epoch %d: edit the output of `gridpact config show --data-dir`", max(edited.Epoch, 1), stored.Epoch)
	case len(changes) == 0:
		err = fmt.Errorf("it equals the stored epoch %d", stored.Epoch)
	case !slices.Equal(before.ListMembers(), after.ListMembers()) || before.GetSize() != after.GetSize() || !slices.Equal(before.Committee, after.Committee) ||
		before.MaxFaults != after.MaxFaults || current.ProtocolVersion != next.ProtocolVersion:
		err = errors.New("only `gridpact config apply` can change the members, committee, substitutes, " +
			"max_faults or protocol_version")
	case !current.HasSameFeeders(next):
		err = errors.New("only `gridpact config apply` can change the feeder table, because breakers can be open; keep feeders as it is")
	case !reflect.DeepEqual(before.Policy.Groups, after.Policy.Groups):
		err = errors.New("only `gridpact config apply` can change the groups, because they can have orders; keep groups as it is")
	case (shares.HasRestorationPolicy(before) || mayAwaitRelease) && after.Policy.IsOrderAdditive && !before.Policy.IsOrderAdditive:
		err = errors.New("under or after a restoration policy, an offline change must not set order_mode: add, " +
			"because that can restore load when a standing order ends; use `gridpact config apply`")
	case (shares.HasRestorationPolicy(before) || mayAwaitRelease) && shares.MayRestoreLoad(before, after):
		err = errors.New("under or after a restoration policy, only `gridpact config apply` can lower a share or enter shadow mode, " +
			"because that restores any load that is shed; keep sheddable_kw and shadow as they are")
	default:
		err = overlay.CheckCapacityChange(before, after)
	}
	return model.Configuration{
		Epoch: stored.Epoch + 1, ConfigurationContent: Encode(next), Origin: after.Committee[0],
		Term: stored.Term, TermFirstSlot: stored.GetTermFirstSlot(), Predecessor: stored.Hash,
	}, changes, err
}
