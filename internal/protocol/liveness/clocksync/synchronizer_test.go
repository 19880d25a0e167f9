package clocksync_test

import (
	"maps"
	"slices"
	"testing"
	"time"

	"github.com/mistral-grid/gridpact/internal/protocol/core/componenttest"
	"github.com/mistral-grid/gridpact/internal/protocol/core/votelog"
	"github.com/mistral-grid/gridpact/internal/protocol/liveness/clocksync"
	"github.com/mistral-grid/gridpact/internal/protocol/model"
	"github.com/mistral-grid/gridpact/internal/protocol/network/overlay"
	"github.com/mistral-grid/gridpact/internal/protocol/network/wire"
	"github.com/mistral-grid/gridpact/internal/protocol/rules/clock"
	"github.com/mistral-grid/gridpact/internal/protocol/rules/roster"
)

const slot = componenttest.Slot

type fixture struct {
	*componenttest.Fixture
	*clocksync.Synchronizer
	log *votelog.Log
	// getReply returns the reply of an acceptor whose clock reads now, or nil if it is silent.
	getReply   func(from model.NodeID, now time.Duration) *wire.ProbeReply
	roundTrip  time.Duration
	probeCount int
	// members is the roster of each new slot.
	members *roster.Roster
	// hasLinkRecovered ends the measured slowdown, whatever members states.
	hasLinkRecovered bool
}

// newFixture returns a controller that has just started. All acceptors have its own clock, and the horizon slot+5.
func newFixture(isAcceptor bool) *fixture {
	return newFixtureIn(componenttest.NewTopology(), isAcceptor)
}

func newFixtureIn(topology *overlay.Topology, isAcceptor bool) *fixture {
	f := &fixture{Fixture: componenttest.New(topology, componenttest.FindLeaf(topology)), roundTrip: 10 * time.Millisecond, members: topology.Initial}
	f.getReply = func(_ model.NodeID, now time.Duration) *wire.ProbeReply { return newReply(now) }
	if isAcceptor {
		f.ID = topology.Committee[0]
	}
	f.log = f.NewLogWithoutFloor()
	f.Synchronizer = clocksync.New(f.Context, f.Schedule, f.log, f.Stubs)
	f.StartSlot()
	return f
}

func newReply(now time.Duration) *wire.ProbeReply {
	return &wire.ProbeReply{HasClock: true, HasHorizon: true, Time: now, Validity: clock.Validity, Horizon: slot + 5}
}

// StartSlot decides each slot at once, so that the cluster is not stalled.
func (f *fixture) StartSlot() {
	f.Learn(componenttest.NewDecide(f.Slot, 100, f.members))
	if f.hasLinkRecovered {
		f.Schedule.SetMeasuredSlowdown(roster.Slowdown{})
	}
	f.Synchronizer.StartSlot()
}

// setAgreedDelay makes the next rosters add delayMilliseconds to every link.
func (f *fixture) setAgreedDelay(delayMilliseconds uint8) {
	f.members = f.NewRoster(f.Slot, 1, roster.Roster{Network: roster.Slowdown{Delay: uint16(time.Duration(delayMilliseconds) * time.Millisecond / roster.DelayUnit)}})
}

// runFor answers the probes, and returns for how long the clock was not verified.
func (f *fixture) runFor(duration time.Duration) (unverified time.Duration) {
	type arrival struct {
		at    time.Duration
		from  model.NodeID
		reply *wire.ProbeReply
	}
	var arrivals []arrival
	for end := f.Now + duration; f.Now < end || len(arrivals) > 0; {
		previous, next := f.Now, min(f.GetNextDue(), (f.Slot+1).GetStart())
		if len(arrivals) > 0 {
			next = min(next, arrivals[0].at)
		}
		if f.RunUntil(next, f); !f.IsVerifiedAt(f.Instant) {
			unverified += f.Now - previous
		}
		for ; len(arrivals) > 0 && arrivals[0].at <= f.Now; arrivals = arrivals[1:] {
			f.HandleProbeReply(arrivals[0].from, arrivals[0].reply)
		}
		sent := componenttest.TakeSent[*wire.Probe](f.Fixture)
		for index, probe := range sent.Messages {
			f.probeCount++
			if reply := f.getReply(sent.To[index], f.Now+f.roundTrip/2); reply != nil {
				reply.Token = probe.Token
				arrivals = append(arrivals, arrival{f.Now + f.roundTrip, sent.To[index], reply})
			}
		}
	}
	return unverified
}

func TestClockStaysVerifiedAtAFewProbesPerMinute(t *testing.T) {
	for _, isAcceptor := range []bool{false, true} {
		f, readSize := newFixture(isAcceptor), 1
		if isAcceptor {
			readSize = len(f.Topology.Committee)
		}
		f.runFor(time.Second)
		if unverified := f.runFor(10 * time.Minute); unverified > 0 || f.probeCount > 25*readSize || f.log.Guard.GetFloor() != slot+5 || f.GetStartSlot() != slot {
			t.Errorf("isAcceptor=%t: unverified for %v with %d probes, floor=%d, start slot=%d; expected the horizon and the slot of the start", isAcceptor, unverified, f.probeCount, f.log.Guard.GetFloor(), f.GetStartSlot())
		}
	}
}

func TestWrongClockIsRefutedAndReplacedByTheCommittees(t *testing.T) {
	const offset = 37 * time.Second
	for _, isAcceptor := range []bool{false, true} {
		f := newFixture(isAcceptor)
		f.getReply = func(_ model.NodeID, now time.Duration) *wire.ProbeReply { return newReply(now + offset) }
		f.runFor(time.Second)
		if actual := f.GetProtocolTime(f.Instant) - f.Now; f.IsVerifiedAt(f.Instant) || (actual-offset).Abs() > time.Millisecond || f.log.Guard.GetFloor() < model.GetSlot(slot.GetStart()+offset) {
			t.Errorf("isAcceptor=%t: offset=%v floor=%d, expected an unverified clock, %v, and a floor at the committee's time", isAcceptor, actual, f.log.Guard.GetFloor(), offset)
		}
	}
}

func TestAcceptorNeedsAMajorityForItsClockAndAllButTForItsFloor(t *testing.T) {
	quorums := componenttest.NewTopology().Quorums
	for _, upCount := range []int{quorums.Majority - 1, quorums.Majority, quorums.GetHorizonQuorum()} {
		f := newFixture(true)
		f.getReply = func(from model.NodeID, now time.Duration) *wire.ProbeReply {
			if slices.Contains(f.Topology.Committee[upCount:], from) {
				return nil
			}
			return newReply(now)
		}
		if f.runFor(5 * time.Second); f.IsVerifiedAt(f.Instant) != (upCount >= quorums.Majority) || f.log.Guard.HasFloor() != (upCount >= quorums.GetHorizonQuorum()) {
			t.Errorf("upCount=%d of %+v: isVerified=%t hasFloor=%t", upCount, quorums, f.IsVerifiedAt(f.Instant), f.log.Guard.HasFloor())
		}
	}
}

func TestRepliesToNoRecentProbeOrFromOutsideTheCommitteeAreIgnored(t *testing.T) {
	for name, change := range map[string]func(f *fixture, from *model.NodeID, reply *wire.ProbeReply){
		"valid":           func(*fixture, *model.NodeID, *wire.ProbeReply) {},
		"another process": func(_ *fixture, _ *model.NodeID, reply *wire.ProbeReply) { reply.Token += 1 << 50 },
		"before the start": func(_ *fixture, _ *model.NodeID, reply *wire.ProbeReply) {
			reply.Token -= uint64(100 * time.Millisecond)
		},
		"held too long":   func(_ *fixture, _ *model.NodeID, reply *wire.ProbeReply) { reply.Hold = time.Second },
		"not an acceptor": func(f *fixture, from *model.NodeID, _ *wire.ProbeReply) { *from = componenttest.FindRelay(f.Topology) },
	} {
		f := newFixture(false)
		f.RunUntil(f.GetNextDue(), f)
		sent, reply := componenttest.TakeSent[*wire.Probe](f.Fixture), newReply(f.Now)
		reply.Token = sent.Messages[0].Token
		change(f, &sent.To[0], reply)
		if f.HandleProbeReply(sent.To[0], reply); f.GetFrame().Measured != (name == "valid") {
			t.Errorf("%s: isMeasured=%t", name, f.GetFrame().Measured)
		}
	}
}

func TestFrameThatBarelyVerifiesIsRenewedBeforeItDrifts(t *testing.T) {
	f := newFixture(false)
	f.runFor(time.Second)
	// The frame verifies the clock for about 3 s.
	f.roundTrip = 2 * (f.GetBound() - 300*time.Microsecond)
	if unverified := f.runFor(5 * time.Minute); unverified > 0 {
		t.Errorf("the clock was not verified for %v", unverified)
	}
}

func TestBoundOfASlowLinkLastsAsLongAsItsFrameNeedsIt(t *testing.T) {
	for roundTrip := 50 * time.Millisecond; roundTrip < 90*time.Millisecond; roundTrip += time.Millisecond {
		f := newFixture(false)
		declaredBound := f.GetBound()
		f.roundTrip = roundTrip
		f.setAgreedDelay(50)
		f.runFor(time.Second)
		f.roundTrip = 10 * time.Millisecond
		f.setAgreedDelay(0)
		if unverified := f.runFor(2 * time.Minute); unverified > 0 || f.GetBound() != declaredBound {
			t.Errorf("roundTrip=%v: unverified for %v with bound=%v, expected 0 and %v", roundTrip, unverified, f.GetBound(), declaredBound)
		}
	}
}

func TestBoundFollowsTheRosterAndNotTheRoundTrips(t *testing.T) {
	for _, isAcceptor := range []bool{false, true} {
		f := newFixture(isAcceptor)
		declaredBound := f.GetBound()
		f.roundTrip = 150 * time.Millisecond
		if f.runFor(5 * time.Second); f.IsVerifiedAt(f.Instant) || f.GetBound() != declaredBound {
			t.Errorf("isAcceptor=%t: bound=%v, expected an unverified clock and %v", isAcceptor, f.GetBound(), declaredBound)
		}
		f.setAgreedDelay(80)
		if f.runFor(model.SlotDuration); !f.IsVerifiedAt(f.Instant) {
			t.Errorf("isAcceptor=%t: bound=%v, expected a verified clock from the first slot of the slower roster", isAcceptor, f.GetBound())
		}
	}
}

func TestSlowRepliesDoNotEndAVerification(t *testing.T) {
	for _, isAcceptor := range []bool{false, true} {
		f := newFixture(isAcceptor)
		f.runFor(time.Second)
		// All of the added delay is on the way back.
		f.roundTrip = 400 * time.Millisecond
		f.getReply = func(_ model.NodeID, now time.Duration) *wire.ProbeReply { return newReply(now - 195*time.Millisecond) }
		if unverified := f.runFor(clock.Validity - 3*time.Second); unverified > 0 {
			t.Errorf("isAcceptor=%t: unverified for %v before the first frame expired", isAcceptor, unverified)
		}
	}
}

func TestLateOrMissingRepliesLowerTheProbeRate(t *testing.T) {
	for _, isAcceptor := range []bool{false, true} {
		for _, roundTrip := range []time.Duration{100 * time.Millisecond, 900 * time.Millisecond, 0} {
			f, readSize := newFixture(isAcceptor), 1
			if f.roundTrip = roundTrip; isAcceptor {
				readSize = len(f.Topology.Committee) - 1
			}
			if roundTrip == 0 {
				f.getReply = func(model.NodeID, time.Duration) *wire.ProbeReply { return nil }
			}
			f.runFor(20 * time.Second)
			start := f.Now
			f.probeCount = 0
			f.runFor(time.Minute)
			if rate := float64(f.probeCount) / float64(readSize) / (f.Now - start).Seconds(); rate == 0 || rate > 2 {
				t.Errorf("isAcceptor=%t roundTrip=%v: %.2f probes per second and target, expected above 0 and at most 2", isAcceptor, roundTrip, rate)
			}
		}
	}
}

func TestChecksDoNotPostponeTheReadsOfAnUnverifiedAcceptor(t *testing.T) {
	f := newFixture(true)
	f.roundTrip = 150 * time.Millisecond
	f.runFor(20 * time.Second)
	f.roundTrip = 10 * time.Millisecond
	for end := f.Now + 5*time.Second; f.Now < end; f.runFor(model.SlotDuration) {
		f.ObserveTimestamp(f.Now - time.Second)
	}
	if !f.IsVerifiedAt(f.Instant) {
		t.Error("not verified 5 s after the round trips became short")
	}
}

func TestConflictsFromSeveralReadsFenceAnAcceptor(t *testing.T) {
	for offset, expected := range map[time.Duration]bool{0: true, 40 * time.Millisecond: false} {
		f := newFixture(true)
		f.runFor(time.Second)
		// Only every third answer is fast enough on the way back to show the offset, so no frame does.
		f.roundTrip = 200 * time.Millisecond
		f.getReply = func(_ model.NodeID, now time.Duration) *wire.ProbeReply {
			if f.Random.IntN(3) == 0 {
				now += 95 * time.Millisecond
			}
			return newReply(now + offset)
		}
		for end := f.Now + 10*time.Second; f.Now < end && f.IsVerifiedAt(f.Instant); f.runFor(model.SlotDuration) {
			f.ObserveTimestamp(f.Now - time.Second)
		}
		if f.IsVerifiedAt(f.Instant) != expected || !f.GetFrame().Verifies(f.Instant, f.GetBound()) {
			t.Errorf("offset=%v: isVerified=%t frame=%+v, expected %t with the first frame", offset, f.IsVerifiedAt(f.Instant), f.GetFrame(), expected)
		}
	}
}

func TestSearchAsksNoAcceptorTwiceBeforeTheOthers(t *testing.T) {
	f, askedIDs := newFixture(false), []model.NodeID{}
	f.getReply = func(from model.NodeID, _ time.Duration) *wire.ProbeReply {
		askedIDs = append(askedIDs, from)
		return nil
	}
	f.runFor(2 * time.Second)
	if committee := f.Topology.Committee; !slices.Equal(roster.NewSet(askedIDs[:len(committee)]), roster.NewSet(slices.Clone(committee))) {
		t.Errorf("asked %v, expected each of %v first", askedIDs, committee)
	}
}

func TestAcceptorAnswersAFloorRequestFromALaterRead(t *testing.T) {
	f := newFixture(true)
	f.runFor(time.Second)
	f.HandleProbe(componenttest.FindLeaf(f.Topology), &wire.Probe{ForCommittee: true, RequestsFloor: true})
	if replies := componenttest.TakeSent[*wire.ProbeReply](f.Fixture).Messages; len(replies) != 1 || replies[0].HasHorizon {
		t.Fatalf("replies=%+v, expected a confirmation without a horizon", replies)
	}
	for {
		f.RunUntil(f.GetNextDue(), f)
		sent := componenttest.TakeSent[*wire.Probe](f.Fixture)
		for index, probe := range sent.Messages {
			f.HandleProbeReply(sent.To[index], &wire.ProbeReply{Token: probe.Token, HasClock: true, Time: f.Now, Horizon: slot + 99})
		}
		if len(f.Outbox) > 0 || len(sent.To) == 0 {
			break
		}
	}
	if replies := componenttest.TakeSent[*wire.ProbeReply](f.Fixture).Messages; len(replies) != 1 || !replies[0].HasHorizon || replies[0].Horizon != slot+99 {
		t.Errorf("replies=%+v, expected the horizon of the later read", replies)
	}
}

func TestAcceptorWithholdsAClockThatItsFrameRefutes(t *testing.T) {
	for offset, hasClock := range map[time.Duration]bool{0: true, time.Second: false} {
		f := newFixture(true)
		f.getReply = func(_ model.NodeID, now time.Duration) *wire.ProbeReply { return newReply(now + offset) }
		f.runFor(time.Second)
		f.HandleProbe(f.Topology.Committee[1], &wire.Probe{})
		if reply := componenttest.TakeSent[*wire.ProbeReply](f.Fixture).Messages[0]; reply.HasClock != hasClock {
			t.Errorf("offset=%v: reply=%+v, expected hasClock=%t", offset, reply, hasClock)
		}
	}
}

// The frame stems from a time that all others have left. Without the own clock, those that answer are one short of a majority.
func TestWithheldClockCountsOnlyBesideAgreeingAcceptorsWithFrames(t *testing.T) {
	for _, test := range []struct {
		offset, validity time.Duration
		expected         bool
	}{{0, clock.Validity, true}, {0, 0, false}, {100 * time.Millisecond, clock.Validity, false}} {
		f := newFixture(true)
		f.getReply = func(_ model.NodeID, now time.Duration) *wire.ProbeReply { return newReply(now + 200*time.Millisecond) }
		f.runFor(time.Second)
		measuredAt := f.GetFrame().UpdatedAt
		f.getReply = func(from model.NodeID, now time.Duration) *wire.ProbeReply {
			if slices.Index(f.Topology.Committee, from) >= f.Topology.Quorums.Majority {
				return nil
			}
			reply := newReply(now + test.offset)
			reply.Validity = test.validity
			return reply
		}
		f.runFor(10 * time.Second)
		if isRenewed := f.GetFrame().UpdatedAt != measuredAt; isRenewed != test.expected || f.IsVerifiedAt(f.Instant) != test.expected {
			t.Errorf("%+v: isRenewed=%t isVerified=%t", test, isRenewed, f.IsVerifiedAt(f.Instant))
		}
	}
}

func TestAcceptorsWithWrongClocksAreNamed(t *testing.T) {
	f := newFixture(true)
	offsets := map[model.NodeID]time.Duration{f.Topology.Committee[1]: time.Second, f.Topology.Committee[2]: -time.Second}
	f.getReply = func(from model.NodeID, now time.Duration) *wire.ProbeReply { return newReply(now + offsets[from]) }
	if f.runFor(5 * time.Minute); !f.IsVerifiedAt(f.Instant) || !slices.Equal(roster.NewSet(f.WrongClocks), slices.Sorted(maps.Keys(offsets))) {
		t.Errorf("isVerified=%t wrong clocks=%v, expected a verified clock and the keys of %v", f.IsVerifiedAt(f.Instant), f.WrongClocks, offsets)
	}
}

func TestNoLeaseStartsBeforeTheHorizonIsRead(t *testing.T) {
	f := newFixture(false)
	f.getReply = func(_ model.NodeID, now time.Duration) *wire.ProbeReply {
		return &wire.ProbeReply{HasClock: true, Time: now, Validity: clock.Validity}
	}
	if f.runFor(time.Second); !f.IsVerifiedAt(f.Instant) || f.GetStartSlot() != 0 {
		t.Errorf("isVerified=%t start slot=%d, expected a verified clock and 0", f.IsVerifiedAt(f.Instant), f.GetStartSlot())
	}
}

func TestImplausibleTimestampsBringTheNextProbeForward(t *testing.T) {
	for age, isProbed := range map[time.Duration]bool{10 * time.Millisecond: false, -100 * time.Millisecond: true, time.Second: true} {
		f := newFixture(false)
		f.runFor(2 * time.Second)
		for f.probeCount = 0; f.Slot < slot+20; f.runFor(model.SlotDuration) {
			f.ObserveTimestamp(f.Now - age)
		}
		if f.probeCount > 0 != isProbed {
			t.Errorf("age=%v: %d probes, expected isProbed=%t", age, f.probeCount, isProbed)
		}
	}
}

func TestFrameThatDelaysVotesIsRenewedBeforeTheRosterShowsTheRecovery(t *testing.T) {
	f := newFixture(false)
	f.members = f.NewRoster(f.Slot, roster.MaxActionDelay, roster.Roster{Network: roster.Slowdown{Delay: 120}})
	f.roundTrip = 400 * time.Millisecond
	if f.runFor(10 * time.Second); f.GetFrame().GetWidth() < f.roundTrip {
		t.Fatalf("width=%v, expected at least the round trip", f.GetFrame().GetWidth())
	}
	f.hasLinkRecovered, f.roundTrip = true, 10*time.Millisecond
	if f.runFor(2 * time.Second); f.GetFrame().GetWidth() > clock.MaxVoteLead {
		t.Errorf("width=%v, expected at most %v", f.GetFrame().GetWidth(), clock.MaxVoteLead)
	}
}

// On a narrow link, a relay's broadcast is still queued at the time that DrawQuietTime returns.
func TestDependentVerifiesItsClockWithAQueueDuringTheQuietTime(t *testing.T) {
	f := newFixture(false)
	idleRoundTrip, queuedRoundTrip := f.roundTrip, 200*time.Millisecond
	quietOffset := f.Schedule.DrawQuietTime() - f.Slot.GetStart()
	f.getReply = func(model.NodeID, time.Duration) *wire.ProbeReply {
		f.roundTrip = idleRoundTrip
		if !f.GetFrame().Measured || (f.Now-f.Slot.GetStart()-quietOffset).Abs() <= model.SlotDuration/5 {
			f.roundTrip = queuedRoundTrip
		}
		return newReply(f.Now + f.roundTrip - idleRoundTrip/2)
	}
	if unverified := f.runFor(time.Minute); unverified < queuedRoundTrip || unverified > 15*time.Second {
		t.Errorf("unverified for %v with %d probes, expected %v to 15s", unverified, f.probeCount, queuedRoundTrip)
	}
	if unverified := f.runFor(2 * clock.Validity); unverified > 0 {
		t.Errorf("unverified for %v during the renewals, expected 0", unverified)
	}
}
