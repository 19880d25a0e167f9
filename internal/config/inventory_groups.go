package config

import (
	"fmt"
	"slices"
	"strings"

	"golang.org/x/text/unicode/norm"

	"github.com/mistral-grid/gridpact/internal/protocol/model"
)

// parseGroupCell returns the names in a cell of the column groups. It ignores spaces around ";" and "/".
func parseGroupCell(cell string) (names []string, err error) {
	for name := range strings.SplitSeq(norm.NFC.String(cell), ";") {
		parts := strings.Split(name, "/")
		for index, part := range parts {
			parts[index] = strings.Join(strings.Fields(part), " ")
		}
		name = strings.Join(parts, "/")
		if name == "" {
			continue
		}
		if err := model.ValidateGroupName(name); err != nil {
			return nil, err
		}
		names = append(names, name)
	}
	return names, nil
}

// groupDeclarations collects the groups that a table names.
type groupDeclarations struct {
	// current is the cluster in force, whose groups keep their IDs and their settings.
	current *model.Cluster
	// declared has only the Policy.Groups, in the order of their first use.
	declared model.Cluster
	// usedIDs includes those of current, so that no new group inherits the orders or the relays of a removed one.
	usedIDs model.GroupSet
}

func newGroupDeclarations(current *model.Cluster) *groupDeclarations {
	declarations := &groupDeclarations{current: current}
	for _, group := range current.Policy.Groups {
		declarations.usedIDs.Add(group.ID)
	}
	return declarations
}

// declareGroup adds the group name and its ancestors. It returns the first spelling of name, which can differ in case.
func (d *groupDeclarations) declareGroup(name string) (spelling string, err error) {
	if known := d.declared.FindGroup(name); known != nil {
		return known.Name, nil
	}
	group := model.Group{Name: name}
	if previous := d.current.FindGroup(name); previous != nil {
		group = *previous
	}
	if parent := group.GetParentName(); parent != "" {
		parentSpelling, err := d.declareGroup(parent)
		if err != nil {
			return "", err
		}
		group.Name = parentSpelling + group.Name[len(parent):]
	}
	for id := model.GroupID(1); group.ID == 0; id++ {
		if id > model.MaxGroupID {
			return "", fmt.Errorf("group=%q is one too many, expected at most %d groups, with the parents of nested ones "+
				"and with those in force", name, model.MaxGroupID)
		}
		if !d.usedIDs.Contains(id) {
			group.ID = id
		}
	}
	d.usedIDs.Add(group.ID)
	d.declared.Policy.Groups = append(d.declared.Policy.Groups, group)
	return group.Name, nil
}

// setGroups applies the column groups to cluster. If that is absent or empty, the sites keep their groups in current.
func (i *inventory) setGroups(cluster, current *model.Cluster) error {
	declarations, namesByID := newGroupDeclarations(current), make([][]string, len(i.rows))
	for id, row := range i.rows {
		for _, name := range row.groups {
			spelling, err := declarations.declareGroup(name)
			if err != nil {
				return fmt.Errorf("line %d: %w", row.line, err)
			}
			namesByID[id] = append(namesByID[id], spelling)
		}
	}
	declared := declarations.declared.Policy.Groups
	if len(declared) == 0 {
		declared = slices.Clone(current.Policy.Groups)
		copy(namesByID, ListSiteGroups(current))
	}
	for index, group := range declared {
		declared[index].RaiseSites = nil
		for _, id := range group.RaiseSites {
			if cluster.IsMember(id) {
				declared[index].RaiseSites = append(declared[index].RaiseSites, id)
			}
		}
	}
	return SetGroupSites(cluster, declared, func(id model.NodeID) []string { return namesByID[id] })
}
