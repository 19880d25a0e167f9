package model

import (
	"cmp"
	"errors"
	"fmt"
	"slices"
	"strings"
	"unicode"
	"unicode/utf8"
)

// Limits of load groups.
const (
	MaxGroupID        = 250
	MaxGroupNameBytes = 128
	// MaxGroupKilowatts bounds the load and the level of a group, so that a varint of either has at most 4 bytes.
	MaxGroupKilowatts = 1<<28 - 1
)

// GridGroupName stands for the grid-wide output. No Group has it.
const GridGroupName = "grid"

// GroupID identifies a load group, from 1 to MaxGroupID. It outlasts a change of the name.
type GroupID uint8

// Group is a named set of sites that has its own level.
type Group struct {
	ID GroupID
	// Name is a path: North/Pocket is nested in North.
	Name string
	// Sites is ascending, and includes the sites of the nested groups.
	Sites []NodeID `json:",omitempty"`
	// RaiseSites holds the ascending sites whose equipment may give CommandGroupRaise.
	RaiseSites []NodeID `json:",omitempty"`
	// MaxRaiseKilowatts is the highest level of a raise, or 0 if only the group's load limits it.
	MaxRaiseKilowatts uint32 `json:",omitempty"`
}

// HasSite reports whether site belongs to g, or to a group nested in g.
func (g *Group) HasSite(site NodeID) bool {
	_, isFound := slices.BinarySearch(g.Sites, site)
	return isFound
}

// GetParentName returns "" for a group that is not nested.
func (g *Group) GetParentName() string { return g.Name[:max(0, strings.LastIndexByte(g.Name, '/'))] }

// IsNestedIn reports whether outer is the parent of g, or an ancestor of that.
func (g *Group) IsNestedIn(outer *Group) bool {
	return len(g.Name) > len(outer.Name) && g.Name[len(outer.Name)] == '/' && strings.HasPrefix(g.Name, outer.Name)
}

// GetGroup returns nil for an unknown id.
func (c *Cluster) GetGroup(id GroupID) *Group {
	groups := c.Policy.Groups
	index, isFound := slices.BinarySearchFunc(groups, id, func(g Group, id GroupID) int { return cmp.Compare(g.ID, id) })
	if !isFound {
		return nil
	}
	return &groups[index]
}

// FindGroup returns the group whose name equals name apart from case, or nil.
func (c *Cluster) FindGroup(name string) *Group {
	index := slices.IndexFunc(c.Policy.Groups, func(g Group) bool { return strings.EqualFold(g.Name, name) })
	if index < 0 {
		return nil
	}
	return &c.Policy.Groups[index]
}

// ResolveGroups returns the set of the named groups.
// The error for an unknown name wraps ErrRefused and ErrUnknownGroup.
func (c *Cluster) ResolveGroups(names ...string) (set GroupSet, err error) {
	for _, name := range names {
		group := c.FindGroup(name)
		if group == nil {
			return GroupSet{}, fmt.Errorf("%w: %w: group=%.128q, expected %s",
				ErrRefused, ErrUnknownGroup, name, c.describeGroupNames())
		}
		set.Add(group.ID)
	}
	return set, nil
}

func (c *Cluster) describeGroupNames() string {
	const maxListedNames = 8
	groups := c.Policy.Groups
	if len(groups) == 0 {
		return "none, because the cluster file declares no groups"
	}
	var names []string
	for _, group := range groups[:min(len(groups), maxListedNames)] {
		names = append(names, group.Name)
	}
	if len(groups) > maxListedNames {
		names = append(names, fmt.Sprintf("and %d more", len(groups)-maxListedNames))
	}
	return "one of " + strings.Join(names, ", ")
}

// SumGroupLoad returns the sheddable load of the sites of group, in kW.
func (c *Cluster) SumGroupLoad(group *Group) uint32 {
	var sum uint64
	for _, site := range group.Sites {
		sum += uint64(c.Policy.SheddableKilowatts[site])
	}
	return uint32(min(sum, MaxKilowatts))
}

// KeepsGroupsIn reports whether next has each group of c, under the same ID and name.
func (c *Cluster) KeepsGroupsIn(next *Cluster) bool {
	return !slices.ContainsFunc(c.Policy.Groups, func(group Group) bool {
		kept := next.GetGroup(group.ID)
		return kept == nil || kept.Name != group.Name
	})
}

// ValidateGroupName returns an error unless name can be the Name of a Group.
func ValidateGroupName(name string) error {
	if len(name) > MaxGroupNameBytes || !utf8.ValidString(name) || strings.ContainsFunc(name, unicode.IsControl) {
		return fmt.Errorf("group=%.64q, expected at most %d bytes of UTF-8 text without control characters",
			name, MaxGroupNameBytes)
	}
	if strings.ContainsAny(name, ",;") {
		return fmt.Errorf(`group=%q, expected a name without "," and ";": a table separates groups by ";"`, name)
	}
	for part := range strings.SplitSeq(name, "/") {
		if strings.Trim(part, ".") == "" || part != strings.TrimSpace(part) || part[0] == '-' {
			return fmt.Errorf(`group=%q, expected names joined by "/", of which none is empty, has only dots, `+
				`begins with "-", or has a leading or trailing space`, name)
		}
	}
	if strings.EqualFold(name, GridGroupName) {
		return fmt.Errorf("group=%q, expected another name, because that stands for the whole cluster", name)
	}
	return nil
}

func (c *Cluster) validateGroups() error {
	groups := c.Policy.Groups
	if len(groups) > 0 && len(c.Policy.Feeders) > 0 {
		return errors.New("groups and feeders are both set, expected groups of sites only in a cluster that sheds by shares")
	}
	if len(groups) > 0 && len(c.Policy.SheddableKilowatts) != c.GetSize() {
		return errors.New("groups needs sheddable_kw, in proportion to which the sites of a group share its level")
	}
	for index := range groups {
		group := &groups[index]
		if err := ValidateGroupName(group.Name); err != nil {
			return err
		}
		if index > 0 && group.ID <= groups[index-1].ID {
			return fmt.Errorf("groups.%s: id=%d, expected more than %d, the id of %s",
				group.Name, group.ID, groups[index-1].ID, groups[index-1].Name)
		}
		if err := c.validateGroup(group); err != nil {
			return fmt.Errorf("groups.%s: %w", group.Name, err)
		}
	}
	return nil
}

func (c *Cluster) validateGroup(group *Group) error {
	if err := cmp.Or(
		checkRange("id", int(group.ID), 1, MaxGroupID),
		checkRange("max_kw", group.MaxRaiseKilowatts, 0, MaxGroupKilowatts),
		c.checkAscendingMembers("sites", group.Sites),
		c.checkAscendingMembers("raise_sites", group.RaiseSites),
	); err != nil {
		return err
	}
	if first := c.FindGroup(group.Name); first != group {
		return fmt.Errorf("the name differs from %s only in case", first.Name)
	}
	if name := group.GetParentName(); name != "" {
		parent := c.FindGroup(name)
		if parent == nil || parent.Name != name {
			return fmt.Errorf("expected a group with the name %q, in which this one is nested", name)
		}
		if slices.ContainsFunc(group.Sites, func(site NodeID) bool { return !parent.HasSite(site) }) {
			return fmt.Errorf("expected only sites of its parent, %s", name)
		}
	}
	return checkRange("sum of sheddable_kw", c.SumGroupLoad(group), 0, MaxGroupKilowatts)
}

func (c *Cluster) checkAscendingMembers(key string, ids []NodeID) error {
	for index, id := range ids {
		if !c.IsMember(id) || index > 0 && id <= ids[index-1] {
			return fmt.Errorf("%s has id=%d, expected only ids of members, each once", key, id)
		}
	}
	return nil
}
