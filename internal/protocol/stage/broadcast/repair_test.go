package broadcast_test

import (
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/mistral-grid/gridpact/internal/protocol/core/componenttest"
	"github.com/mistral-grid/gridpact/internal/protocol/model"
	"github.com/mistral-grid/gridpact/internal/protocol/network/overlay"
	"github.com/mistral-grid/gridpact/internal/protocol/network/wire"
	"github.com/mistral-grid/gridpact/internal/protocol/rules/consensus"
	"github.com/mistral-grid/gridpact/internal/protocol/rules/roster"
	"github.com/mistral-grid/gridpact/internal/protocol/stage/broadcast"
)

func TestRetriesDoubleTheirIntervalAndAskFewerPeersIfOthersLackTheDecision(t *testing.T) {
	// Index i is the count of pulls i round trips after the first attempt. Index 3 is the last that meets the deadline.
	for requestCount, expected := range map[int][]int{0: {2, 2, 0, 2, 0, 0, 0, 2}, 2: {2, 0, 0, 2, 0, 1, 0, 0}} {
		f := newFixture(componenttest.FindLeaf)
		for range requestCount {
			f.HandlePull(199, &wire.Pull{Slot: slot})
		}
		var actual []int
		for index := range time.Duration(len(expected)) {
			actual = append(actual, len(f.takePulls(f.getDueTime(slot)+index*f.layout.Timing.RoundTrip, wire.ItemDecision).To))
		}
		if !slices.Equal(actual, expected) {
			t.Errorf("requestCount=%d: pull counts=%v, expected %v", requestCount, actual, expected)
		}
	}
}

func TestPulledDecisionsDoNotDelayLaterPulls(t *testing.T) {
	f := newFixture(componenttest.FindLeaf)
	for decided := slot; decided < slot+8; decided++ {
		pulls := f.takePulls(f.getDueTime(decided), wire.ItemDecision)
		if len(pulls.To) == 0 {
			t.Fatalf("no pull at the due time after %d lost decisions", decided-slot)
		}
		f.RunUntil(f.Now+f.layout.Timing.RoundTrip-1, f)
		f.Forward(pulls.To[0], f.Decide(decided, 100))
	}
}

func TestHeadForwardsACertificateThatArrivesAfterTheBoundary(t *testing.T) {
	f := newFixture(findHead)
	f.Forward(0, f.Decide(slot, 200))
	f.takePulls((slot+1).GetStart()+time.Millisecond, wire.ItemVerdict)
	f.HandleCandidate(newVerdict(slot))
	if verdicts := componenttest.TakeSent[*wire.Verdict](f.Fixture).Messages; len(verdicts) == 0 || verdicts[0].Certificate.Anchor != slot {
		t.Errorf("verdicts=%+v, expected the certificate, which other groups can have used", verdicts)
	}
}

func TestHeadIssuesAnUrgentCertificateAtOnceUnlessThePreviousVerdictHeldIt(t *testing.T) {
	for previousAnchor, isIssued := range map[model.Slot]bool{0: true, slot - 1: false} {
		f, urgent := newFixture(findHead), newVerdict(slot-1)
		f.HandleVerdict(0, &wire.Verdict{Slot: slot - 1, Certificate: wire.Certificate{Anchor: previousAnchor}})
		f.Forward(0, f.Decide(slot, 200))
		componenttest.TakeSent[wire.Message](f.Fixture)
		urgent.IsUrgent = true
		f.HandleCandidate(urgent)
		if to := componenttest.TakeSent[*wire.Verdict](f.Fixture).To; len(to) > 0 != isIssued {
			t.Errorf("previousAnchor=%d: verdicts to %v, expected isIssued=%t", previousAnchor, to, isIssued)
		}
	}
}

func TestControllerThatPulledAVerdictGetsTheSecondOneToo(t *testing.T) {
	f := newFixture(componenttest.FindLeaf)
	f.HandleVerdict(0, newVerdict(0))
	f.HandlePull(199, &wire.Pull{Slot: slot, Item: wire.ItemVerdict})
	componenttest.TakeSent[wire.Message](f.Fixture)
	f.HandleVerdict(0, newVerdict(slot))
	if sent := componenttest.TakeSent[*wire.Verdict](f.Fixture); !slices.Contains(sent.To, 199) || sent.Messages[0].Certificate.Anchor != slot {
		t.Errorf("verdicts to %v, expected the certificate to controller=199", sent.To)
	}
}

func newNarrowFixture() *fixture {
	f := newFixture(componenttest.FindLeaf)
	f.Schedule.SetMeasuredSlowdown(roster.Slowdown{Serialization: roster.Quantize(7*time.Millisecond, roster.SerializationUnit, roster.MaxSerialization)})
	return f
}

func TestOnlyTheFirstPullOfAFastLinkIgnoresItsBacklog(t *testing.T) {
	for f, expected := range map[*fixture]int{newNarrowFixture(): 0, newFixture(componenttest.FindLeaf): 2} {
		idleAt := f.getDueTime(slot) + 100*time.Millisecond
		f.Stubs.LinkIdleAt = idleAt
		if pulls := f.takePulls(idleAt-1, wire.ItemDecision); len(pulls.To) != expected {
			t.Errorf("pulls to %v while the link has a backlog, expected %d", pulls.To, expected)
		}
		if pulls := f.takePulls(idleAt, wire.ItemDecision); len(pulls.To) != 2 {
			t.Errorf("pulls to %v on the idle link, expected two", pulls.To)
		}
	}
}

func TestNarrowLinkAsksOnePeerAfterARepairedSlot(t *testing.T) {
	f := newNarrowFixture()
	slowdown := f.Schedule.GetMeasuredSlowdown()
	f.Forward(f.takePulls(f.getDueTime(slot), wire.ItemDecision).To[0], f.Decide(slot, 100))
	f.Schedule.SetMeasuredSlowdown(slowdown)
	if pulls := f.takePulls(f.getDueTime(slot+1), wire.ItemDecision); len(pulls.To) != 1 || !pulls.Messages[0].Subscribes {
		t.Errorf("pulls to %v, expected one that subscribes", pulls.To)
	}
}

func TestNarrowLinkAsksOnePeerInItsSecondAttempt(t *testing.T) {
	f := newNarrowFixture()
	f.takePulls(f.getDueTime(slot), wire.ItemDecision)
	roundTrip := 2 * f.Schedule.GetOwnPath().GetHop(f.Schedule.GetTiming().Core)
	if pulls := f.takePulls(f.getDueTime(slot)+roundTrip, wire.ItemDecision); len(pulls.To) != 1 {
		t.Errorf("pulls to %v, expected one", pulls.To)
	}
}

func TestSubscriberOfADecisionGetsItsVerdict(t *testing.T) {
	f := newFixture(componenttest.FindLeaf)
	f.HandlePull(198, &wire.Pull{Slot: slot, Item: wire.ItemDecision, Subscribes: true})
	f.Forward(0, f.Decide(slot, 200))
	f.HandlePull(199, &wire.Pull{Slot: slot, Item: wire.ItemDecision})
	componenttest.TakeSent[wire.Message](f.Fixture)
	f.HandleVerdict(0, newVerdict(slot))
	if to := componenttest.TakeSent[*wire.Verdict](f.Fixture).To; !slices.Equal(to, []model.NodeID{198}) {
		t.Errorf("verdicts to %v, expected one to the subscriber 198", to)
	}
}

func TestNextVerdictRevealsALostSecondVerdict(t *testing.T) {
	for heldAnchor, expected := range map[model.Slot]int{0: 2, slot - 2: 0} {
		f := newFixture(componenttest.FindLeaf)
		f.HandleVerdict(0, &wire.Verdict{Slot: slot - 1, Certificate: wire.Certificate{Anchor: heldAnchor}})
		f.HandleVerdict(0, &wire.Verdict{Slot: slot, FollowsLateCertificate: true})
		if pulls := f.takePulls(f.Now+f.layout.Timing.Hop, wire.ItemVerdict); len(pulls.To) != expected {
			t.Errorf("pulls to %v with heldAnchor=%d, expected %d", pulls.To, heldAnchor, expected)
		}
	}
}

func TestPeerThatAnswersIsAskedForTheEarlierDecision(t *testing.T) {
	f := newFixture(componenttest.FindLeaf)
	f.takePulls(f.getDueTime(slot+1)-1, wire.ItemDecision)
	peer := f.takePulls(f.getDueTime(slot+1), wire.ItemDecision).To[0]
	f.Forward(peer, f.Decide(slot+1, 200))
	if pulls := f.takePulls(f.Now, wire.ItemDecision); !slices.Equal(pulls.To, []model.NodeID{peer}) || pulls.Messages[0].Slot != slot {
		t.Errorf("pulls=%+v to %v, expected one of the earlier slot to controller=%d", pulls.Messages, pulls.To, peer)
	}
}

func TestHeadOmitsACertificateThatExpiresWhenItsVerdictIsDue(t *testing.T) {
	for isTimely, expected := range map[bool]model.Slot{true: slot - 1, false: 0} {
		f := newFixture(findHead)
		decide := componenttest.NewDecide(slot, 200, f.NewRoster(slot-1, 2, roster.Roster{}))
		decide.IsTimely = isTimely
		f.Forward(0, f.Learn(decide))
		f.HandleCandidate(newVerdict(slot - 1))
		f.RunUntil((slot + 2).GetStart(), f)
		if anchor := componenttest.TakeSent[*wire.Verdict](f.Fixture).Messages[0].Certificate.Anchor; anchor != expected {
			t.Errorf("anchor=%d with isTimely=%t, expected %d", anchor, isTimely, expected)
		}
	}
}

func TestEachControllerGetsOneCopyOfASecondVerdictFromAnother(t *testing.T) {
	var receivers []model.NodeID
	size := componenttest.NewTopology().Cluster.GetSize()
	for id := range model.NodeID(size) {
		f := newFixture(func(*overlay.Topology) model.NodeID { return id })
		f.HandleVerdict(0, newVerdict(0))
		f.HandleVerdict(0, newVerdict(slot))
		to := componenttest.TakeSent[*wire.Verdict](f.Fixture).To
		if receiver := to[len(to)-1]; receiver != id {
			receivers = append(receivers, receiver)
		}
	}
	if count := len(roster.NewSet(receivers)); count != size {
		t.Errorf("%d controllers got a copy, expected %d", count, size)
	}
}

func TestVerdictEndsTheBackoffOfItsDecisionsRepair(t *testing.T) {
	f := newFixture(componenttest.FindLeaf)
	f.takePulls((slot+1).GetStart()-1, wire.ItemDecision)
	f.RequestDecision(slot)
	if pulls := f.takePulls(f.Now, wire.ItemDecision); len(pulls.To) == 0 {
		t.Error("no pull, expected an attempt at once")
	}
}

func TestLastAttemptPrecedesTheEndOfTheLeaseByARoundTrip(t *testing.T) {
	f := newFixture(componenttest.FindLeaf)
	roundTrip := f.layout.Timing.RoundTrip
	leaseEnd := f.getDueTime(slot) + 7*roundTrip
	f.Stubs.LeaseEnd = f.ConvertToMonotonic(leaseEnd)
	f.takePulls(leaseEnd-roundTrip-1, wire.ItemDecision)
	if pulls := f.takePulls(leaseEnd-roundTrip, wire.ItemDecision); len(pulls.To) == 0 {
		t.Error("no pull, expected one whose answer can still renew the lease")
	}
}

func TestLastAttemptAllowsForTheSerializationOfALongOutputState(t *testing.T) {
	const stateBytes = 120
	f := newFixture(componenttest.FindLeaf)
	decide := componenttest.NewDecide(slot, 100, f.Topology.Initial)
	decide.Value.Output.Encoded = strings.Repeat("\x01", stateBytes)
	f.Forward(0, f.Learn(decide))
	roundTrip, path := f.layout.Timing.RoundTrip, f.Schedule.GetOwnPath()
	transferTime := 2 * (path.GetSerializationTime(stateBytes) - path.GetSerializationTime(0))
	leaseEnd := (slot + 2).GetStart()
	f.Stubs.LeaseEnd = f.ConvertToMonotonic(leaseEnd)
	lastAttemptAt := leaseEnd - roundTrip - transferTime
	f.takePulls(lastAttemptAt-time.Microsecond, wire.ItemDecision)
	if pulls := f.takePulls(lastAttemptAt+time.Microsecond, wire.ItemDecision); len(pulls.To) == 0 {
		t.Errorf("no pull %v before the lease ends, expected one with stateBytes=%d", leaseEnd-lastAttemptAt, stateBytes)
	}
}

func TestRetriesInASmallClusterAskOtherPeers(t *testing.T) {
	for size := 6; size <= 12; size++ {
		topology := overlay.NewTopology(model.NewCluster(size, 2, size))
		for id := range model.NodeID(size) {
			f := &fixture{Fixture: componenttest.New(topology, id)}
			f.Broadcast = broadcast.New(f.Context, f.Schedule, f.Stubs)
			f.Decide(slot-1, 100)
			f.StartSlot()
			if peers := f.takePulls((slot+1).GetStart()-1, wire.ItemDecision).To; len(roster.NewSet(peers)) < 3 {
				t.Errorf("controller=%d of %d asked %v, expected at least three different peers", id, size, peers)
			}
		}
	}
}

func TestOverdueDecisionIsPulledOnceFromACoordinatorOfTheNextSlot(t *testing.T) {
	f, propose := newFixture(componenttest.FindLeaf), &wire.Propose{Slot: slot + 1, Ballot: consensus.PreparedBallot}
	if f.ObserveProposal(197, propose); len(f.takePulls(f.Now, wire.ItemDecision).To) > 0 {
		t.Error("got a pull, expected none before the decision is due")
	}
	f.takePulls(f.getDueTime(slot), wire.ItemDecision)
	f.ObserveProposal(198, propose)
	f.ObserveProposal(199, propose)
	if pulls := f.takePulls(f.Now, wire.ItemDecision); !slices.Equal(pulls.To, []model.NodeID{198}) {
		t.Errorf("pulls to %v, expected one to controller 198", pulls.To)
	}
}

func TestControllerWithoutARecentRosterPullsItFromTheSenderOfTheDecision(t *testing.T) {
	f, sender := newFixture(componenttest.FindLeaf), findHead(componenttest.NewTopology())
	returnSlot := slot + 40
	f.takePulls(returnSlot.GetStart(), wire.ItemRoster)
	unknown := &roster.Roster{ID: roster.Name{Anchor: returnSlot - 9, ActionDelay: 1, Lookback: 1}.GetID()}
	f.Forward(sender, f.Learn(componenttest.NewDecide(returnSlot, 100, unknown)))
	if pulls := f.takePulls(f.Now, wire.ItemRoster); len(pulls.To) == 0 || pulls.To[0] != sender || !pulls.Messages[0].Subscribes {
		t.Errorf("pulls=%+v to %v, expected a subscription at sender=%d", pulls.Messages, pulls.To, sender)
	}
}

func TestPullsOfChangingOutputsLeaveTimeForTwoAttempts(t *testing.T) {
	f := newFixture(componenttest.FindLeaf)
	for decided := slot; decided < slot+8; decided++ {
		pulls := f.takePulls(decided.GetStart()+model.DecisionDeadline-2*f.layout.Timing.RoundTrip, wire.ItemDecision)
		if len(pulls.To) == 0 {
			t.Fatalf("no pull two round trips before the deadline after %d lost changes", decided-slot)
		}
		f.RunUntil(f.Now+f.layout.Timing.RoundTrip-1, f)
		f.Forward(pulls.To[0], f.Decide(decided, uint32(decided-slot)))
	}
}
