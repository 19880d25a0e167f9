package protocol

import (
	"slices"
	"time"

	"github.com/mistral-grid/gridpact/internal/protocol/model"
)

type timerKind uint8

// Timers of one slot. A decision cancels those up to timerPull.
const (
	timerOffer timerKind = iota
	timerReoffer
	timerPropose
	timerHorizon
	timerReport
	timerEarlyReport
	timerPull
	timerRetry
	timerAck
	timerPoll
	timerTotals
	timerMaturity
)

// Timers of the controller. Their slot is 0.
const (
	timerCertificatePull = iota + timerMaturity + 1
	timerLeaseEnd
	timerSurvey
	timerCatchUp
	timerClosing
	timerLinkTest
	timerProblemReport
)

// timer is due at a protocol time. There is at most one per kind and slot.
type timer struct {
	at   time.Duration
	slot model.Slot
	kind timerKind
}

func (e *Engine) findTimer(kind timerKind, slot model.Slot) int {
	return slices.IndexFunc(e.timers, func(t timer) bool { return t.kind == kind && t.slot == slot })
}

func (e *Engine) setTimer(kind timerKind, slot model.Slot, at time.Duration) {
	if index := e.findTimer(kind, slot); index >= 0 {
		e.timers[index].at = at
	} else {
		e.timers = append(e.timers, timer{at, slot, kind})
	}
}

// postponeTimer keeps a timer that is set from expiring before earliest.
func (e *Engine) postponeTimer(kind timerKind, slot model.Slot, earliest time.Duration) {
	if index := e.findTimer(kind, slot); index >= 0 {
		e.timers[index].at = max(e.timers[index].at, earliest)
	}
}

func (e *Engine) cancelTimer(kind timerKind, slot model.Slot) {
	if index := e.findTimer(kind, slot); index >= 0 {
		e.timers = slices.Delete(e.timers, index, index+1)
	}
}

func (e *Engine) cancelConsensusTimers(slot model.Slot) {
	e.timers = slices.DeleteFunc(e.timers, func(t timer) bool { return t.slot == slot && t.kind <= timerPull })
}

func (e *Engine) popDueTimer() (timer, bool) {
	earliest := -1
	for index, t := range e.timers {
		if t.at <= e.now && (earliest < 0 || t.at < e.timers[earliest].at) {
			earliest = index
		}
	}
	if earliest < 0 {
		return timer{}, false
	}
	due := e.timers[earliest]
	e.timers = slices.Delete(e.timers, earliest, earliest+1)
	return due, true
}

// GetNextWake returns the monotonic time of the next HandleTimer call. Any call can change it.
func (e *Engine) GetNextWake() time.Duration {
	if e.slot == 0 {
		return e.instant.Monotonic
	}
	next := (e.slot + 1).GetStart()
	for _, t := range e.timers {
		next = min(next, t.at)
	}
	return e.convertToMonotonic(max(next, e.now))
}
