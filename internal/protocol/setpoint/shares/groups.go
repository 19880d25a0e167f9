package shares

import (
	"cmp"
	"fmt"
	"slices"
	"strings"

	"github.com/mistral-grid/gridpact/internal/protocol/model"
)

// GroupPart is what the sites of a group shed for its own level, beyond what the groups nested in it shed.
type GroupPart struct {
	*model.Group
	// SiteKilowatts has the indexes of Group.Sites.
	SiteKilowatts []uint32
	// ShortfallKilowatts is the part of the level for which the sites have no load left.
	ShortfallKilowatts uint32
}

// Division is an output, divided among the sites. It ignores shadow mode.
type Division struct {
	// SiteKilowatts has the share of each site, for the groups and the grid together. It is empty without loads.
	SiteKilowatts []uint32
	// Groups has a part for each group with a level.
	Groups []GroupPart
	// ShortfallKilowatts is the part of the grid-wide output for which no load is left.
	ShortfallKilowatts uint32
}

// DivideOutput adds up the shares of the groups' levels and of the grid-wide output. Each is divided in proportion to
// the sheddable loads. What a site cannot shed, because other levels have taken its load, goes to the other sites of
// the same group. The load shed for a nested group counts toward the level of its ancestors.
func DivideOutput(cluster *model.Cluster, output model.Output) Division {
	loads := cluster.Policy.SheddableKilowatts
	division := Division{SiteKilowatts: make([]uint32, len(loads))}
	for _, group := range sortGroups(cluster, output.Levels) {
		remaining := uint64(output.Levels.GetKilowatts(group.ID))
		for _, nested := range division.Groups {
			if nested.IsNestedIn(group) {
				remaining -= min(remaining, sumLoads(nested.SiteKilowatts))
			}
		}
		part := GroupPart{Group: group}
		part.SiteKilowatts, part.ShortfallKilowatts = division.addShares(loads, group.Sites, uint32(remaining))
		division.Groups = append(division.Groups, part)
	}
	if len(loads) > 0 && output.Kilowatts > 0 {
		_, division.ShortfallKilowatts = division.addShares(loads, cluster.ListMembers(), output.Kilowatts)
	}
	return division
}

// GetSiteShare is GetShare for an output that can have levels of groups.
func GetSiteShare(cluster *model.Cluster, id model.NodeID, output model.Output) (kilowatts uint32, hasShare bool) {
	if output.Levels == "" || int(id) >= len(cluster.Policy.SheddableKilowatts) {
		return GetShare(cluster, id, output.Kilowatts)
	}
	return DivideOutput(cluster, output).SiteKilowatts[id], true
}

// sortGroups returns the groups that have a level: nested ones before their ancestors, and then those first that need
// the largest fraction of their load, because they have the least choice among their sites.
func sortGroups(cluster *model.Cluster, levels model.GroupLevels) (groups []*model.Group) {
	type rankedGroup struct {
		*model.Group
		depth       int
		level, load uint64
	}
	var ranked []rankedGroup
	for id, level := range levels.ListLevels() {
		if group := cluster.GetGroup(id); group != nil {
			load := uint64(cluster.SumGroupLoad(group))
			ranked = append(ranked, rankedGroup{group, strings.Count(group.Name, "/"), uint64(level), load})
		}
	}
	slices.SortFunc(ranked, func(a, b rankedGroup) int {
		return cmp.Or(cmp.Compare(b.depth, a.depth), cmp.Compare(b.level*a.load, a.level*b.load), cmp.Compare(a.ID, b.ID))
	})
	for _, group := range ranked {
		groups = append(groups, group.Group)
	}
	return groups
}

// addShares divides kilowatts among sites, adds the result to d.SiteKilowatts, and returns it by index in sites.
func (d *Division) addShares(
	loads []uint32, sites []model.NodeID, kilowatts uint32,
) (added []uint32, shortfall uint32) {
	added = make([]uint32, len(sites))
	getRemainingLoad := func(site model.NodeID) uint32 { return loads[site] - d.SiteKilowatts[site] }
	divide := func(getWeight func(model.NodeID) uint32) {
		var totalWeight, startWeight uint64
		for _, site := range sites {
			totalWeight += uint64(getWeight(site))
		}
		divided := kilowatts
		for index, site := range sites {
			endWeight := startWeight + uint64(getWeight(site))
			share := min(computeShare(startWeight, endWeight, totalWeight, divided), getRemainingLoad(site))
			added[index] += share
			d.SiteKilowatts[site] += share
			kilowatts, startWeight = kilowatts-share, endWeight
		}
	}
	divide(func(site model.NodeID) uint32 { return loads[site] })
	// Shares in proportion to the remaining loads exceed none of them, so one more pass assigns all that fits.
	if kilowatts > 0 {
		divide(getRemainingLoad)
	}
	return added, kilowatts
}

// DescribeGroups returns the status of each group of cluster. missingKilowatts has an entry for each absent site: the
// part of its share that it is not known to shed. That part counts against each of its groups.
func DescribeGroups(
	cluster *model.Cluster, output model.Output, missingKilowatts map[model.NodeID]uint32,
) []model.GroupStatus {
	parts, statuses := DivideOutput(cluster, output).Groups, make([]model.GroupStatus, len(cluster.Policy.Groups))
	for index := range statuses {
		group, status := &cluster.Policy.Groups[index], &statuses[index]
		status.Group, status.LoadKilowatts = group, cluster.SumGroupLoad(group)
		status.LevelKilowatts = output.Levels.GetKilowatts(group.ID)
		for _, site := range group.Sites {
			if _, isAbsent := missingKilowatts[site]; isAbsent {
				status.AbsentSiteCount++
			}
		}
		siteKilowatts := map[model.NodeID]uint32{}
		for _, part := range parts {
			if part.Group == group {
				status.ShortfallKilowatts = part.ShortfallKilowatts
			} else if !part.IsNestedIn(group) {
				continue
			}
			for siteIndex, site := range part.Sites {
				siteKilowatts[site] += GetEquipmentKilowatts(cluster, part.SiteKilowatts[siteIndex])
			}
		}
		for _, site := range group.Sites {
			missing := min(siteKilowatts[site], missingKilowatts[site])
			status.AbsentKilowatts += missing
			status.ShedKilowatts += siteKilowatts[site] - missing
		}
	}
	return statuses
}

// CheckGroupRestoration is CheckRestoration for an output that has levels of groups.
func CheckGroupRestoration(current, next *model.Cluster, output model.Output) error {
	division := DivideOutput(current, output)
	before, after := division.SiteKilowatts, DivideOutput(next, output).SiteKilowatts
	// Each level is rounded once in each of two passes.
	tolerance := 2 * roundingKilowatts * uint32(1+len(division.Groups))
	for _, id := range next.ListMembers() {
		if int(id) >= min(len(before), len(after)) {
			break
		}
		shareBefore, shareAfter := GetEquipmentKilowatts(current, before[id]), GetEquipmentKilowatts(next, after[id])
		if shareBefore > shareAfter && shareBefore-shareAfter > tolerance {
			return fmt.Errorf("the change of groups, sheddable_kw or shadow would restore %d kW at controller %d at once, "+
				"which the restoration policy forbids; apply it once the groups are released", shareBefore-shareAfter, id)
		}
	}
	return nil
}
