package allocation

import (
	"slices"
	"testing"

	"github.com/mistral-grid/gridpact/internal/protocol/model"
)

func TestWitnessesAreDistinctPeersInOtherZones(t *testing.T) {
	table := newUniformTable(1)
	for size := model.MinControllers; size < 60; size++ {
		for zoneCount := 1; zoneCount <= min(size, 6); zoneCount++ {
			cluster := model.NewCluster(size, 1, zoneCount)
			cluster.Policy.Feeders = table[:10*size]
			fleet := NewFleet(&cluster)
			for _, site := range cluster.ListMembers() {
				witnesses := fleet.ListWitnesses(site)
				for index, witness := range witnesses {
					if witness == site || slices.Index(witnesses, witness) != index || size > 5 && len(witnesses) != 3 ||
						!slices.Contains(fleet.ListWitnessedSites(witness), site) ||
						size > 15 && zoneCount > 2 && cluster.AreInSameZone(site, witness) {
						t.Fatalf("size=%d zoneCount=%d: site=%d has witnesses=%v", size, zoneCount, site, witnesses)
					}
				}
			}
		}
	}
}
