package overload

import (
	"cmp"
	"slices"
	"time"

	"github.com/mistral-grid/gridpact/internal/protocol/model"
	"github.com/mistral-grid/gridpact/internal/protocol/model/timeconst"
)

const (
	// SampleWindowSlots is the number of slots from which ChooseStride takes its samples.
	SampleWindowSlots = 64
	// The stride doubles once minOverrunCount of the last recentSampleCount instances have overrun it.
	minOverrunCount, recentSampleCount = 4, 8
	// With minHeadroom to spare in each interval between two instances, a backlog drains without a longer stride.
	minHeadroom = model.SlotDuration / 2
	// Late marks are evidence of too short a stride only if the instances take over maxUtilizationPercent of it.
	maxUtilizationPercent = 90
	// minStableSlots is how long a stride lasts before a shorter one is tried, unless the instances meet the deadline.
	minStableSlots = 48
)

// InstanceSample describes one consensus instance, as one controller has observed it.
type InstanceSample struct {
	Slot model.Slot
	// CycleTime is the least interval at which instances like this one can follow each other.
	// It is 0 unless the proposal of round 1 was decided.
	CycleTime time.Duration
	// Latency is the time from the start of Slot until the decision.
	Latency              time.Duration
	IsTimely, IsMarkLate bool
	// DeadlineExtension is what the propagation delay of long links adds to model.DecisionDeadline.
	DeadlineExtension time.Duration
}

// GetDeadlineExtension returns InstanceSample.DeadlineExtension for links with ample rates. It leaves the hosts the
// reserve that they have on short links. It is 0 if the scheduled instances leave less than minHeadroom of a slot.
func GetDeadlineExtension(scheduled InstanceSample) time.Duration {
	if scheduled.CycleTime+minHeadroom > model.SlotDuration {
		return 0
	}
	return max(0, scheduled.Latency-timeconst.DecisionGoal)
}

// getCycleTime returns the 75th percentile of scheduledCycle and the cycle times of samples.
func getCycleTime(scheduledCycle time.Duration, samples []InstanceSample) time.Duration {
	cycleTimes := []time.Duration{scheduledCycle}
	for _, sample := range samples {
		if sample.CycleTime > 0 {
			cycleTimes = append(cycleTimes, sample.CycleTime)
		}
	}
	slices.Sort(cycleTimes)
	return cycleTimes[len(cycleTimes)*3/4]
}

// getLeastCycleTime returns the scheduled cycle time. If no sample has measured one, it adds the lateness of the fastest
// sample, because the cause of the later rounds can slow down round 1 too. samples must not be empty.
func getLeastCycleTime(scheduled InstanceSample, samples []InstanceSample) time.Duration {
	if slices.ContainsFunc(samples, func(sample InstanceSample) bool { return sample.CycleTime > 0 }) {
		return scheduled.CycleTime
	}
	fastest := slices.MinFunc(samples, func(a, b InstanceSample) int { return cmp.Compare(a.Latency, b.Latency) })
	return scheduled.CycleTime + max(0, fastest.Latency-scheduled.Latency)
}

// hasOverrun reports whether the sample shows that period is too short for instances that take cycleTime.
func (s InstanceSample) hasOverrun(period, scheduledLatency, cycleTime time.Duration) bool {
	hasBacklog := s.Latency > scheduledLatency+period
	return !s.IsTimely || hasBacklog && cycleTime > period-minHeadroom || s.IsMarkLate && cycleTime > period*maxUtilizationPercent/100
}

// meetsDeadline reports whether the instance was decided as a network without overload decides it.
func (s InstanceSample) meetsDeadline() bool {
	return s.Latency <= model.DecisionDeadline+s.DeadlineExtension
}

// ChooseStride returns the stride that a certifier proposes after current. scheduled describes the slot that it has
// certified, as the schedule expects it. samples holds the instances under current within SampleWindowSlots, newest first.
// isProbeDue permits a stride that leaves less than minHeadroom.
func ChooseStride(current model.Stride, scheduled InstanceSample, samples []InstanceSample, isProbeDue bool) model.Stride {
	period, recent := current.CountSlots().GetStart(), samples[:min(len(samples), recentSampleCount)]
	cycleTime, overrunCount, onTimeCount := getCycleTime(scheduled.CycleTime, recent), 0, 0
	for _, sample := range recent {
		if sample.hasOverrun(period, scheduled.Latency, cycleTime) {
			overrunCount++
		}
		if sample.meetsDeadline() && sample.Slot > recent[0].Slot-recentSampleCount*current.CountSlots() {
			onTimeCount++
		}
	}
	switch {
	case overrunCount >= minOverrunCount && onTimeCount == 0:
		// Crashes cause overruns too, but leave some instances on time.
		return min(current+1, model.MaxStride)
	case overrunCount > 0:
		return current
	case onTimeCount == recentSampleCount:
		return model.Stride1
	case model.Slot(len(samples))*current.CountSlots() >= minStableSlots:
		return chooseShorterStride(current, getCycleTime(getLeastCycleTime(scheduled, samples), samples), isProbeDue)
	default:
		return current
	}
}

// IsStrideSufficient reports whether none of the recent instances has overrun current, and the newest one was on schedule.
// The parameters are those of ChooseStride.
func IsStrideSufficient(current model.Stride, scheduled InstanceSample, samples []InstanceSample) bool {
	if len(samples) == 0 || samples[0].Latency > max(scheduled.Latency, model.DecisionDeadline) {
		return false
	}
	recent := samples[:min(len(samples), recentSampleCount)]
	period, cycleTime := current.CountSlots().GetStart(), getCycleTime(scheduled.CycleTime, recent)
	return !slices.ContainsFunc(recent, func(sample InstanceSample) bool { return sample.hasOverrun(period, scheduled.Latency, cycleTime) })
}

// chooseShorterStride returns the shortest stride up to current that leaves instances of cycleTime enough headroom.
func chooseShorterStride(current model.Stride, cycleTime time.Duration, isProbeDue bool) model.Stride {
	if !isProbeDue {
		return min(current, model.GetShortestStride(cycleTime+minHeadroom))
	}
	return min(current, model.GetShortestStride(cycleTime))
}

// GetMinStrideOnSaturatedHost returns the shortest stride that may follow current if the controller's host is saturated.
// An instance that overlaps the next one then takes its processor time, so a backlog grows by itself. hostDelay is the
// part of each latency that this host alone can have caused. The other parameters are those of ChooseStride.
func GetMinStrideOnSaturatedHost(current model.Stride, scheduled InstanceSample, samples []InstanceSample, hostDelay time.Duration) model.Stride {
	period := current.CountSlots().GetStart()
	if len(samples) > 1 && samples[0].Latency-hostDelay > scheduled.Latency+period && samples[1].Latency > period {
		return min(current+1, model.MaxStride)
	}
	overlapCount := 0
	for _, sample := range samples[:min(len(samples), recentSampleCount)] {
		if sample.Latency > max(period/2, scheduled.Latency+minHeadroom) {
			overlapCount++
		}
	}
	if current == model.Stride1 || overlapCount > recentSampleCount/4 {
		return current
	}
	return current - 1
}
