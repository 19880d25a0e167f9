package report

import (
	"time"

	"github.com/mistral-grid/gridpact/internal/lab/check"
	"github.com/mistral-grid/gridpact/internal/lab/history"
	"github.com/mistral-grid/gridpact/internal/protocol/model"
)

const (
	// healthDelay is how long after a fault's end a controller is unhealthy.
	healthDelay = time.Second
	// exclusionDelay is how long after a long fault's end a mark may count a controller out.
	exclusionDelay = 2 * time.Second
)

type controller struct {
	faults                check.ActiveFaults
	hasStarted, isRunning bool
	// isOutputUnknown is set from a restart until the process reports its output, which it restores from its disk.
	isOutputUnknown bool
	// The controller is healthy in slots that start at or after unhealthyUntil,
	// and may be counted out of those that start before excludableUntil.
	unhealthyUntil, excludableUntil time.Duration

	// joinedAt is the time from which an added controller can be healthy: its first lease, or the end of joinDelay. It is 0 for the others.
	joinedAt time.Duration
	// epoch is the newest that has come into force at any of its processes.
	epoch uint32

	// restartedAt is the last restart, from which the controller awaits a current decision and a lease.
	restartedAt                 time.Duration
	awaitsDecision, awaitsLease bool

	// decidedSlot and appliedSlot are the newest slots that any of its processes has decided and applied.
	decidedSlot, appliedSlot model.Slot
	// stalledUntil is the end of its last host stall.
	stalledUntil  time.Duration
	budgetPerSlot uint32

	proposalSlot      model.Slot
	proposalKilowatts uint32
}

func (c *controller) hasHealthFault() bool {
	return c.faults.HasAny(history.FaultKill, history.FaultClock) || c.faults[history.FaultPlannedAbsence] > 0
}

func (m *meter) updateController(record *history.Record) {
	controller := &m.controllers[record.Controller]
	switch record.Kind {
	case history.KindDecided:
		controller.decidedSlot = max(controller.decidedSlot, record.Slot)
		if record.Slot >= model.GetSlot(record.At)-1 {
			controller.endWait(&controller.awaitsDecision, &m.recovery.RestartToDecision, record.At)
		}
	case history.KindLease:
		controller.joinedAt = min(controller.joinedAt, record.At)
		controller.endWait(&controller.awaitsLease, &m.recovery.RestartToLive, record.At)
	case history.KindApplied, history.KindOutputChanged:
		// A process without an output reports 0 kW of slot 0.
		controller.isOutputUnknown = record.Slot == 0 && record.Decision.OutputKilowatts == 0
	case history.KindLinkChanged:
		controller.budgetPerSlot = record.Link.BudgetPerSlot
	case history.KindExited:
		m.exitCount++
	case history.KindFaultStarted:
		m.startFault(controller, record)
	case history.KindFaultEnded:
		m.endFault(controller, record)
	case history.KindStarted:
		m.endFault(controller, record)
		if controller.hasStarted {
			m.recovery.Restarts++
			controller.isOutputUnknown = true
			canRecover := !controller.hasHealthFault() && m.epochs.GetEpoch(m.presentSlot).IsMember(record.Controller)
			controller.restartedAt, controller.awaitsDecision, controller.awaitsLease = record.At, canRecover, canRecover
		}
		controller.hasStarted, controller.isRunning = true, true
	default:
	}
	if check.IsCrash(record) {
		controller.isRunning = false
	}
}

func (m *meter) startFault(controller *controller, record *history.Record) {
	controller.faults.ApplyRecord(record)
	if !record.Fault.AffectsHealth() {
		return
	}
	controller.unhealthyUntil = model.Never
	if record.Until-record.At > m.epochs.GetEpoch(m.presentSlot).GetPauseAllowance()+history.Resolution {
		controller.excludableUntil = model.Never
	}
	m.endRecovery(controller, record.At)
	for _, slot := range m.open {
		slot.stopWaitingForController(record.Controller)
	}
}

func (m *meter) endFault(controller *controller, record *history.Record) {
	controller.faults.ApplyRecord(record)
	if controller.unhealthyUntil != model.Never || controller.hasHealthFault() {
		return
	}
	controller.unhealthyUntil = record.At + healthDelay
	controller.excludableUntil = min(controller.excludableUntil, record.At+exclusionDelay)
	if m.repairAt == 0 {
		m.repairAt = record.At
	}
}

// endRecovery ends the waits that a new fault or the run's end cuts short.
func (m *meter) endRecovery(controller *controller, at time.Duration) {
	m.recovery.RestartsWithoutDecision += countFlag(controller.awaitsDecision)
	m.recovery.RestartsWithoutLease += countFlag(controller.awaitsLease)
	controller.endWait(&controller.awaitsDecision, &m.recovery.RestartToDecision, at)
	controller.endWait(&controller.awaitsLease, &m.recovery.RestartToLive, at)
}

func (c *controller) endWait(isWaiting *bool, longest *Milliseconds, at time.Duration) {
	if *isWaiting && at >= c.restartedAt {
		*isWaiting, *longest = false, max(*longest, convertDuration(at-c.restartedAt))
	}
}
