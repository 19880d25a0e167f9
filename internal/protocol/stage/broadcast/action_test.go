package broadcast_test

import (
	"slices"
	"testing"
	"time"

	"github.com/mistral-grid/gridpact/internal/protocol/core/componenttest"
	"github.com/mistral-grid/gridpact/internal/protocol/model"
	"github.com/mistral-grid/gridpact/internal/protocol/network/overlay"
	"github.com/mistral-grid/gridpact/internal/protocol/network/wire"
)

// outageCases tells by the declared loss in percent whether a link can have outages.
var outageCases = map[float64]bool{0.1: false, 0.2: true}

func newLongLinkTopology(lossPercent float64) *overlay.Topology {
	cluster := model.NewCluster(1000, 6, 20)
	cluster.Link.Delay, cluster.Link.LossPercent = 20*time.Millisecond, lossPercent
	return overlay.NewTopology(cluster)
}

func TestNextDecisionRepeatsTheActionCertificateOnLinksWithOutages(t *testing.T) {
	for lossPercent, canHaveOutages := range outageCases {
		topology := newLongLinkTopology(lossPercent)
		f := newFixtureIn(topology, componenttest.FindRelay(topology))
		f.HandleAction(0, &wire.ActionCertificate{Slot: slot - 1, ActAt: f.layout.Timing.ActionTime})
		componenttest.TakeSent[wire.Message](f.Fixture)
		f.Forward(0, f.Decide(slot, 100))
		var expected []model.NodeID
		if canHaveOutages {
			expected = f.listChildren(f.layout.GetIndex(f.ID))
		}
		for _, bundle := range f.Outbox {
			if _, isDecide := bundle.GetMessages()[0].(*wire.Decide); !isDecide {
				t.Errorf("loss_percent=%v: the datagram to %d has no decision", lossPercent, bundle.To)
			}
		}
		if sent := componenttest.TakeSent[*wire.ActionCertificate](f.Fixture); !slices.Equal(sent.To, expected) {
			t.Errorf("loss_percent=%v: certificates to %v, expected %v", lossPercent, sent.To, expected)
		}
	}
}

func TestDecisionForARemovedControllerHasNoActionCertificateIfTheLastPositionIsAHead(t *testing.T) {
	const size, removedID = 3, 3
	cluster := model.NewCluster(size, 1, 3)
	cluster.Link.LossPercent = 1
	f := newFixtureIn(overlay.NewTopology(cluster), 0)
	if !f.layout.GetPosition(removedID).IsHead() {
		t.Fatalf("position=%+v, expected a head", f.layout.GetPosition(removedID))
	}
	f.HandleAction(1, &wire.ActionCertificate{Slot: slot - 1, ActAt: f.layout.Timing.ActionTime})
	componenttest.TakeSent[wire.Message](f.Fixture)
	f.Announce(f.Decide(slot, 100), 0, removedID)
	if sent := componenttest.TakeSent[*wire.ActionCertificate](f.Fixture); slices.Contains(sent.To, removedID) {
		t.Errorf("certificates to %v, expected none to id=%d", sent.To, removedID)
	}
}

func TestLaterDecisionEndsTheWaitForTheNextPullOfAnActionCertificate(t *testing.T) {
	for lossPercent, canHaveOutages := range outageCases {
		topology := newLongLinkTopology(lossPercent)
		f := newFixtureIn(topology, componenttest.FindLeaf(topology))
		entry := f.Decide(slot, 200)
		f.Forward(0, entry)
		f.takePulls(entry.GetDueTime(), wire.ItemAction)
		for len(f.takePulls(f.Now+time.Millisecond, wire.ItemAction).To) == 0 {
			if f.Now > entry.GetDueTime()+model.SlotDuration {
				t.Fatalf("loss_percent=%v: no attempt in the slot after the due time", lossPercent)
			}
		}
		if pulls := f.takePulls(f.Now+f.layout.Timing.RoundTrip+time.Millisecond, wire.ItemAction); len(pulls.To) > 0 {
			t.Fatalf("loss_percent=%v: pulls to %v, expected the backoff to outlast a round trip", lossPercent, pulls.To)
		}
		f.Forward(0, f.Decide(slot+1, 200))
		if pulls := f.takePulls(f.Now, wire.ItemAction); (len(pulls.To) > 0) != canHaveOutages {
			t.Errorf("loss_percent=%v: pulls to %v, expected an attempt=%t", lossPercent, pulls.To, canHaveOutages)
		}
	}
}
