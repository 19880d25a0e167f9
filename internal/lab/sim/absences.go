package sim

import (
	"errors"

	"github.com/mistral-grid/gridpact/internal/lab/faults"
	"github.com/mistral-grid/gridpact/internal/lab/history"
	"github.com/mistral-grid/gridpact/internal/lab/scenario"
	"github.com/mistral-grid/gridpact/internal/protocol/model"
)

// shutdown is the state of a process from SIGTERM until it exits.
type shutdown struct {
	// restartDisk is set once the restart is due. It then follows the exit at once.
	restartDisk scenario.Disk
}

// maintenance outlives a process. The operator repeats the command in each slot until the controller takes it.
type maintenance struct {
	isRequested, isOn bool
	// isAdmitted is set once a roster has recorded the maintenance. As in a node, no later refusal ends it.
	isAdmitted bool
}

func (s *shard) recordAbsence(host *controller, isAbsent bool) {
	if isAbsent {
		s.addRecord(history.Record{Kind: history.KindFaultStarted, Controller: host.id, Fault: history.FaultPlannedAbsence, Until: model.Never})
	} else {
		s.addRecord(history.Record{Kind: history.KindFaultEnded, Controller: host.id, Fault: history.FaultPlannedAbsence})
	}
}

// beginShutdown kills a paused process, as a service manager does after its timeout.
func (s *shard) beginShutdown(host *controller, step *faults.Step) {
	if !host.canAnswer() {
		s.recordFaultStart(host, step)
		s.killProcess(host, scenario.ActionKill)
		return
	}
	if host.process.shutdown == nil {
		s.recordAbsence(host, true)
	}
	host.process.shutdown = &shutdown{}
	host.process.engine.BeginShutdown(host.clock.getInstant(s.now), &s.output)
	s.applyOutput(host)
}

// exitIfShutDown ends a process whose shutdown is over.
func (s *shard) exitIfShutDown(host *controller) {
	running := host.process
	if running == nil || running.shutdown == nil || !running.engine.CanStop() {
		return
	}
	running.writer.journalStop(host.clock.getInstant(s.now))
	s.addRecord(history.Record{Kind: history.KindFaultStarted, Controller: host.id, Fault: history.FaultKill, Until: model.Never})
	s.killProcess(host, scenario.ActionKill)
	if disk := running.shutdown.restartDisk; disk != "" {
		host.disk.replaceFiles(disk)
		s.scheduleLaunch(host)
	}
}

func (s *shard) updateMaintenance(host *controller) {
	state := &host.maintenance
	if !state.isOn && !state.isRequested || !host.canAnswer() {
		return
	}
	isOn, engine := state.isRequested, host.process.engine
	if engine.GetMaintenanceState() == model.MaintenanceOn {
		state.isAdmitted = true
	}
	if isOn && (!state.isOn || !state.isAdmitted) {
		err := engine.CheckMaintenance()
		isOn = err == nil || state.isOn && !errors.Is(err, model.ErrRefused)
	}
	if isOn == state.isOn {
		return
	}
	state.isOn, state.isAdmitted = isOn, false
	s.recordAbsence(host, state.isOn)
	host.process.engine.SetMaintenance(host.clock.getInstant(s.now), state.isOn, &s.output)
	s.applyOutput(host)
}
