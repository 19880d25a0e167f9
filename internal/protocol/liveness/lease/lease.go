package lease

import (
	"fmt"
	"time"

	"github.com/mistral-grid/gridpact/internal/protocol/core/decisions"
	"github.com/mistral-grid/gridpact/internal/protocol/core/step"
	"github.com/mistral-grid/gridpact/internal/protocol/model"
	"github.com/mistral-grid/gridpact/internal/protocol/model/timeconst"
	"github.com/mistral-grid/gridpact/internal/protocol/rules/clock"
	"github.com/mistral-grid/gridpact/internal/protocol/rules/roster"
)

const (
	timerStart step.TimerKind = iota
	timerEnd
	timerArmedEnd
)

// maxStartSlots covers the time from a listing to the first lease, without the lookback.
const maxStartSlots = 12

// Clock is what a lease needs of clock synchronization.
type Clock interface {
	// IsVerifiedAt reports whether the host clock is proven to be close to the committee's.
	IsVerifiedAt(now model.Instant) bool
	// GetStartSlot returns the last slot that an earlier process of this controller can have seen decided, or 0 if it may take no lease yet.
	GetStartSlot() model.Slot
	GetLeaseFrame() *clock.Frame
}

// Lease belongs to one controller.
type Lease struct {
	step.Timers
	ctx       *step.Context
	decisions *decisions.Table
	clock     Clock
	// explainFence says why the controller is not live.
	explainFence func() string
	// monotonicEnd is when the lease ends. No step of the wall clock can extend it.
	monotonicEnd time.Duration
	grantingSlot model.Slot
	advance      time.Duration
	// armedEnd is the monotonic time until which the output can be armed: the end of the last lease under
	// which the controller was live, plus the advance of its granting slot.
	armedEnd    time.Duration
	isSuspended bool
	// wasLive and reportedEnd are what the last events said.
	wasLive     bool
	reportedEnd time.Duration
	// overdueSlotCount counts the slots, since the controller was last live or unlisted, in which only its own state prevented a lease.
	overdueSlotCount model.Slot
}

// New returns the state of a controller without a lease.
func New(ctx *step.Context, slots *decisions.Table, source Clock, explainFence func() string) *Lease {
	return &Lease{ctx: ctx, decisions: slots, clock: source, explainFence: explainFence}
}

// IsLiveAt computes liveness from the clocks, so it holds at the first instruction after a pause.
func (l *Lease) IsLiveAt(now model.Instant) bool {
	return l.wasLive && now.Monotonic < l.monotonicEnd && l.clock.IsVerifiedAt(now)
}

// IsOutlastedAt reports whether the lease has ended, but the output can still be armed at now. That holds until about the
// next boundary, so that a late decision only makes the output invalid, and equipment does not fall back to local control.
func (l *Lease) IsOutlastedAt(now model.Instant) bool {
	return now.Monotonic >= l.monotonicEnd && now.Monotonic < l.armedEnd && l.clock.IsVerifiedAt(now)
}

// GetEnd returns the monotonic time at which the lease ends.
func (l *Lease) GetEnd() time.Duration { return l.monotonicEnd }

// GetSlot returns the slot that has granted the lease.
func (l *Lease) GetSlot() model.Slot { return l.grantingSlot }

// SetSuspended ends the lease at once and prevents its renewal, or allows that again.
func (l *Lease) SetSuspended(isSuspended bool) {
	if l.isSuspended = isSuspended; isSuspended {
		l.monotonicEnd, l.armedEnd = min(l.monotonicEnd, l.ctx.Instant.Monotonic), min(l.armedEnd, l.ctx.Instant.Monotonic)
	}
	l.Renew()
}

// StartSlot renews the lease.
func (l *Lease) StartSlot() {
	l.Renew()
	members, slot := l.decisions.GetNewestRoster()
	if l.wasLive || l.isSuspended || !members.Lists(l.ctx.ID) {
		l.overdueSlotCount = 0
	} else if newest := l.decisions.FindDecided(slot); newest != nil && newest.IsTimely && l.ctx.Slot <= newest.GetDueSlot() {
		l.overdueSlotCount++
	}
}

// IsOverdue reports whether the controller has stayed fenced for longer than a start takes, although it was listed in time.
func (l *Lease) IsOverdue() bool {
	members, _ := l.decisions.GetNewestRoster()
	return !l.wasLive && l.overdueSlotCount > members.GetName().Lookback+maxStartSlots
}

// HandleTimer runs a timer that is due.
func (l *Lease) HandleTimer(step.Timer) { l.Renew() }

// findListing returns the entry of slot if it lists this controller and was decided after its start.
func (l *Lease) findListing(slot model.Slot) *decisions.Entry {
	if entry := l.decisions.FindDecided(slot); entry != nil && slot > l.clock.GetStartSlot() && entry.Roster != nil && entry.Roster.Lists(l.ctx.ID) {
		return entry
	}
	return nil
}

// findPreviousListing is findListing for the last slot before slot that is not skipped.
func (l *Lease) findPreviousListing(slot model.Slot) *decisions.Entry {
	return l.findListing(l.decisions.GetPreviousUnskipped(slot))
}

// Renew takes the lease from the newest slot that grants one.
func (l *Lease) Renew() {
	defer l.Update()
	frame := l.clock.GetLeaseFrame()
	if l.isSuspended || l.clock.GetStartSlot() == 0 || !frame.IsCurrent(l.ctx.Instant) {
		return
	}
	_, slot := l.decisions.GetNewestRoster()
	// After the time has gone back, the newest roster can be decades ahead.
	slot = min(slot, l.ctx.Slot+1)
	for oldest := l.ctx.Slot - roster.MaxActionDelay; slot > oldest; slot-- {
		// Only a timely slot is certain to be covered by the lookback of later ones.
		granting := l.findListing(slot)
		if granting == nil || !granting.IsTimely || !l.decisions.MatchesSchedule(granting.Roster) {
			continue
		}
		end := frame.GetEarliestAt(getLeaseEnd(l.decisions, granting) - timeconst.SkewAllowance)
		if end <= max(l.monotonicEnd+time.Millisecond, l.ctx.Instant.Monotonic) {
			return
		}
		start := model.Never
		for first := granting; first != nil && start > l.ctx.Instant.Monotonic; first = l.findPreviousListing(first.GetSlot()) {
			start = min(start, frame.GetLatestAt(first.GetLookbackEnd()+model.SlotDuration+timeconst.SkewAllowance))
		}
		if start <= l.ctx.Instant.Monotonic {
			l.monotonicEnd, l.grantingSlot, l.advance = end, slot, granting.GetAdvance()
			return
		}
		l.SetTimer(timerStart, 0, l.ctx.ConvertToProtocolTime(start))
	}
}

// Update emits the events for a change of liveness or of the lease.
func (l *Lease) Update() {
	now := l.ctx.Instant
	isLive := now.Monotonic < l.monotonicEnd && l.clock.IsVerifiedAt(now)
	switch {
	case isLive && l.grantingSlot == 0:
		panic(fmt.Sprintf("lease: live until monotonicEnd=%v, expected a slot that has granted the lease", l.monotonicEnd))
	case isLive && !l.wasLive:
		l.ctx.Emit(model.Event{Kind: model.EventLive, Slot: l.ctx.Slot})
	case !isLive && l.wasLive:
		l.ctx.Emit(model.Event{Kind: model.EventFenced, Slot: l.ctx.Slot, At: min(now.Monotonic, l.monotonicEnd), Reason: l.explainFence()})
		l.reportedEnd = 0
	}
	if l.wasLive = isLive; isLive && l.reportedEnd != l.monotonicEnd {
		l.reportedEnd, l.armedEnd = l.monotonicEnd, l.monotonicEnd+l.advance
		l.SetTimer(timerArmedEnd, 0, l.ctx.ConvertToProtocolTime(l.armedEnd))
		l.ctx.Emit(model.Event{Kind: model.EventLease, Slot: l.ctx.Slot, Until: l.monotonicEnd})
		l.SetTimer(timerEnd, 0, l.ctx.ConvertToProtocolTime(l.monotonicEnd))
	}
}
