package sim

import (
	"github.com/mistral-grid/gridpact/internal/lab/history"
	"github.com/mistral-grid/gridpact/internal/protocol/model"
)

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
				s.mainShard.addRecord(history.Record{Kind: history.KindReadBack, Controller: host.id, Slot: slot, Decision: decision})
				break
			}
		}
		if !isAnyRunning {
			return
		}
	}
}
