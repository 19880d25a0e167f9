package clocksync

import (
	"github.com/mistral-grid/gridpact/internal/protocol/rules/clock"
)

// On a busy, narrow link most answers wait in a queue, so no single read has a majority of fast ones. Several reads together do.

// maxSampleAge leaves a frame from the oldest samples more validity than an acceptor's renewal margin.
const maxSampleAge = clock.RefreshAge * 3 / 4

func chooseNarrowest(kept clock.Frame, answer *sample) clock.Frame {
	interval := kept.GetInterval(answer.sentAt)
	if kept.Measured && answer.hasClock && answer.sentAt-kept.UpdatedAt < maxSampleAge && interval.GetWidth() < answer.interval.GetWidth() && answer.interval.Contains(interval.GetMiddle()) {
		return kept
	}
	return clock.Frame{Interval: answer.interval, Measured: answer.hasClock, UpdatedAt: answer.sentAt}
}

// renewFromNarrowest prolongs the verification of a clock after a read has failed to. It verifies no clock that is not verified.
func (s *Synchronizer) renewFromNarrowest() {
	now := s.ctx.Instant
	if s.retryCount == 0 || !s.IsVerifiedAt(now) {
		return
	}
	frame := clock.Frame{UpdatedAt: now.Monotonic, ExpiresAt: now.Monotonic + clock.Validity, Term: s.term.ID}
	intervals := []clock.Interval{s.takeOwnSample().interval}
	for index := range s.read.members {
		if kept := &s.read.members[index].narrowest; kept.Measured && now.Monotonic-kept.UpdatedAt < maxSampleAge {
			intervals, frame.ExpiresAt = append(intervals, kept.GetInterval(now.Monotonic)), min(frame.ExpiresAt, kept.UpdatedAt+clock.Validity)
		}
	}
	if frame.Interval, frame.Measured = clock.FindAgreement(intervals, s.term.Quorums.Majority); !frame.Measured {
		return
	}
	frame.Insets = clock.FindInsets(frame.Interval, intervals, s.term.Quorums.Majority)
	if bound, targetBound := s.getAgreedBounds(); now.Monotonic < s.getVerifiedUntil(&frame, now, bound) {
		s.observeFrame(&frame, now, bound, targetBound)
		s.recordTermFrame(s.frame)
	}
}
