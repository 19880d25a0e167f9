package groupaudit

import (
	"slices"
	"strings"

	"github.com/mistral-grid/gridpact/internal/protocol/model"
	"github.com/mistral-grid/gridpact/internal/protocol/setpoint/shares"
)

// checkShares compares the shares that the sites show for an output with the levels.
func (a *Auditor) checkShares(applied *appliedSlot) {
	cluster, output := applied.cluster, applied.Output
	if output.Levels == "" {
		return
	}
	siteShares, loads := shares.DivideOutput(cluster, output).SiteKilowatts, cluster.Policy.SheddableKilowatts
	isOrdered := make([]bool, len(loads))
	for id, level := range output.Levels.ListLevels() {
		group := cluster.GetGroup(id)
		if group == nil {
			return
		}
		var shed uint32
		for _, site := range group.Sites {
			shed, isOrdered[site] = shed+siteShares[site], true
		}
		if required := min(level, sumLoad(cluster, group)); shed < required {
			a.reportProblem("a group sheds too little; slot=%d, group %s sheds %d kW, expected %d",
				applied.Slot, group.Name, shed, required)
		}
	}
	var total uint64
	for site, share := range siteShares {
		total += uint64(share)
		if share > loads[site] || share > 0 && output.Kilowatts == 0 && !isOrdered[site] {
			a.reportProblem("a site sheds too much; slot=%d, controller %d sheds %d of %d kW, and is in an ordered group: %t",
				applied.Slot, site, share, loads[site], isOrdered[site])
		}
	}
	// Unless some site has no load left, the orders add up exactly.
	expected := uint64(output.Kilowatts) + sumNestedLevels(cluster, output.Levels, "")
	isExhausted := slices.ContainsFunc(cluster.ListMembers(), func(id model.NodeID) bool {
		return siteShares[id] == loads[id]
	})
	if total > expected || total < expected && !isExhausted && !hasLevelAboveLoad(cluster, output.Levels) {
		a.reportProblem("the shares do not add up; slot=%d has %d kW, expected %d", applied.Slot, total, expected)
	}
}

// sumNestedLevels returns what the groups nested in parent need together. "" is the parent of the others.
func sumNestedLevels(cluster *model.Cluster, levels model.GroupLevels, parent string) (sum uint64) {
	for _, group := range cluster.Policy.Groups {
		if name, isNested := strings.CutPrefix(group.Name, parent); isNested && !strings.Contains(name, "/") {
			sum += max(uint64(levels.GetKilowatts(group.ID)), sumNestedLevels(cluster, levels, group.Name+"/"))
		}
	}
	return sum
}

func hasLevelAboveLoad(cluster *model.Cluster, levels model.GroupLevels) bool {
	return slices.ContainsFunc(cluster.Policy.Groups, func(group model.Group) bool {
		return levels.GetKilowatts(group.ID) > sumLoad(cluster, &group)
	})
}
