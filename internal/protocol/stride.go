package protocol

import (
	"fmt"

	"github.com/mistral-grid/gridpact/internal/protocol/model"
)

// explainStride says why stride refuses slots, or returns "".
func (e *Engine) explainStride(stride model.Stride) string {
	if stride == model.Stride1 {
		return ""
	}
	cause := "the links, disks or hosts have been too slow for more; the stride falls once they have recovered"
	if stride == e.schedule.Topology.GetMinStride() {
		cause = "the declared links cannot carry more; see gridpact plan"
	}
	return fmt.Sprintf("only 1 slot in %d can decide a setpoint and the others are refused, because %s", stride.CountSlots(), cause)
}

// closeImpliedSlots closes the implied slots from first through the current slot.
func (e *Engine) closeImpliedSlots(first model.Slot) {
	for slot := first; slot <= e.ctx.Slot && slot < first+model.MaxStrideSlots; slot++ {
		if e.decisions.IsInWindow(slot) && e.decisions.CloseImpliedSlot(slot) {
			e.finishSlot(slot)
		}
	}
}
