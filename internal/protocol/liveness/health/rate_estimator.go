package health

import (
	"cmp"
	"slices"
	"time"

	"github.com/mistral-grid/gridpact/internal/protocol/model"
)

// In a batch of gapsPerBatch random gaps, the chance is below 1 in 1,000 that minQueuedGaps compressed ones lie within a quarter of the shortest.
const gapsPerBatch, minQueuedGaps = 16, 5

// gapSample is the time between two arrivals, scaled to a datagram of typical size.
type gapSample struct {
	spacing time.Duration
	// wasSentCloser is set if the two were sent much closer together than they arrived, so that no sender's pacing explains the gap.
	wasSentCloser bool
	// showsRecovery is set if the gap is far shorter than a measured slowdown allows.
	showsRecovery bool
}

// rateEstimator bounds the transmission time of a typical datagram on the controller's ingress. No two
// datagrams arrive closer together than that, and those from a queue arrive exactly that far apart, however long the queue is.
type rateEstimator struct {
	batch []gapSample
	// recoveryCount counts the gaps of batch with showsRecovery.
	recoveryCount int
	// low and high are the bounds from the last batch. low is 0 if that showed no queue.
	low, high time.Duration
	// confirmed is the last transmission time that two batches in a row have shown, in confirmedSlot.
	confirmed     time.Duration
	confirmedSlot model.Slot
}

// observeGap returns the bounds on which the last two batches agree, whenever sample completes a batch.
func (e *rateEstimator) observeGap(sample gapSample, slot model.Slot) (low, high time.Duration, isComplete bool) {
	if sample.showsRecovery {
		e.recoveryCount++
	}
	// So many short gaps prove a recovery, and a leaf would take several rate checks to fill the batch.
	if e.batch = append(e.batch, sample); len(e.batch) < gapsPerBatch && e.recoveryCount < minQueuedGaps-1 {
		return 0, 0, false
	}
	e.recoveryCount = 0
	slices.SortFunc(e.batch, func(a, b gapSample) int { return cmp.Compare(a.spacing, b.spacing) })
	// A host that reads one datagram late shortens the next gap, so neither bound rests on the very shortest of a full batch.
	batchLow, batchHigh, queuedCount := e.batch[1].spacing, e.batch[(len(e.batch)-1)/4].spacing, 0
	for _, gap := range e.batch {
		if gap.wasSentCloser && gap.spacing <= batchLow*5/4 {
			queuedCount++
		}
	}
	if queuedCount < minQueuedGaps {
		batchLow = 0
	}
	low, high = min(e.low, batchLow), max(e.high, batchHigh)
	if e.batch, e.low, e.high = e.batch[:0], batchLow, batchHigh; low > 0 {
		e.confirmed, e.confirmedSlot = low, slot
	}
	return low, high, true
}
