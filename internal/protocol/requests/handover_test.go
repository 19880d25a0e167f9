package requests

import (
	"testing"
	"time"

	"github.com/mistral-grid/gridpact/internal/protocol/model"
	"github.com/mistral-grid/gridpact/internal/protocol/roster"
	"github.com/mistral-grid/gridpact/internal/protocol/wire"
)

func TestHandoverWaitsOnlyForAnOutgoingReplicaWithTheLastIntactCopy(t *testing.T) {
	const site, remaining, outgoing, incoming = 0, 2, 3, 4
	groups := [][]model.NodeID{{site, 1, remaining, outgoing}, {1, 0}, {2, 0}, {3, 0}, {4, 0}}
	pending := append([][]model.NodeID{{site, 1, remaining, incoming}}, groups[1:]...)
	for down, expected := range map[model.NodeID]bool{remaining: true, outgoing: false} {
		cluster, now := model.NewCluster(len(groups), 1, 1), time.Duration(0)
		r := newReplicas(&Config{Cluster: &cluster, ID: incoming, Groups: groups, Clock: Clock{func() time.Duration { return now }, func() bool { return true }}})
		now, r.timeBase.isKnown = ackLifetime, true
		if r.setGroups(&cluster, groups, pending); r.IsHandoverComplete() {
			t.Fatal("the hand-over is complete without any answer")
		}
		for _, id := range groups[site] {
			if id != down {
				r.HandleMessage(id, &wire.Replicate{Copies: []wire.Copy{{Site: site, HasRecord: true, HasEcho: true, Echo: r.clock.getStamp()}}})
			}
		}
		if r.ObserveRoster(&roster.Roster{Unlisted: roster.Set{down}}, 1); r.IsHandoverComplete() != expected || r.findCopy(site).isVerified {
			t.Errorf("down=%d: isComplete=%t, expected %t with an unverified copy", down, r.IsHandoverComplete(), expected)
		}
	}
}
