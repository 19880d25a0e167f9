package report

import (
	"time"

	"github.com/mistral-grid/gridpact/internal/protocol/model"
)

// HostDelay summarizes the longest delay that the host added to each healthy controller in each slot.
type HostDelay struct {
	Mean Milliseconds `json:"mean"`
	Max  Milliseconds `json:"max"`
}

// StealCores is the steal time per unit of wall time: the number of cores that the hypervisor withheld.
type StealCores struct {
	Mean        float64 `json:"mean"`
	WorstSecond float64 `json:"worst_second"`
}

// hostSample accumulates the host delays and the steal time of one slot.
type hostSample struct {
	totalDelay, maxDelay time.Duration
	delayCount           int64
	// undelayedLateCount counts the healthy controllers that lacked the outcome at the deadline, although their own host was on time.
	undelayedLateCount int
	// stealTime is the highest among the hosts, because the slowest host sets the slot's latency.
	stealTime    time.Duration
	hasStealTime bool
}

func (h *hostSample) addDelay(delay time.Duration) {
	h.totalDelay, h.maxDelay, h.delayCount = h.totalDelay+delay, max(h.maxDelay, delay), h.delayCount+1
}

func (h *hostSample) addStealTime(stealTime time.Duration) {
	h.stealTime, h.hasStealTime = max(h.stealTime, stealTime), true
}

// getDelay returns infinite values if no healthy controller reported a delay.
func (h *hostSample) getDelay() HostDelay {
	if h.delayCount == 0 {
		return HostDelay{never, never}
	}
	return HostDelay{Mean: convertDuration(h.totalDelay / time.Duration(h.delayCount)), Max: convertDuration(h.maxDelay)}
}

func (h *hostSample) getStealCores() float64 {
	return float64(h.stealTime) / float64(model.SlotDuration)
}

func summarizeHostDelay(rows []SlotResult) *HostDelay {
	var total hostSample
	for index := range rows {
		sample := &rows[index].host
		total.totalDelay += sample.totalDelay
		total.delayCount += sample.delayCount
		total.maxDelay = max(total.maxDelay, sample.maxDelay)
	}
	return new(total.getDelay())
}

func countUndelayedLateSlots(rows []SlotResult) (count int64) {
	for index := range rows {
		count += countFlag(rows[index].isCounted() && rows[index].host.undelayedLateCount > 0)
	}
	return count
}

// summarizeStealTime returns nil if no row has a steal time.
func summarizeStealTime(rows []SlotResult) *StealCores {
	var samples []float64
	for index := range rows {
		if sample := &rows[index].host; sample.hasStealTime {
			samples = append(samples, sample.getStealCores())
		}
	}
	if len(samples) == 0 {
		return nil
	}
	steal := &StealCores{Mean: getMean(samples)}
	windowLength := min(len(samples), int(time.Second/model.SlotDuration))
	for end := windowLength; end <= len(samples); end++ {
		steal.WorstSecond = max(steal.WorstSecond, getMean(samples[end-windowLength:end]))
	}
	return steal
}

func getMean(values []float64) float64 {
	total := 0.0
	for _, value := range values {
		total += value
	}
	return total / float64(len(values))
}
