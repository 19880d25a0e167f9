package certification_test

import (
	"testing"

	"github.com/mistral-grid/gridpact/internal/protocol/core/componenttest"
	"github.com/mistral-grid/gridpact/internal/protocol/model"
	"github.com/mistral-grid/gridpact/internal/protocol/network/overlay"
	"github.com/mistral-grid/gridpact/internal/protocol/network/wire"
	"github.com/mistral-grid/gridpact/internal/protocol/rules/roster"
)

// countPeakPolls returns the most polls and delegations that a certifier sends in one slot if nobody acknowledges.
func countPeakPolls(topology *overlay.Topology) (peakCount int) {
	f := newCertifierInTopology(topology, roster.Roster{}, topology.Initial.GetName().ActionDelay, nil)
	for end := slot + 1; end <= slot+3; end++ {
		f.RunUntil(end.GetStart()-1, f)
		count := 0
		for _, message := range componenttest.TakeSent[wire.Message](f.Fixture).Messages {
			switch message.(type) {
			case *wire.Decide, *wire.Delegation:
				count++
			}
		}
		peakCount = max(peakCount, count)
	}
	return peakCount
}

func TestPollsOfASilentClusterTakeAnEighthOfANarrowTrunk(t *testing.T) {
	// An eighth of a slot at 1 Mbit/s is 3,906 bytes, and a poll with a long value has about 162.
	const maxPollCount = 24
	narrow := componenttest.NewTrunkTopology()
	if count := countPeakPolls(narrow); count == 0 || count > maxPollCount {
		t.Errorf("narrow trunks: %d polls in one slot, expected 1 to %d", count, maxPollCount)
	}
	if count := countPeakPolls(overlay.NewTopology(model.NewCluster(300, 30, 6))); count <= maxPollCount {
		t.Errorf("no trunks: %d polls in one slot, expected more than %d", count, maxPollCount)
	}
}
