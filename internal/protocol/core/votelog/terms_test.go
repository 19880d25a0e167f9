package votelog_test

import (
	"testing"

	"github.com/mistral-grid/gridpact/internal/protocol/core/componenttest"
	"github.com/mistral-grid/gridpact/internal/protocol/core/votelog"
	"github.com/mistral-grid/gridpact/internal/protocol/model"
	"github.com/mistral-grid/gridpact/internal/protocol/rules/consensus"
	"github.com/mistral-grid/gridpact/internal/protocol/rules/succession"
	"github.com/mistral-grid/gridpact/internal/protocol/rules/terms"
	"github.com/mistral-grid/gridpact/internal/testutil"
)

const sealSlot, startSlot = componenttest.Slot + 10, componenttest.Slot + 20

// termFixture is an acceptor of two consecutive terms that knows the first, and has no floor yet.
type termFixture struct {
	*componenttest.Fixture
	log            *votelog.Log
	configurations []*model.Configuration
}

func newTermFixture() *termFixture {
	topology := componenttest.NewTopology()
	first := model.Configuration{Epoch: 1, ConfigurationContent: model.ConfigurationContent{Cluster: topology.Cluster}}
	first.Cluster.Committee = topology.Committee
	second := first
	second.Epoch, second.Term, second.StartSlot = 2, 1, startSlot
	f := &termFixture{Fixture: componenttest.New(topology, topology.Committee[0]), configurations: []*model.Configuration{&first, &second}}
	f.log = votelog.New(f.Context, terms.NewTable(&first), consensus.NewAcceptor(topology.PreparedSetSize, nil), 0, model.DiskStatus{})
	return f
}

// requestSeal returns the reply, which is zero until it is sent.
func (f *termFixture) requestSeal() *succession.Reply {
	sent := new(succession.Reply)
	f.log.HandleSealRequest(succession.Request{Ballot: 1, Successor: model.Successor{Epoch: 2, Hash: 7, StartSlot: sealSlot}}, func(reply succession.Reply) { *sent = reply })
	return sent
}

func (f *termFixture) requireLastVotableSlot(t *testing.T, last model.Slot) {
	t.Helper()
	testutil.RequireEqual(t, "CanVoteIn the slot and the next", []bool{f.log.CanVoteIn(last), f.log.CanVoteIn(last + 1)}, []bool{true, false})
}

func TestSealStopsVotesUntilTheSuccessorIsSynced(t *testing.T) {
	f := newTermFixture()
	f.log.CompleteHorizonRead(componenttest.Slot, 0)
	reply := f.requestSeal()
	testutil.RequireEqual(t, "reply before the sync", *reply, succession.Reply{})
	f.log.HandleSync(f.Effects.SyncSequence)
	testutil.RequireEqual(t, "reply", *reply, succession.Reply{Ballot: 1, Seal: f.Effects.Seal, SealedFrom: sealSlot})
	f.requireLastVotableSlot(t, sealSlot-1)
	f.log.AdoptConfigurations(f.configurations)
	f.requireLastVotableSlot(t, startSlot-1)
	f.log.HandleTermSync()
	testutil.RequireEqual(t, "CanVoteIn the new term", f.log.CanVoteIn(startSlot+1), true)
}

func TestLastVoteSlotCoversEarlierProcessesAndIsWithheldWhileSealed(t *testing.T) {
	const floor = componenttest.Slot + 2
	f := newTermFixture()
	testutil.RequireEqual(t, "slot without a floor", f.log.GetLastVoteSlot(), 0)
	f.log.CompleteHorizonRead(floor, 0)
	testutil.RequireEqual(t, "slot without a vote", f.log.GetLastVoteSlot(), floor)
	f.log.ObserveHorizon(floor + 1)
	f.log.Persist(floor+3, []model.Vote{{Slot: floor + 1, Accepted: consensus.PreparedBallot}}, func() {})
	testutil.RequireEqual(t, "slot with an unsynced vote", f.log.GetLastVoteSlot(), floor+1)
	f.requestSeal()
	testutil.RequireEqual(t, "slot while sealed", f.log.GetLastVoteSlot(), 0)
	f.log.AdoptConfigurations(f.configurations)
	f.log.Terms.EnterTerm(1)
	testutil.RequireEqual(t, "slot in the new term", f.log.GetLastVoteSlot(), f.log.Terms.GetCurrent().FirstSlot-1)
}

func TestSealOrTermOfAPeerStopsVotesAtOnce(t *testing.T) {
	for name, observe := range map[string]func(*votelog.Log){
		"seal": func(log *votelog.Log) { log.RestoreSeal(model.Seal{Successor: model.Successor{Epoch: 2, Hash: 7}}) },
		"term": func(log *votelog.Log) { log.Terms.EnterTerm(1) },
	} {
		f := newTermFixture()
		observe(f.log)
		f.log.CompleteHorizonRead(componenttest.Slot, 0)
		testutil.RequireEqual(t, "CanVoteIn after a "+name, f.log.CanVoteIn(componenttest.Slot+1), false)
	}
}

func TestAcceptorWithAFloorFarAheadIsNotSealed(t *testing.T) {
	f := newTermFixture()
	f.log.CompleteHorizonRead(componenttest.Slot+1000, 0)
	reply := f.requestSeal()
	f.log.HandleSync(f.Effects.SyncSequence)
	testutil.RequireEqual(t, "reply", *reply, succession.Reply{})
}

func TestFloorInANewTermCoversWhatThePreviousHorizonPermits(t *testing.T) {
	running, restarted := newTermFixture(), newTermFixture()
	running.log.CompleteHorizonRead(componenttest.Slot, 0)
	running.log.ObserveDecidedHorizon(startSlot-5, startSlot+10)
	running.log.AdoptConfigurations(running.configurations)
	running.log.ObserveDecidedHorizon(startSlot, startSlot+15)
	restarted.log.AdoptConfigurations(restarted.configurations)
	restarted.log.Terms.EnterTerm(1)
	restarted.log.CompleteHorizonRead(0, 0)
	floor := restarted.log.Guard.GetFloor()
	testutil.RequireEqual(t, "Permits the floor and the next slot", []bool{running.log.Guard.Permits(floor), running.log.Guard.Permits(floor + 1)}, []bool{true, false})
}

func TestNewTermContinuesOnlyFromAStateThatCoversThePreviousOne(t *testing.T) {
	f := newTermFixture()
	f.log.AdoptConfigurations(f.configurations)
	lastVote, handedOver := consensus.Predecessor{Slot: startSlot, Ballot: consensus.PreparedBallot}, consensus.Predecessor{Slot: startSlot - 1, Ballot: consensus.DecidedBallot}
	for state, expected := range map[consensus.Predecessor]bool{
		handedOver: false, lastVote: false, {Slot: startSlot, Ballot: consensus.DecidedBallot}: true, {Slot: startSlot + 1, Ballot: consensus.PreparedBallot}: true,
	} {
		if _, mayPromise := f.log.ApplyHandover(startSlot+5, state); mayPromise != expected {
			t.Errorf("state=%+v mayPromise=%t, expected %t", state, mayPromise, expected)
		}
	}
	f.log.FinishHandover(handedOver)
	if reported, mayPromise := f.log.ApplyHandover(startSlot+5, lastVote); reported != handedOver || !mayPromise {
		t.Errorf("reported=%+v mayPromise=%t, expected the state that was handed over", reported, mayPromise)
	}
}
