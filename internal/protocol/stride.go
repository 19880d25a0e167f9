package protocol

import "github.com/mistral-grid/gridpact/internal/protocol/model"

// closeImpliedSlots closes the implied slots from first through the current slot.
func (e *Engine) closeImpliedSlots(first model.Slot) {
	for slot := first; slot <= e.ctx.Slot && slot < first+model.MaxStrideSlots; slot++ {
		if e.decisions.IsInWindow(slot) && e.decisions.CloseImpliedSlot(slot) {
			e.finishSlot(slot)
		}
	}
}
