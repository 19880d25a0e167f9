package scenario

import (
	"slices"
	"strings"
	"testing"

	"github.com/mistral-grid/gridpact/internal/protocol/model"
	"github.com/mistral-grid/gridpact/internal/protocol/rules/membership"
	"github.com/mistral-grid/gridpact/internal/testutil"
)

func parseChanges(changes string) (*Scenario, error) {
	return Parse([]byte("controllers: 24\nmax_faults: 2\nzones: 3\nslots: 100\nchanges: ["+changes+"]"), "test.yaml")
}

func TestChangesEditTheFileOfTheirPredecessorAndNotThatOfARival(t *testing.T) {
	source, err := parseChanges(`{at_slot: 1, add: 4, start_slot: 9, links: [{target: {ids: [21]}, delay_ms: 9}]}, {at_slot: 1, rival: true, depth: 5},
  {at_slot: 2, remove: {ids: [3]}, replace_acceptors: {all: true}, proposal_caps: [{target: {zone: 0}, cap_kw: 7}]}`)
	testutil.RequireNoError(t, err)
	initial, changes := source.GetCluster(), source.PlanChanges()
	final := &changes[source.GetFinalFileIndex()-1].Cluster
	testutil.RequireEqual(t, "sizes", []int{initial.GetSize(), changes[1].Cluster.GetSize(), final.GetSize(), final.CountMembers()}, []int{20, 20, 24, 23})
	testutil.RequireEqual(t, "added controllers", changes[0].Added, []model.NodeID{20, 21, 22, 23})
	testutil.RequireEqual(t, "bases", [][]int{changes[0].BaseIndexes, changes[1].BaseIndexes, changes[2].BaseIndexes}, [][]int{{0, 2}, {0}, {1}})
	testutil.RequireEqual(t, "depths", []int{changes[1].Cluster.Depth, final.Depth}, []int{5, 2})
	testutil.RequireEqual(t, "declared delay", final.GetLink(21).Delay, ConvertMilliseconds(9))
	testutil.RequireEqual(t, "real delay", source.ListLinkProfiles()[21].Delay, model.GetReferenceLink().Delay)
	testutil.RequireEqual(t, "caps", []uint32{final.GetProposalCap(7), final.GetProposalCap(8)}, []uint32{7, model.DefaultMaxSetpointKilowatts})
	for _, id := range membership.GetCommittee(&initial) {
		if slices.Contains(final.Committee, id) {
			t.Errorf("committee=%v, expected one without the former acceptor %d", final.Committee, id)
		}
	}
}

func TestImpossibleChangesAreRefused(t *testing.T) {
	for changes, expected := range map[string]string{
		"{at_slot: 1, rival: true}":                                       "changes[0].rival=true",
		"{at_slot: 1}, {at_slot: 1, rival: true, add: 1}":                 "changes[1].rival=true allows neither",
		"{at_slot: 1, add: 20}":                                           "controllers without those that changes add=4, expected 5",
		"{at_slot: 1, add: -1}":                                           "changes[0].add=-1",
		"{at_slot: 1, start_slot: 1}":                                     "applies only with add",
		"{at_slot: 1, add: 1, origin: 23}":                                "changes[0].origin=23",
		"{at_slot: 1, remove: {all: true}}":                               "changes[0]: controllers=0",
		"{at_slot: 1, remove: {role: relay, count: 1}}":                   "changes[0].remove: target.role=relay",
		"{at_slot: 1, max_faults: 12}":                                    "changes[0]: max_faults=12",
		"{at_slot: 1, links: [{target: {}, delay_ms: 1}]}":                "changes[0].links[0].target",
		"{at_slot: 1, proposal_caps: [{target: {all: true}, cap_kw: 0}]}": "no load could ever be shed",
	} {
		if _, err := parseChanges(changes); err == nil || !strings.Contains(err.Error(), expected) {
			t.Errorf("changes=%s: error=%v, expected %q", changes, err, expected)
		}
	}
}
