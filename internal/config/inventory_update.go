package config

import (
	"cmp"
	"fmt"
	"net/netip"
	"slices"
	"strings"

	"github.com/mistral-grid/gridpact/internal/protocol/model"
	"github.com/mistral-grid/gridpact/internal/protocol/rules/hubs"
)

// LoadUpdatedInventory reads the inventory of a cluster whose configuration is current, for BuildSuccessor. A site keeps
// its ID by name, and its port, link, load and cap where the inventory states none. All other parameters are those of current.
func LoadUpdatedInventory(path string, current *Config, options InventoryOptions) (edited *Config, warnings []string, err error) {
	options.Link = current.Cluster.Link
	options.DefaultPort = cmp.Or(options.DefaultPort, int(current.Controllers[current.Cluster.ListMembers()[0]].Address.Port()))
	source := &inventory{InventoryOptions: options, knownEdges: map[string]bool{}}
	for _, cell := range current.Cluster.Cells {
		for _, id := range cell.Edges {
			source.knownEdges[foldLabel(current.Controllers[id].Name)] = true
		}
	}
	if err := source.readRows(path); err != nil {
		return nil, nil, err
	}
	if edited, err = source.buildUpdate(current); err != nil {
		return nil, nil, fmt.Errorf("%s: %w", path, err)
	}
	return edited, source.warnings, nil
}

func (i *inventory) buildUpdate(current *Config) (*Config, error) {
	zoneNames, _ := indexZones(current.Controllers)
	i.mergeZones(zoneNames)
	classes, err := i.listLinkClasses(current.LinkClasses)
	if err := cmp.Or(err, i.validateRows(classes), i.sortByName(current)); err != nil {
		return nil, err
	}
	i.inheritValues(current)
	edited := *current
	cluster := &edited.Cluster
	edited.Epoch, edited.Controllers, edited.LinkClasses = 0, i.listControllers(), classes
	cluster.Links, cluster.Committee, cluster.Substitutions, cluster.Removed = nil, nil, nil, nil
	_, cluster.Zones = indexZones(edited.Controllers)
	for id, row := range i.rows {
		if row.isRemoved {
			cluster.Removed = append(cluster.Removed, model.NodeID(id))
		} else if getValueOr(row.isAcceptor, false) {
			cluster.Committee = append(cluster.Committee, model.NodeID(id))
		}
	}
	i.setLoads(&cluster.Policy)
	err = SetSiteSources(cluster, func(id model.NodeID) []string {
		if !current.Cluster.IsMember(id) {
			return nil
		}
		return ListSiteSources(&current.Cluster, id)
	})
	if err := cmp.Or(err, i.setLinks(cluster, classes), i.setGroups(cluster, &current.Cluster)); err != nil {
		return nil, err
	}
	cluster.Cells = hubs.AssignCells(cluster)
	edited.OpenCommittee = extractOpenCommittee(cluster)
	return &edited, nil
}

// matchNames returns the ID of each row that names a member of current. A name that differs in spelling matches only if no other one fits as well.
func (i *inventory) matchNames(current *Config) (idsByRow map[int]model.NodeID) {
	idsByRow, unmatched := map[int]model.NodeID{}, current.Cluster.ListMembers()
	for _, getKey := range []func(string) string{strings.ToLower, foldLabel} {
		ids, rows := map[string][]model.NodeID{}, map[string][]int{}
		for _, id := range unmatched {
			key := getKey(current.Controllers[id].Name)
			ids[key] = append(ids[key], id)
		}
		for index, row := range i.rows {
			if _, isMatched := idsByRow[index]; !isMatched {
				rows[getKey(row.Name)] = append(rows[getKey(row.Name)], index)
			}
		}
		unmatched = nil
		for key, candidates := range ids {
			if len(candidates) == 1 && len(rows[key]) == 1 {
				idsByRow[rows[key][0]] = candidates[0]
			} else {
				unmatched = append(unmatched, candidates...)
			}
		}
	}
	return idsByRow
}

// sortByName puts each row at the index of its ID, and a removed row at every other ID of current.
func (i *inventory) sortByName(current *Config) error {
	sorted, idsByRow, hasOtherIDs := make([]inventoryRow, len(current.Controllers)), i.matchNames(current), false
	for id, controller := range current.Controllers {
		sorted[id] = inventoryRow{Controller: controller, isRemoved: true}
	}
	for index, row := range i.rows {
		id, isMatched := idsByRow[index]
		if !isMatched {
			id, sorted = model.NodeID(len(sorted)), append(sorted, row)
		}
		sorted[id], hasOtherIDs = row, hasOtherIDs || getValueOr(row.id, int(id)) != int(id)
	}
	if hasOtherIDs {
		i.addWarning("ignored the id column: a site keeps its id by name, and a new one gets the next unused id")
	}
	i.rows = sorted
	return i.checkRemovals(current)
}

// checkRemovals refuses the two ways in which an inventory removes sites by accident. A removal cannot be undone.
func (i *inventory) checkRemovals(current *Config) error {
	removed := slices.DeleteFunc(current.Cluster.ListMembers(), func(id model.NodeID) bool { return !i.rows[id].isRemoved })
	if memberCount := current.Cluster.CountMembers(); 2*len(removed) > memberCount {
		return fmt.Errorf("it lacks %d of the %d sites in force, such as %q, expected at most half: list the whole cluster, or remove the sites with a cluster file", len(removed), memberCount, i.rows[removed[0]].Name)
	}
	for _, added := range i.rows[len(current.Controllers):] {
		if index := slices.IndexFunc(removed, func(id model.NodeID) bool { return added.hasAddressOf(current, id) }); index >= 0 {
			return fmt.Errorf("line %d: the new name %q has the address of %q: to rename that site, edit its name in a cluster file; to replace it, remove it first", added.line, added.Name, i.rows[removed[index]].Name)
		}
	}
	return nil
}

// hasAddressOf compares the ports only if the row states one, and another member shares the IP address of id.
func (r *inventoryRow) hasAddressOf(current *Config, id model.NodeID) bool {
	hasSameHost := func(member model.NodeID) bool { return current.Controllers[member].Address.Addr() == r.Address.Addr() }
	return hasSameHost(id) && !r.Address.Addr().IsUnspecified() && (r.hasDefaultPort || r.Address == current.Controllers[id].Address ||
		!slices.ContainsFunc(current.Cluster.ListMembers(), func(other model.NodeID) bool { return other != id && hasSameHost(other) }))
}

// IsSameName reports whether an inventory can take both names for that of one site.
func IsSameName(first, second string) bool { return foldLabel(first) == foldLabel(second) }

// inheritValues fills the empty cells of known sites from current, and those of new sites from the defaults.
// In an inventory that describes any link, an empty cell stands for the default link, as at init.
func (i *inventory) inheritValues(current *Config) {
	hasLinks := i.hasLinks()
	policy, defaults := &current.Cluster.Policy, i.SiteDefaults
	i.SheddableKilowatts, i.ProposalCap = nil, nil
	for id := range i.rows {
		row := &i.rows[id]
		if id >= len(current.Controllers) {
			row.sheddableKilowatts, row.proposalCap = cmp.Or(row.sheddableKilowatts, defaults.SheddableKilowatts), cmp.Or(row.proposalCap, defaults.ProposalCap)
			if row.proposalCap == nil && policy.ProposalCaps != nil {
				i.addWarning("line %d: the new site %q has no proposal_cap_kw, so it may propose up to max_setpoint_kw", row.line, row.Name)
			}
		}
		if id >= len(current.Controllers) || row.isRemoved {
			continue
		}
		if row.hasDefaultPort {
			row.Address = netip.AddrPortFrom(row.Address.Addr(), current.Controllers[id].Address.Port())
		}
		if !hasLinks {
			row.link = newLinkDocument(current.Cluster.GetLink(model.NodeID(id)))
		}
		if policy.SheddableKilowatts != nil {
			row.sheddableKilowatts = cmp.Or(row.sheddableKilowatts, &policy.SheddableKilowatts[id])
		}
		if policy.ProposalCaps != nil {
			row.proposalCap = cmp.Or(row.proposalCap, &policy.ProposalCaps[id])
		}
	}
}
