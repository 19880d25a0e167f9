package requests

import (
	"testing"

	"github.com/mistral-grid/gridpact/internal/protocol/model"
	"github.com/mistral-grid/gridpact/internal/protocol/roster"
	"github.com/mistral-grid/gridpact/internal/protocol/wire"
)

func TestHandoverWaitsOnlyForAnOutgoingReplicaWithTheLastIntactCopy(t *testing.T) {
	const site, remaining, outgoing, incoming = 0, 2, 3, 4
	groups := [][]model.NodeID{{site, 1, remaining, outgoing}, {1, 0}, {2, 0}, {3, 0}, {4, 0}}
	pending := append([][]model.NodeID{{site, 1, remaining, incoming}}, groups[1:]...)
	for down, expected := range map[model.NodeID]bool{remaining: true, outgoing: false} {
		r := newReplicas(&Config{ID: incoming, Groups: groups})
		r.hasCurrentState, r.hasFloor = true, true
		if r.setGroups(groups, pending, true); r.IsHandoverComplete() {
			t.Fatal("the hand-over is complete without any answer")
		}
		for _, id := range groups[site] {
			if id != down {
				r.HandleMessage(id, &wire.Replicate{Copies: []wire.Copy{{Site: site, HasRecord: true, IsFromEmptyDisk: true}}})
			}
		}
		if r.ObserveRoster(&roster.Roster{Unlisted: roster.Set{down}}); r.IsHandoverComplete() != expected || r.findCopy(site).isVerified {
			t.Errorf("down=%d: isComplete=%t, expected %t with an unverified copy", down, r.IsHandoverComplete(), expected)
		}
	}
}
