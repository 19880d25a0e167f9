package membership

import (
	"cmp"
	"slices"

	"github.com/mistral-grid/gridpact/internal/protocol/model"
)

// ListStoppingZones returns the indexes of the fewest zones that together hold a majority of the committee, so that
// their loss stops all decisions. The zone with the most acceptors comes first.
func ListStoppingZones(cluster *model.Cluster) []int {
	committee := GetCommittee(cluster)
	acceptorCounts := CountByZone(cluster, committee)
	zones := slices.Compact(slices.Sorted(slices.Values(cluster.Zones)))
	slices.SortStableFunc(zones, func(a, b int) int { return cmp.Compare(acceptorCounts[b], acceptorCounts[a]) })
	zoneCount := 0
	for lostCount := 0; lostCount <= len(committee)/2; zoneCount++ {
		lostCount += acceptorCounts[zones[zoneCount]]
	}
	return zones[:zoneCount]
}
