package check

import (
	"slices"
	"time"

	"github.com/mistral-grid/gridpact/internal/lab/history"
	"github.com/mistral-grid/gridpact/internal/protocol/model"
)

const (
	// suspicionTimeout is how long a running controller has to deliver a record.
	suspicionTimeout = 4 * time.Second
	// maxSuspicions bounds one controller's suspicions. Beyond it, the oldest expires.
	maxSuspicions = 256
)

// suspicion is a violation that rests on the absence of one controller's event.
// The event may be undelivered, lost in a crash, or stamped by a clock that is
// ahead. A controller's events arrive in order, so any later one proves the absence.
type suspicion struct {
	violation Violation
	// deadline is the latest time of an event that refutes the violation.
	deadline  time.Duration
	isRefuted func(*history.Record) bool
}

func (c *Checker) addSuspicion(id model.NodeID, at time.Duration, violation Violation, isRefuted func(*history.Record) bool) {
	controller := &c.controllers[id]
	deadline := at + c.header.ClockTolerance
	if c.header.Simulated || controller.lastEventAt > deadline {
		c.addViolation(violation)
		return
	}
	if len(controller.suspicions) == maxSuspicions {
		c.expireSuspicions(controller, controller.suspicions[0].deadline, true)
	}
	controller.suspicions = append(controller.suspicions, suspicion{violation, deadline, isRefuted})
}

func (c *Checker) resolveSuspicions(record *history.Record) {
	controller := &c.controllers[record.Controller]
	if len(controller.suspicions) == 0 || !record.Kind.IsEngineEvent() {
		return
	}
	c.expireSuspicions(controller, record.At-1, false)
	controller.suspicions = slices.DeleteFunc(controller.suspicions, func(s suspicion) bool { return s.isRefuted(record) })
}

// expireSuspicions ends the suspicions with deadlines up to limit: as
// unverifiable if the controller's events may be missing, else as violations.
func (c *Checker) expireSuspicions(controller *controller, limit time.Duration, mayLackEvents bool) {
	controller.suspicions = slices.DeleteFunc(controller.suspicions, func(s suspicion) bool {
		switch {
		case s.deadline > limit:
			return false
		case mayLackEvents:
			c.result.Coverage.Unverifiable++
		default:
			c.addViolation(s.violation)
		}
		return true
	})
}

// mayHaveLostEvent reports whether the controller's last crash can have lost an event from earliest to latest.
func (c *Checker) mayHaveLostEvent(id model.NodeID, earliest, latest time.Duration) bool {
	controller, margin := &c.controllers[id], c.header.ClockTolerance+timingError
	return controller.gapEnd != 0 && earliest <= controller.gapEnd+margin && latest >= controller.gapStart-margin
}
