package check

import (
	"slices"
	"time"

	"github.com/mistral-grid/gridpact/internal/lab/history"
	"github.com/mistral-grid/gridpact/internal/protocol/model"
)

const (
	// pendingViolationTimeout is how long a running controller has to deliver a record.
	pendingViolationTimeout = 4 * time.Second
	// maxPendingViolations bounds one controller's pending violations. Beyond it, the oldest expires.
	maxPendingViolations = 256
)

// pendingViolation is a violation that rests on the absence of one controller's event.
// The event may be undelivered, lost in a crash, or stamped by a clock that is
// ahead. A controller's events arrive in order, so any later one proves the absence.
type pendingViolation struct {
	violation Violation
	// deadline is the latest time of an event that refutes the violation.
	deadline  time.Duration
	isRefuted func(*history.Record) bool
}

func (c *Checker) addPendingViolation(id model.NodeID, at time.Duration, violation Violation, isRefuted func(*history.Record) bool) {
	controller := &c.controllers[id]
	deadline := at + c.header.ClockTolerance
	if c.header.Simulated || controller.lastEventAt > deadline {
		c.addViolation(violation)
		return
	}
	if len(controller.pendingViolations) == maxPendingViolations {
		c.expirePendingViolations(controller, controller.pendingViolations[0].deadline, true)
	}
	controller.pendingViolations = append(controller.pendingViolations, pendingViolation{violation, deadline, isRefuted})
}

func (c *Checker) resolvePendingViolations(record *history.Record) {
	controller := &c.controllers[record.Controller]
	if len(controller.pendingViolations) == 0 || !record.Kind.IsEngineEvent() {
		return
	}
	c.expirePendingViolations(controller, record.At-1, false)
	controller.pendingViolations = slices.DeleteFunc(controller.pendingViolations, func(pending pendingViolation) bool { return pending.isRefuted(record) })
}

// expirePendingViolations ends the pending violations with deadlines up to limit: as
// unverifiable if the controller's events may be missing, else as violations.
func (c *Checker) expirePendingViolations(controller *controller, limit time.Duration, mayLackEvents bool) {
	controller.pendingViolations = slices.DeleteFunc(controller.pendingViolations, func(pending pendingViolation) bool {
		switch {
		case pending.deadline > limit:
			return false
		case mayLackEvents:
			c.result.Coverage.Unverifiable++
		default:
			c.addViolation(pending.violation)
		}
		return true
	})
}

// mayHaveLostEvent reports whether the controller's last crash can have lost an event from earliest to latest.
func (c *Checker) mayHaveLostEvent(id model.NodeID, earliest, latest time.Duration) bool {
	controller, margin := &c.controllers[id], c.header.ClockTolerance+TimingError
	return controller.gapEnd != 0 && earliest <= controller.gapEnd+margin && latest >= controller.gapStart-margin
}
