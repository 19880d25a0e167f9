package recovery_test

import (
	"errors"
	"maps"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/mistral-grid/gridpact/internal/protocol/core/componenttest"
	"github.com/mistral-grid/gridpact/internal/protocol/core/votelog"
	"github.com/mistral-grid/gridpact/internal/protocol/model"
	"github.com/mistral-grid/gridpact/internal/protocol/network/overlay"
	"github.com/mistral-grid/gridpact/internal/protocol/network/wire"
	"github.com/mistral-grid/gridpact/internal/protocol/repair/catchup"
	"github.com/mistral-grid/gridpact/internal/protocol/repair/recovery"
	"github.com/mistral-grid/gridpact/internal/protocol/rules/consensus"
)

// openSlot is the one slot that the tests leave without a decision.
const openSlot = componenttest.Slot - 200

type member struct {
	*componenttest.Fixture
	log      *votelog.Log
	catchUp  *catchup.CatchUp
	recovery *recovery.Recovery
}

// cluster is 9 controllers with max_faults=1, of which 5 are acceptors. Only recovery's messages are delivered.
type cluster struct {
	members      []member
	committee    []model.NodeID
	cutOff       []model.NodeID
	areSlotsLate bool
	changeReply  func(*wire.RecoverReply)
	// acceptRequestTimes holds when each request of an accept phase was sent to another controller.
	acceptRequestTimes []time.Duration
}

// newCluster restarts the first restartedCount acceptors after openSlot.
func newCluster(restartedCount int) *cluster {
	return newClusterFrom(model.NewCluster(9, 1, 1), restartedCount)
}

func newClusterFrom(configuration model.Cluster, restartedCount int) *cluster {
	topology := overlay.NewTopology(configuration)
	c := &cluster{committee: topology.Committee, changeReply: func(*wire.RecoverReply) {}}
	for _, id := range configuration.ListMembers() {
		f := componenttest.New(topology, id)
		added := member{Fixture: f, log: f.NewLog(), catchUp: catchup.New(f.Context, f.Schedule, f.Decisions.LearnOutcome)}
		if !slices.Contains(c.committee[:restartedCount], id) {
			added.log = f.NewLogWithoutFloor()
			added.log.CompleteHorizonRead(openSlot-1, 0)
			added.log.ObserveHorizon(componenttest.Slot + 1000)
		}
		added.recovery = recovery.New(f.Context, f.Schedule, added.log, added.catchUp)
		f.History.Store(openSlot+1, componenttest.Slot-1, 100)
		added.catchUp.ExtendHistory(openSlot)
		c.members = append(c.members, added)
	}
	return c
}

func (c *cluster) listOthers() []model.NodeID {
	return slices.DeleteFunc([]model.NodeID{0, 1, 2, 3, 4, 5, 6, 7, 8}, func(id model.NodeID) bool { return slices.Contains(c.committee, id) })
}

func (c *cluster) deliverMessages(from *member) {
	from.log.HandleSync(from.Effects.SyncSequence)
	sent := componenttest.TakeSent[wire.Message](from.Fixture)
	for index, message := range sent.Messages {
		to := &c.members[sent.To[index]]
		if slices.Contains(c.cutOff, to.ID) || slices.Contains(c.cutOff, from.ID) {
			continue
		}
		switch m := message.(type) {
		case *wire.Recover:
			if len(m.Runs) > 0 && to != from {
				c.acceptRequestTimes = append(c.acceptRequestTimes, from.Now)
			}
			to.recovery.HandleRequest(from.ID, m)
		case *wire.RecoverReply:
			c.changeReply(m)
			to.recovery.HandleReply(from.ID, m)
		case *wire.Batch:
			for _, slot := range to.catchUp.HandleBatch(from.ID, m) {
				to.recovery.FinishSlot(slot)
			}
		}
	}
}

// recoverSlot runs for 30 s, and returns the outcome at the first acceptor.
func (c *cluster) recoverSlot() (model.Decision, bool) {
	for range 3000 {
		for index := range c.members {
			m := &c.members[index]
			if m.SetTime(m.Now + 10*time.Millisecond) {
				decide := componenttest.NewDecide(m.Slot-1, 100, m.Topology.Initial)
				decide.IsTimely = !c.areSlotsLate
				m.Learn(decide)
				m.catchUp.StartSlot()
				m.recovery.StartSlot()
			}
			m.RunUntil(m.Now, m.catchUp)
			m.RunUntil(m.Now, m.recovery)
			c.deliverMessages(m)
		}
	}
	return c.members[c.committee[0]].History.GetDecision(openSlot)
}

func TestSlotWithoutVotesIsRefusedByAMajority(t *testing.T) {
	c := newCluster(0)
	c.cutOff = append(c.listOthers(), c.committee[3:]...)
	if decision, found := c.recoverSlot(); !found || decision != (model.Decision{}) {
		t.Errorf("decision=%+v found=%t, expected a refusal", decision, found)
	}
}

func TestOneVoteIsRecoveredWithoutAnOutput(t *testing.T) {
	c := newCluster(0)
	c.cutOff = c.committee[3:]
	value := componenttest.NewDecide(openSlot, 700, c.members[0].Topology.Initial).Value
	c.members[c.committee[2]].log.Acceptor.Accept(openSlot, consensus.PreparedBallot, value)
	if decision, _ := c.recoverSlot(); decision != (model.Decision{Proposal: value.Proposal}) {
		t.Errorf("decision=%+v, expected the voted proposal alone", decision)
	}
}

func TestLongPromisesOnNarrowLinksAreRequestedOneAtATimeByOneLeader(t *testing.T) {
	configuration := model.NewCluster(31, 13, 1)
	configuration.Link.RateKbitPerSecond = 64
	c, first := newClusterFrom(configuration, 0), openSlot+1-consensus.MaxRuns
	for index, id := range c.committee {
		acceptor := &c.members[id]
		acceptor.catchUp.ExtendHistory(first)
		for slot := first; slot <= openSlot; slot++ {
			// No ballot has a majority, and no two are consecutive, so the attempt needs both phases.
			acceptor.log.Acceptor.Accept(slot, consensus.GetGatheredBallot(1+index%3*2), componenttest.NewDecide(slot, uint32(slot-first), acceptor.Topology.Initial).Value)
		}
	}
	ballots, promiseCounts := map[model.Ballot]bool{}, map[model.Slot]int{}
	c.changeReply = func(reply *wire.RecoverReply) {
		if len(reply.Runs) == consensus.MaxRuns {
			ballots[reply.Ballot] = true
			promiseCounts[c.members[0].Slot]++
		}
	}
	if _, found := c.recoverSlot(); !found || len(ballots) != 1 {
		t.Errorf("found=%t after %d ballots, expected a decision in the first", found, len(ballots))
	}
	// Three promises are 1,200 of the 2,000 bytes that the link carries in a slot.
	if count := slices.Max(slices.Collect(maps.Values(promiseCounts))); count > 3 {
		t.Errorf("%d promises in one slot, expected at most 3", count)
	}
}

func TestAcceptorThatMayHaveLostItsVoteDoesNotCompleteAMajority(t *testing.T) {
	for name, c := range map[string]*cluster{"restarted": newCluster(1), "corrupt": newCluster(0), "failed disk": newCluster(0)} {
		switch log := c.members[c.committee[0]].log; name {
		case "corrupt":
			c.members[c.committee[0]].History.Delete(openSlot)
		case "failed disk":
			log.HandleFailure(errors.New("input/output error"))
		}
		c.cutOff = c.committee[3:]
		if decision, found := c.recoverSlot(); found {
			t.Errorf("%s: decision=%+v, expected a pending slot", name, decision)
		}
	}
}

func TestRestartedCommitteeAsksTheOtherHistoriesBeforeItRefuses(t *testing.T) {
	for _, expected := range []uint32{0, 700} {
		c := newCluster(5)
		if c.cutOff = c.listOthers(); expected > 0 {
			for _, id := range c.cutOff[2:] {
				c.members[id].History.Store(openSlot, openSlot, expected)
			}
		}
		if decision, found := c.recoverSlot(); found {
			t.Fatalf("decision=%+v without a witness, expected a pending slot", decision)
		}
		c.cutOff = nil
		if decision, found := c.recoverSlot(); !found || decision.Kilowatts != expected {
			t.Errorf("decision=%+v found=%t, expected %d kW", decision, found, expected)
		}
	}
}

func TestRequestsForActiveOrExpiringSlotsOrFromOutsideTheCommitteeAreIgnored(t *testing.T) {
	c := newCluster(0)
	acceptor, ballot := &c.members[c.committee[0]], consensus.GetRecoveryBallot(componenttest.Slot, c.committee[1])
	acceptor.recovery.HandleRequest(c.listOthers()[0], &wire.Recover{Ballot: ballot, First: openSlot, Count: 1})
	for _, first := range []model.Slot{componenttest.Slot, acceptor.Decisions.GetRetentionStart()} {
		acceptor.recovery.HandleRequest(c.committee[1], &wire.Recover{Ballot: ballot, First: first, Count: 1})
	}
	if acceptor.Effects.SyncSequence != 0 || len(acceptor.Outbox) > 0 {
		t.Errorf("effects=%+v and %d datagrams, expected no promise", *acceptor.Effects, len(acceptor.Outbox))
	}
}

// A ballot is unique only if no earlier process has led an attempt in the same slot.
func TestAcceptorBelowItsFloorLeadsNoAttempt(t *testing.T) {
	c := newCluster(0)
	for index := range c.members {
		c.members[index].log.ExcludeThrough(componenttest.Slot + 1000)
	}
	if decision, found := c.recoverSlot(); found {
		t.Errorf("decision=%+v, expected a pending slot", decision)
	}
}

func TestRepliesToAnotherBallotDoNotCount(t *testing.T) {
	c := newCluster(0)
	c.changeReply = func(reply *wire.RecoverReply) { reply.Ballot-- }
	if decision, found := c.recoverSlot(); found {
		t.Errorf("decision=%+v, expected a pending slot", decision)
	}
}

func TestDecisionThatMostAcceptorsHaveLostIsNotRefused(t *testing.T) {
	c := newCluster(0)
	for _, id := range c.committee[:3] {
		c.members[id].History.Delete(openSlot)
	}
	if decision, found := c.recoverSlot(); found {
		t.Errorf("decision=%+v, expected a pending slot", decision)
	}
}

func TestBothPhasesAreAnsweredOnlyAfterTheirVotesAreSynced(t *testing.T) {
	c := newCluster(0)
	acceptor, ballot := &c.members[c.committee[0]], consensus.GetRecoveryBallot(componenttest.Slot, c.committee[1])
	value := model.Value{Proposal: model.Proposal{Kilowatts: 700, Present: true}}
	for _, phase := range []struct {
		runs     []consensus.Run
		expected []model.Vote
	}{
		{nil, nil},
		{[]consensus.Run{{Count: 1, Value: value}}, []model.Vote{{Slot: openSlot, Promised: ballot, Accepted: ballot, Value: value, Evidence: model.VoteEvidence{WasIntact: true}}}},
	} {
		acceptor.Effects.Reset()
		acceptor.recovery.HandleRequest(c.committee[1], &wire.Recover{Ballot: ballot, First: openSlot, Count: 1, Runs: phase.runs})
		if promise := acceptor.Effects.RecoveryState.Promise; promise != (model.RecoveryPromise{Ballot: ballot, Through: openSlot}) {
			t.Fatalf("stored promise=%+v, expected ballot=%d through slot=%d", promise, ballot, openSlot)
		}
		if !slices.Equal(acceptor.Effects.Votes, phase.expected) || len(acceptor.Outbox) > 0 {
			t.Fatalf("votes=%+v and %d datagrams before the sync, expected %+v and none", acceptor.Effects.Votes, len(acceptor.Outbox), phase.expected)
		}
		acceptor.log.HandleSync(acceptor.Effects.SyncSequence)
		if replies := componenttest.TakeSent[*wire.RecoverReply](acceptor.Fixture); len(replies.Messages) != 1 {
			t.Errorf("replies=%+v after the sync, expected one", replies.Messages)
		}
	}
}

func TestSlotThatOneReplierHasPrunedIsNotRecovered(t *testing.T) {
	c := newCluster(0)
	c.cutOff, c.members[c.committee[2]].History.PrunedEnd = c.committee[3:], openSlot+1
	if decision, found := c.recoverSlot(); found {
		t.Errorf("decision=%+v, expected none", decision)
	}
}

func TestRecoveryWaitsForALaterTimelySlot(t *testing.T) {
	c := newCluster(0)
	c.areSlotsLate = true
	if decision, found := c.recoverSlot(); found {
		t.Errorf("decision=%+v, expected a pending slot", decision)
	}
}

func TestLargeRequestsAreSentOneAtATime(t *testing.T) {
	c := newCluster(0)
	for _, id := range c.committee {
		for slot := openSlot - 2; slot <= openSlot; slot++ {
			output := model.OutputState{Present: true, Kilowatts: uint32(openSlot - slot), Encoded: strings.Repeat("x", model.MaxOutputStateBytes)}
			c.members[id].log.Acceptor.Accept(slot, consensus.GetGatheredBallot(int(id)), model.Value{Output: output})
		}
		c.members[id].catchUp.ExtendHistory(openSlot - 2)
		c.members[id].catchUp.Rescan()
	}
	_, found := c.recoverSlot()
	if times := c.acceptRequestTimes; !found || len(times) < 2 || len(slices.Compact(slices.Clone(times))) != len(times) {
		t.Errorf("found=%t send times=%v, expected a decision from requests at different times", found, times)
	}
}
