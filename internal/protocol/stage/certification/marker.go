package certification

import (
	"time"

	"github.com/mistral-grid/gridpact/internal/protocol/core/decisions"
	"github.com/mistral-grid/gridpact/internal/protocol/core/schedule"
	"github.com/mistral-grid/gridpact/internal/protocol/core/step"
	"github.com/mistral-grid/gridpact/internal/protocol/liveness/lease"
	"github.com/mistral-grid/gridpact/internal/protocol/model"
	"github.com/mistral-grid/gridpact/internal/protocol/model/timeconst"
	"github.com/mistral-grid/gridpact/internal/protocol/network/overlay"
	"github.com/mistral-grid/gridpact/internal/protocol/network/wire"
	"github.com/mistral-grid/gridpact/internal/protocol/rules/clock"
	"github.com/mistral-grid/gridpact/internal/protocol/rules/roster"
)

// Each timer awaits the NotBefore of a certificate.
const (
	timerVerdict step.TimerKind = iota
	timerAction
)

type markerSlot struct {
	// pending is a verdict whose certificate was not used yet.
	pending *wire.Verdict
	// pendingAction is an action certificate that was not used yet.
	pendingAction *wire.ActionCertificate
}

// MarkRecorder is the part of decisions.Writer that takes what a verdict shows.
type MarkRecorder interface {
	Mark(certificate *wire.Certificate, excluded roster.Set, actAt time.Duration)
	MarkAction(certificate *wire.ActionCertificate)
	AllowActionWhenDue(slot model.Slot)
	RecordTotal(total *wire.Total)
}

// Marker marks slots by the certificates that arrive.
type Marker struct {
	step.Timers
	// NewestAnchor is that of the newest certificate used.
	NewestAnchor model.Slot

	ctx       *step.Context
	decisions *decisions.Table
	recorder  MarkRecorder
	schedule  *schedule.Schedule
	frame     *clock.Frame
	slots     step.SlotStates[markerSlot]
	// recentUncertainty is that of the schedule of uncertaintySlot. It outlasts a faster schedule's start, because all
	// controllers then renew their frames at once, and would otherwise be unlisted while they wait for an acceptor.
	recentUncertainty time.Duration
	uncertaintySlot   model.Slot
}

// NewMarker returns a marker that reads the committee's time from frame.
func NewMarker(ctx *step.Context, slotSchedule *schedule.Schedule, frame *clock.Frame, recorder MarkRecorder) *Marker {
	return &Marker{ctx: ctx, decisions: slotSchedule.Decisions, schedule: slotSchedule, frame: frame, recorder: recorder}
}

// CanMark reports whether the controller has a frame that fits between a certificate's NotBefore and its expiry. Its own clock may be wrong.
func (m *Marker) CanMark() bool {
	return m.frame.IsCurrent(m.ctx.Instant) &&
		m.frame.GetWidth() < overlay.CertificateLifetime+max(m.schedule.GetTiming().Uncertainty, m.recentUncertainty)
}

// StartSlot drops old state.
func (m *Marker) StartSlot() {
	m.slots.Retain(m.schedule.IsActive)
	uncertainty := m.schedule.GetTiming().Uncertainty
	if uncertainty >= m.recentUncertainty || m.ctx.Slot > m.uncertaintySlot+timeconst.ConditionPeriod {
		m.recentUncertainty, m.uncertaintySlot = uncertainty, m.ctx.Slot
	}
}

// HandleTimer runs a timer that is due.
func (m *Marker) HandleTimer(timer step.Timer) {
	m.UsePendingAction(timer.Slot)
	m.UsePending(timer.Slot)
}

// HandleVerdict takes the verdict of an active slot.
func (m *Marker) HandleVerdict(verdict *wire.Verdict) {
	m.slots.Get(verdict.Slot).pending = verdict
	m.UsePending(verdict.Slot)
}

// HandleAction takes the earliest action certificate of an active slot so far.
func (m *Marker) HandleAction(certificate *wire.ActionCertificate) {
	m.slots.Get(certificate.Slot).pendingAction = certificate
	m.UsePendingAction(certificate.Slot)
}

// UsePendingAction marks slot by its action certificate, once the controller holds the
// decision, and every lease from an earlier slot is certain to have ended.
func (m *Marker) UsePendingAction(slot model.Slot) {
	state, entry := m.slots.Find(slot), m.decisions.FindDecided(slot)
	if state == nil || state.pendingAction == nil || entry == nil || !entry.HasValue() || !m.CanMark() {
		return
	}
	certificate := state.pendingAction
	// After a named mark, the certificate only sets the instant, which is not before the due time. A wait that ends
	// by then would change nothing, and cost a wake-up. The wall clock can still step as far ahead as the frame permits.
	notBefore := slot.GetStart() + certificate.NotBefore
	earliestDueAt := m.frame.GetEarliestAt(entry.GetDueTime() - timeconst.ClockTolerance)
	if entry.Level > 0 && m.frame.GetLatestAt(notBefore) <= earliestDueAt {
		m.CancelTimer(timerAction, slot)
	} else if m.deferUntil(notBefore, timerAction, slot) {
		return
	}
	state.pendingAction = nil
	if m.isBefore(lease.GetExpiry(entry)) {
		m.recorder.MarkAction(certificate)
		m.NewestAnchor = max(m.NewestAnchor, slot)
	}
}

// deferUntil reports whether the committee's time can be before notBefore, and then sets a timer for when it cannot.
func (m *Marker) deferUntil(notBefore time.Duration, kind step.TimerKind, slot model.Slot) (isDeferred bool) {
	isDeferred = m.frame.GetBounds(m.ctx.Instant.Monotonic).Low < notBefore
	if isDeferred {
		m.SetTimer(kind, slot, m.ctx.ConvertToProtocolTime(m.frame.GetLatestAt(notBefore)))
	}
	return isDeferred
}

// isBefore reports whether the committee's time is certain to be before expiry.
func (m *Marker) isBefore(expiry time.Duration) bool {
	return m.frame.GetBounds(m.ctx.Instant.Monotonic).High < expiry
}

// RecordTotals stores the totals of verdict.
func (m *Marker) RecordTotals(verdict *wire.Verdict) {
	for index := range verdict.Totals {
		m.recorder.RecordTotal(&verdict.Totals[index])
	}
}

// UseAllPending is UsePendingAction and UsePending for every active slot. A restarted controller receives verdicts before its first frame.
func (m *Marker) UseAllPending() {
	for slot := m.ctx.Slot - m.schedule.GetTiming().ActiveSlots; slot <= m.ctx.Slot; slot++ {
		m.UsePendingAction(slot)
		m.UsePending(slot)
	}
}

// UsePending marks the slots that the verdict of slot covers, once the controller holds what
// it refers to, and every controller that it counts out is certain to be without a lease.
func (m *Marker) UsePending(slot model.Slot) {
	state := m.slots.Find(slot)
	if state == nil || state.pending == nil {
		return
	}
	m.RecordTotals(state.pending)
	certificate := &state.pending.Certificate
	entry, anchor := m.decisions.FindDecided(slot), m.decisions.FindDecided(certificate.Anchor)
	if entry == nil || !entry.HasValue() || anchor == nil || anchor.Roster == nil || !m.CanMark() {
		return
	}
	if m.deferUntil(certificate.Anchor.GetStart()+certificate.NotBefore, timerVerdict, slot) {
		return
	}
	followsCertificate := state.pending.FollowsCertificate
	if state.pending = nil; !m.isBefore(lease.GetVerdictExpiry(anchor, entry)) {
		return
	}
	m.recorder.Mark(certificate, anchor.Roster.Unlisted.Toggle(certificate.Toggles), entry.GetDueBoundary())
	// The others apply the previous slot when it is due. So can a controller that has lost its verdict.
	if previous := m.decisions.FindDirectPredecessor(slot); followsCertificate && previous != nil {
		m.recorder.AllowActionWhenDue(previous.GetSlot())
	}
	m.NewestAnchor = max(m.NewestAnchor, certificate.Anchor)
	m.UsePendingAction(slot)
}
