package absence_test

import (
	"testing"

	"github.com/mistral-grid/gridpact/internal/protocol/core/componenttest"
	"github.com/mistral-grid/gridpact/internal/protocol/liveness/absence"
	"github.com/mistral-grid/gridpact/internal/protocol/model"
	"github.com/mistral-grid/gridpact/internal/protocol/rules/roster"
	"github.com/mistral-grid/gridpact/internal/testutil"
)

// A site that runs before it is added takes itself for a head by its cluster file. If it counted as listed, its empty offer would end a collection.
func TestSiteThatIsNotAddedYetIsNotListed(t *testing.T) {
	const slot = componenttest.Slot
	topology := componenttest.NewTopology()
	f, nextID := componenttest.New(topology, 0), model.NodeID(topology.Cluster.GetSize())
	f.Learn(componenttest.NewDecide(slot, 100, f.NewRoster(slot-1, 1, roster.Roster{})))
	testutil.RequireEqual(t, "the last member is listed", absence.IsListedIn(f.Decisions.Table, nextID-1, slot, slot), true)
	testutil.RequireEqual(t, "the next ID is listed", absence.IsListedIn(f.Decisions.Table, nextID, slot, slot), false)
}
