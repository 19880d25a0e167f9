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

func TestIDMatchesOnlyItsOwnTransitions(t *testing.T) {
	const digest = 0xfedcba98
	ids, drafted := Set{8, 9}, Name{Anchor: 7_200_000_000, Author: 2, ActionDelay: 3, Lookback: 4}
	testutil.RequireEqual(t, "match without transitions", drafted.MatchesTransitions(model.Transitions{}), false)
	drafted.SetTransitions(ids)
	for _, name := range []Name{drafted, NewInitial(digest, Slowdown{Delay: 255}, 1, 1).AddTransitions(ids).AddCommitteeRoles().GetName()} {
		testutil.RequireEqual(t, "parsed name", ParseID(name.GetID()), name)
		testutil.RequireEqual(t, "match of the current set", name.MatchesTransitions(model.Transitions{Digest: digest, IDs: ids}), true)
		testutil.RequireEqual(t, "match of an earlier set", name.MatchesTransitions(model.Transitions{Digest: digest, IDs: Set{7, 8, 9}}), false)
	}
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
