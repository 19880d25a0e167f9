package sim

import (
	"fmt"
	"strings"

	"github.com/mistral-grid/gridpact/internal/lab/history"
	"github.com/mistral-grid/gridpact/internal/protocol/model"
)

const (
	// tickOffset is the time in each slot at which the next slot's proposals are submitted.
	tickOffset = model.SlotDuration * 3 / 4

	maxWarmUpSlots = 240
	// The settle period gives the last slots time for their marks and counts.
	minSettleSlots = 8
	maxSettleSlots = 40
	// settledSlotCount is the number of final slots whose marks end the settle period.
	settledSlotCount     = 16
	maxListedControllers = 8
)

// phases tracks the run: warm-up, measured slots, settle period.
type phases struct {
	launchSlot model.Slot
	// firstSlot is measured slot 0, or 0 until every controller has been live.
	firstSlot model.Slot
	// readBackCount is the number of measured slots that were read back from the stores.
	readBackCount int
	isFinished    bool
}

// handleTick runs once in each slot.
func (s *simulation) handleTick() {
	slot := model.GetSlot(s.now)
	s.queue.push(event{at: s.now + model.SlotDuration, kind: eventTick})
	index := -1
	if s.firstSlot == 0 {
		s.checkWarmUp(slot)
	} else {
		index = int(slot - s.firstSlot)
	}
	s.submitProposals(max(index+1, 0))
	for id := range s.controllers {
		if owner := &s.controllers[id]; owner.process != nil {
			s.advanceTraffic(owner)
			s.syncHistory(owner, slot)
		}
	}
	s.scheduleStatusSamples()
	s.votes.expire(slot)
	s.auditRecoveryLiveness(index)
	// A long run reads each slot back before the retention deletes it.
	s.readBackSlots(index - int(s.topology.Cluster.RetentionSlots/2))
	if settleSlots := index + 1 - s.scenario.Slots; settleSlots >= minSettleSlots && s.isSettled(settleSlots) {
		s.readBackSlots(s.scenario.Slots)
		if s.readBackCount == s.scenario.Slots {
			s.addRecord(history.Record{Kind: history.KindReadBackDone})
		}
		s.isFinished = true
	}
	s.flushRecords()
}

func (s *simulation) checkWarmUp(slot model.Slot) {
	fenced := s.describeFenced()
	if fenced == "" {
		s.firstSlot = slot + 2
		s.addRecord(history.Record{Kind: history.KindMeasurementStarted, Slot: s.firstSlot})
		s.executeDueSteps()
	} else if slot-s.launchSlot >= maxWarmUpSlots {
		s.failRun("warm-up exceeded %v: %s", maxWarmUpSlots*model.SlotDuration, fenced)
	}
}

// describeFenced returns "" if every controller is live.
func (s *simulation) describeFenced() string {
	var reasons []string
	fencedCount := 0
	for id := range s.controllers {
		status := model.Status{Reason: "not running"}
		if owner := &s.controllers[id]; owner.process != nil {
			status = owner.process.engine.GetStatus(owner.clock.getInstant(s.now))
		}
		if status.Live {
			continue
		}
		if fencedCount++; fencedCount <= maxListedControllers {
			reasons = append(reasons, strings.TrimSpace(fmt.Sprintf("controller=%d: %s %s", id, status.Reason, status.VotingProblem)))
		}
	}
	if fencedCount == 0 {
		return ""
	}
	return fmt.Sprintf("%d of %d controllers are fenced; %s", fencedCount, len(s.controllers), strings.Join(reasons, "; "))
}

// submitProposals submits a measured slot's workload for the next cut-off. The
// warm-up repeats that of slot 0, so that the outputs are valid from the start.
func (s *simulation) submitProposals(slotIndex int) {
	s.proposalBuffer = s.proposals.ListProposals(slotIndex, s.proposalBuffer)
	for _, proposal := range s.proposalBuffer {
		if owner := &s.controllers[proposal.Proposer]; owner.process != nil && !owner.process.isPaused {
			owner.process.engine.SetProposal(owner.clock.getInstant(s.now), proposal.Kilowatts, 1, &s.output)
			s.applyOutput(owner)
		}
	}
}

func (s *simulation) isSettled(settleSlots int) bool {
	if s.scenario.Simulator.RecoverySlots > 0 {
		return s.isRecovered(settleSlots)
	}
	if settleSlots >= maxSettleSlots {
		return true
	}
	for id := range s.controllers {
		if s.controllers[id].process == nil || s.schedule.IsDown(model.NodeID(id)) {
			continue
		}
		for index := max(0, s.scenario.Slots-settledSlotCount); index < s.scenario.Slots; index++ {
			if record, _ := s.controllers[id].process.engine.GetRecentRecord(s.firstSlot + model.Slot(index)); int(record.KnownDepth) < s.scenario.Depth {
				return false
			}
		}
	}
	return true
}

// readBackSlots records, for each measured slot below endIndex, the decision
// in the store of one running controller. It waits while none is running.
func (s *simulation) readBackSlots(endIndex int) {
	for ; s.readBackCount < min(endIndex, s.scenario.Slots); s.readBackCount++ {
		slot, isAnyRunning := s.firstSlot+model.Slot(s.readBackCount), false
		for offset := range s.controllers {
			owner := &s.controllers[(s.readBackCount+offset)%len(s.controllers)]
			if owner.process == nil {
				continue
			}
			isAnyRunning = true
			if decision, isStored := owner.process.writer.store.GetDecision(slot); isStored {
				s.addRecord(history.Record{Kind: history.KindReadBack, Controller: owner.id, Slot: slot, Decision: decision})
				break
			}
		}
		if !isAnyRunning {
			return
		}
	}
}
