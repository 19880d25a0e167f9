package protocol_test

import (
	"slices"
	"testing"
	"time"

	"github.com/mistral-grid/gridpact/internal/protocol/model"
	"github.com/mistral-grid/gridpact/internal/protocol/network/overlay"
	"github.com/mistral-grid/gridpact/internal/protocol/network/wire"
	"github.com/mistral-grid/gridpact/internal/storage/memfs"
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

func TestProbeFromARemovedControllerDoesNotExtendTheHistory(t *testing.T) {
	t.Parallel()
	c := startChangingCluster(t)
	members := c.listPlainMembers()
	receiver, removed := members[0], members[1]
	c.applyChange(receiver, removeMembers(removed))
	c.runFor(10 * time.Second)
	c.onEvent = nil
	origin := model.GetSlot(launchTime) - 100
	isHistoryExtended := func(sender model.NodeID) (hasFetched bool) {
		c.loseMessages(func(from, _ model.NodeID, message wire.Message) bool {
			fetch, isFetch := message.(*wire.Fetch)
			hasFetched = hasFetched || from == receiver && isFetch && fetch.Last-model.Slot(fetch.Count) < origin
			return false
		})
		c.deliverDatagram(receiver, c.newEndpoint(sender).Seal(receiver, c.getInstant(sender).Wall, &wire.Probe{Origin: origin}))
		c.runFor(20 * time.Second)
		return hasFetched
	}
	testutil.RequireEqual(t, "extended by the removed controller", isHistoryExtended(removed), false)
	testutil.RequireEqual(t, "extended by a member", isHistoryExtended(c.getNewest().Cluster.Committee[0]), true)
}

func TestAddedAcceptorAnswersTheCommitteeThatItsClusterFileOmits(t *testing.T) {
	t.Parallel()
	c := startTermCluster(t)
	addedID := model.NodeID(len(c.members))
	edit := func(next *model.Cluster) {
		previous := next.Committee
		c.replaceCommittee(next)
		addMembers(1)(next)
		removeMembers(previous[1:]...)(next)
		next.Committee = slices.Concat(next.Committee[2:], []model.NodeID{previous[0], addedID})
	}
	file := c.getNewest().Cluster
	edit(&file)
	c.members = append(c.members, member{topology: overlay.NewTopology(file), files: memfs.New(), emptyDisk: model.DiskLost})
	c.startMembers(addedID)
	c.runFor(5 * time.Second)
	c.applyChange(c.holder, edit)
}
