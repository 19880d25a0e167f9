package clocksync_test

import (
	"slices"
	"testing"
	"time"

	"github.com/mistral-grid/gridpact/internal/protocol/core/componenttest"
	"github.com/mistral-grid/gridpact/internal/protocol/model"
	"github.com/mistral-grid/gridpact/internal/protocol/network/wire"
	"github.com/mistral-grid/gridpact/internal/protocol/rules/clock"
	"github.com/mistral-grid/gridpact/internal/protocol/rules/roster"
	"github.com/mistral-grid/gridpact/internal/testutil"
)

// newDependentFixture returns a dependent that gets the current frame of acceptor, and whose clock is offset ahead of the acceptor's.
func newDependentFixture(acceptor *fixture, offset time.Duration) *fixture {
	dependent := newFixture(false)
	acceptor.HandleProbe(dependent.ID, &wire.Probe{ForCommittee: true})
	sent := componenttest.TakeSent[*wire.ProbeReply](acceptor.Fixture).Messages[0]
	dependent.getReply = func(_ model.NodeID, now time.Duration) *wire.ProbeReply {
		reply := *sent
		reply.Time += now - acceptor.Now - offset
		return &reply
	}
	return dependent
}

func TestWideBoundVerifiesNoClockWithoutAnAgreeingMajority(t *testing.T) {
	for difference, expected := range map[time.Duration]bool{10 * time.Millisecond: true, 51 * time.Millisecond: false, -51 * time.Millisecond: false} {
		acceptor := newFixture(true)
		// Exactly a majority runs. One other acceptor, and the dependent, have the clock of this one.
		acceptor.getReply = func(from model.NodeID, now time.Duration) *wire.ProbeReply {
			switch index := slices.Index(acceptor.Topology.Committee, from); {
			case index >= acceptor.Topology.Quorums.Majority:
				return nil
			case index > 1:
				now += difference
			}
			return newReply(now)
		}
		acceptor.setAgreedDelay(50)
		acceptor.runFor(2 * time.Second)
		testutil.RequireEqual(t, "acceptor is verified at "+difference.String(), acceptor.IsVerifiedAt(acceptor.Instant), expected)

		dependent := newDependentFixture(acceptor, 0)
		dependent.setAgreedDelay(50)
		dependent.runFor(2 * time.Second)
		testutil.RequireEqual(t, "dependent is verified at "+difference.String(), dependent.IsVerifiedAt(dependent.Instant), expected)
	}
}

// The answer would count as a second sample of the acceptor's own clock, which is a majority of three.
func TestAcceptorDoesNotCheckItsClockAgainstItself(t *testing.T) {
	f := newFixture(true)
	f.runFor(time.Second)
	f.members, f.probeCount = f.NewRoster(f.Slot, 1, roster.Roster{Unlisted: roster.NewSet(slices.Clone(f.Topology.Committee))}), 0
	f.getReply = func(from model.NodeID, now time.Duration) *wire.ProbeReply {
		if from == f.ID {
			t.Fatalf("probe %d went to the own id=%d", f.probeCount, from)
		}
		return newReply(now)
	}
	for ; f.probeCount < 4*len(f.Topology.Committee); f.runFor(model.SlotDuration) {
		f.ObserveTimestamp(f.Now - time.Second)
	}
}

func TestAcceptorRenewsItsFrameFromTheFastSamplesOfSeveralReads(t *testing.T) {
	f := newFixture(true)
	f.runFor(time.Second)
	// Exactly a majority runs, and each read has answers that have waited in a queue.
	answerCounts := map[model.NodeID]int{}
	f.getReply = func(from model.NodeID, _ time.Duration) *wire.ProbeReply {
		index := slices.Index(f.Topology.Committee, from)
		if index >= f.Topology.Quorums.Majority {
			return nil
		}
		answerCounts[from]++
		if f.roundTrip = 100 * time.Millisecond; (answerCounts[from]+index)%3 != 0 {
			return newReply(f.Now + 5*time.Millisecond)
		}
		// The fixture delivers in order, so a stated hold stands for a short round trip.
		reply := newReply(f.Now + 95*time.Millisecond)
		reply.Hold = 90 * time.Millisecond
		return reply
	}
	if unverified := f.runFor(3 * clock.Validity); unverified > 0 {
		t.Errorf("unverified for %v, expected 0", unverified)
	}
}

func TestMinorityOffsetFencesNoDependentWithinTheToleranceOfAMajority(t *testing.T) {
	// The acceptor's own index is even, as are those of a majority.
	for offset, expected := range map[time.Duration]bool{-9 * time.Millisecond: true, -14 * time.Millisecond: false} {
		acceptor := newFixture(true)
		acceptor.roundTrip = 200 * time.Microsecond
		acceptor.getReply = func(from model.NodeID, now time.Duration) *wire.ProbeReply {
			return newReply(now + time.Duration(slices.Index(acceptor.Topology.Committee, from)%2)*11*time.Millisecond)
		}
		for _, duration := range []time.Duration{3 * time.Second, clock.Validity} {
			acceptor.runFor(duration)
			dependent := newDependentFixture(acceptor, offset)
			dependent.roundTrip = acceptor.roundTrip
			dependent.runFor(2 * time.Second)
			testutil.RequireEqual(t, "dependent is verified at "+offset.String(), dependent.IsVerifiedAt(dependent.Instant), expected)
		}
	}
}
