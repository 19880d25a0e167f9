package roster

import (
	"testing"

	"github.com/mistral-grid/gridpact/internal/protocol/membership"
	"github.com/mistral-grid/gridpact/internal/protocol/model"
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
