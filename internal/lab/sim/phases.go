package sim

import (
	"cmp"
	"context"
	"fmt"
	"strings"

	"github.com/mistral-grid/gridpact/internal/lab/history"
	"github.com/mistral-grid/gridpact/internal/protocol/model"
)

const (
	// tickOffset is the time in each slot at which the controllers do their periodic work.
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
}

// runPhases advances the run by one slot at a time, stopping just before the controllers' eventTick.
func (s *simulation) runPhases(ctx context.Context) error {
	defer s.mainShard.recoverPanic(nil)
	for slot := s.launchSlot; ; slot++ {
		if err := cmp.Or(s.runFaultsUntil(slot.GetStart()+tickOffset), ctx.Err()); err != nil {
			return err
		}
		index := -1
		if s.firstSlot == 0 {
			s.checkWarmUp(slot)
		} else {
			index = int(slot - s.firstSlot)
		}
		s.scheduleProposals(slot + 2)
		s.scheduleStatusSamples()
		s.traceStatuses()
		s.applyChanges(index)
		s.sendGroupCommands(index)
		s.operateInhibits()
		for _, shard := range s.shards {
			shard.votes.expireVotes(slot)
		}
		// A long run reads each slot back before the retention deletes it.
		s.readBackSlots(int(int64(index) - s.cluster.RetentionSlots/2))
		s.flushRecords(s.mainShard.now)
		s.auditService(index)
		s.auditFeeders()
		s.auditGroups()
		if settleSlots := index + 1 - s.scenario.Slots; settleSlots >= minSettleSlots && s.isSettled(settleSlots) {
			if s.readBackSlots(s.scenario.Slots); s.readBackCount == s.scenario.Slots {
				s.mainShard.addRecord(history.Record{Kind: history.KindReadBackDone})
			}
			return nil
		}
	}
}

func (s *simulation) checkWarmUp(slot model.Slot) {
	fenced := s.describeFenced(s.cluster.ListMembers())
	if fenced == "" {
		s.firstSlot = slot + 2 + model.GetSlot(s.scenario.GetMeasurementDelay())
		s.mainShard.addRecord(history.Record{Kind: history.KindMeasurementStarted, Slot: s.firstSlot})
	} else if slot-s.launchSlot >= maxWarmUpSlots {
		s.mainShard.failRun("warm-up exceeded %v: %s", maxWarmUpSlots*model.SlotDuration, fenced)
	}
}

// getStatus must run between windows.
func (s *simulation) getStatus(id int) model.Status {
	if host := &s.controllers[id]; host.process != nil {
		return host.process.engine.GetStatus(host.clock.getInstant(s.mainShard.now))
	}
	return model.Status{Reason: "not running"}
}

// describeFenced returns "" if each of members is live.
func (s *simulation) describeFenced(members []model.NodeID) string {
	var reasons []string
	fencedCount := 0
	for _, id := range members {
		status := s.getStatus(int(id))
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
	return fmt.Sprintf("%d of %d controllers are fenced; %s", fencedCount, len(members), strings.Join(reasons, "; "))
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
		cluster := &s.controllers[id].process.engine.GetConfiguration().Cluster
		for index := max(0, s.scenario.Slots-settledSlotCount); index < s.scenario.Slots && cluster.IsMember(model.NodeID(id)); index++ {
			if record, _ := s.controllers[id].process.engine.GetRecentRecord(s.firstSlot + model.Slot(index)); int(record.KnownDepth) < cluster.Depth {
				return false
			}
		}
	}
	return true
}
