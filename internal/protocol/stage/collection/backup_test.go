package collection_test

import (
	"testing"
	"time"

	"github.com/mistral-grid/gridpact/internal/protocol/core/componenttest"
	"github.com/mistral-grid/gridpact/internal/protocol/model"
	"github.com/mistral-grid/gridpact/internal/protocol/network/overlay"
	"github.com/mistral-grid/gridpact/internal/protocol/network/wire"
	"github.com/mistral-grid/gridpact/internal/protocol/setpoint/shedding"
)

// newDirectFixture is newFixture for a cluster whose sites offer directly to the collectors.
func newDirectFixture(choose func(*overlay.Topology) model.NodeID) *fixture {
	cluster := model.NewCluster(1000, 30, 20)
	cluster.Link.Delay = 10 * time.Millisecond
	f := newFixtureWithTopology(overlay.NewTopology(cluster), choose)
	f.Decide(next-3, 500)
	f.Decide(next-2, 500)
	f.Decide(next-1, 500)
	return f
}

func TestDirectBackupOfferLeavesAfterTheJitter(t *testing.T) {
	f := newDirectFixture(componenttest.FindRelay)
	f.submitProposal(t, 900)
	backupAt := next.GetStart() + f.layout.Timing.Core.Jitter
	first, backup := f.takeOffers(backupAt-1).To, f.takeOffers(backupAt).To
	if len(first) != 1 || len(backup) != 1 || first[0] == backup[0] {
		t.Errorf("offers to %v and then to %v, expected one to each of two collectors", first, backup)
	}
}

func TestDirectCollectorWaitsForBackupOffersUnlessMostOfItsSitesHaveOffered(t *testing.T) {
	const backupCount, firstKilowatts = 40, 100
	for firstCount, expectedKilowatts := range map[int]uint32{20: firstKilowatts + backupCount, 40: firstKilowatts} {
		f := newDirectFixture(func(topology *overlay.Topology) model.NodeID {
			return componenttest.GetRoles(topology, componenttest.GetLayout(topology).GetCollectorSlot(next)).Collectors[2]
		})
		collector := &f.layout.Collectors[2]
		for index := range firstCount + backupCount {
			f.RunUntil(next.GetStart()+collector.OfferDeadline+time.Duration(index)*f.layout.Timing.Core.SerializationDelay, f)
			if f.ReceivedAt = f.Now; index < firstCount {
				f.receiveOffer(f.layout.GetOccupant(collector.Children[index]), firstKilowatts, wire.ToHead)
				continue
			}
			proposal := model.Proposal{Kilowatts: uint32(firstKilowatts + 1 + index - firstCount), Proposer: 999, Present: true}
			f.HandleOffer(999, &wire.Offer{Slot: next, Target: wire.ToHead, Content: shedding.NewOffer(proposal)})
		}
		early := f.takeOffers(f.Now).Messages
		offers := append(early, f.takeOffers(next.GetStart()+f.layout.Timing.CollectLimit).Messages...)
		isEarly, kilowatts := len(offers) == len(early), offers[len(offers)-1].Content.GetHighest().Kilowatts
		if kilowatts != expectedKilowatts || isEarly != (expectedKilowatts == firstKilowatts) {
			t.Errorf("firstCount=%d: final offer of %d kW with isEarly=%t, expected %d kW", firstCount, kilowatts, isEarly, expectedKilowatts)
		}
	}
}
