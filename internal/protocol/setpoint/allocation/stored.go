package allocation

import "github.com/mistral-grid/gridpact/internal/protocol/model"

// This file holds what a site knows of its feeders after a restart.

// newUnrecordedFeeder returns a feeder without a stored entry. A site stores an opening after its command, so the last
// write can be missing. Many exempt feeders are open in normal operation.
func newUnrecordedFeeder(rules *feederRules, rank int) siteFeeder {
	if rank == exemptRank {
		return siteFeeder{rules: rules}
	}
	return siteFeeder{rules: rules, opener: openerUnknown, lateOpeningEnd: model.Never}
}

// restoreFeeder is the inverse of siteFeeder.getRecord. The feeder has no command.
func restoreFeeder(rules *feederRules, stored model.OpenFeeder) siteFeeder {
	f := siteFeeder{
		Feeder: model.Feeder{Point: stored.Point}, rules: rules, orderSlot: stored.OrderSlot, lateOpeningEnd: model.Never,
		preTrip: load{int64(stored.Kilowatts), stored.IsMetered}, reads: commandReads{delivery: deliveryRead},
	}
	switch stored.Kind {
	case model.StoredOff:
		f.state, f.opener = model.FeederUnverified, openerOrder
	case model.StoredCommanded:
		f.state, f.opener = model.FeederStranded, openerOrder
	case model.StoredLeftOpen:
		f.state, f.opener = model.FeederStranded, openerEnded
	case model.StoredUnknown:
		f.opener = openerUnknown
	case model.StoredIdle:
		f.sensor.isIdle = true
	}
	return f
}

// getRecord returns false for a feeder that needs no entry.
func (f *siteFeeder) getRecord() (model.OpenFeeder, bool) {
	record := model.OpenFeeder{Point: f.Point}
	switch {
	case f.mayBeShed(), f.opener.isShedding() && f.reads.delivery != deliveryNone:
		record.Kilowatts, record.IsMetered = uint32(f.preTrip.kilowatts), f.preTrip.isMetered
		// The next process must not infer an opening from a meter that still shows the previous one.
		record.IsMetered = record.IsMetered && !f.sensor.lacksLoadSinceClosing()
		if f.isOffState() {
			record.Kind, record.OrderSlot = model.StoredOff, f.orderSlot
		} else if f.opener == openerEnded || f.command == model.FeederCommandClose {
			record.Kind = model.StoredLeftOpen
		}
	case f.hasUnknownOpener() && (f.rules.isStoreLost || f.state == model.FeederStranded):
		record.Kind = model.StoredUnknown
	case f.sensor.isIdle && f.rank != exemptRank && (f.state != model.FeederStranded || f.opener == openerOther):
		record.Kind = model.StoredIdle
	default:
		return record, false
	}
	return record, true
}

// hasUnknownOpener reports whether a process whose record is lost can have left the breaker open.
func (f *siteFeeder) hasUnknownOpener() bool {
	return f.opener == openerUnknown && f.sensor.position != model.BreakerClosed
}

// MarkStoreLost directly follows NewSite if its records can be missing or outdated.
// Each breaker whose first position is open then counts as stranded, until it closes.
func (s *Site) MarkStoreLost() {
	s.rules.isStoreLost = true
	for index := range s.feeders {
		if f := &s.feeders[index]; f.sensor.isIdle {
			f.opener = openerUnknown
		}
	}
}

// AppendOpenFeeders appends what NewSite needs after a restart.
func (s *Site) AppendOpenFeeders(open []model.OpenFeeder) []model.OpenFeeder {
	for index := range s.feeders {
		record, isNeeded := s.feeders[index].getRecord()
		if s.inherited.hasFeeder(&s.feeders[index]) {
			// No record has the inherited load, so the next process must know that it can lack some.
			record, isNeeded = model.OpenFeeder{Point: record.Point, Kind: model.StoredUnknown}, true
		}
		if isNeeded {
			open = append(open, record)
		}
	}
	return open
}
