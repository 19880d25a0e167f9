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

// chainLifetimeSlots is longer than the rounds of one slot can last.
const chainLifetimeSlots = 64

// runFaultsUntil runs the shards until end, and executes each step of the fault schedule at its time.
func (s *simulation) runFaultsUntil(end time.Duration) error {
	for s.firstSlot != 0 {
		offset, exists := s.schedule.GetNextTime()
		at := max(s.main.now, s.firstSlot.GetStart()+offset)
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
	var status model.Status
	for id := 0; id < len(s.controllers) && !status.Live; id++ {
		if owner := &s.controllers[id]; owner.process != nil && !s.schedule.IsDown(owner.id) {
			status = owner.process.engine.GetStatus(owner.clock.getInstant(s.main.now))
		}
	}
	return s.main.topology.ListDuties(s.firstSlot+model.Slot(slotIndex), status.Unlisted, status.Weak)
}

func (s *simulation) executeStep(step faults.Step) {
	switch {
	case step.Fault.Action == scenario.ActionCoordinatorChain && step.Phase == faults.PhaseBegin:
		s.chains = append(s.chains, step)
	case step.Fault.Disk == scenario.DiskOld && step.Phase == faults.PhasePrepare:
		for id := range s.controllers {
			if owner := &s.controllers[id]; owner.process != nil {
				owner.disk.oldFiles = owner.disk.files.Clone()
			}
		}
	}
	for index, id := range step.Targets {
		switch owner := &s.controllers[id]; {
		case step.Phase == faults.PhaseBegin:
			owner.shard.beginFault(owner, &step)
		case step.Fault.Action.EndsProcess():
			owner.disk.replaceFiles(step.Disks[index])
			owner.shard.startProcess(owner)
		default:
			owner.shard.endFault(owner, &step)
		}
	}
}

func (s *shard) beginFault(owner *controller, step *faults.Step) {
	s.recordFaultStart(owner, step)
	impairment, isLinkFault := step.GetImpairment()
	switch action := step.Fault.Action; {
	case action.EndsProcess():
		s.killProcess(owner, action)
	case isLinkFault:
		owner.link.AddImpairment(step.ID, impairment)
	case action == scenario.ActionPause && owner.process != nil:
		owner.process.isPaused = true
	case action == scenario.ActionBitFlip:
		for range max(1, step.Fault.Count) {
			owner.disk.files.FlipBit(s.random)
		}
		owner.disk.hadBitFlips = true
		owner.disk.lingeringFaultCount++
	default:
		s.applyHostFaults(owner)
	}
}

func (s *shard) endFault(owner *controller, step *faults.Step) {
	action, running, class := step.Fault.Action, owner.process, step.GetHistoryFault()
	switch {
	case class == 0 || action == scenario.ActionBitFlip:
	case (action == scenario.ActionFsyncError || action == scenario.ActionDiskFull) && running != nil && running.writer.hasFailed:
		owner.disk.lingeringFaultCount++
	case action == scenario.ActionSlowDisk && running != nil && running.writer.isSyncSlow:
		running.writer.expiredFaultCount++
	default:
		s.addRecord(history.Record{Kind: history.KindFaultEnded, Controller: owner.id, Fault: class})
	}
	owner.link.RemoveImpairment(step.ID)
	s.applyHostFaults(owner)
	if action == scenario.ActionClockDrift {
		owner.clock.correctWall(s.now)
		s.noteClockChange(owner)
	}
	if action == scenario.ActionPause && owner.process != nil {
		s.resumeProcess(owner)
	}
}

func (s *shard) recordFaultStart(owner *controller, step *faults.Step) {
	if class := step.GetHistoryFault(); class != 0 {
		s.addRecord(history.Record{Kind: history.KindFaultStarted, Controller: owner.id, Fault: class, Until: step.GetEndTime(s.now)})
	}
}

// applyHostFaults derives the state of the clock, the disk and the key from the faults that are active.
func (s *shard) applyHostFaults(owner *controller) {
	var clockStep time.Duration
	var drift float64
	owner.authenticator = checksumAuthenticator{}
	owner.disk.extraSyncTime, owner.disk.isFull, owner.disk.isSyncFailing = 0, false, false
	for _, step := range s.schedule.ListActiveSteps(owner.id) {
		fault := step.Fault
		clockStep += scenario.ConvertMilliseconds(fault.StepMs)
		if math.Abs(fault.DriftPPM/1e6) > math.Abs(drift) {
			drift = fault.DriftPPM / 1e6
		}
		owner.disk.extraSyncTime = max(owner.disk.extraSyncTime, scenario.ConvertMilliseconds(fault.FsyncMs))
		switch fault.Action {
		case scenario.ActionDiskFull:
			owner.disk.isFull = true
		case scenario.ActionFsyncError:
			owner.disk.isSyncFailing = true
		case scenario.ActionWrongKey:
			owner.authenticator.key = uint32(step.ID)
		case scenario.ActionWrongConfig:
			owner.authenticator.configuration = uint16(step.ID) | 1<<15
		default:
		}
	}
	owner.disk.applyFaults()
	if clockStep != owner.clock.step || drift != owner.clock.drift {
		owner.clock.step = clockStep
		owner.clock.setDrift(s.now, drift)
		s.noteClockChange(owner)
	}
}

func (s *shard) noteClockChange(owner *controller) {
	if owner.process != nil {
		claimed := &owner.process.claims
		claimed.upperBoundUntil, claimed.hasUnobservedClockChange = owner.clock.getInstant(s.now).Monotonic+maxClaimDuration, true
		s.observeClock(owner)
	}
}

// applyChains kills a coordinator whose turn is in an armed chain, after a prefix
// of at most a quarter of its datagrams has left. It reports whether it did.
func (s *shard) applyChains(owner *controller) bool {
	for _, turn := range s.output.Turns {
		for index := range s.chains {
			chain := &s.chains[index]
			if turn.Slot == s.firstSlot+model.Slot(chain.Slot) && turn.Ordinal < chain.Fault.Count && s.schedule.AddChainVictim(chain.ID, owner.id) {
				s.sendDatagrams(owner, s.output.Datagrams[:s.random.IntN(len(s.output.Datagrams)/4+1)], new(model.Never))
				s.recordFaultStart(owner, chain)
				s.killProcess(owner, scenario.ActionKill)
				return true
			}
		}
	}
	return false
}
