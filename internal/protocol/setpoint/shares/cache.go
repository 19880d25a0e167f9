package shares

import (
	"slices"

	"github.com/mistral-grid/gridpact/internal/protocol/model"
)

// maxCachedDivisions bounds a Cache to 10 MB at 2,500 sites.
const maxCachedDivisions = 1024

// Cache gives the shares of many sites in many outputs and configurations. The zero value is empty.
// It is not safe for concurrent use.
type Cache struct {
	tables    map[*model.Cluster]Table
	divisions map[divisionKey][]uint32
}

type divisionKey struct {
	cluster *model.Cluster
	output  model.Output
}

// GetTable returns the table of cluster.
func (c *Cache) GetTable(cluster *model.Cluster) Table {
	if c.tables == nil {
		c.tables = map[*model.Cluster]Table{}
	}
	if _, isCached := c.tables[cluster]; !isCached {
		c.tables[cluster] = NewTable(cluster)
	}
	return c.tables[cluster]
}

// GetSiteKilowatts is Table.GetSiteKilowatts for an output that can have levels. It ignores shadow mode.
func (c *Cache) GetSiteKilowatts(cluster *model.Cluster, id model.NodeID, output model.Output) uint32 {
	if output.Levels == "" || int(id) >= len(cluster.Policy.SheddableKilowatts) {
		return c.GetTable(cluster).GetSiteKilowatts(id, output.Kilowatts)
	}
	key := divisionKey{cluster, output}
	if c.divisions[key] == nil {
		if c.divisions == nil || len(c.divisions) == maxCachedDivisions {
			c.divisions = map[divisionKey][]uint32{}
		}
		c.divisions[key] = DivideOutput(cluster, output).SiteKilowatts
	}
	return c.divisions[key][id]
}

// GetEquipmentOutput is GetEquipmentKilowatts for an output that can have levels.
func GetEquipmentOutput(cluster *model.Cluster, output model.Output) model.Output {
	if cluster.Policy.IsShadow {
		return model.Output{}
	}
	return output
}

// SumOutput returns the load that output asks for, in kW: its grid-wide part plus the levels. The level of a nested
// group counts toward those of its ancestors.
func SumOutput(cluster *model.Cluster, output model.Output) int64 {
	var groups []*model.Group
	for id := range output.Levels.ListLevels() {
		if group := cluster.GetGroup(id); group != nil {
			groups = append(groups, group)
		}
	}
	// A nested group has a longer name than its ancestors.
	slices.SortFunc(groups, func(a, b *model.Group) int { return len(b.Name) - len(a.Name) })
	sum, addedKilowatts := int64(output.Kilowatts), make([]int64, len(groups))
	for index, group := range groups {
		added := int64(output.Levels.GetKilowatts(group.ID))
		for nestedIndex, nested := range groups[:index] {
			if nested.IsNestedIn(group) {
				added -= addedKilowatts[nestedIndex]
			}
		}
		addedKilowatts[index] = max(added, 0)
		sum += addedKilowatts[index]
	}
	return sum
}

// GetOutputShortfall is GetShortfall for an output that can have levels.
func GetOutputShortfall(cluster *model.Cluster, output model.Output) int64 {
	if output.Levels == "" {
		return int64(GetShortfall(cluster, output.Kilowatts))
	}
	return max(0, SumOutput(cluster, output)-int64(sumLoads(DivideOutput(cluster, output).SiteKilowatts)))
}
