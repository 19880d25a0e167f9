package lease_test

import (
	"testing"
	"time"

	"github.com/mistral-grid/gridpact/internal/protocol/core/componenttest"
	"github.com/mistral-grid/gridpact/internal/protocol/liveness/lease"
	"github.com/mistral-grid/gridpact/internal/protocol/model"
	"github.com/mistral-grid/gridpact/internal/protocol/network/overlay"
	"github.com/mistral-grid/gridpact/internal/protocol/rules/roster"
)

func TestFirstCertificateOfAnEpochWaitsOnlyForRemovedControllersThatWereListed(t *testing.T) {
	const slot, removedID, previousDelay = componenttest.Slot, 199, 3
	for _, unlisted := range []roster.Set{nil, {removedID}} {
		f := componenttest.New(componenttest.NewTopology(), 0)
		previous := f.Learn(componenttest.NewDecide(slot-1, 100, f.NewRoster(slot-5, previousDelay, roster.Roster{Unlisted: unlisted})))
		for earlier := slot - 2; earlier >= slot-5; earlier-- {
			f.Learn(componenttest.NewDecide(earlier, 100, previous.Roster))
		}
		cluster := f.Topology.Cluster
		cluster.Removed = []model.NodeID{removedID}
		f.Stubs.EpochTopology = overlay.NewTopology(cluster)
		first := componenttest.NewDecide(slot, 100, f.NewRoster(slot-1, previousDelay, roster.Roster{}))
		first.Value.Epoch = model.EpochState{ChangeCount: 1, Stage: model.StageStarting, Hash: 1, Since: slot}

		expected := time.Duration(0)
		if unlisted == nil {
			expected = previousDelay*model.SlotDuration - componenttest.GetLayout(f.Topology).Timing.GetLeaseMargin()
		}
		if wait := lease.GetLastLeaseEnd(f.Schedule.Decisions, f.Learn(first), nil) - slot.GetStart(); wait != expected {
			t.Errorf("unlisted=%v: the certificate waits %v, expected %v", unlisted, wait, expected)
		}
	}
}
