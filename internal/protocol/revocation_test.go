package protocol_test

import (
	"slices"
	"testing"
	"time"

	"github.com/mistral-grid/gridpact/internal/protocol/model"
	"github.com/mistral-grid/gridpact/internal/protocol/network/overlay"
	"github.com/mistral-grid/gridpact/internal/protocol/network/wire"
	"github.com/mistral-grid/gridpact/internal/protocol/rules/terms"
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

// N955: a reply without a token needs no request.
func TestStateReplyFromARemovedControllerDoesNotEnterAHandover(t *testing.T) {
	t.Parallel()
	const orderKilowatts = 50_000
	c := startTermCluster(t)
	removed := slices.Min(c.listPlainMembers())
	c.applyChange(c.holder, removeMembers(removed))
	c.executeCommand(c.holder, model.Command{Kind: model.CommandOrder, Kilowatts: orderKilowatts, SlotCount: 1000})
	c.runChecked(10 * time.Second)
	c.minKilowatts = orderKilowatts
	previous := c.submitRemovalOfCommittee()
	c.runUntilSent(matchProposal(model.StageScheduled, -4))
	c.stopMembers(previous...)
	c.runChecked(5 * time.Second)
	next := c.getNewest()
	reply := &wire.StateReply{}
	c.loseMessages(func(_, _ model.NodeID, message wire.Message) bool {
		if sent, isReply := message.(*wire.StateReply); isReply && sent.Newest.Value.Output.Present {
			reply.Newest, reply.Configuration, reply.ConfirmedSlot = sent.Newest, sent.Configuration, sent.ConfirmedSlot
		}
		return false
	})
	c.runUntil("a state reply", 5*time.Second, func() bool { return reply.Newest.Slot != 0 })
	c.isLost = nil
	reply.Newest.Slot, reply.Newest.Value.Output = next.StartSlot-1, model.OutputState{Present: true}
	testutil.RequireNoError(t, c.submitCommand(next.Cluster.Committee[0], model.Command{Kind: model.CommandResume}))
	c.tagTerms = terms.NewTable(c.members[next.Cluster.Committee[0]].engine.GetConfiguration())
	endpoint := c.newEndpoint(removed)
	for range 20 {
		for _, receiver := range next.Cluster.Committee {
			c.deliverDatagram(receiver, endpoint.Seal(receiver, c.getInstant(removed).Wall, reply))
		}
		c.runChecked(model.SlotDuration)
	}
	c.requireConvergence(10 * time.Second)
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
