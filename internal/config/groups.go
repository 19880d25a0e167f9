package config

import (
	"cmp"
	"fmt"
	"maps"
	"slices"
	"strings"

	"github.com/mistral-grid/gridpact/internal/protocol/model"
)

// groupDocument is one entry of the key groups, which maps names to them. The controllers name their groups.
type groupDocument struct {
	ID           int            `yaml:"id" required:"true"`
	RaiseSites   []model.NodeID `yaml:"raise_sites,flow,omitempty"`
	MaxKilowatts *uint32        `yaml:"max_kw,omitempty"`
}

func newGroupDocuments(cluster *model.Cluster) map[string]groupDocument {
	documents := map[string]groupDocument{}
	for _, group := range cluster.Policy.Groups {
		entry := groupDocument{ID: int(group.ID), RaiseSites: group.RaiseSites}
		if group.MaxRaiseKilowatts > 0 {
			entry.MaxKilowatts = &group.MaxRaiseKilowatts
		}
		documents[group.Name] = entry
	}
	return documents
}

// ListSiteGroups returns the names of the groups of each controller, without those that a nested one implies.
func ListSiteGroups(cluster *model.Cluster) [][]string {
	namesByID := make([][]string, cluster.GetSize())
	for _, group := range cluster.Policy.Groups {
		for _, id := range group.Sites {
			namesByID[id] = append(namesByID[id], group.Name)
		}
	}
	for id, names := range namesByID {
		slices.Sort(names)
		namesByID[id] = slices.DeleteFunc(slices.Clone(names), func(name string) bool {
			return slices.ContainsFunc(names, func(other string) bool { return strings.HasPrefix(other, name+"/") })
		})
	}
	return namesByID
}

// SetGroupSites replaces the groups of cluster by declared. It adds each member to the groups that getNames returns,
// and to those in which they are nested.
func SetGroupSites(cluster *model.Cluster, declared []model.Group, getNames func(model.NodeID) []string) error {
	groups, groupsByName := slices.Clone(declared), map[string]*model.Group{}
	slices.SortStableFunc(groups, func(a, b model.Group) int { return cmp.Compare(a.ID, b.ID) })
	for index := range groups {
		groups[index].Sites, groupsByName[groups[index].Name] = nil, &groups[index]
	}
	for _, id := range cluster.ListMembers() {
		for _, name := range getNames(id) {
			if groupsByName[name] == nil {
				return fmt.Errorf("controllers[%d].groups has %.128q, expected a name under the top-level key groups, "+
					"as in `groups: {%.128[2]q: {id: 1}}`", id, name)
			}
			for group := groupsByName[name]; group != nil; group = groupsByName[group.GetParentName()] {
				if !group.HasSite(id) {
					group.Sites = append(group.Sites, id)
				}
			}
		}
	}
	cluster.Policy.Groups = groups
	return nil
}

func (d *document) setGroups(cluster *model.Cluster) error {
	var declared []model.Group
	for _, name := range slices.Sorted(maps.Keys(d.Groups)) {
		entry := d.Groups[name]
		if err := model.ValidateGroupName(name); err != nil {
			return err
		}
		if entry.ID < 1 || entry.ID > model.MaxGroupID {
			return fmt.Errorf("groups.%s: id=%d, expected 1 to %d", name, entry.ID, model.MaxGroupID)
		}
		if entry.MaxKilowatts != nil && *entry.MaxKilowatts == 0 {
			return fmt.Errorf("groups.%s: max_kw=0, expected more; a group without raise_sites permits no raise", name)
		}
		declared = append(declared, model.Group{
			ID: model.GroupID(entry.ID), Name: name, MaxRaiseKilowatts: getValueOr(entry.MaxKilowatts, 0),
			RaiseSites: slices.Compact(slices.Sorted(slices.Values(entry.RaiseSites))),
		})
	}
	return SetGroupSites(cluster, declared, func(id model.NodeID) []string { return d.Controllers[id].Groups })
}

// checkGroupIDs refuses an edit that gives a group another ID. Orders and the points of field protocols refer to IDs.
func checkGroupIDs(current, edited *model.Cluster) error {
	for _, group := range edited.Policy.Groups {
		if previous := current.FindGroup(group.Name); previous != nil && previous.ID != group.ID {
			return fmt.Errorf("groups.%s: id=%d, expected %d: a group keeps its id", group.Name, group.ID, previous.ID)
		}
	}
	return nil
}
