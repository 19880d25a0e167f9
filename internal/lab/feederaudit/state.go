package feederaudit

import (
	"fmt"
	"time"

	"github.com/mistral-grid/gridpact/internal/lab/equipment"
	"github.com/mistral-grid/gridpact/internal/lab/meritorder"
	"github.com/mistral-grid/gridpact/internal/protocol/model"
)

// A field whose name ends in At is the last time at which its condition held, or 0.

type siteState struct {
	SiteStatus
	absentAt, outageAt time.Duration
	// leftAt is the start of the last absence that followed a reporting delay of presence.
	leftAt time.Duration
	// inhibitsRepairedAt is the last end of LacksInhibits.
	inhibitsRepairedAt time.Duration
}

func (a *Auditor) recordSites(sites []Site) {
	for id := range sites {
		site := &a.sites[id]
		if sites[id].DiskLossAt != site.DiskLossAt {
			a.diskLossCount++
		}
		a.recordSite(site, sites[id].SiteStatus)
	}
}

func (a *Auditor) recordSite(site *siteState, status SiteStatus) {
	now := a.sample.At
	if status != site.SiteStatus {
		a.disturbedAt = now
	}
	isAbsent := !status.IsPresent || status.StartedAt != site.StartedAt
	if isAbsent && a.isSettled(site, now) {
		site.leftAt = now
	}
	if isAbsent {
		site.absentAt = now
	}
	if status.HasGatewayOutage {
		site.outageAt = now
	}
	if site.LacksInhibits && !status.LacksInhibits && !status.AwaitsInhibits {
		site.inhibitsRepairedAt = now
	}
	site.SiteStatus = status
}

// isSettled reports whether site has been present from a reporting delay before since.
func (a *Auditor) isSettled(site *siteState, since time.Duration) bool {
	return site.absentAt+a.getReportingDelay() < since
}

type feederState struct {
	Feeder
	// previous is that of the preceding sample.
	previous Feeder
	site     *siteState
	position meritorder.Position
	selection
	loadBounds
	counting
	turns

	// openCommandAt is for the controller's command, and openReadAt for the gateway's.
	openCommandAt, openReadAt time.Duration
	// firstReadAt is when the gateway has first got the present command, to within a slot.
	firstReadAt time.Duration
	// closeCommandSince is the start of the last command to close.
	closeCommandSince time.Duration
	// slowAt is for equipment that can exceed the breaker timeout.
	slowAt time.Duration
	// inoperableAt is for a breaker that the cluster may not command, or that gets or follows no command.
	inoperableAt time.Duration
	// unusableAt is for a feeder that its site may skip.
	unusableAt time.Duration
	// overruledAt is when a crew has closed the breaker, or an inhibit has prevented its opening.
	overruledAt time.Duration
	// openingCount counts the commands to open since countedSince.
	openingCount int
	countedSince time.Duration
}

// selection follows a feeder's part in the applied windows.
type selection struct {
	isSelected bool
	// The feeder has last entered the window with entrySlot, at enteredAt.
	entrySlot             model.Slot
	enteredAt, selectedAt time.Duration
	// minOutputKilowatts is the lowest output from the last slot that has selected the feeder on.
	minOutputKilowatts int64
}

func (f *feederState) String() string { return fmt.Sprintf("point %d of site %d", f.Point, f.Site) }

func (f *Feeder) isCommandedOpen() bool { return f.Command == model.FeederCommandOpen }

func (f *feederState) hasMoved() bool { return f.MovedAt != f.previous.MovedAt }

func (a *Auditor) recordSelection(f *feederState, previousOutputKilowatts int64) {
	now, wasSelected := a.sample.At, f.isSelected
	f.isSelected = f.position.IsInWindow(a.applied.Window)
	switch {
	case f.isSelected && !wasSelected:
		f.entrySlot, f.enteredAt = a.applied.Slot, now
	case wasSelected && !f.isSelected:
		f.minOutputKilowatts = previousOutputKilowatts
		f.heldSince = 0
	}
	if f.isSelected || wasSelected {
		f.selectedAt = now
	}
	f.minOutputKilowatts = min(f.minOutputKilowatts, a.applied.OutputKilowatts)
}

func (a *Auditor) recordFeeder(f *feederState, next *Feeder) {
	now := a.sample.At
	f.previous, f.Feeder = f.Feeder, *next
	hasCrewClosed := f.CrewClosedAt != f.previous.CrewClosedAt
	if f.MayBeInhibited != f.previous.MayBeInhibited || f.Faults != f.previous.Faults || hasCrewClosed {
		a.disturbedAt = now
	}
	if f.isSelected {
		f.selectedAt = now
	}
	a.recordCommand(f)
	if f.ResponseTime > a.getBreakerTimeout() {
		f.slowAt = now
	}
	if f.hasMoved() && !f.IsOpen {
		a.closingAt = now
	}
	if hasCrewClosed || f.MayBeInhibited && f.previous.isCommandedOpen() && !f.IsOpen {
		f.overruledAt = now
	}
	a.recordCounting(f)
	a.recordLoad(f)
	a.recordUsability(f)
	a.recordTurn(f)
}

func (a *Auditor) recordCommand(f *feederState) {
	now := a.sample.At
	if f.countedSince != a.disturbedAt {
		f.openingCount, f.countedSince = 0, a.disturbedAt
	}
	switch f.Command {
	case model.FeederCommandOpen:
		f.openCommandAt = now
		if f.CommandAt != f.previous.CommandAt {
			a.openingAt = now
			f.openingCount++
		}
	case model.FeederCommandClose:
		f.closeCommandSince = f.CommandAt
	case model.FeederCommandNone:
	}
	if f.firstReadAt < f.CommandAt || f.site.outageAt+model.SlotDuration >= f.firstReadAt {
		f.firstReadAt = f.CommandedAt
	}
	if f.ReadCommand == model.FeederCommandOpen {
		f.openReadAt = now
	}
}

func (a *Auditor) recordUsability(f *feederState) {
	now := a.sample.At
	if !f.site.IsPresent || f.site.HasGatewayOutage || f.MayBeInhibited || f.IsTripped || f.IsStuck {
		f.inoperableAt = now
	}
	isLeftOpen := f.IsOpen && a.applied.OutputKilowatts == 0
	// After a restart, a breaker that shedding has moved can be open until it reports.
	mayBeOpen := f.openCommandAt != 0 && f.MovedAt < f.site.StartedAt && f.PositionReportedAt == 0
	if f.inoperableAt == now || mayBeOpen || f.Priority == model.PriorityExempt || !f.hasLoad() || f.HasFailed ||
		f.IsOpenedByTrip || isLeftOpen || !f.IsObservable() {
		f.unusableAt = now
	}
	isLight := 2*int64(f.LoadKilowatts) < f.scaleNominal(int64(a.sample.Totals.LoadPercent))
	isNew := f.enteredAt == now || f.isCommandedOpen() && f.CommandAt != f.previous.CommandAt
	if isNew && (isLight || max(f.unusableAt, f.slowAt)+a.getCommandDelay() >= now) {
		a.surprisedAt = now
	}
}

// isOperable reports whether the cluster may open and close the breaker, and whether that follows.
func (a *Auditor) isOperable(f *feederState) bool {
	return f.inoperableAt != a.sample.At && f.Priority != model.PriorityExempt
}

// isSpare reports whether a command to open f would shed more load. A breaker that a crew has closed stays so for the
// event.
func (a *Auditor) isSpare(f *feederState) bool {
	return f.unusableAt != a.sample.At && !f.IsOpen && !f.isCommandedOpen() && f.overruledAt <= a.idleAt
}

// isUnskipped reports whether f has been usable, and within the breaker timeout, throughout the event.
func (a *Auditor) isUnskipped(f *feederState) bool {
	// After a failed operation, the next report of the position can be the cyclic one.
	return max(f.unusableAt+2*model.SlotDuration, f.slowAt+equipment.ReadingInterval) < a.idleAt
}
