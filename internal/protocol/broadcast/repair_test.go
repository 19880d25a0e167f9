package broadcast_test

import (
	"slices"
	"testing"
	"time"

	"github.com/mistral-grid/gridpact/internal/protocol/componenttest"
	"github.com/mistral-grid/gridpact/internal/protocol/model"
	"github.com/mistral-grid/gridpact/internal/protocol/roster"
	"github.com/mistral-grid/gridpact/internal/protocol/wire"
)

func TestRetriesDoubleTheirIntervalAndAskFewerPeersIfOthersLackTheDecision(t *testing.T) {
	// Index i is the count of pulls i round trips after the first attempt.
	for requestCount, expected := range map[int][]int{0: {2, 2, 0, 2, 0, 0, 0, 2}, 2: {2, 0, 0, 1, 0, 0, 0, 0}} {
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
		f.Forward(pulls.To[0], f.Decide(decided, uint32(decided-slot)))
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
	if sent := componenttest.TakeSent[*wire.Verdict](f.Fixture); !slices.Equal(sent.To, []model.NodeID{199}) || sent.Messages[0].Certificate.Anchor != slot {
		t.Errorf("verdicts to %v, expected the certificate to controller=199", sent.To)
	}
}

func TestPullWaitsUntilTheOwnLinkIsIdle(t *testing.T) {
	f := newFixture(componenttest.FindLeaf)
	idleAt := f.getDueTime(slot) + 30*time.Millisecond
	f.GetLinkBacklog = func() time.Duration { return max(0, idleAt-f.Now) }
	if pulls := f.takePulls(idleAt-1, wire.ItemDecision); len(pulls.To) > 0 {
		t.Errorf("pulls to %v while the link has a backlog", pulls.To)
	}
	if pulls := f.takePulls(idleAt, wire.ItemDecision); len(pulls.To) != 2 {
		t.Errorf("pulls to %v on the idle link, expected two", pulls.To)
	}
}

func TestNarrowLinkAsksOnePeerPerAttempt(t *testing.T) {
	f := newFixture(componenttest.FindLeaf)
	f.Schedule.SetMeasuredSlowdown(roster.Slowdown{Serialization: roster.Quantize(7*time.Millisecond, roster.SerializationUnit)})
	if pulls := f.takePulls(f.getDueTime(slot), wire.ItemDecision); len(pulls.To) != 1 || !pulls.Messages[0].Subscribes {
		t.Errorf("pulls to %v, expected one that subscribes", pulls.To)
	}
}
