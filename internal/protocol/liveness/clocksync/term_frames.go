package clocksync

import (
	"slices"
	"time"

	"github.com/mistral-grid/gridpact/internal/protocol/model"
	"github.com/mistral-grid/gridpact/internal/protocol/model/timeconst"
	"github.com/mistral-grid/gridpact/internal/protocol/network/wire"
	"github.com/mistral-grid/gridpact/internal/protocol/rules/clock"
	"github.com/mistral-grid/gridpact/internal/protocol/rules/roster"
	"github.com/mistral-grid/gridpact/internal/protocol/rules/terms"
)

// A lease and a certificate exclude each other only if both lease frames contain a majority of the same committee. So every lease frame contains
// that of a term from termTimeStart after the term's first slot, until termTimeEnd after the next term's.
const (
	// Acceptors read a new committee within timeconst.ProbeTimeout, and the dependents then renew their frames within termRenewalWindow.
	termRenewalWindow = 4 * time.Second
	termTimeStart     = 2*timeconst.ProbeTimeout + termRenewalWindow
	// Both committees count for longer than a lease lasts, with a slot for each controller's clock error.
	termTimeEnd = termTimeStart + (roster.MaxActionDelay+4)*model.SlotDuration
)

// isTermOutdated reports whether frame is of an earlier committee, and it is this controller's time to replace it.
func (s *Synchronizer) isTermOutdated(frame *clock.Frame) bool {
	delay := timeconst.ProbeTimeout + time.Duration(s.tokenSalt%uint64(termRenewalWindow))
	if s.isAcceptor {
		delay /= 4
	}
	return frame.Term != s.term.ID && s.ctx.Now >= s.term.FirstSlot.GetStart()+delay
}

func (s *Synchronizer) recordTermFrame(added clock.Frame) {
	isReplaced := func(frame clock.Frame) bool { return frame.Term == added.Term || !frame.IsCurrent(s.ctx.Instant) }
	s.termFrames = append(slices.DeleteFunc(s.termFrames, isReplaced), added)
}

// findTermFrame returns the current frame of term, or nil. It accepts a nil term. It ignores the wide frame of a
// delayed reply, which would prevent leases until the end of the change, because no previous term's frame is renewed.
func (s *Synchronizer) findTermFrame(term *terms.Term) *clock.Frame {
	for index := range s.termFrames {
		if frame := &s.termFrames[index]; term != nil && frame.Term == term.ID && frame.IsCurrent(s.ctx.Instant) &&
			frame.GetWidth() <= s.frame.GetWidth()+2*s.bound {
			return frame
		}
	}
	return nil
}

func (s *Synchronizer) findPreviousFrame() *clock.Frame {
	return s.findTermFrame(s.log.Terms.Find(s.term.FirstSlot - 1))
}

// lacksPreviousFrame holds after a restart during a change. The previous committee answers no probe, so only a peer can supply its time.
func (s *Synchronizer) lacksPreviousFrame() bool {
	return s.term.FirstSlot != 0 && s.ctx.Now < s.term.FirstSlot.GetStart()+termTimeEnd && s.findPreviousFrame() == nil
}

func (s *Synchronizer) describePreviousFrame(isRequested bool) wire.TermFrame {
	frame, monotonic := s.findPreviousFrame(), s.ctx.Instant.Monotonic
	if !isRequested || frame == nil {
		return wire.TermFrame{}
	}
	bounds := frame.GetBounds(monotonic)
	return wire.TermFrame{Term: frame.Term, Time: bounds.Low, Width: bounds.GetWidth(), Validity: frame.ExpiresAt - monotonic}
}

// coverTerms extends the lease frame to the frame of each term that counts now. For one that the controller
// lacks, as after a restart of all acceptors, it allows the clock bound: a change of the committee has verified the new acceptors' clocks.
func (s *Synchronizer) coverTerms() {
	for term := s.term; ; term = s.log.Terms.Find(term.FirstSlot - 1) {
		age := model.Never
		if term != nil && term.FirstSlot != 0 {
			age = s.ctx.Now - term.FirstSlot.GetStart()
		}
		if age >= termTimeStart && (term == nil || term.ID != s.frame.Term) {
			interval := s.frame.Widen(s.bound)
			if frame := s.findTermFrame(term); frame != nil {
				interval = frame.GetInterval(s.frame.UpdatedAt)
			}
			s.leaseFrame.Interval = s.leaseFrame.GetHull(interval)
		}
		if age >= termTimeEnd {
			return
		}
	}
}
