package lease_test

import (
	"slices"
	"testing"
	"time"

	"github.com/mistral-grid/gridpact/internal/protocol/core/componenttest"
	"github.com/mistral-grid/gridpact/internal/protocol/liveness/lease"
	"github.com/mistral-grid/gridpact/internal/protocol/model"
	"github.com/mistral-grid/gridpact/internal/protocol/rules/clock"
	"github.com/mistral-grid/gridpact/internal/protocol/rules/roster"
)

const slot = componenttest.Slot

type fixture struct {
	*componenttest.Fixture
	*lease.Lease
	isVerified bool
}

func (f *fixture) IsVerifiedAt(model.Instant) bool { return f.isVerified }
func (*fixture) GetStartSlot() model.Slot          { return slot - 10 }
func (f *fixture) GetLeaseFrame() *clock.Frame     { return &f.Frame }

// newFixture returns a controller that the last slots up to slot list, under a schedule whose digest differs from its own by digestChange.
func newFixture(digestChange uint32) *fixture {
	f := &fixture{Fixture: componenttest.New(componenttest.NewTopology(), 0), isVerified: true}
	f.Lease = lease.New(f.Context, f.Decisions.Table, f, func() string { return "reason" })
	members := f.NewRoster(slot-10, 1, roster.Roster{})
	members.Digest += digestChange
	for listing := slot - 5; listing <= slot; listing++ {
		f.Learn(componenttest.NewDecide(listing, 100, members))
	}
	f.TakeEvents(0)
	return f
}

func (f *fixture) takeEventKinds() (kinds []model.EventKind) {
	for _, event := range f.Effects.Events {
		kinds = append(kinds, event.Kind)
	}
	f.TakeEvents(0)
	return kinds
}

func TestPausedControllerIsFencedFromTheEndOfItsLease(t *testing.T) {
	f := newFixture(0)
	f.Renew()
	if f.Renew(); !f.IsLiveAt(f.Instant) || !slices.Equal(f.takeEventKinds(), []model.EventKind{model.EventLive, model.EventLease}) {
		t.Fatal("expected a live controller, with one event for that and one for its lease")
	}
	if f.SetTime(f.Now + time.Second); f.IsLiveAt(f.Instant) {
		t.Error("the controller is live before its first update after a pause")
	}
	f.Update()
	f.Update()
	if events := f.TakeEvents(model.EventFenced); len(events) != 1 || events[0].At != f.GetEnd() || events[0].Reason != "reason" {
		t.Errorf("events=%+v, expected one at %v with the reason", events, f.GetEnd())
	}
}

func TestControllerIsLiveOnlyWhileItsClockIsVerifiedAndOnceThatIsReported(t *testing.T) {
	f := newFixture(0)
	f.Renew()
	f.TakeEvents(0)
	for _, test := range []struct {
		isVerified bool
		expected   []model.EventKind
	}{{false, []model.EventKind{model.EventFenced}}, {true, []model.EventKind{model.EventLive, model.EventLease}}} {
		f.isVerified = test.isVerified
		wasLive := f.IsLiveAt(f.Instant)
		f.Update()
		if kinds := f.takeEventKinds(); wasLive || f.IsLiveAt(f.Instant) != test.isVerified || !slices.Equal(kinds, test.expected) {
			t.Errorf("%+v: live=%t before the update and %t after it, events=%v", test, wasLive, f.IsLiveAt(f.Instant), kinds)
		}
	}
}

func TestNoLeaseFromAnotherScheduleOrAnExpiredFrame(t *testing.T) {
	foreign, expired := newFixture(1), newFixture(0)
	expired.Frame.ExpiresAt = expired.Instant.Monotonic
	for name, f := range map[string]*fixture{"another schedule": foreign, "expired frame": expired} {
		if f.Renew(); f.GetEnd() != 0 {
			t.Errorf("%s: lease until %v, expected none", name, f.GetEnd())
		}
	}
}

// The lease margin of another schedule is unknown.
func TestCertificateWaitsTheWholeLookbackAfterAnotherSchedule(t *testing.T) {
	f := newFixture(1)
	if end := lease.GetLastLeaseEnd(f.Decisions.Table, f.Decisions.Load(slot), roster.Set{5}); end != (slot + 1).GetStart() {
		t.Errorf("last lease end=%v after the slot's start, expected one slot", end-slot.GetStart())
	}
}

func TestOnlyALeaseThatWasLiveIsOutlastedByTheAdvance(t *testing.T) {
	const advance = 70 * time.Millisecond
	for _, isVerified := range []bool{true, false} {
		f := newFixture(0)
		f.isVerified = isVerified
		f.DecideWithActionTime(slot+1, 100, model.SlotDuration-advance)
		f.Renew()
		f.isVerified = true
		for offset, expected := range map[time.Duration]bool{-1: false, 0: isVerified, advance - 1: isVerified, advance: false} {
			if actual := f.IsOutlastedAt(model.Instant{Monotonic: f.GetEnd() + offset}); actual != expected {
				t.Errorf("was live=%t: outlasted=%t at %v from the end of the lease, expected %t", isVerified, actual, offset, expected)
			}
		}
	}
}
