package clocksync_test

import (
	"slices"
	"testing"
	"time"

	"github.com/mistral-grid/gridpact/internal/protocol/core/componenttest"
	"github.com/mistral-grid/gridpact/internal/protocol/model"
	"github.com/mistral-grid/gridpact/internal/protocol/model/timeconst"
	"github.com/mistral-grid/gridpact/internal/protocol/network/overload"
	"github.com/mistral-grid/gridpact/internal/protocol/network/wire"
)

// raiseBackoff sets the highest level, as an outage of 4 s does.
func (f *fixture) raiseBackoff() {
	for range timeconst.MaxBackoffLevel * timeconst.ReactionSlots {
		f.Schedule.Backoff.ObserveSlot(overload.SlotLate)
	}
}

func TestBackoffOfAnOutageDoesNotDelayTheSearchPastDeadAcceptors(t *testing.T) {
	const deadCount = 4
	f := newFixture(false)
	f.raiseBackoff()
	f.getReply = func(_ model.NodeID, now time.Duration) *wire.ProbeReply {
		if f.probeCount <= deadCount {
			return nil
		}
		return newReply(now)
	}
	if f.runFor(model.SlotDuration - time.Millisecond); f.probeCount <= deadCount || !f.log.Guard.HasFloor() {
		t.Errorf("probeCount=%d hasFloor=%t after one slot, expected %d probes and the floor", f.probeCount, f.log.Guard.HasFloor(), deadCount+1)
	}
}

func TestBackoffOfAnOutageDelaysTheHorizonReadOnlyIfRoundTripsAreLate(t *testing.T) {
	for roundTrip, expected := range map[time.Duration]bool{10 * time.Millisecond: true, 30 * time.Millisecond: false} {
		f := newFixture(true)
		f.roundTrip = roundTrip
		f.raiseBackoff()
		var probeTimes []time.Duration
		f.getReply = func(_ model.NodeID, now time.Duration) *wire.ProbeReply {
			probeTimes = append(probeTimes, now)
			return newReply(now)
		}
		f.runFor(model.SlotDuration)
		if elapsed := probeTimes[f.Topology.Quorums.Majority-1] - probeTimes[0]; elapsed < model.SlotDuration/4 != expected {
			t.Errorf("roundTrip=%v: probing a majority took %v, expected less than a quarter of a slot: %t", roundTrip, elapsed, expected)
		}
	}
}

// The first read times out one answer short. Its samples are newer than the dependent's probe, but too old for the second read.
func TestRepeatedSearchDoesNotWaitForTheTimeoutOfADependent(t *testing.T) {
	f, runningCount := newFixture(true), 0
	f.getReply = func(from model.NodeID, now time.Duration) *wire.ProbeReply {
		if slices.Index(f.Topology.Committee, from) >= runningCount {
			return nil
		}
		return newReply(now)
	}
	f.runFor(timeconst.ProbeTimeout - time.Second)
	f.HandleProbe(componenttest.FindLeaf(f.Topology), &wire.Probe{ForCommittee: true, RequestsFloor: true})
	runningCount = f.Topology.Quorums.Majority - 1
	f.runFor(time.Second + model.SlotDuration)
	runningCount = f.Topology.Quorums.GetHorizonQuorum()
	if f.runFor(time.Second); !f.log.Guard.HasFloor() {
		t.Error("hasFloor=false 1 s after enough acceptors have begun to answer, expected true")
	}
}

// newWideReply returns a reply whose frame is too wide to verify any clock.
func newWideReply(now time.Duration) *wire.ProbeReply {
	reply := newReply(now)
	reply.Width = model.SlotDuration / 2
	return reply
}

func TestRepliesToOverlappingProbesCountAsOneRetry(t *testing.T) {
	f := newFixture(false)
	f.RunUntil(f.Now+200*time.Millisecond, f)
	sent := componenttest.TakeSent[*wire.Probe](f.Fixture)
	for index, probe := range sent.Messages {
		reply := newWideReply(f.Now)
		reply.Token = probe.Token
		f.HandleProbeReply(sent.To[index], reply)
	}
	if unverified := f.runFor(3 * time.Second); len(sent.Messages) < 5 || unverified == 0 || unverified > 2*model.SlotDuration {
		t.Errorf("unverified for %v after %d simultaneous replies, expected up to two slots after at least 5", unverified, len(sent.Messages))
	}
}

func TestWideFramesAreRetriedInEachSlotUntilTheBackoffExceedsASlot(t *testing.T) {
	f := newFixture(false)
	var probeSlots []model.Slot
	f.getReply = func(_ model.NodeID, now time.Duration) *wire.ProbeReply {
		probeSlots = append(probeSlots, f.Slot-slot)
		return newWideReply(now)
	}
	if f.runFor(10 * time.Second); len(probeSlots) > 11 || !slices.Equal(probeSlots[:3], []model.Slot{0, 1, 2}) {
		t.Errorf("probeSlots=%v, expected 0, 1 and 2 first, and at most 11 probes", probeSlots)
	}
}

func TestFencedDependentRetriesPromptlyWhileDecisionsAreOnTime(t *testing.T) {
	const wideReplyCount = 7
	f := newFixture(false)
	f.getReply = func(_ model.NodeID, now time.Duration) *wire.ProbeReply {
		if f.probeCount <= wideReplyCount {
			return newWideReply(now)
		}
		return newReply(now)
	}
	if unverified := f.runFor(10 * time.Second); unverified > 3*time.Second {
		t.Errorf("unverified for %v after %d wide frames, expected at most 3s", unverified, wideReplyCount)
	}
}

func TestRetriesOnABusyHostDoNotCrossASlotBoundary(t *testing.T) {
	const hostDelay = 15 * time.Millisecond
	f := newFixture(false)
	f.Schedule.SetHostDelay(hostDelay)
	f.getReply = func(_ model.NodeID, now time.Duration) *wire.ProbeReply {
		if remaining := (f.Slot + 1).GetStart() - f.Now; remaining < hostDelay {
			t.Errorf("probe %d is sent %v before a slot boundary, expected at least %v", f.probeCount, remaining, hostDelay)
		}
		return newWideReply(now)
	}
	f.runFor(5 * time.Minute)
}
