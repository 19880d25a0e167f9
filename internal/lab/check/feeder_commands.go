package check

import (
	"fmt"
	"slices"
	"time"

	"github.com/mistral-grid/gridpact/internal/lab/equipment"
	"github.com/mistral-grid/gridpact/internal/lab/history"
	"github.com/mistral-grid/gridpact/internal/protocol/model"
)

// checkFeederCommand compares a command with the window that its controller has applied, and with the equipment.
func (c *Checker) checkFeederCommand(record *history.Record) {
	id, command := record.Controller, record.Feeder.Command
	feeder := c.fleet.sites[id].findFeeder(record.Feeder.Point)
	c.result.Coverage.FeederCommands++
	if problem := c.describeCommandProblem(record, feeder); problem != "" {
		c.addFeederViolation(record.Slot, id, "controller %d commanded the breaker at point %d %s",
			id, record.Feeder.Point, problem)
	}
	if feeder == nil {
		return
	}
	switch feeder.command, feeder.changedAt = command, record.At; {
	case command == model.FeederCommandOpen:
		feeder.openedSlot, feeder.claimedKilowatts, feeder.hasOpenCommand = record.Slot, int64(record.Feeder.Kilowatts), true
		feeder.openCommandAt, feeder.mayBeRetried = record.At, false
	case command == model.FeederCommandClose:
		feeder.closeCommandAt = record.At
	case c.fleet.sites[id].isUnreachable:
		// A command that is withdrawn unread has opened nothing.
		feeder.openedSlot = 0
	}
}

// describeCommandProblem returns "" for a correct command. feeder can be nil.
func (c *Checker) describeCommandProblem(record *history.Record, feeder *feederState) string {
	site := &c.fleet.sites[record.Controller]
	switch command := record.Feeder.Command; {
	case feeder == nil:
		return "without a feeder"
	case command == model.FeederCommandNone:
	case feeder.equipment.IsInhibited:
		return "under an inhibit"
	case command == model.FeederCommandClose && feeder.hasOpenCommand && c.isRemovedAndReleased(record.Controller):
	case site.appliedSlot == 0 || site.appliedSlot != record.Slot:
		return "for another slot than its applied one"
	case !c.controllers[record.Controller].output.IsArmed:
		return "without being armed"
	case record.Slot < c.fleet.tableSlot:
		c.result.Coverage.Unverifiable++
	case command == model.FeederCommandOpen:
		return c.describeOpeningProblem(site, feeder, int64(record.Feeder.Kilowatts))
	case feeder.ClassSize == 0 && !feeder.hasOpenCommand:
		return "of an exempt feeder that it has never opened"
	case feeder.IsInWindow(site.window):
		return fmt.Sprintf("to close inside the window %+v", site.window)
	}
	return ""
}

// isRemovedAndReleased reports whether id gets no more windows, and has an output of 0.
func (c *Checker) isRemovedAndReleased(id model.NodeID) bool {
	return c.epochs.IsRemovalRequested(id) && c.controllers[id].output.Kilowatts == 0
}

func (c *Checker) describeOpeningProblem(site *feederSite, feeder *feederState, claimedKilowatts int64) string {
	meteredKilowatts := min(int64(feeder.equipment.MeteredKilowatts), feeder.getMaxKilowatts())
	switch {
	case !feeder.IsInWindow(site.window):
		return fmt.Sprintf("to open outside the window %+v", site.window)
	case feeder.localClosingAt != 0 && site.isUnreachable:
		// The controller cannot know that a crew has closed the breaker.
	case !feeder.equipment.IsOpen && !feeder.mayBeRetried && feeder.openedSlot >= max(feeder.entrySlot, c.fleet.gapEndSlot):
		return "to open a second time for one entry into the window"
	case claimedKilowatts <= 0 || claimedKilowatts > feeder.getMaxKilowatts():
		return fmt.Sprintf("to open for %d kW, expected 1 to %d", claimedKilowatts, feeder.getMaxKilowatts())
	case !isEntryUndisturbed(site, feeder):
	case feeder.equipment.IsMetered && claimedKilowatts != meteredKilowatts:
		return fmt.Sprintf("to open for %d kW, but the meter gives %d kW", claimedKilowatts, meteredKilowatts)
	case feeder.IsInWindow(site.previousWindow) && feeder.entrySlot >= c.fleet.gapEndSlot:
		return "to open later than it applied the window"
	}
	return ""
}

// isEntryUndisturbed reports whether the site and the closed feeder have been unchanged since well before the
// feeder entered the window. The records then determine the site's choice. A site that learns
// of an entry before it has applied the preceding exit keeps its earlier choice.
func isEntryUndisturbed(site *feederSite, feeder *feederState) bool {
	enteredAt := feeder.entrySlot.GetStart()
	return !feeder.mayPassForLag(enteredAt) && max(site.absentAt, feeder.exitSlot.GetStart())+reportDelay < enteredAt &&
		feeder.equipmentChangedAt+readingDelay < enteredAt && !feeder.equipment.IsOpen && !feeder.equipment.IsInhibited
}

// checkSettledCommands finds the commands that a present site has omitted.
func (c *Checker) checkSettledCommands() {
	horizon, newest := c.getReportHorizon(), &c.fleet.newest
	// A slot in which a listed site fails has no complete sum, and only such a sum lets a returned site close above 0 kW.
	hasRecentOutage := slices.ContainsFunc(c.fleet.sites, func(site feederSite) bool {
		return site.presentAt >= horizon && site.absentAt >= horizon
	})
	for id := range model.NodeID(len(c.fleet.sites)) {
		site := &c.fleet.sites[id]
		if site.absentAt < horizon && (c.fleet.windowChangedAt < horizon && !hasRecentOutage || newest.Window.Count == 0) {
			site.settledAt = c.now
		}
		for index := range site.feeders {
			feeder := &site.feeders[index]
			if max(site.absentAt, feeder.changedAt) >= horizon {
				continue
			}
			if problem := describeOmittedCommand(site, feeder, newest.Window, horizon); problem != "" {
				c.addFeederViolation(newest.Slot, id, "controller %d %s the breaker at point %d", id, problem, feeder.point)
				feeder.changedAt = c.now
			}
		}
	}
}

func describeOmittedCommand(site *feederSite, feeder *feederState, window model.FeederWindow, horizon time.Duration) string {
	mayBeOpen := feeder.hasOpenCommand && (feeder.equipment.IsOpen || feeder.closeCommandAt+equipment.ReadingInterval >= horizon)
	hasLoad := !feeder.equipment.IsMetered || feeder.equipment.MeteredKilowatts > 0
	switch {
	case feeder.ClassSize == 0 && mayBeOpen && !feeder.equipment.IsInhibited && feeder.command == model.FeederCommandClose:
		// A stranded feeder that becomes exempt keeps that command until it has reported closed.
	case feeder.equipment.IsInhibited || feeder.ClassSize == 0:
		if feeder.command != model.FeederCommandNone {
			return "keeps a command, despite an inhibit or an exemption, for"
		}
	case !feeder.IsInWindow(window):
		// A returning site closes no breaker until the replacements for its load have opened.
		if feeder.command != model.FeederCommandClose && site.settledAt > site.absentAt {
			return "does not close, outside the window,"
		}
	case feeder.command != model.FeederCommandOpen && hasLoad && isEntryUndisturbed(site, feeder):
		return "does not open, inside the window,"
	}
	return ""
}
