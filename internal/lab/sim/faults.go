package sim

import (
	"math"
	"slices"
	"time"

	"github.com/mistral-grid/gridpact/internal/lab/faults"
	"github.com/mistral-grid/gridpact/internal/lab/history"
	"github.com/mistral-grid/gridpact/internal/lab/scenario"
	"github.com/mistral-grid/gridpact/internal/protocol/model"
)

// runFaultsUntil runs the shards until end, and executes each step of the fault schedule at its time.
func (s *simulation) runFaultsUntil(end time.Duration) error {
	for s.firstSlot != 0 {
		offset, exists := s.schedule.GetNextTime()
		at := max(s.mainShard.now, s.firstSlot.GetStart()+offset)
		if !exists || at > end {
			break
		}
		if err := s.runUntil(at); err != nil {
			return err
		}
		s.executeStep(s.schedule.PopStep(s.listDuties))
	}
	err := s.runUntil(end)
	s.chains = slices.DeleteFunc(s.chains, func(chain faults.Step) bool { return s.getTime(end).SlotIndex > chain.Slot+chainLifetimeSlots })
	return err
}

// listDuties uses the roster of the first live controller or, if there is none, of the last that runs.
func (s *simulation) listDuties(slotIndex int) []model.Duty {
	var source *controller
	for id := range s.controllers {
		if host := &s.controllers[id]; host.process != nil && !s.schedule.IsDown(host.id) {
			if source = host; host.process.engine.GetStatus(host.clock.getInstant(s.mainShard.now)).Live {
				break
			}
		}
	}
	if source == nil {
		return s.mainShard.topology.ListDuties(s.firstSlot+model.Slot(slotIndex), nil, nil)
	}
	return source.process.engine.ListDuties(s.firstSlot + model.Slot(slotIndex))
}

func (s *simulation) executeStep(step faults.Step) {
	switch {
	case step.Fault.Action == scenario.ActionCoordinatorChain && step.Phase == faults.PhaseBegin:
		s.chains = append(s.chains, step)
	case step.Fault.Disk == scenario.DiskOld && step.Phase == faults.PhasePrepare:
		for id := range s.controllers {
			if host := &s.controllers[id]; host.process != nil {
				host.disk.oldImage = host.disk.copyImage()
			}
		}
	}
	for index, id := range step.Targets {
		switch host := &s.controllers[id]; {
		case step.Phase == faults.PhaseBegin && step.Fault.Action == scenario.ActionShutdown:
			host.shard.beginShutdown(host, &step)
		case step.Phase == faults.PhaseBegin:
			host.shard.beginFault(host, &step)
		case step.Fault.Action.EndsProcess() && host.process != nil && host.process.shutdown != nil:
			host.process.shutdown.restartDisk = step.Disks[index]
		case step.Fault.Action.EndsProcess():
			host.disk.replaceFiles(step.Disks[index])
			host.shard.startProcess(host)
		default:
			host.shard.endFault(host, &step)
		}
	}
}

func (s *shard) beginFault(host *controller, step *faults.Step) {
	s.recordFaultStart(host, step)
	impairment, isLinkFault := step.GetImpairment()
	switch action := step.Fault.Action; {
	case action.EndsProcess():
		s.killProcess(host, action)
	case isLinkFault:
		host.link.AddImpairment(step.ID, impairment)
	case action == scenario.ActionPause && host.process != nil:
		host.process.isPaused = true
	case action.IsCommand():
		s.sendCommand(host, step.Fault.GetCommand())
	case action.CopiesDisk():
		host.disk.backupImage = host.disk.copyImage()
		host.disk.backupImage.isKnownCopy = host.disk.isKnownCopy || action == scenario.ActionBackup
	case action == scenario.ActionLocalClose:
		s.closeLocally(host, step.Fault)
	case action == scenario.ActionBitFlip:
		for range max(1, step.Fault.Count) {
			host.disk.files.FlipBit(s.random)
		}
		host.disk.hadBitFlips = true
		host.disk.persistentFaultCount++
	default:
		s.applyHostFaults(host)
	}
}

func (s *shard) endFault(host *controller, step *faults.Step) {
	action, running, class := step.Fault.Action, host.process, step.GetHistoryFault()
	switch {
	case class == 0 || class == history.FaultPlannedAbsence || action == scenario.ActionBitFlip:
	case (action == scenario.ActionFsyncError || action == scenario.ActionDiskFull) && running != nil && running.writer.hasFailed:
		running.writer.repairedFaultCount++
	case action == scenario.ActionSlowDisk && running != nil && running.writer.isSyncSlow:
		running.writer.expiredFaultCount++
	default:
		s.addRecord(history.Record{Kind: history.KindFaultEnded, Controller: host.id, Fault: class, ClockStep: step.GetClockStep()})
	}
	host.link.RemoveImpairment(step.ID)
	s.applyHostFaults(host)
	if action == scenario.ActionClockDrift {
		host.clock.correctWall(s.now)
		s.handleClockChange(host)
	}
	if action == scenario.ActionPause && host.process != nil {
		s.resumeProcess(host)
	}
}

// recordFaultStart leaves maintenance, which a controller can refuse, to updateMaintenance.
func (s *shard) recordFaultStart(host *controller, step *faults.Step) {
	if class := step.GetHistoryFault(); class != 0 && class != history.FaultPlannedAbsence {
		s.addRecord(history.Record{
			Kind: history.KindFaultStarted, Controller: host.id, Fault: class, Until: step.GetEndTime(s.now),
			ClockStep: step.GetClockStep(), ClockDriftPPM: uint32(math.Ceil(math.Abs(step.Fault.DriftPPM))),
		})
	}
}

// applyHostFaults derives the state of the link, the clock, the disk and the key from the faults that are active.
func (s *shard) applyHostFaults(host *controller) {
	var clockStep time.Duration
	var drift float64
	host.authenticator = checksumAuthenticator{}
	host.maintenance.isRequested, host.substation.faults = false, nil
	host.disk.extraSyncTime, host.disk.isFull, host.disk.isSyncFailing = 0, false, false
	for _, step := range s.schedule.ListActiveSteps(host.id) {
		fault := step.Fault
		clockStep += step.GetClockStep()
		if math.Abs(fault.DriftPPM/1e6) > math.Abs(drift) {
			drift = fault.DriftPPM / 1e6
		}
		host.disk.extraSyncTime = max(host.disk.extraSyncTime, scenario.ConvertMilliseconds(fault.FsyncMs))
		switch fault.Action {
		case scenario.ActionMaintenance:
			host.maintenance.isRequested = true
		case scenario.ActionInhibit, scenario.ActionTrip, scenario.ActionStuckBreaker, scenario.ActionSilentGateway:
			host.substation.faults = append(host.substation.faults, fault)
		case scenario.ActionDiskFull:
			host.disk.isFull = true
		case scenario.ActionFsyncError:
			host.disk.isSyncFailing = true
		case scenario.ActionWrongKey:
			host.authenticator.key = uint32(step.ID)
		case scenario.ActionWrongConfig:
			host.authenticator.configuration = uint16(step.ID) | 1<<15
		default:
		}
	}
	host.disk.applyFaults()
	s.applyEquipmentFaults(host)
	if profile := s.schedule.GetLinkProfile(host.id); profile != s.profiles[host.id] {
		host.link.SetProfile(host.id, profile)
		s.addRecord(history.Record{Kind: history.KindLinkChanged, Controller: host.id, Link: history.GetProfileLimits(profile)})
	}
	if clockStep != host.clock.step || drift != host.clock.drift {
		host.clock.step = clockStep
		host.clock.setDrift(s.now, drift)
		s.handleClockChange(host)
	}
	s.updateMaintenance(host)
}

func (s *shard) handleClockChange(host *controller) {
	if host.process != nil {
		implied := &host.process.impliedStatus
		implied.upperBoundUntil, implied.hasUnobservedClockChange = host.clock.getInstant(s.now).Monotonic+maxStatedDuration, true
		s.observeClock(host)
	}
}
