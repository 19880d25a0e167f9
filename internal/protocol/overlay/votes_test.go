package overlay_test

import (
	"slices"
	"testing"
	"time"

	"github.com/mistral-grid/gridpact/internal/protocol/model"
	"github.com/mistral-grid/gridpact/internal/protocol/overlay"
	"github.com/mistral-grid/gridpact/internal/protocol/roster"
)

func TestListedAddresseesAndPartnersFormAQuorum(t *testing.T) {
	checkRandomNetworks(t, func(topology *overlay.Topology, members *roster.Roster) {
		roles := topology.GetRoles(slot, members)
		for _, isSteady := range []bool{false, true} {
			var voters []model.NodeID
			for _, id := range roles.ListAddressees(isSteady) {
				voters = append(voters, id)
				if partner, found := roles.FindPartner(id); found {
					if voters = append(voters, partner); !members.IsPreferred(id) || !members.IsPreferred(partner) {
						t.Errorf("addressee=%d has partner=%d, expected pairs of preferred acceptors only", id, partner)
					}
				}
			}
			if len(roster.NewSet(slices.Clone(voters))) != len(voters) || len(slices.DeleteFunc(slices.Clone(voters), members.Unlisted.Contains)) < topology.Quorums.Majority {
				t.Errorf("isSteady=%t: voters=%v with unlisted=%v, expected a majority of distinct listed acceptors", isSteady, voters, members.Unlisted)
			}
		}
	})
}

func TestAcceptorsVoteInPairsOnlyWhereTheHopIsCheap(t *testing.T) {
	for name, test := range map[string]struct {
		rateKbitPerSecond float64
		delay             time.Duration
		defects           roster.Defects
		isPaired          bool
	}{
		"reference":  {1000, 5 * time.Millisecond, 0, true},
		"narrow":     {256, 20 * time.Millisecond, 0, true},
		"long":       {1000, 12 * time.Millisecond, 0, false},
		"slow disks": {1000, 5 * time.Millisecond, roster.DefectSlowDisk, false},
	} {
		cluster := model.NewCluster(200, 30, 5)
		cluster.Link.RateKbitPerSecond, cluster.Link.Delay = test.rateKbitPerSecond, test.delay
		topology, members := overlay.NewTopology(cluster), &roster.Roster{}
		for id := range model.NodeID(cluster.GetSize()) {
			members.Conditions = append(members.Conditions, roster.Entry{ID: id, Condition: roster.Condition{Defects: test.defects}})
		}
		roles := topology.GetRoles(slot, members)
		if _, isPaired := roles.FindPartner(roles.ListAddressees(false)[0]); isPaired != test.isPaired {
			t.Errorf("%s: isPaired=%t, expected %t", name, isPaired, test.isPaired)
		}
	}
}
