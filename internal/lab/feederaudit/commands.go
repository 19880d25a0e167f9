package feederaudit

import (
	"fmt"

	"github.com/mistral-grid/gridpact/internal/protocol/model"
)

// checkInhibits requires that a confirmed inhibit blocks all commands, until an operator ends it.
func (a *Auditor) checkInhibits() string {
	for _, f := range a.feeders {
		if f.InhibitConfirmedAt != 0 && (f.Command != model.FeederCommandNone || f.CommandedAt > f.InhibitConfirmedAt) {
			return fmt.Sprintf("a feeder has a command under a confirmed inhibit; it is %v", f)
		}
	}
	return ""
}

// checkLockouts requires that a site reads its inhibits in time, and loses them only by a reset. It commands no breaker
// meanwhile.
func (a *Auditor) checkLockouts() string {
	for id := range a.sites {
		site := &a.sites[id]
		// A restart can undo a confirmation that was not stored yet, and a new table can bring other feeders.
		isRepeated := max(site.StartedAt, a.tableSince, a.sample.ResetAt) <= site.inhibitsRepairedAt
		if site.LacksInhibits && (a.sample.ResetAt == 0 || isRepeated) {
			return fmt.Sprintf("a site reports lost inhibits without a new cause; it is site %d", id)
		}
		duration := a.sample.At - max(a.disturbedAt, site.absentAt)
		if site.AwaitsInhibits && duration > a.getReactionTime() {
			return fmt.Sprintf("a site has not read its inhibits; it is site %d, which has been undisturbed for %v", id,
				duration)
		}
	}
	return ""
}

// checkOpenings requires that a gateway starts only the opening of a selected feeder.
func (a *Auditor) checkOpenings() string {
	for _, f := range a.feeders {
		isStarted := f.IsOpenRequested && !f.previous.IsOpenRequested
		if isStarted && !f.isSelected && f.selectedAt+a.getCommandDelay() < f.ReadAt {
			return fmt.Sprintf("a gateway has got the command to open a feeder that is not selected; it is %v", f)
		}
	}
	return ""
}

// checkRestoration requires the command to close for each operable breaker that shedding has opened, once the output is
// 0.
func (a *Auditor) checkRestoration() string {
	if a.applied.OutputKilowatts > 0 {
		return ""
	}
	for _, f := range a.feeders {
		duration := a.appliedAt - max(a.outputSince, a.gapAt, f.inoperableAt)
		// Without its record or a position, a site cannot tell a feeder that became exempt from one that is normally open.
		// Nor can it tell a late opening from a trip.
		isUnknownExempt := f.Priority == model.PriorityExempt &&
			(f.site.DiskLossAt > f.openCommandAt || !f.IsObservable() || f.isOpeningLate)
		if f.IsOpenRequested && duration > a.getReactionTime() && !isUnknownExempt {
			return fmt.Sprintf("a breaker is held open at an output of 0 kW; it is %v, which has been operable for %v",
				f, duration)
		}
	}
	return ""
}
