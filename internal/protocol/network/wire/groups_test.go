package wire

import (
	"testing"

	"github.com/mistral-grid/gridpact/internal/protocol/model"
	"github.com/mistral-grid/gridpact/internal/protocol/setpoint/shedding"
	"github.com/mistral-grid/gridpact/internal/testutil"
)

func TestOfferWithTooManyCommandsForGroupsKeepsTheOldest(t *testing.T) {
	cluster := model.NewCluster(testClusterSize, 1, 1)
	cluster.Policy.SheddableKilowatts = make([]uint32, testClusterSize)
	var release model.GroupRequest
	for id := model.GroupID(1); id <= model.MaxGroupID; id++ {
		cluster.Policy.Groups = append(cluster.Policy.Groups, model.Group{ID: id})
		release.Groups.Add(id)
	}
	buildOffer := func(commandCount model.Slot) *Offer {
		var queue shedding.CommandQueue
		offer, observed := &Offer{Slot: testSlot}, shedding.DecodeState(testSlot-1, model.Value{})
		for index := range commandCount {
			command := model.Command{Kind: model.CommandGroupRelease, Group: release, Slot: testSlot - 12 + index}
			_, err := queue.Submit(&cluster, &observed, 0, testSlot-1, command)
			testutil.RequireNoError(t, err)
		}
		queue.AddOldest(&cluster, &observed, testSlot, &offer.Content)
		return offer
	}
	testutil.RequireEqual(t, "fitted offer", FitMessage(testSlot, buildOffer(12)), []Message{buildOffer(3)})
	checkRoundTrip(t, buildOffer(3))
}

func TestExchangedOutputKeepsItsLevels(t *testing.T) {
	levels := model.GroupLevels("").ReplaceLevel(250, model.MaxGroupKilowatts).ReplaceLevel(1, 7)
	checkRoundTrip(t, &OutputExchange{Output: PeerOutput{Slot: testSlot, Levels: levels}})
}
