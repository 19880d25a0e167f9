package feederaudit

import (
	"fmt"
	"time"
)

const (
	// A rotation moves some breaker within rotationTimeoutPeriods, because its steps can reach skipped feeders first.
	rotationTimeoutPeriods = 3
	// minRotationStep is the shortest time between two rotation steps.
	minRotationStep = 4 * time.Second
)

// findLastOpened returns a feeder with the last priority among those that a present site holds open, or nil.
func (a *Auditor) findLastOpened() (last *feederState) {
	for _, f := range a.feeders {
		if f.IsOpen && f.isCommandedOpen() && a.isOperable(f) && (last == nil || f.Priority > last.Priority) {
			last = f
		}
	}
	return last
}

// findWaiting returns a feeder with the first priority among the spare ones that nothing can have skipped, or nil.
func (a *Auditor) findWaiting() (first *feederState) {
	for _, f := range a.feeders {
		if a.isSpare(f) && a.isUnskipped(f) && (first == nil || f.Priority < first.Priority) {
			first = f
		}
	}
	return first
}

// checkPriorities requires that no feeder stays open while one with an earlier priority is spare.
func (a *Auditor) checkPriorities() string {
	opened, waiting := a.findLastOpened(), a.findWaiting()
	isInverted := opened != nil && waiting != nil && waiting.Priority < opened.Priority
	duration := a.measureDuration(isInverted, &a.noInversionAt, 0)
	if duration > a.getReactionTime() {
		return fmt.Sprintf(
			"a feeder of priority %d has been open for %v while one of priority %d is spare; they are %v and %v",
			opened.Priority, duration, waiting.Priority, opened, waiting)
	}
	return ""
}

// checkRotation requires operations while a feeder of the priority that is partly shed waits for its turn.
func (a *Auditor) checkRotation() string {
	period, opened, waiting := a.sample.Policy.RotationPeriod, a.findLastOpened(), a.findWaiting()
	isDue := period > 0 && opened != nil && waiting != nil && waiting.Priority == opened.Priority &&
		!a.mayBeAtLimit(max(a.applied.OutputKilowatts, a.sample.Totals.ShedKilowatts))
	duration := a.measureDuration(isDue, &a.noWaitingAt, max(a.openingAt, a.closingAt))
	if duration > rotationTimeoutPeriods*period+a.getReactionTime() {
		return fmt.Sprintf("the rotation has moved no breaker for %v, with a period of %v; %v waits", duration, period,
			waiting)
	}
	return ""
}

// checkHunting allows each breaker one command to open after a disturbance, one for its correction, and one for each
// rotation step.
func (a *Auditor) checkHunting() string {
	duration, maxCount := a.sample.At-a.disturbedAt, 2
	if a.sample.Policy.RotationPeriod > 0 {
		maxCount += int(duration / minRotationStep)
	}
	for _, f := range a.feeders {
		if f.openingCount > maxCount && f.countedSince == a.disturbedAt {
			return fmt.Sprintf(
				"a breaker has been told to open %d times in %v without a disturbance, expected at most %d; it is %v",
				f.openingCount, duration, maxCount, f)
		}
	}
	return ""
}
