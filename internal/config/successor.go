package config

import (
	"cmp"
	"errors"
	"fmt"
	"reflect"
	"slices"
	"strings"

	"github.com/mistral-grid/gridpact/internal/protocol/model"
	"github.com/mistral-grid/gridpact/internal/protocol/rules/membership"
)

// BuildSuccessor completes edited as the configuration that follows current: each controller that it
// omits is removed, and a committee that it leaves open keeps as many acceptors as possible.
// Vacancies go to the members in absent last. The substitutes of current stay, whichever edited states.
func BuildSuccessor(current, edited *Config, absent ...model.NodeID) (*Config, error) {
	if edited.ClusterID != current.ClusterID {
		return nil, fmt.Errorf("cluster_id=%q, expected %q: the file belongs to another cluster", edited.ClusterID, current.ClusterID)
	}
	if err := cmp.Or(checkIDs(current, edited), checkGroupIDs(&current.Cluster, &edited.Cluster)); err != nil {
		return nil, err
	}
	next := *edited
	next.Epoch, next.InitialControllerCount, next.OpenCommittee = current.Epoch, 0, nil
	next.Cluster.DropSubstitutions()
	next.copyRemoved(current)
	next.inheritFeeders(current)
	if err := next.inheritPublicKeys(current); err != nil {
		return nil, err
	}
	if open := edited.OpenCommittee; open != nil {
		if !open.isUnedited(&current.Cluster, &next.Cluster) {
			return nil, errors.New(open.Problem + "; delete the key to keep as many acceptors as possible")
		}
		next.Cluster.Committee = nil
	}
	next.inheritCells(current)
	if err := next.Validate(); err != nil {
		return nil, err
	}
	membership.UpdateCommittee(&current.Cluster, &next.Cluster, absent...)
	return next.Normalize(), nil
}

// checkIDs refuses an edit that gives a site another ID. Data directories, holds and the history all refer to IDs.
func checkIDs(current, edited *Config) error {
	idsByName := map[string]model.NodeID{}
	for _, id := range current.Cluster.ListMembers() {
		idsByName[strings.ToLower(current.Controllers[id].Name)] = id
	}
	nextID := len(current.Controllers)
	for _, id := range edited.Cluster.ListMembers() {
		name, isNew := edited.Controllers[id].Name, int(id) >= len(current.Controllers)
		previousID, isKnown := idsByName[strings.ToLower(name)]
		switch {
		case !isNew && !current.Cluster.IsMember(id):
			return fmt.Errorf("controller %q has id=%d, which was removed and is never reused: delete its entry, or add it with id %d", name, id, len(current.Controllers))
		case isKnown && previousID != id && (!isNew || edited.Cluster.IsMember(previousID)):
			return fmt.Errorf("controller %q has id=%d, expected %d: a site keeps its id, so do not renumber the entries", name, id, previousID)
		case isNew && int(id) != nextID:
			return fmt.Errorf("new controller %q has id=%d, expected the next unused id, %d", name, id, nextID)
		case isNew:
			nextID++
		}
	}
	if lastID := len(edited.Controllers) - 1; lastID >= nextID {
		return fmt.Errorf("a removed entry has id=%d, expected an id that the cluster has used, at most %d: delete the entry", lastID, len(current.Controllers)-1)
	}
	return nil
}

// copyRemoved gives each ID of current that is no member of c its last entry. The history needs the name, and the site must be told at its address.
func (c *Config) copyRemoved(current *Config) {
	cluster, policy, size := &c.Cluster, &c.Cluster.Policy, max(len(c.Controllers), len(current.Controllers))
	c.Controllers = extendList(c.Controllers, size, Controller{})
	var removed []model.NodeID
	for id := range model.NodeID(size) {
		if cluster.IsMember(id) {
			continue
		}
		if removed = append(removed, id); int(id) < len(current.Controllers) {
			c.Controllers[id] = current.Controllers[id]
		}
	}
	cluster.Removed, cluster.Links = removed, extendList(cluster.Links, size, cluster.Link)
	policy.SheddableKilowatts, policy.ProposalCaps = extendList(policy.SheddableKilowatts, size, 0), extendList(policy.ProposalCaps, size, model.NoProposalCap)
	policy.SiteSources = extendList(policy.SiteSources, size, 0)
	_, cluster.Zones = indexZones(c.Controllers)
}

// extendList returns a copy of list that is padded to size. An empty list stays empty.
func extendList[Element any](list []Element, size int, padding Element) []Element {
	if len(list) == 0 {
		return nil
	}
	return slices.Concat(list, slices.Repeat([]Element{padding}, size-len(list)))
}

// OpenCommittee describes a file that does not determine the committee, as after an edit of max_faults or the removal of an acceptor's entry.
type OpenCommittee struct {
	// StatedMembers holds the acceptors that the file lists, without removed ones.
	StatedMembers []model.NodeID
	// Problem says why a new cluster cannot start from the file. It is empty for a format without a committee.
	Problem string
}

// extractOpenCommittee empties a committee that has the wrong size, a removed controller or an edge site, and describes it. It returns nil for any other.
func extractOpenCommittee(cluster *model.Cluster) *OpenCommittee {
	stated, expectedSize := cluster.Committee, model.GetCommitteeSize(cluster.CountMembers(), cluster.MaxFaults)
	open := &OpenCommittee{StatedMembers: slices.DeleteFunc(slices.Clone(stated), func(id model.NodeID) bool { return !cluster.IsCoreSite(id) })}
	if len(stated) == expectedSize && len(open.StatedMembers) == expectedSize {
		return nil
	}
	if err := cluster.Validate(); err != nil {
		open.Problem = err.Error()
	}
	cluster.Committee = nil
	return open
}

// isUnedited reports whether the stated acceptors can stem from an earlier size of the committee of current, and so ask for no particular replacement.
func (o *OpenCommittee) isUnedited(current, next *model.Cluster) bool {
	isTooLarge := len(o.StatedMembers) > model.GetCommitteeSize(next.CountMembers(), next.MaxFaults)
	declared := current.GetDeclaredCommittee()
	return len(subtractIDs(o.StatedMembers, declared)) == 0 ||
		isTooLarge && !slices.ContainsFunc(subtractIDs(declared, o.StatedMembers), next.IsCoreSite)
}

// IsJoining reports whether the file shows that controller id joins an existing cluster, so that an empty disk is no evidence of a first start.
func (c *Config) IsJoining(id model.NodeID) bool {
	return c.Epoch != 0 || len(c.Cluster.Removed) > 0 || c.GetCommitteeProblem() != "" || int(id) >= cmp.Or(c.InitialControllerCount, len(c.Controllers))
}

// GetCommitteeProblem returns OpenCommittee.Problem, or "".
func (c *Config) GetCommitteeProblem() string {
	return getValueOr(c.OpenCommittee, OpenCommittee{}).Problem
}

// MatchesEpoch reports whether the cluster file c describes the configuration of an epoch.
func (c *Config) MatchesEpoch(epoch *Config) bool {
	// Diff takes a millisecond per 1,000 controllers, and an unchanged file needs none.
	if slices.Equal(c.Controllers, epoch.Controllers) && c.HasSameFeeders(epoch) && reflect.DeepEqual(c.copyParameters(), epoch.copyParameters()) {
		return true
	}
	c = new(*c)
	c.setFeeders(c.resolveFeederIDs(epoch))
	members := c.Cluster.ListMembers()
	return slices.Equal(members, epoch.Cluster.ListMembers()) &&
		!slices.ContainsFunc(members, func(id model.NodeID) bool { return c.Controllers[id] != epoch.Controllers[id] }) &&
		c.hasSameMemberFeeders(epoch) &&
		!slices.ContainsFunc(DiffEdits(epoch, c), func(change Change) bool {
			isOpen := change.Key == CommitteeKey && c.OpenCommittee != nil || change.Key == HubsKey && c.openCells != nil
			return !isOpen
		})
}

// copyParameters returns c without its controllers and feeders, and without the fields that Diff ignores.
func (c *Config) copyParameters() Config {
	copied := *c.copyWithoutFeeders()
	copied.Cluster.DropSubstitutions()
	copied.Controllers, copied.Epoch, copied.InitialControllerCount, copied.KeyFile, copied.API = nil, 0, 0, "", API{}
	return copied
}
