package overlay_test

import (
	"slices"
	"testing"
	"time"

	"github.com/mistral-grid/gridpact/internal/protocol/model"
	"github.com/mistral-grid/gridpact/internal/protocol/network/overlay"
	"github.com/mistral-grid/gridpact/internal/protocol/rules/roster"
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
		roles := getRolesWithDefects(cluster, test.defects)
		if _, isPaired := roles.FindPartner(roles.ListAddressees(false)[0]); isPaired != test.isPaired {
			t.Errorf("%s: isPaired=%t, expected %t", name, isPaired, test.isPaired)
		}
	}
}

func getRolesWithDefects(cluster model.Cluster, defects roster.Defects) *overlay.Roles {
	members := &roster.Roster{}
	for id := range model.NodeID(cluster.GetSize()) {
		members.Conditions = append(members.Conditions, roster.Entry{ID: id, Condition: roster.Condition{Defects: defects}})
	}
	return overlay.NewTopology(cluster).GetRoles(slot, members)
}

func TestEachSlowDiskGetsFourProposalsInFourFifthsOfTheBurst(t *testing.T) {
	roles := getRolesWithDefects(model.NewCluster(200, 30, 5), roster.DefectSlowDisk)
	addressees, earlyCounts := roles.ListAddressees(false), map[model.NodeID]int{}
	for index := range roles.Coordinators {
		receivers := roles.ListProposalReceivers(index, false)
		for _, id := range receivers[:len(receivers)-len(receivers)/5] {
			earlyCounts[id]++
		}
		if !slices.Equal(roster.NewSet(receivers), roster.NewSet(slices.Clone(addressees))) {
			t.Errorf("coordinator index=%d: receivers=%v, expected a permutation of %v", index, receivers, addressees)
		}
	}
	for _, id := range addressees {
		if earlyCounts[id] < 4 {
			t.Errorf("addressee=%d gets %d early proposals, expected at least 4", id, earlyCounts[id])
		}
	}
}

func TestScheduleAllowsForLongLinksOnceTooFewShortOnesAreListed(t *testing.T) {
	const longDelay = 60 * time.Millisecond
	cluster := model.NewCluster(9, 3, 1)
	cluster.Links = slices.Repeat([]model.Link{cluster.Link}, cluster.GetSize())
	for id := 6; id < len(cluster.Links); id++ {
		cluster.Links[id].Delay = longDelay
	}
	topology := overlay.NewTopology(cluster)
	for unlistedCount := range 5 {
		timing := topology.GetTree(slot, &roster.Roster{Unlisted: roster.Set{0, 1, 2, 3}[:unlistedCount]}).Timing
		if needsLongLink := 6-unlistedCount < topology.Quorums.Majority; timing.VoteTime > 2*longDelay != needsLongLink {
			t.Errorf("unlistedCount=%d: voteTime=%v, expected a long round trip only if the quorum needs it", unlistedCount, timing.VoteTime)
		}
		if needsLongLink := 6-unlistedCount < topology.PreparedSetSize; timing.Hop > longDelay != needsLongLink {
			t.Errorf("unlistedCount=%d: hop=%v, expected a long one only if a coordinator has it", unlistedCount, timing.Hop)
		}
	}
}
