package allocation

import (
	"slices"

	"github.com/mistral-grid/gridpact/internal/protocol/model"
)

// The breakers of an absent site stay open, and its load must not be shed again. Nobody has a copy of its report.
// Its load is what the certified sum has lost with it, after the listed sites' own changes (SiteChange).
// Each step rounds toward less off load, so a row can shed too much, but not too little.

const (
	// maxWindowChanges bounds AbsentLedger.changes. The baseline is not trusted after more.
	maxWindowChanges = 64
	// maxCompletedAgeSlots bounds Report.CompletedAgeSlots, and so the age of a sum that can trim the window.
	maxCompletedAgeSlots = 8
)

// baselineKind is the source of a baseline.
type baselineKind uint8

const (
	// baselineEstimated is an expected load that can include feeders that are closed.
	baselineEstimated baselineKind = iota
	// baselineConfirmed is an expected load that a certificate has confirmed.
	baselineConfirmed
	// baselineCertified is a complete certificate.
	baselineCertified
)

// baseline is the sum with which the next certificate is compared.
type baseline struct {
	kind     baselineKind
	decision Decision
	// report has the listed sites' loads, and those of the rows. An expected load is all in report.OffKilowatts.
	report Report
	// absent is empty for an expected load.
	absent model.NodeSet
}

// windowChange is a decision with another window or order than its predecessor. The sites absent have not applied it.
type windowChange struct {
	Decision
	absent model.NodeSet
}

// StoredRows is what the decided snapshot of the register has.
type StoredRows struct {
	Rows      []model.AbsentRow
	ResetSlot model.Slot
}

// LedgerInput is a complete certificate, with what the ledger needs besides.
type LedgerInput struct {
	// Fleet is that of the epoch of Decision, which is the certificate's anchor.
	Fleet    *Fleet
	Decision Decision
	Absent   model.NodeSet
	// Report is the sum as it was stated, with the keeper's part only in Report.Absent.
	Report Report
	// Stored is nil while the acceptor lacks the decided snapshot.
	Stored *StoredRows
}

// AbsentLedger holds an acceptor's rows. Every acceptor derives them, so any can be the next keeper, and corrects
// them from the register if they differ from the keeper's sum. The zero value is that after a start.
type AbsentLedger struct {
	rows []model.AbsentRow
	// isCurrent is set while rows account for exactly the absent sites of baseline.
	isCurrent bool
	baseline  baseline
	// changes holds those after the baseline, and newest is the last observed decision.
	changes []windowChange
	newest  Decision
	// amendedSlot is the newest slot whose sum can precede the last ReplaceOwnRow.
	amendedSlot model.Slot
}

// ListRows returns the rows in the order of model.CompareAbsentRows, and whether the register may take them.
func (l *AbsentLedger) ListRows() (rows []model.AbsentRow, isCurrent bool) {
	return l.rows, l.isCurrent
}

func (s State) hasSameSelection(other State) bool {
	return s.Window == other.Window && s.StartSlot == other.StartSlot
}

// ObserveDecision takes the timely decisions in ascending order, with the sites that their rosters lack.
func (l *AbsentLedger) ObserveDecision(decision Decision, absent model.NodeSet) {
	previous := l.newest
	l.newest = decision
	followsGap := decision.Slot-previous.Slot > model.MaxStrideSlots
	isSame := decision.hasSameSelection(previous.State)
	l.isCurrent = l.isCurrent && !followsGap
	switch {
	case previous.Slot == 0, followsGap && (!isSame || decision.ExpectedKilowatts != previous.ExpectedKilowatts):
		l.adoptExpectedLoad(decision)
	case isSame:
	case len(l.changes) == maxWindowChanges:
		l.isCurrent = false
		l.adoptExpectedLoad(decision)
	case decision.Slot == previous.Slot+1:
		l.changes = append(l.changes, windowChange{decision, absent})
	default:
		// A missed slot can have had this window, and have listed any site.
		l.changes = append(l.changes, windowChange{decision, nil})
	}
}

func (l *AbsentLedger) adoptExpectedLoad(decision Decision) {
	l.changes, l.baseline = nil, baseline{report: Report{OffKilowatts: int64(decision.ExpectedKilowatts)}}
	// After lost slots, as with `resume`, the state is in PhaseTrimming or at its limit until a fresh certificate.
	if decision.RiseCount+decision.OpeningCount == 0 && decision.Phase == PhaseHolding && !decision.IsAtLimit() {
		l.baseline.kind = baselineConfirmed
	}
	// The certificate of decision itself follows the expected load.
	l.baseline.decision = decision
	l.baseline.decision.Slot--
}

// StateLoad returns the keeper's part of the report for decision, whose roster lacks the sites absent.
func (l *AbsentLedger) StateLoad(fleet *Fleet, decision Decision, absent model.NodeSet) Report {
	base := &l.baseline
	// Between orders, a site can leave without any load.
	isIdle := base.report.sumOpenKilowatts() == 0 && base.report.IncompleteCount == 0 &&
		!base.decision.hasWindow() && len(l.changes) == 0
	hasSameSites := absent.Equals(base.absent) || isIdle && absent.Includes(listRowSites(l.rows))
	if !l.isCurrent || slices.ContainsFunc(l.rows, fleet.countsRemovedSite) {
		return Report{IsProvisional: len(absent)+len(base.absent)+len(l.rows) > 0}
	}
	report := Report{IsProvisional: !hasSameSites}
	// Under constant outages each sum is provisional, so it must become usable without a slot with the same roster.
	ageSlots := decision.Slot - base.decision.Slot
	if base.report.IsProvisional && 0 < ageSlots && ageSlots <= maxCompletedAgeSlots &&
		decision.StartSlot == base.decision.StartSlot {
		report.CompletedAgeSlots = int64(ageSlots)
	}
	if hasSameSites || report.CompletedAgeSlots > 0 {
		report.Absent = sumRows(l.rows, decision.State)
	}
	return report
}

// EstimateSiteLoad returns the share of the absent site in its row. isKnown is false if there is nothing to show.
func (l *AbsentLedger) EstimateSiteLoad(fleet *Fleet, site model.NodeID) (load AbsentLoad, isKnown bool) {
	for _, row := range l.rows {
		if row.Sites.Contains(site) {
			load.addLoad(sumRows([]model.AbsentRow{fleet.getShare(row, model.NodeSet{site})}, l.newest.State))
		}
	}
	hasRow := load != AbsentLoad{}
	isAccounted := l.baseline.absent.Contains(site) || !l.newest.hasWindow() && !hasRow
	hasFigure := load.IncompleteCount == 0 || load.OffKilowatts+load.StrandedKilowatts > 0
	return load, l.isCurrent && isAccounted && hasFigure
}

// ObserveCertificate updates the rows, and makes input the baseline.
func (l *AbsentLedger) ObserveCertificate(input LedgerInput) {
	if l.newest.Slot == 0 || input.Decision.Slot <= l.baseline.decision.Slot {
		return
	}
	report := input.Report
	switch {
	case !report.IsProvisional && l.isCurrent && input.Decision.Slot <= l.amendedSlot:
		report.Absent = sumRows(l.rows, input.Decision.State)
	case !report.IsProvisional:
		l.followKeeper(&input)
	case len(input.Absent) == 0:
		l.rows, l.isCurrent, report.Absent = nil, true, AbsentLoad{}
	case l.isCurrent || input.Stored != nil:
		l.deriveRows(&input)
		report.Absent = sumRows(l.rows, input.Decision.State)
	default:
		return
	}
	l.baseline = baseline{baselineCertified, input.Decision, report, input.Absent}
	l.changes = slices.DeleteFunc(l.changes, func(change windowChange) bool {
		return change.Slot <= input.Decision.Slot
	})
}

// followKeeper takes a sum with the keeper's rows. The ledger is current if its own or the stored rows give that sum.
func (l *AbsentLedger) followKeeper(input *LedgerInput) {
	matches := func(rows []model.AbsentRow) bool {
		return sumRows(rows, input.Decision.State) == input.Report.Absent && input.Absent.Includes(listRowSites(rows))
	}
	switch {
	case l.isCurrent && matches(l.rows):
	case input.Stored != nil && matches(input.Stored.Rows):
		l.rows, l.isCurrent = input.Stored.Rows, true
	case matches(nil):
		l.rows, l.isCurrent = nil, true
	default:
		l.isCurrent = false
	}
}

// deriveRows takes a sum without any row. It drops the returned sites, and adds a row for the missing ones.
func (l *AbsentLedger) deriveRows(input *LedgerInput) {
	fleet, base, change := input.Fleet, &l.baseline, input.Report.Change
	// A site repeats its statement only until its next complete certificate, which this acceptor can have missed.
	hasStatements := l.isCurrent && change.ReturnedCount >= int64(len(base.absent.Subtract(input.Absent))) &&
		(change.MinBaseAgeSlots == 0 || change.MinBaseAgeSlots >= int64(input.Decision.Slot-base.decision.Slot))
	var lost lostRows
	if !l.isCurrent {
		lost = l.loadRows(input)
	}
	rows, rowSites := l.rows, listRowSites(l.rows)
	strandedKilowatts := sumRows(rows, base.decision.State).StrandedKilowatts + lost.strandedKilowatts
	missingRow := l.computeMissingRow(input, input.Absent.Subtract(base.absent).Subtract(rowSites), lost)
	if returned := rowSites.Subtract(input.Absent); hasStatements {
		rows = fleet.dropStatedSites(rows, returned, change.ReturnedKilowatts)
	} else {
		rows = fleet.dropUnstatedSites(rows, returned)
	}
	rows = l.reconcileRows(input, append(rows, missingRow...), strandedKilowatts)
	l.rows, l.isCurrent = sortRows(fleet.strandRemovedSites(rows)), true
}

// ReplaceOwnRow takes the row that a running, unlisted site has stated for itself.
// It had at most peakKilowatts off when it left.
func (l *AbsentLedger) ReplaceOwnRow(fleet *Fleet, own model.AbsentRow, peakKilowatts int64) {
	if !l.isCurrent || !l.baseline.absent.Includes(own.Sites) {
		return
	}
	l.rows = sortRows(fleet.strandRemovedSites(append(fleet.dropStatedSites(l.rows, own.Sites, peakKilowatts), own)))
	l.baseline.report.Absent, l.amendedSlot = sumRows(l.rows, l.baseline.decision.State), l.newest.Slot
}

// loadRows replaces the rows with the stored ones. Those can lag behind the rows in the baseline. If they do not
// explain its load, only the total is known, so all absent sites of the order become missing ones.
func (l *AbsentLedger) loadRows(input *LedgerInput) (lost lostRows) {
	base, fleet := &l.baseline, input.Fleet
	l.rows = slices.Clone(input.Stored.Rows)
	// A reset can follow lost slots, in which the absent sites have closed their breakers.
	if base.decision.Slot+1 < input.Stored.ResetSlot {
		base.kind = baselineEstimated
	}
	// The expected load of a full window can include retries, which are pending without being counted as openings.
	mayHavePending := base.decision.Count >= fleet.CountFeeders() || input.Report.PendingKilowatts > 0
	if base.kind == baselineConfirmed && mayHavePending {
		base.kind = baselineEstimated
	}
	storedLoad, rowSites := sumRows(l.rows, base.decision.State), listRowSites(l.rows)
	if base.kind == baselineCertified && storedLoad == base.report.Absent && base.absent.Includes(rowSites) {
		return lost
	}
	returned := base.absent.Subtract(input.Absent).Subtract(rowSites)
	base.absent, base.report.IncompleteCount = nil, 1
	totalKilowatts := base.report.OffKilowatts + base.report.Absent.OffKilowatts
	isExplained := base.kind == baselineConfirmed && input.Absent.Includes(rowSites) &&
		totalKilowatts == input.Report.OffKilowatts+input.Report.Change.DropKilowatts+storedLoad.OffKilowatts
	if isExplained || base.kind == baselineEstimated || !base.decision.hasWindow() {
		return lost
	}
	lost = lostRows{isSet: true, returnedKilowatts: fleet.GetMaxOffKilowatts(returned, fleet.getFullWindow())}
	l.rows = slices.DeleteFunc(l.rows, func(row model.AbsentRow) bool {
		if row.OrderSlot != base.decision.StartSlot {
			return false
		}
		returned := row.Sites.Subtract(input.Absent)
		windows := []Window{Window(row.Window), input.Decision.Window}
		lost.returnedKilowatts += fleet.sumRemovedKilowatts(returned, windows)
		lost.offKilowatts += row.OffKilowatts
		lost.strandedKilowatts += fleet.getShare(row, input.Absent.Intersect(row.Sites)).StrandedKilowatts
		return true
	})
	return lost
}
