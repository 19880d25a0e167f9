package sim

import (
	"fmt"
	"slices"

	"github.com/bits-and-blooms/bitset"

	"github.com/mistral-grid/gridpact/internal/lab/history"
	"github.com/mistral-grid/gridpact/internal/protocol/model"
)

// maxRecoverySettleSlots is the time after the last measured slot by which every history must be complete.
const maxRecoverySettleSlots = 240

// historyReadPeriodSlots is how often the audit reads the histories while serviceAudit still observes the outputs. A controller repairs a corrupt record only after a read.
const historyReadPeriodSlots = maxRecoverySettleSlots / 6

// recoveryAudit checks simulator.recovery_slots: each member marks each of those final slots
// to the full depth, and in the end stores every decision that anyone reported. serviceAudit checks the outputs.
type recoveryAudit struct {
	// reported holds the decision of each measured slot that is still within the retention.
	reported map[model.Slot]model.Proposal
	// marked has the bit index*controllers+id, with index counted from the first recovery slot.
	marked bitset.BitSet
	// extraSettleSlots is the time at which the permanently killed controllers were restarted, or 0.
	extraSettleSlots int
}

func (s *simulation) getFirstRecoveryIndex() int {
	return s.scenario.Slots - s.scenario.Simulator.RecoverySlots
}

// listAuditedMembers returns the members of the final cluster that the scenario has not killed permanently.
func (s *simulation) listAuditedMembers() []model.NodeID {
	return slices.DeleteFunc(s.getFinalCluster().ListMembers(), s.schedule.IsKilledPermanently)
}

// getOldestAuditedIndex returns the first measured slot that is certain to be retained until the end.
func (s *simulation) getOldestAuditedIndex() int {
	return int(max(0, int64(s.scenario.Slots+maxExtensionSlots+maxRecoverySettleSlots)-s.cluster.RetentionSlots))
}

func (s *simulation) auditRecoveryRecords(records []history.Record) {
	if s.scenario.Simulator.RecoverySlots == 0 {
		return
	}
	if s.recovery.reported == nil {
		s.recovery.reported = map[model.Slot]model.Proposal{}
	}
	oldestIndex, firstIndex, depth := s.getOldestAuditedIndex(), s.getFirstRecoveryIndex(), s.getFinalCluster().Depth
	for position := range records {
		record := &records[position]
		s.auditOutputFlags(record)
		switch index := int(record.Slot - s.firstSlot); {
		case index < oldestIndex || index >= s.scenario.Slots:
		case record.Kind == history.KindDecided:
			s.recovery.reported[record.Slot] = record.Decision.Proposal
		case record.Kind == history.KindKnown && index >= firstIndex && int(record.Depth) == depth:
			s.recovery.marked.Set(uint((index-firstIndex)*len(s.controllers) + int(record.Controller)))
		}
	}
}

func (s *simulation) isRecovered(settleSlots int) bool {
	if !s.service.hasPassed && settleSlots%historyReadPeriodSlots != 0 {
		return false
	}
	gap, isUnreadable := s.findRecoveryGap()
	switch {
	case gap == "" || settleSlots < maxRecoverySettleSlots+s.recovery.extraSettleSlots:
	case isUnreadable && s.restartDeadControllers():
		s.recovery.extraSettleSlots = settleSlots
	default:
		s.mainShard.failRun("no recovery: %s", gap)
	}
	return gap == "" && s.service.hasPassed
}

// findRecoveryGap describes the first missing mark or decision, or returns "".
// isUnreadable is true if only decisions are missing for which isUnreadableWithoutDead holds.
func (s *simulation) findRecoveryGap() (gap string, isUnreadable bool) {
	firstIndex, members := s.getFirstRecoveryIndex(), s.listAuditedMembers()
	// "resume" gives up the decisions that no running controller has.
	oldestIndex := int(max(model.Slot(s.getOldestAuditedIndex()), s.resumedSlot-s.firstSlot))
	for index := oldestIndex; index < s.scenario.Slots; index++ {
		slot := s.firstSlot + model.Slot(index)
		expected, isReported := s.recovery.reported[slot]
		for _, id := range members {
			running := s.controllers[id].process
			if running == nil {
				return fmt.Sprintf("controller=%d is not running", id), false
			}
			if index >= firstIndex && !s.recovery.marked.Test(uint((index-firstIndex)*len(s.controllers)+int(id))) {
				return fmt.Sprintf("controller=%d has not marked slot %d (%d) to depth=%d", id, index, slot, s.getFinalCluster().Depth), false
			}
			stored, isStored := running.writer.store.GetDecision(slot)
			if !isReported || isStored && stored.Proposal == expected {
				continue
			}
			gap = fmt.Sprintf("controller=%d has stored=%t %+v for slot %d (%d), expected the reported decision %+v", id, isStored, stored.Proposal, index, slot, expected)
			if !s.isUnreadableWithoutDead(slot) {
				return gap, false
			}
			break
		}
	}
	return gap, gap != ""
}
