package roster

import (
	"slices"
	"testing"

	"github.com/mistral-grid/gridpact/internal/protocol/model"
	"github.com/mistral-grid/gridpact/internal/protocol/rules/membership"
)

func TestFastLinksOutsideTheCommitteeEndASlowdownUnderWhichNobodyCanCoordinate(t *testing.T) {
	narrow := Slowdown{Serialization: 72}
	for maxFaults, expected := range map[int]Slowdown{10: narrow, 27: {}} {
		cluster := model.NewCluster(72, maxFaults, 1)
		reports := &LinkReports{Committee: membership.GetCommittee(&cluster)}
		for range minFastCount {
			reports.Votes.Add(new(NewVote(Slowdown{}, narrow, &cluster, false)))
		}
		draft := &Roster{}
		draft.Network, draft.Conditions = draftLinks(&Roster{Network: narrow}, &cluster, reports)
		if acceptor := draft.GetSlowdown(reports.Committee[0]); draft.Network != expected || acceptor != narrow {
			t.Errorf("max_faults=%d: network=%v acceptor=%v, expected %v and %v", maxFaults, draft.Network, acceptor, expected, narrow)
		}
	}
}

func TestOnlyTheLinksThatRequestItBecomeFastWhereNobodyCanCoordinate(t *testing.T) {
	narrow, cluster := Slowdown{Serialization: 72}, model.NewCluster(72, 27, 1)
	reports := &LinkReports{Committee: membership.GetCommittee(&cluster)}
	others := slices.DeleteFunc(slices.Clone(cluster.ListMembers()), func(id model.NodeID) bool { return slices.Contains(reports.Committee, id) })
	for _, id := range others[:minFastCount] {
		reports.Votes.Add(new(NewVote(Slowdown{}, narrow, &cluster, false)))
		reports.Requests = append(reports.Requests, Entry{ID: id})
	}
	draft := &Roster{}
	draft.Network, draft.Conditions = draftLinks(&Roster{Network: narrow}, &cluster, reports)
	for index, id := range others {
		if slowdown := draft.GetSlowdown(id); (slowdown == Slowdown{}) != (index < minFastCount) {
			t.Errorf("controller %d: slowdown=%v, has_request=%v", id, slowdown, index < minFastCount)
		}
	}
}

func TestRequestForADelayDoesNotMakeANarrowLinkFast(t *testing.T) {
	base, cluster := &Roster{Network: Slowdown{Serialization: 72}}, model.NewCluster(72, 27, 1)
	reports := &LinkReports{Committee: membership.GetCommittee(&cluster)}
	for range minFastCount {
		reports.Votes.Add(new(NewVote(Slowdown{}, base.Network, &cluster, false)))
	}
	id, measured := reports.Committee[0], Slowdown{Delay: 40, Serialization: 72}
	request, _ := base.GetRequest(id, Condition{Slowdown: measured}, cluster.CountMembers(), true)
	reports.Requests = Entries{{ID: id, Condition: request}}
	draft := &Roster{}
	if draft.Network, draft.Conditions = draftLinks(base, &cluster, reports); draft.GetSlowdown(id) != measured {
		t.Errorf("slowdown=%v, expected %v", draft.GetSlowdown(id), measured)
	}
}
