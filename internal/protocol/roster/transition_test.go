package roster

import (
	"testing"

	"github.com/mistral-grid/gridpact/internal/protocol/model"
	"github.com/mistral-grid/gridpact/internal/testutil"
)

func TestExemptionFromMaxExcludedEndsWithTheFirstListing(t *testing.T) {
	const down, started, neverStarted = 3, 8, 9
	cluster, members := model.NewCluster(10, 2, 2), &Roster{Unlisted: Set{down}}
	all := Set{down, started, neverStarted}
	members.UnlistForTransition(all)
	testutil.RequireEqual(t, "counted at the change", members.OmitInTransition(members.Unlisted), Set{down})
	members = Draft(members, &cluster, &Observation{Missing: Set{down, neverStarted}})
	members = Draft(members, &cluster, &Observation{Missing: all, Failed: Set{started}})
	testutil.RequireEqual(t, "counted after the crash", members.OmitInTransition(members.Unlisted), Set{down, started})
}

func TestRemovedControllersAreNoVotersOnTheNetworkDelay(t *testing.T) {
	cluster, slow := model.NewCluster(10, 1, 2), Slowdown{Delay: 20}
	cluster.Removed = Set{0, 1, 2, 3, 4}
	getNetwork := func(base Slowdown, votes ComponentVotes) Slowdown {
		return Draft(&Roster{Network: base}, &cluster, &Observation{LinkReports: LinkReports{Votes: Votes{Delay: votes}}}).Network
	}
	testutil.RequireEqual(t, "network after 3 of 5 members are slower", getNetwork(Slowdown{}, ComponentVotes{Slower: VoteGroup{3, 60}}), slow)
	testutil.RequireEqual(t, "network after all members are faster", getNetwork(slow, ComponentVotes{Faster: VoteGroup{Count: 5}}), Slowdown{})
}
