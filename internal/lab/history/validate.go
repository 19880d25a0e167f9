package history

import (
	"fmt"
	"time"

	"github.com/mistral-grid/gridpact/internal/protocol/model"
)

// maxTime keeps sums and differences of times from overflowing.
const maxTime = 200 * 365 * 24 * time.Hour

// ValidateRecord returns an error if the record cannot belong to the run.
func (h *Header) ValidateRecord(record *Record) error {
	size := h.CountControllers()
	switch {
	case record.Kind == 0 || record.Kind >= kindCount:
		return fmt.Errorf("record kind=%d, expected 1 to %d", record.Kind, kindCount-1)
	case int(record.Controller) >= size:
		return fmt.Errorf("%v record: controller=%d, expected less than %d", record.Kind, record.Controller, size)
	case record.Kind == KindCommandRequested && int(record.Peer) >= size:
		return fmt.Errorf("%v record: target=%d, expected less than %d", record.Kind, record.Peer, size)
	case record.At < 0 || record.At > maxTime:
		return fmt.Errorf("%v record: time=%v, expected 0 to %v", record.Kind, record.At, maxTime)
	case record.Slot < 0 || record.Slot > model.GetSlot(maxTime):
		return fmt.Errorf("%v record: slot=%d, expected 0 to %d", record.Kind, record.Slot, model.GetSlot(maxTime))
	case record.Kind == KindKnown && (record.Depth < 1 || record.Depth > model.MaxDepth):
		return fmt.Errorf("known record: depth=%d, expected 1 to %d", record.Depth, model.MaxDepth)
	case (record.Kind == KindFaultStarted || record.Kind == KindFaultEnded) && (record.Fault == 0 || record.Fault >= FaultLimit):
		return fmt.Errorf("%v record: fault=%d, expected 1 to %d", record.Kind, record.Fault, FaultLimit-1)
	}
	for _, id := range record.Excluded {
		if int(id) >= size {
			return fmt.Errorf("%v record: excluded controller=%d, expected less than %d", record.Kind, id, size)
		}
	}
	return nil
}
