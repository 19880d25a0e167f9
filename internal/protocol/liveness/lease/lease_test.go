package lease

import (
	"testing"
	"time"

	"github.com/mistral-grid/gridpact/internal/protocol/core/componenttest"
	"github.com/mistral-grid/gridpact/internal/protocol/core/decisions"
	"github.com/mistral-grid/gridpact/internal/protocol/core/step"
	"github.com/mistral-grid/gridpact/internal/protocol/model"
	"github.com/mistral-grid/gridpact/internal/protocol/model/timeconst"
	"github.com/mistral-grid/gridpact/internal/protocol/network/overlay"
	"github.com/mistral-grid/gridpact/internal/protocol/network/wire"
	"github.com/mistral-grid/gridpact/internal/protocol/rules/clock"
	"github.com/mistral-grid/gridpact/internal/protocol/rules/roster"
)

const (
	firstSlot model.Slot   = 7_200_000_000
	slotCount              = 6
	holderID  model.NodeID = 7
	longDelay model.Slot   = 3
)

var topology = overlay.NewTopology(model.NewCluster(8, 1, 2))

type emptyHistory struct{ model.History }

func (emptyHistory) GetRecord(model.Slot) (model.SlotRecord, bool) { return model.SlotRecord{}, false }

type fixedClock struct {
	frame     clock.Frame
	startSlot model.Slot
}

func (*fixedClock) IsVerifiedAt(model.Instant) bool { return true }
func (c *fixedClock) GetStartSlot() model.Slot      { return c.startSlot }
func (c *fixedClock) GetLeaseFrame() *clock.Frame   { return &c.frame }

// decisionMasks describes the slots from firstSlot on. Bit i of each mask is about firstSlot+i.
// The holder lacks the roster of an unknown slot, and the decision of a missing one.
type decisionMasks struct{ unlisted, slow, late, unknown, skipped, missing int }

// newTable returns a table that holds the decisions, each with the least lookback that is permitted.
func (d decisionMasks) newTable() (*step.Context, *decisions.Table) {
	ctx := &step.Context{ID: holderID, Slot: firstSlot + slotCount, Effects: &step.Effects{}}
	ctx.Now = ctx.Slot.GetStart()
	slots := decisions.New(ctx, topology, emptyHistory{}, &componenttest.Stubs{EpochTopology: topology})
	var name roster.Name
	var skippedCount model.Slot
	for index := range model.Slot(slotCount) {
		if d.skipped>>index&1 == 1 {
			skippedCount++
			continue
		}
		delay := 1 + (longDelay-1)*model.Slot(d.slow>>index&1)
		name = roster.Name{Anchor: firstSlot + index - 1, ActionDelay: delay, Lookback: max(delay, name.GetMinLookback())}
		members := &roster.Roster{ID: name.GetID(), Digest: topology.Initial.Digest, Network: roster.Slowdown{Delay: uint16(20 * (delay - 1))}}
		if d.unlisted>>index&1 == 1 {
			members.Unlisted = roster.Set{holderID}
		}
		if d.missing>>index&1 == 1 {
			skippedCount = 0
			continue
		}
		if d.unknown>>index&1 == 0 {
			slots.RememberRoster(members)
		}
		slots.LearnValue(0, &wire.Decide{Slot: firstSlot + index, Value: model.Value{Roster: members.ID}, IsTimely: d.late>>index&1 == 0, SkippedCount: skippedCount})
		skippedCount = 0
		slots.ResolveRoster(slots.Load(firstSlot + index))
	}
	return ctx, slots.Table
}

// span is the time from start until end, on the committee's clocks.
type span struct{ start, end time.Duration }

// isNear reports whether s comes within the skew allowance of other, which can be empty.
func (s span) isNear(other span) bool {
	return other.start < other.end && s.start < other.end+timeconst.SkewAllowance && s.end+timeconst.SkewAllowance > other.start
}

// listLeases renews at each slot boundary and timer, and returns what each renewal grants. The
// holder knows every decision from the outset. Its monotonic clock is the committee's time, which lies in frame.
func (d decisionMasks) listLeases(frame clock.Interval, startSlot model.Slot) (leases []span) {
	ctx, slots := d.newTable()
	source := &fixedClock{clock.Frame{Interval: frame, Measured: true, UpdatedAt: firstSlot.GetStart(), ExpiresAt: model.Never}, startSlot}
	holder := New(ctx, slots, source, func() string { return "" })
	for now := firstSlot.GetStart(); now < (firstSlot + slotCount + longDelay + 2).GetStart(); now = min(holder.GetNextDue(), (ctx.Slot + 1).GetStart()) {
		ctx.Instant, ctx.Now, ctx.Slot = model.Instant{Wall: now, Monotonic: now}, now, model.GetSlot(now)
		for holder.StartSlot(); holder.GetNextDue() <= now; {
			holder.HandleTimer(holder.PopTimer())
		}
		if holder.IsLiveAt(ctx.Instant) {
			leases = append(leases, span{now, holder.GetEnd()})
		}
	}
	return leases
}

// listCertificates returns when each certificate that counts the holder out can be used.
func (d decisionMasks) listCertificates() (certificates []span) {
	_, slots := d.newTable()
	for slot := firstSlot; slot < firstSlot+slotCount; slot++ {
		if unlisting := slots.Load(slot); unlisting.Roster != nil && !unlisting.Roster.Lists(holderID) {
			end := GetExpiry(unlisting)
			if previous := slots.FindDecided(slot - 1); previous != nil {
				end = max(end, GetVerdictExpiry(previous, unlisting))
			}
			certificates = append(certificates, span{GetLastLeaseEnd(slots, unlisting, roster.Set{holderID}), end})
		}
	}
	return certificates
}

var frames = []clock.Interval{{}, {Low: -60 * time.Millisecond}, {High: 60 * time.Millisecond}}

func TestNoLeaseOverlapsACertificateThatCountsItsHolderOut(t *testing.T) {
	pairCount := 0
	for masks := range 1 << (2 * slotCount) {
		d := decisionMasks{unlisted: masks >> slotCount, slow: masks & (1<<slotCount - 1)}
		var leases []span
		for _, frame := range frames {
			leases = append(leases, d.listLeases(frame, firstSlot-1)...)
		}
		// A certifier reads no roster before the newest one that it lacks.
		for d.unknown = 0; d.unknown < 1<<slotCount; d.unknown = max(1, 2*d.unknown) {
			for _, used := range d.listCertificates() {
				for _, held := range leases {
					if pairCount++; held.isNear(used) {
						t.Fatalf("decisions=%+v: lease=%v is within the skew allowance of certificate=%v", d, held, used)
					}
				}
			}
		}
	}
	if pairCount < 100_000 {
		t.Errorf("pairCount=%d, expected at least 100,000", pairCount)
	}
}

func TestNoLeaseWithoutTheAnchorOverlapsItsTimeoutCertificate(t *testing.T) {
	leaseCount := 0
	for slow := range 1 << slotCount {
		_, slots := decisionMasks{slow: slow}.newTable()
		for index := range slotCount {
			anchor := slots.Load(firstSlot + model.Slot(index))
			used := span{GetLastLeaseEnd(slots, anchor, roster.Set{holderID}), GetVerdictExpiry(anchor, slots.Load(anchor.GetSlot()+1))}
			for _, frame := range frames {
				for _, held := range (decisionMasks{slow: slow, unknown: 1 << index}).listLeases(frame, firstSlot-1) {
					if leaseCount++; held.isNear(used) {
						t.Fatalf("slow=%b index=%d: lease=%v is within the skew allowance of certificate=%v", slow, index, held, used)
					}
				}
			}
		}
	}
	if leaseCount < 1000 {
		t.Errorf("leaseCount=%d, expected at least 1,000", leaseCount)
	}
}

func TestFirstLeaseFollowsEveryCertificateFromBeforeTheStart(t *testing.T) {
	const startSlot = firstSlot + 1
	for slow := range 1 << (slotCount - 1) {
		// The long delay of the last slot gives every case a lease.
		d := decisionMasks{slow: slow | 1<<(slotCount-1)}
		_, slots := d.newTable()
		expiry := max(GetExpiry(slots.Load(startSlot-1)), GetExpiry(slots.Load(startSlot)))
		for _, frame := range frames {
			if leases := d.listLeases(frame, startSlot); len(leases) == 0 || leases[0].start < expiry {
				t.Fatalf("decisions=%+v frame=%v: leases=%v, expected one, and none before %v", d, frame, leases, expiry)
			}
		}
	}
}

func TestNoLeaseWithoutATimelyListingOrAStartSlot(t *testing.T) {
	const allSlots = 1<<slotCount - 1
	for name, leases := range map[string][]span{
		"unlisted":       decisionMasks{unlisted: allSlots}.listLeases(frames[0], firstSlot-1),
		"late":           decisionMasks{late: allSlots}.listLeases(frames[0], firstSlot-1),
		"unknown roster": decisionMasks{unknown: allSlots}.listLeases(frames[0], firstSlot-1),
		"no start slot":  decisionMasks{}.listLeases(frames[0], 0),
	} {
		if len(leases) > 0 {
			t.Errorf("%s: leases=%v, expected none", name, leases)
		}
	}
}

func TestLeaseTimesOnTheReferenceLink(t *testing.T) {
	const anchor, anchorBit, previousBit = firstSlot + slotCount - 1, 1 << (slotCount - 1), 1 << (slotCount - 2)
	margin := topology.GetTree(anchor, topology.Initial).Timing.GetLeaseMargin()
	getNotBefore := func(d decisionMasks, excluded ...model.NodeID) time.Duration {
		_, slots := d.newTable()
		return GetLastLeaseEnd(slots, slots.Load(anchor), excluded)
	}
	_, slots := decisionMasks{}.newTable()
	leases := decisionMasks{}.listLeases(frames[0], firstSlot-1)
	for name, test := range map[string]struct{ actual, expected time.Duration }{
		"lease end":                        {leases[len(leases)-1].end, 2*model.SlotDuration - margin - timeconst.SkewAllowance},
		"expiry":                           {GetExpiry(slots.Load(anchor)), 3 * model.SlotDuration},
		"no exclusion":                     {getNotBefore(decisionMasks{unknown: previousBit}), 0},
		"new exclusion":                    {getNotBefore(decisionMasks{unlisted: anchorBit}, holderID), model.SlotDuration - margin},
		"earlier exclusion":                {getNotBefore(decisionMasks{unlisted: anchorBit | previousBit}, holderID), 0},
		"exclusion without a prior roster": {getNotBefore(decisionMasks{unlisted: anchorBit | previousBit, unknown: previousBit}, holderID), model.SlotDuration},
	} {
		// The frame widens by less than a millisecond.
		if offset := test.actual - anchor.GetStart(); offset > test.expected || offset < test.expected-time.Millisecond {
			t.Errorf("%s: offset=%v, expected %v", name, offset, test.expected)
		}
	}
}
