package membership

import (
	"math/rand/v2"
	"slices"
	"testing"

	"github.com/mistral-grid/gridpact/internal/protocol/model"
)

func buildCluster(size, maxFaults, zoneCount int) model.Cluster {
	cluster := model.NewCluster(size, maxFaults, zoneCount)
	cluster.Committee = GetCommittee(&cluster)
	return cluster
}

// planForAbsent answers a request in which all of absent have timed out.
func planForAbsent(cluster model.Cluster, absent []model.NodeID, returned ...model.NodeID) model.Cluster {
	base := &model.Configuration{ConfigurationContent: model.ConfigurationContent{Cluster: cluster}}
	dead := slices.DeleteFunc(
		slices.Clone(cluster.Committee),
		func(id model.NodeID) bool { return !slices.Contains(absent, id) },
	)
	return PlanSubstitutions(&model.ReplacementRequest{Base: base, Dead: dead, Returned: returned, Unavailable: absent})
}

func TestSubstitutesLeaveNoZoneWithAMajority(t *testing.T) {
	cluster := buildCluster(300, 30, 3)
	planned := planForAbsent(cluster, cluster.ListMembers()[:100])
	if counts := CountByZone(&planned, planned.Committee); !slices.Equal(counts, []int{7, 30, 30}) {
		t.Fatalf("acceptors by zone=%v, expected [7 30 30]", counts)
	}
	if restored := planForAbsent(planned, nil, cluster.Committee...); !slices.Equal(
		restored.Committee,
		cluster.Committee,
	) {
		t.Fatalf("committee=%v after the return, expected %v", restored.Committee, cluster.Committee)
	}
}

func TestAcceptorReturnsEarlyOnlyToFreeTheLastSubstitute(t *testing.T) {
	for size, expected := range map[int][]model.Substitution{
		6: {{Acceptor: 1, Substitute: 5}},
		7: {{Acceptor: 0, Substitute: 5}, {Acceptor: 1, Substitute: 6}},
	} {
		planned := planForAbsent(planForAbsent(buildCluster(size, 1, 1), []model.NodeID{0}), []model.NodeID{1})
		if !slices.Equal(planned.Substitutions, expected) {
			t.Errorf("size=%d: substitutions=%v, expected %v", size, planned.Substitutions, expected)
		}
	}
}

func TestRandomLossesKeepTheDeclaredCommitteeAndTheZoneLimit(t *testing.T) {
	for seed := range uint64(300) {
		random := rand.New(rand.NewPCG(seed, 0))
		size := 5 + random.IntN(60)
		cluster := buildCluster(size, random.IntN(size/2), 1+random.IntN(min(size, 8)))
		declared, declaredCounts := cluster.Committee, CountByZone(&cluster, cluster.Committee)
		for range 8 {
			absent := slices.DeleteFunc(cluster.ListMembers(), func(model.NodeID) bool { return random.IntN(3) > 0 })
			previous := cluster.Committee
			cluster = planForAbsent(cluster, absent, declared[:random.IntN(len(declared))]...)
			if err := cluster.Validate(); err != nil || !slices.Equal(cluster.GetDeclaredCommittee(), declared) {
				t.Fatalf(
					"seed=%d: declared=%v error=%v, expected %v",
					seed,
					cluster.GetDeclaredCommittee(),
					err,
					declared,
				)
			}
			for zone, count := range CountByZone(&cluster, cluster.Committee) {
				if limit := max(declaredCounts[zone], getZoneLimit(&cluster)); count > limit {
					t.Fatalf("seed=%d: zone=%d has %d acceptors, expected at most %d", seed, zone, count, limit)
				}
			}
			for _, id := range absent {
				if slices.Contains(cluster.Committee, id) && !slices.Contains(previous, id) {
					t.Fatalf("seed=%d: the absent controller=%d has taken a seat", seed, id)
				}
			}
		}
	}
}

func TestOperatorChangeKeepsTheSubstitutesThatStillApply(t *testing.T) {
	previous := planForAbsent(buildCluster(9, 1, 1), []model.NodeID{0, 1})
	for name, test := range map[string]struct {
		edit              func(*model.Cluster)
		expected          []model.NodeID
		substitutionCount int
	}{
		"the old file":            {func(*model.Cluster) {}, []model.NodeID{5, 6, 2, 3, 4}, 2},
		"no committee":            {func(c *model.Cluster) { c.Committee = nil }, []model.NodeID{5, 6, 2, 3, 4}, 2},
		"another acceptor":        {func(c *model.Cluster) { c.Committee[0] = 8 }, []model.NodeID{8, 6, 2, 3, 4}, 1},
		"a promoted substitute":   {func(c *model.Cluster) { c.Committee[0] = 5 }, []model.NodeID{5, 6, 2, 3, 4}, 1},
		"a removed dead acceptor": {func(c *model.Cluster) { c.Removed, c.Committee = []model.NodeID{1}, nil }, []model.NodeID{5, 6, 2, 3, 4}, 1},
		"a removed substitute":    {func(c *model.Cluster) { c.Removed = []model.NodeID{5} }, []model.NodeID{0, 6, 2, 3, 4}, 1},
		"no timeout":              {func(c *model.Cluster) { c.AcceptorTimeout = 0 }, []model.NodeID{0, 1, 2, 3, 4}, 0},
	} {
		next := buildCluster(9, 1, 1)
		test.edit(&next)
		UpdateCommittee(&previous, &next, 0, 1)
		if err := next.Validate(); err != nil || !slices.Equal(next.Committee, test.expected) ||
			len(next.Substitutions) != test.substitutionCount {
			t.Errorf("%s: committee=%v substitutions=%v error=%v, expected %v with %d substitutes",
				name, next.Committee, next.Substitutions, err, test.expected, test.substitutionCount)
		}
	}
}
