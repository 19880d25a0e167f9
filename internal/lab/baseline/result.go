package baseline

import (
	"math"
	"slices"
	"time"

	"github.com/mistral-grid/gridpact/internal/lab/report"
	"github.com/mistral-grid/gridpact/internal/protocol/model"
	"github.com/mistral-grid/gridpact/internal/timeutil"
)

// Result is one protocol in one experiment. An experiment sets only the fields that its table shows.
type Result struct {
	Protocol  string
	SlotCount int
	// Datagrams, Bytes and Calls are means per slot. BusiestLink is the most datagrams offered to one link in one slot and direction.
	Datagrams, Bytes, Calls float64
	BusiestLink             int
	// Latency is the median over slots, at the last healthy controller.
	Latency report.Milliseconds
	// Stragglers is the mean number of healthy controllers that never finish a slot.
	Stragglers float64

	// FaultSlotRounds is the round count of faultSlot. MeanRounds, MaxRounds and OnTimeFraction cover the later slots.
	FaultSlotRounds, MaxRounds int
	MeanRounds, OnTimeFraction float64

	// SplitSlots had two different decisions. In CountedOutSlots, controllers acted while a paused one lacked the decision.
	SplitSlots, CountedOutSlots int
	AppliedFraction             float64
}

// getMedian converts model.Never to an infinite latency.
func getMedian(latencies []time.Duration) report.Milliseconds {
	median := slices.Sorted(slices.Values(latencies))[(len(latencies)-1)/2]
	if median == model.Never {
		return report.Milliseconds(math.Inf(1))
	}
	return report.Milliseconds(timeutil.ConvertToMilliseconds(median))
}

// setTraffic requires SlotCount.
func (r *Result) setTraffic(source *network) {
	r.Datagrams = float64(source.datagramCount) / float64(r.SlotCount)
	r.Bytes = float64(source.byteCount) / float64(r.SlotCount)
	r.BusiestLink = source.busiestLink
}

// setRounds takes the rounds of each slot from slot 0 on, and whether it was on time.
func (r *Result) setRounds(rounds []int, onTimeFlags []bool) {
	r.FaultSlotRounds = rounds[faultSlot]
	laterCount := float64(len(rounds) - settledSlot)
	for slot := settledSlot; slot < len(rounds); slot++ {
		r.MaxRounds = max(r.MaxRounds, rounds[slot])
		r.MeanRounds += float64(rounds[slot])
		if onTimeFlags[slot] {
			r.OnTimeFraction++
		}
	}
	r.MeanRounds, r.OnTimeFraction = r.MeanRounds/laterCount, r.OnTimeFraction/laterCount
}
