package sim

import (
	"fmt"
	"time"

	"github.com/mistral-grid/gridpact/internal/lab/groupaudit"
	"github.com/mistral-grid/gridpact/internal/lab/scenario"
	"github.com/mistral-grid/gridpact/internal/protocol/model"
)

const (
	// groupClockTolerance is added to simulator.clock_offset_ms for groupaudit.Auditor.ClockTolerance.
	groupClockTolerance = 5 * time.Millisecond
	// minScheduleStepSlots is below the shortest step of the clocks that moves a schedule.
	minScheduleStepSlots = 8
)

// groupLog holds what a host has shown since the last call of auditGroups.
type groupLog struct {
	applications []groupApplication
	validReads   []groupaudit.Observation
	// shownLevels are those of the last output that any process of the host has shown, unless its disk was slow.
	shownLevels model.GroupLevels
}

type groupApplication struct {
	groupaudit.Observation
	epoch uint32
}

// groupAudit holds the state of auditGroups.
type groupAudit struct {
	auditor groupaudit.Auditor
	// clusters has the configuration of each committed epoch.
	clusters map[uint32]*model.Cluster
	// pending holds the applications whose epoch no running controller has had in force yet.
	pending []groupApplication
}

// sendGroupCommands runs once in each slot, between windows. A client does not wait for a paused or dead controller.
func (s *simulation) sendGroupCommands(slotIndex int) {
	if s.scenario.Groups == nil {
		return
	}
	for index := range s.scenario.Groups.Commands {
		stated := &s.scenario.Groups.Commands[index]
		if host := &s.controllers[stated.Origin]; stated.AtSlot == slotIndex && host.canAnswer() {
			host.shard.sendGroupCommand(host, stated)
		}
	}
}

func (s *shard) sendGroupCommand(host *controller, stated *scenario.GroupCommand) {
	running, now := host.process, host.clock.getInstant(s.now)
	command := &groupaudit.Command{Command: s.scenario.BuildGroupCommand(stated, s.firstSlot), Origin: host.id}
	command.Source = labSource
	command.Slot = model.GetSlot(running.engine.GetProtocolTime(now)) - model.Slot(stated.DelaySlots)
	s.groups.auditor.Commands = append(s.groups.auditor.Commands, command)
	if commandID, err := running.engine.SubmitCommand(now, command.Command, &s.output); err != nil {
		command.Outcome = groupaudit.OutcomeRefused
	} else {
		if running.operators.groupCommands == nil {
			running.operators.groupCommands = map[uint64]*groupaudit.Command{}
		}
		running.operators.groupCommands[commandID] = command
	}
	s.applyOutput(host)
}

// replyToGroupOperator takes the result of any command, and reports whether that was for groups.
func replyToGroupOperator(host *controller, result *model.Event) bool {
	command := host.process.operators.groupCommands[result.CommandID]
	if command == nil {
		return false
	}
	command.Outcome, command.ConfirmedSlot = groupaudit.OutcomeConfirmed, result.Slot
	if result.CommandError != nil {
		command.Outcome = groupaudit.OutcomeRefused
	}
	return true
}

// logGroupEvent takes every engine event. An application gets the later of the true time and the controller's own,
// and a read the earlier, so that no wrong clock counts as a split.
func (s *shard) logGroupEvent(host *controller, published *model.Event) {
	if s.scenario.Groups == nil {
		return
	}
	if published.Kind == model.EventApplied {
		host.groups.applications = append(host.groups.applications, groupApplication{groupaudit.Observation{
			Controller: host.id, Slot: published.Slot,
			Output: model.Output{Kilowatts: published.Decision.OutputKilowatts, Levels: published.Levels},
			At:     max(s.now, host.process.engine.GetProtocolTime(host.clock.getInstant(s.now))),
		}, published.Epoch})
	}
	if published.Kind == model.EventOutputChanged && published.Output.Slot != 0 {
		host.groups.shownLevels = published.Output.Levels
		// A slow disk loses the journal's entry in a kill. The node then invalidates its boot ID, which is not simulated.
		if host.disk.extraSyncTime > 0 {
			host.groups.shownLevels = ""
		}
	}
}

func (s *shard) logGroupRead(host *controller) {
	if s.scenario.Groups == nil || host.process == nil || host.process.impliedStatus.hasUnobservedClockChange {
		return
	}
	engine, now := host.process.engine, host.clock.getInstant(s.now)
	if output := engine.GetOutput(now); output.Valid {
		host.groups.validReads = append(host.groups.validReads, groupaudit.Observation{
			Controller: host.id, Slot: output.Slot, Output: output.GetOutput(), At: min(s.now, engine.GetProtocolTime(now)),
		})
	}
}

// auditGroupStart requires that a process does not start with an output that lacks the levels which equipment follows.
// It precedes the events of the process. An older copy of the disk cannot know them.
func (s *shard) auditGroupStart(host *controller, stored model.Actuation) {
	isShown := stored.Slot != 0 && !stored.IsOutdated
	if isShown && host.groups.shownLevels != "" && !s.canRestoreOlderDisk() {
		s.failRun("groups: a restart restores load; controller=%d shows the output of slot=%d without its levels",
			host.id, stored.Slot)
	}
}

func (s *simulation) canRestoreOlderDisk() bool {
	for _, fault := range s.scenario.Faults {
		if fault.Disk == scenario.DiskOld || fault.Action.CopiesDisk() {
			return true
		}
	}
	return false
}

// auditGroups passes the hosts' logs to the auditor. It runs once in each slot, between windows.
func (s *simulation) auditGroups() {
	if s.scenario.Groups == nil {
		return
	}
	audit := &s.groups
	if audit.clusters == nil {
		audit.clusters = map[uint32]*model.Cluster{1: &s.cluster}
	}
	applications := audit.pending
	for id := range s.controllers {
		host := &s.controllers[id]
		if host.process != nil {
			if current := host.process.engine.GetConfiguration(); current.IsCommitted && audit.clusters[current.Epoch] == nil {
				audit.clusters[current.Epoch] = &current.Cluster
			}
		}
		host.shard.logGroupRead(host)
		for _, read := range host.groups.validReads {
			audit.auditor.ObserveValidRead(read)
		}
		applications = append(applications, host.groups.applications...)
		host.groups.applications, host.groups.validReads = host.groups.applications[:0], host.groups.validReads[:0]
	}
	audit.pending = nil
	for _, application := range applications {
		if cluster := audit.clusters[application.epoch]; cluster != nil {
			audit.auditor.ObserveApplication(application.Observation, cluster)
		} else {
			audit.pending = append(audit.pending, application)
		}
	}
}

// finishGroupAudit checks the whole run.
func (s *simulation) finishGroupAudit() error {
	if s.scenario.Groups == nil {
		return nil
	}
	auditor := &s.groups.auditor
	auditor.Files = s.files
	auditor.ClockTolerance = groupClockTolerance + scenario.ConvertMilliseconds(s.scenario.Simulator.ClockOffsetMs)
	for _, fault := range s.scenario.Faults {
		// The end of a step back is a step ahead.
		if step := model.GetSlot(scenario.ConvertMilliseconds(fault.StepMs).Abs()); step >= minScheduleStepSlots {
			auditor.MaxShiftSlots += step + 1
		}
	}
	coverage, err := auditor.Check()
	if s.options.OnGroupCoverage != nil {
		s.options.OnGroupCoverage(coverage)
	}
	if err != nil {
		return fmt.Errorf("seed=%d: groups: %w", s.scenario.Seed, err)
	}
	return nil
}
