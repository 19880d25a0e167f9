package protocol_test

import (
	"testing"
	"time"

	"github.com/mistral-grid/gridpact/internal/protocol/model"
	"github.com/mistral-grid/gridpact/internal/protocol/wire"
	"github.com/mistral-grid/gridpact/internal/testutil"
)

func TestDecisionsFromARemovedControllerAreIgnored(t *testing.T) {
	t.Parallel()
	c := startChangingCluster(t)
	members := c.listPlainMembers()
	receiver, removed := members[0], members[1]
	isFalseDecisionRead := func(sender model.NodeID) bool {
		status := c.getStatus(receiver)
		decision := model.Decision{Proposal: model.Proposal{Kilowatts: 987_654, Present: true}}
		batch := &wire.Batch{Runs: []wire.DecisionRun{{Last: status.Output.Slot, Count: 1, Decision: decision}}}
		c.deliverDatagram(receiver, c.newEndpoint(sender).Seal(receiver, c.getInstant(sender).Wall, batch))
		return c.getStatus(receiver).Counters.ConflictingDecisions > status.Counters.ConflictingDecisions
	}
	c.applyChange(receiver, removeMembers(removed))
	c.runFor(10 * time.Second)
	c.onEvent = nil
	testutil.RequireEqual(t, "read from the removed controller", isFalseDecisionRead(removed), false)
	testutil.RequireEqual(t, "read from a member", isFalseDecisionRead(c.getNewest().Cluster.Committee[0]), true)
}
