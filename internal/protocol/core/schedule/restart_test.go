package schedule_test

import (
	"testing"

	"github.com/mistral-grid/gridpact/internal/protocol/core/componenttest"
	"github.com/mistral-grid/gridpact/internal/protocol/model"
	"github.com/mistral-grid/gridpact/internal/testutil"
)

// countStallModes runs slotCount slots of a stall, in each of which the controllers in restarted probe for their floors.
func countStallModes(f *componenttest.Fixture, slotCount int, restarted ...model.NodeID) (stretchedCount, committeeTurnCount int) {
	for range slotCount {
		for _, id := range restarted {
			f.Schedule.Overload.ObserveRestart(id)
		}
		if f.SetTime((f.Slot + 1).GetStart()); f.Schedule.Backoff.StretchesRounds() {
			stretchedCount++
		}
		if f.Schedule.GetRoles(f.Slot).Source.Roster.GetName().HasCommitteeRoles() {
			committeeTurnCount++
		}
	}
	return stretchedCount, committeeTurnCount
}

func TestEachRestartedAcceptorSuspendsTheStallModesOnce(t *testing.T) {
	f := componenttest.New(componenttest.NewTopology(), 0)
	// The next 16 slots are those in which slow links are presumed.
	countStallModes(f, 64+int(47-f.Slot%32))
	stretchedCount, turnCount := countStallModes(f, 12, f.Topology.Committee[1])
	testutil.RequireEqual(t, "slots in a stall mode after a restart", stretchedCount+turnCount, 0)
	stretchedCount, turnCount = countStallModes(f, 160, f.Topology.Committee[1])
	testutil.RequireEqual(t, "stretched slots of 160", stretchedCount, 80)
	testutil.RequireEqual(t, "committee turns in 160 slots", turnCount, 160)
}

func TestOnlyTheFirstQuorumOfAStallSuspendsThePresumptionOfSlowLinks(t *testing.T) {
	f := componenttest.New(componenttest.NewTopology(), 0)
	countStallModes(f, 64+int(47-f.Slot%32))
	for _, expected := range []int{4, 16} {
		f.Schedule.Overload.ObserveQuorum()
		stretchedCount, _ := countStallModes(f, 32)
		testutil.RequireEqual(t, "stretched slots of 32", stretchedCount, expected)
	}
}
