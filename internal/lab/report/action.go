package report

import (
	"slices"

	"github.com/bits-and-blooms/bitset"

	"github.com/mistral-grid/gridpact/internal/lab/history"
	"github.com/mistral-grid/gridpact/internal/protocol/model"
)

// addAction credits an applied slot to the earlier ones that the controller skipped.
func (m *meter) addAction(record *history.Record) {
	m.addFirstAction(record.Slot)
	controller := &m.controllers[record.Controller]
	for _, slot := range slices.Backward(m.open) {
		if slot.result.Slot <= controller.appliedSlot {
			break
		}
		if slot.result.Slot < record.Slot {
			slot.addAction(record)
		}
	}
	controller.appliedSlot = max(controller.appliedSlot, record.Slot)
}

// addFirstAction notes who lacks the decision, for each slot up to appliedSlot that no controller has applied before.
func (m *meter) addFirstAction(appliedSlot model.Slot) {
	firstSlot := m.presentSlot
	if len(m.open) > 0 {
		firstSlot = m.open[0].result.Slot
	}
	lastSlot := min(appliedSlot, m.presentSlot+maxLeadSlots-1)
	for slot := max(firstSlot, m.newestAppliedSlot+1); slot <= lastSlot; slot++ {
		if slot >= m.presentSlot {
			m.waitingUninformed[slot%maxLeadSlots] = m.listUninformedControllers(slot)
		} else if open := m.findOpenSlot(slot); open != nil {
			open.uninformed = m.listUninformedControllers(slot)
		}
	}
	m.newestAppliedSlot = max(m.newestAppliedSlot, lastSlot)
}

// listUninformedControllers returns those that have decided neither slot nor a later one, and are still healthy in it.
func (m *meter) listUninformedControllers(slot model.Slot) *bitset.BitSet {
	uninformed := bitset.New(uint(len(m.controllers)))
	for id := range m.controllers {
		if controller := &m.controllers[id]; controller.decidedSlot < slot && controller.unhealthyUntil <= slot.GetStart() {
			uninformed.Set(uint(id))
		}
	}
	return uninformed
}
