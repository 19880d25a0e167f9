package allocation

import (
	"slices"
	"time"

	"github.com/mistral-grid/gridpact/internal/protocol/model"
)

// A site that has lost its record cannot tell its shed feeders from trips, and no meter shows their load. Its row
// proves their sum, so the site takes that over before it is listed. Like a row, the sum loses the highest possible
// load of each feeder that can have stopped contributing to it.

// inheritedLoad has no points at a site without such a load.
type inheritedLoad struct {
	orderSlot model.Slot
	kilowatts int64
	// points holds the feeders that can be part of kilowatts. Their own states give no load to the report.
	points []uint8
	// isExact is set while kilowatts is all that shedding has disconnected at points.
	isExact bool
}

// ComputeSiteRow returns a lower bound of the off load that the rows have for site in the order in force, as a row of
// that site alone. isKnown is false if they have none.
func (l *AbsentLedger) ComputeSiteRow(fleet *Fleet, site model.NodeID) (row model.AbsentRow, isKnown bool) {
	index := slices.IndexFunc(l.rows, func(row model.AbsentRow) bool {
		return row.OrderSlot == l.newest.StartSlot && row.Sites.Contains(site)
	})
	if !l.isCurrent || index < 0 {
		return row, false
	}
	row = l.rows[index]
	others := row.Sites.Subtract(model.NodeSet{site})
	row = fleet.dropSites(row, others, fleet.GetMaxOffKilowatts(others, Window(row.Window)))
	row.IsIncomplete = row.IsIncomplete || len(others) > 0
	return row, row.OffKilowatts > 0
}

// NeedsRow reports whether InheritRow would take a row of the order with orderSlot.
func (s *Site) NeedsRow(orderSlot model.Slot) bool {
	return s.rules.isStoreLost && s.plannedSlot == 0 && s.inherited.orderSlot != orderSlot
}

// InheritRow takes the result of AbsentLedger.ComputeSiteRow, until the site plans its first slot.
func (s *Site) InheritRow(row model.AbsentRow) {
	if !s.NeedsRow(row.OrderSlot) {
		return
	}
	s.inherited = inheritedLoad{
		orderSlot: row.OrderSlot, kilowatts: row.OffKilowatts, isExact: !row.IsIncomplete && row.StrandedKilowatts == 0,
	}
	ranks := s.order.resolveWindow(Window(row.Window))
	for index := range s.feeders {
		if feeder := &s.feeders[index]; ranks.containsRank(feeder.rank) {
			s.inherited.points = append(s.inherited.points, feeder.Point)
		}
	}
	s.updateInheritedLoad(s.now)
}

func (i *inheritedLoad) hasFeeder(f *siteFeeder) bool { return slices.Contains(i.points, f.Point) }

// mayKeepInheritedLoad reports whether f can still be open for the order, and has no off or pending load of its own.
func (s *Site) mayKeepInheritedLoad(now time.Duration, f *siteFeeder) bool {
	if f.sensor.position == model.BreakerClosed || f.isOffState() {
		return false
	}
	isSelected := f.selection.isSelected && f.selection.orderSlot == s.inherited.orderSlot
	isUncommanded := f.state == model.FeederSkipped || f.state == model.FeederStranded && !f.canOpen(now)
	return s.plannedSlot == 0 || isSelected && isUncommanded
}

// updateInheritedLoad follows each planned slot and each reading.
func (s *Site) updateInheritedLoad(now time.Duration) {
	inherited := &s.inherited
	if len(inherited.points) == 0 {
		return
	}
	inherited.points = slices.DeleteFunc(inherited.points, func(point uint8) bool {
		feeder, err := s.findFeeder(point)
		switch {
		case err != nil:
			inherited.kilowatts = 0
		case s.mayKeepInheritedLoad(now, feeder):
			return false
		default:
			inherited.kilowatts -= int64(feeder.NominalKilowatts) * maxLoadPercent / 100
		}
		inherited.isExact = false
		return true
	})
	if inherited.kilowatts <= 0 || len(inherited.points) == 0 {
		*inherited = inheritedLoad{orderSlot: inherited.orderSlot}
	}
}

// addInheritedLoad replaces siteFeeder.addShedLoad for the feeders of the inherited load.
func (s *Site) addInheritedLoad(report *Report, now time.Duration) {
	inherited, isVerified := &s.inherited, true
	var ownLoads Report
	for index := range s.feeders {
		if feeder := &s.feeders[index]; inherited.hasFeeder(feeder) {
			feeder.addShedLoad(&ownLoads, now)
			isVerified = isVerified && feeder.sensor.isOpen(now)
		}
	}
	report.OffKilowatts += inherited.kilowatts
	if !isVerified {
		report.UnverifiedKilowatts += inherited.kilowatts
	}
	if !inherited.isExact {
		report.StrandedKilowatts += max(ownLoads.StrandedKilowatts-inherited.kilowatts, 0)
	}
	nominalKilowatts := inherited.kilowatts * 100 / s.rules.allocation.GetLoadPercent()
	report.SkippedKilowatts += max(ownLoads.SkippedKilowatts-nominalKilowatts, 0)
}
