package allocation

import (
	"slices"
	"time"

	"github.com/mistral-grid/gridpact/internal/protocol/model"
)

// This file holds how a site reports the feeders that a process with a lost record can have opened.

// attributeUnrecordedOpening follows each reading after the loss of a disk. Nothing tells an open breaker of the
// previous process from a trip. So it stays stranded until it closes, because a hidden outage is worse than a false
// alarm.
func (f *siteFeeder) attributeUnrecordedOpening() {
	if f.opener == openerUnknown && f.state == model.FeederStranded && f.rank != exemptRank {
		f.opener, f.lateOpeningEnd, f.preTrip = openerEnded, model.Never, load{kilowatts: int64(f.NominalKilowatts)}
	}
}

// hasUnknownLoad reports whether a feeder has neither a position nor a stored state.
func (s *Site) hasUnknownLoad() bool {
	return s.rules.isStoreLost && slices.ContainsFunc(s.feeders, func(f siteFeeder) bool {
		return f.hasUnknownOpener() && f.isIdleState()
	})
}

// sumUnrecordedLoad returns the nominal load of the open feeders without a record. It omits an inhibited one between
// events, because no command to close would end that.
func (s *Site) sumUnrecordedLoad(now time.Duration) (kilowatts int64) {
	for index := range s.feeders {
		f := &s.feeders[index]
		isCounted := s.rules.isStoreLost || !f.isBlocked || s.rules.allocation.hasWindow()
		if f.hasUnknownOpener() && f.sensor.isOpen(now) && isCounted {
			kilowatts += int64(f.NominalKilowatts)
		}
	}
	return kilowatts
}
