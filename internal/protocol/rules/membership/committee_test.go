package membership

import (
	"slices"
	"testing"
	"time"

	"github.com/mistral-grid/gridpact/internal/protocol/model"
)

var (
	fibreLink  = model.Link{RateKbitPerSecond: 10000, Delay: 3 * time.Millisecond, BudgetPerSlot: 256}
	copperLink = model.Link{RateKbitPerSecond: 512, Delay: 8 * time.Millisecond, BudgetPerSlot: 128}
	radioLink  = model.Link{RateKbitPerSecond: 2000, Delay: 40 * time.Millisecond, BudgetPerSlot: 64}
	narrowLink = model.Link{RateKbitPerSecond: 64, BudgetPerSlot: 16}
)

// buildTieredCluster returns 1,000 controllers in 20 zones, of which the first fibreZoneCount have fibre.
func buildTieredCluster(fibreZoneCount int, otherLink model.Link) *model.Cluster {
	cluster := model.NewCluster(1000, 30, 20)
	cluster.Links = slices.Repeat([]model.Link{otherLink}, 1000)
	for id := range 50 * fibreZoneCount {
		cluster.Links[id] = fibreLink
	}
	return &cluster
}

func TestCommitteeIsSpreadOverTheZones(t *testing.T) {
	for name, test := range map[string]struct {
		cluster                             *model.Cluster
		largestZoneCount, stoppingZoneCount int
	}{
		"slightly slower links take an equal part":  {buildTieredCluster(3, copperLink), 4, 9},
		"slow links take none beside three zones":   {buildTieredCluster(3, radioLink), 23, 2},
		"slow links keep two zones from a majority": {buildTieredCluster(2, radioLink), 30, 2},
		"links that cannot carry an acceptor":       {buildTieredCluster(2, narrowLink), 34, 1},
	} {
		counts, zones := CountByZone(test.cluster, GetCommittee(test.cluster)), ListStoppingZones(test.cluster)
		if slices.Max(counts) != test.largestZoneCount || len(zones) != test.stoppingZoneCount {
			t.Errorf("%s: counts=%v stoppingZones=%v, expected at most %d in a zone and %d zones",
				name, counts, zones, test.largestZoneCount, test.stoppingZoneCount)
		}
	}
}

// A cluster file of version 1 has equal links and states no committee, so this choice is part of its format.
func TestEqualLinksGiveTheCommitteeOfVersion1(t *testing.T) {
	for size := model.MinControllers; size < 40; size++ {
		for maxFaults := 0; 2*maxFaults < size; maxFaults++ {
			for _, link := range []model.Link{fibreLink, radioLink, narrowLink} {
				cluster := model.NewCluster(size, maxFaults, 1)
				cluster.Link = link
				for id := range cluster.Zones {
					cluster.Zones[id] = id * id % 7 % size
				}
				expected := InterleaveZones(cluster.ListMembers(), cluster.Zones)[:model.GetCommitteeSize(size, maxFaults)]
				if actual := GetCommittee(&cluster); !slices.Equal(actual, expected) {
					t.Fatalf("size=%d maxFaults=%d: committee=%v, expected %v", size, maxFaults, actual, expected)
				}
			}
		}
	}
}

func TestVacanciesGoToRunningSitesWhateverTheirLinks(t *testing.T) {
	previous := buildTieredCluster(3, radioLink)
	previous.Committee = GetCommittee(previous)
	absent := slices.DeleteFunc(previous.ListMembers()[:150], func(id model.NodeID) bool {
		return slices.Contains(previous.Committee[10:], id)
	})
	// A larger committee keeps its 10 absent acceptors, and a smaller one drops those first.
	for maxFaults, expectedCount := range map[int]int{35: 10, 20: 0} {
		next := *previous
		next.MaxFaults, next.Committee = maxFaults, nil
		UpdateCommittee(previous, &next, absent...)
		selectedAbsent := slices.DeleteFunc(next.Committee, func(id model.NodeID) bool {
			return !slices.Contains(absent, id)
		})
		if len(selectedAbsent) != expectedCount {
			t.Errorf("maxFaults=%d: absent acceptors=%v, expected %d", maxFaults, selectedAbsent, expectedCount)
		}
	}
}
