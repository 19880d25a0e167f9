package roster

import (
	"testing"

	"github.com/mistral-grid/gridpact/internal/protocol/model"
	"github.com/mistral-grid/gridpact/internal/protocol/rules/membership"
	"github.com/mistral-grid/gridpact/internal/testutil"
)

func TestSlowerCommitteeDoesNotOutvoteTheOnlyFastLinks(t *testing.T) {
	narrow, cluster := Slowdown{Serialization: 72}, model.NewCluster(72, 27, 1)
	reports := &LinkReports{Committee: membership.GetCommittee(&cluster)}
	for range reports.Committee {
		reports.Votes.Add(new(NewVote(Slowdown{Serialization: 144}, narrow, &cluster, true)))
	}
	for range minFastCount {
		reports.Votes.Add(new(NewVote(Slowdown{}, narrow, &cluster, false)))
	}
	network, _ := draftLinks(&Roster{Network: narrow}, &cluster, reports)
	testutil.RequireEqual(t, "network slowdown", network, Slowdown{})
}
