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
