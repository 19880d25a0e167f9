package sim

import (
	"time"

	"github.com/mistral-grid/gridpact/internal/lab/history"
	"github.com/mistral-grid/gridpact/internal/protocol/model"
)

// flushRecords passes the shards' records to the recorder. In a parallel run,
// the recorder checks them while the next slot is simulated.
func (s *simulation) flushRecords(now time.Duration) {
	s.recording.Wait()
	for index, part := range s.shards {
		s.flushedRecords[index], part.records = part.records, s.flushedRecords[index][:0]
		s.auditRecoveryRecords(s.flushedRecords[index])
	}
	record := func() {
		for _, records := range s.flushedRecords {
			s.recorder.Add(records...)
		}
		s.recorder.Advance(now)
	}
	if s.isParallel {
		s.recording.Go(record)
	} else {
		record()
	}
}

// readBackSlots records, for each measured slot below endIndex, the decision
// in the store of one running controller. It waits while none is running.
func (s *simulation) readBackSlots(endIndex int) {
	for ; s.readBackCount < min(endIndex, s.scenario.Slots); s.readBackCount++ {
		slot, isAnyRunning := s.firstSlot+model.Slot(s.readBackCount), false
		for offset := range s.controllers {
			host := &s.controllers[(s.readBackCount+offset)%len(s.controllers)]
			if host.process == nil {
				continue
			}
			isAnyRunning = true
			if decision, isStored := host.process.writer.store.GetDecision(slot); isStored {
				s.main.addRecord(history.Record{Kind: history.KindReadBack, Controller: host.id, Slot: slot, Decision: decision})
				break
			}
		}
		if !isAnyRunning {
			return
		}
	}
}
