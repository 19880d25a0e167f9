package allocation

import (
	"fmt"
	"slices"
	"time"

	"github.com/mistral-grid/gridpact/internal/protocol/model"
)

const (
	// ReadingTimeout is the age from which a measured load or a breaker position counts as none.
	ReadingTimeout = 30 * time.Second
	// ReturnDelay is the time for which a returning site closes no breaker. Its witness has counted the load
	// outside the window as off, so the replacements for that load must open first.
	ReturnDelay = 3 * time.Second
)

// Site turns decisions into commands for the breakers of one site. Each now is a nonnegative monotonic time.
type Site struct {
	id             model.NodeID
	order          *MeritOrder
	breakerTimeout time.Duration
	feeders        []siteFeeder
	inhibits       model.FeederInhibits
	isStoreLost    bool

	// plannedSlot is the newest slot that was given to PlanSlot, and report is the result.
	plannedSlot model.Slot
	report      Report
	isAbsent    bool
	// closeTime is the earliest time at which a breaker closes while the output is above 0.
	closeTime          time.Duration
	isClosingSuspended bool
}

// NewSite returns the state of site id after a start. AdoptOrder must follow. It has no commands until ApplySlot.
// open is the last stored result of AppendOpenFeeders. Any other open breaker counts as opened by someone else.
func NewSite(id model.NodeID, open ...model.OpenFeeder) *Site {
	site := &Site{id: id}
	for _, stored := range open {
		site.feeders = append(site.feeders, siteFeeder{
			Feeder: model.Feeder{Point: stored.Point}, mayBeOpen: true, isConfirmedOpen: stored.IsConfirmed,
			latchedKilowatts: int64(stored.Kilowatts), isLatchMetered: stored.IsMetered,
		})
	}
	return site
}

// AdoptOrder replaces the feeders with those in order, or with none if that is nil. A point that remains keeps its state.
func (s *Site) AdoptOrder(order *MeritOrder, breakerTimeout time.Duration) {
	var feeders []siteFeeder
	if order != nil {
		for index, end := order.table.FindSite(s.id); index < end; index++ {
			feeder := siteFeeder{hasLostCommand: s.isStoreLost && s.plannedSlot == 0 && order.ranks[index] != exemptRank}
			if previous, err := s.findFeeder(order.table[index].Point); err == nil {
				feeder = *previous
			}
			feeder.Feeder, feeder.rank = order.table[index], order.ranks[index]
			if feeder.rank != exemptRank {
				feeder.latchedKilowatts = feeder.clampLoad(int32(feeder.latchedKilowatts))
			}
			feeders = append(feeders, feeder)
		}
	}
	s.order, s.breakerTimeout, s.feeders = order, breakerTimeout, feeders
	s.SetInhibits(s.inhibits)
}

func (s *Site) findFeeder(point uint8) (*siteFeeder, error) {
	for index := range s.feeders {
		if s.feeders[index].Point == point {
			return &s.feeders[index], nil
		}
	}
	return nil, fmt.Errorf("%w: point=%d, expected that of a feeder of this site", model.ErrRefused, point)
}

// RecordReading stores the values that reading has, and keeps the others.
func (s *Site) RecordReading(now time.Duration, point uint8, reading model.FeederReading) error {
	feeder, err := s.findFeeder(point)
	if err == nil {
		feeder.recordReading(now, reading)
		s.enforceInhibit(feeder)
	}
	return err
}

// SetInhibits withdraws all commands from the inhibited feeders, and permits them for the others. It moves no breaker.
func (s *Site) SetInhibits(inhibits model.FeederInhibits) {
	s.inhibits = model.FeederInhibits{IsSiteInhibited: inhibits.IsSiteInhibited, Points: slices.Clone(inhibits.Points)}
	for index := range s.feeders {
		feeder := &s.feeders[index]
		feeder.isInhibited = slices.Contains(inhibits.Points, feeder.Point)
		s.enforceInhibit(feeder)
	}
}

// isControllable includes a feeder that an epoch has exempted while its site was absent, until its breaker has closed.
func (s *Site) isControllable(feeder *siteFeeder) bool {
	return !s.inhibits.IsSiteInhibited && !feeder.isInhibited &&
		(feeder.rank != exemptRank || feeder.mayBeOpen)
}

// enforceInhibit lets an inhibited feeder count as off only until its breaker is closed locally.
func (s *Site) enforceInhibit(feeder *siteFeeder) {
	if s.isControllable(feeder) {
		return
	}
	feeder.command = model.FeederCommandNone
	if feeder.selection != selectionNone && !feeder.isConfirmedOpen {
		feeder.selection = selectionSkipped
	}
}

// MarkStoreLost lets each breaker that reports open count as stranded, until it closes or gets a command.
// It precedes AdoptOrder.
func (s *Site) MarkStoreLost() { s.isStoreLost = true }

// MarkAbsent records that a roster has unlisted the site. The next planned slot is then a return.
func (s *Site) MarkAbsent() { s.isAbsent = true }

// SuspendClosing keeps all breakers from closing above an output of 0, or ends that.
func (s *Site) SuspendClosing(isSuspended bool) { s.isClosingSuspended = isSuspended }

// PlanSlot returns the report with which a listed site acknowledges decision. It changes no command.
// For a slot that is not newer than the last one, it repeats the last report.
func (s *Site) PlanSlot(now time.Duration, decision Decision) Report {
	if decision.Slot <= s.plannedSlot {
		return s.report
	}
	ranks, isStarting := s.order.resolveWindow(decision.Window), s.plannedSlot == 0
	// If no opening is pending anywhere, the previous process has not reported its closed feeders either.
	isReplaced := s.isAbsent || isStarting && decision.OpeningCount+decision.RiseCount == 0
	if s.isAbsent || isStarting {
		s.closeTime = now + ReturnDelay
	}
	s.plannedSlot, s.isAbsent = decision.Slot, false
	for index := range s.feeders {
		if feeder := &s.feeders[index]; ranks.containsRank(feeder.rank) {
			feeder.lastWindowSlot = decision.Slot
			feeder.updateSelection(now, decision.State, isReplaced, decision.retriesRank(s.order, feeder.rank))
			s.enforceInhibit(feeder)
		}
	}
	s.report = s.ComputeReport(now)
	return s.report
}

// ComputeReport returns the loads at now, under the window of the last planned slot.
func (s *Site) ComputeReport(now time.Duration) (report Report) {
	for index := range s.feeders {
		feeder := &s.feeders[index]
		if feeder.addShedLoad(&report, now, feeder.lastWindowSlot == s.plannedSlot); s.isControllable(feeder) {
			feeder.addAvailableLoad(&report, now)
		}
	}
	return report
}

// AppendOpenFeeders appends what NewSite needs after a restart.
func (s *Site) AppendOpenFeeders(open []model.OpenFeeder) []model.OpenFeeder {
	for index := range s.feeders {
		if feeder := &s.feeders[index]; feeder.mayBeOpen {
			open = append(open, model.OpenFeeder{
				Point: feeder.Point, Kilowatts: uint32(feeder.latchedKilowatts),
				IsMetered: feeder.isLatchMetered, IsConfirmed: feeder.isHeldOpen(),
			})
		}
	}
	return open
}

// ApplySlot sets the commands for a decision that is due and marked. The caller passes slots in ascending
// order, and only while the site is listed: other sites replace the feeders of an unlisted one.
func (s *Site) ApplySlot(now time.Duration, decision Decision) {
	s.PlanSlot(now, decision)
	if s.isAbsent {
		// The decision was planned before the absence, and other sites have replaced this one since.
		return
	}
	ranks := s.order.resolveWindow(decision.Window)
	mayClose := decision.OutputKilowatts == 0 || now >= s.closeTime && !s.isClosingSuspended
	for index := range s.feeders {
		feeder := &s.feeders[index]
		// A feeder that a later decision has already selected again has not left.
		hasLeft := feeder.lastWindowSlot < decision.Slot && mayClose
		if hasLeft {
			feeder.selection, feeder.wasCommandedOpen = selectionNone, false
		}
		switch {
		case !s.isControllable(feeder):
		case ranks.containsRank(feeder.rank):
			if feeder.selection == selectionShed {
				feeder.commandOpen(now, s.breakerTimeout)
			}
		case hasLeft:
			feeder.command = model.FeederCommandClose
		}
	}
}

// ReportChanges calls handleChange for each command that has changed since the last call.
func (s *Site) ReportChanges(handleChange func(model.FeederChange)) {
	for index := range s.feeders {
		if feeder := &s.feeders[index]; feeder.command != feeder.reportedCommand {
			feeder.reportedCommand = feeder.command
			handleChange(model.FeederChange{
				Point: feeder.Point, Command: feeder.command, Kilowatts: uint32(feeder.latchedKilowatts),
			})
		}
	}
}

// AppendStatuses appends the state of each feeder, in the order of their points.
func (s *Site) AppendStatuses(statuses []model.FeederStatus, now time.Duration) []model.FeederStatus {
	statuses = slices.Grow(statuses, len(s.feeders))
	for index := range s.feeders {
		feeder := &s.feeders[index]
		statuses = append(statuses, model.FeederStatus{
			Feeder: feeder.Feeder, Command: feeder.command, Reading: feeder.getReading(now), IsInhibited: feeder.isInhibited,
		})
	}
	return statuses
}

// IsInhibited reports whether the whole site is inhibited.
func (s *Site) IsInhibited() bool { return s.inhibits.IsSiteInhibited }
