package launcher

import (
	"context"
	"time"

	"github.com/prometheus/procfs"

	"github.com/mistral-grid/gridpact/internal/lab/history"
	"github.com/mistral-grid/gridpact/internal/protocol/model"
)

// maxStealGapSlots bounds the records of one reading, also after a step of the host clock.
const maxStealGapSlots = 128

// stealTimeSampler converts readings of the kernel's cumulative steal time into records per slot.
type stealTimeSampler struct {
	proc procfs.FS
	// previousTotal was read in previousSlot, which is 0 before the first reading.
	previousSlot  model.Slot
	previousTotal time.Duration
}

// recordStealTime reads /proc/stat once per slot, after the decision phase, until ctx ends.
// If the file is unreadable, the results omit the steal time.
func (c *localCluster) recordStealTime(ctx context.Context) {
	proc, err := procfs.NewDefaultFS()
	if err != nil {
		return
	}
	sampler := stealTimeSampler{proc: proc}
	repeatEachSlot(ctx, rosterOffset, func(slot model.Slot) { sampler.sampleSlot(slot, c.controllers[0].addRecord) })
}

// sampleSlot divides the steal time since the previous reading evenly among the slots
// since then, so that a stall of the launcher itself leaves no slot without a record.
func (s *stealTimeSampler) sampleSlot(slot model.Slot, addRecord func(history.Record)) {
	stat, err := s.proc.Stat()
	if err != nil {
		return
	}
	total := time.Duration(stat.CPUTotal.Steal * float64(time.Second)).Round(time.Millisecond)
	for covered := max(s.previousSlot, slot-maxStealGapSlots) + 1; s.previousSlot != 0 && covered <= slot; covered++ {
		// The counter can decrease when a virtual machine is migrated.
		stealTime := max(0, total-s.previousTotal) / time.Duration(slot-s.previousSlot)
		addRecord(history.Record{Kind: history.KindStealTime, Slot: covered, StealTime: stealTime})
	}
	s.previousSlot, s.previousTotal = slot, total
}
