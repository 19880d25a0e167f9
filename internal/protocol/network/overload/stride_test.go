package overload

import (
	"slices"
	"testing"
	"time"

	"github.com/mistral-grid/gridpact/internal/protocol/model"
)

const ms = time.Millisecond

// repeatSample returns count copies of sample, as the instances up to newest.
func repeatSample(sample InstanceSample, count int, newest model.Slot, stride model.Stride) (samples []InstanceSample) {
	for index := range model.Slot(count) {
		sample.Slot = newest - index*stride.CountSlots()
		samples = append(samples, sample)
	}
	return samples
}

func TestChooseStride(t *testing.T) {
	const slot, probeSlot = 1000, 2000
	newSample := func(cycleTime, latency time.Duration, isMarkLate bool) InstanceSample {
		return InstanceSample{CycleTime: cycleTime, Latency: latency, IsTimely: true, IsMarkLate: isMarkLate}
	}
	for name, test := range map[string]struct {
		slot              model.Slot
		sample            InstanceSample
		count             int
		current, expected model.Stride
	}{
		"3 untimely instances":            {slot, InstanceSample{Latency: 900 * ms}, 3, model.Stride1, model.Stride1},
		"4 untimely instances":            {slot, InstanceSample{Latency: 900 * ms}, 4, model.Stride1, model.Stride2},
		"untimely at the longest stride":  {slot, InstanceSample{Latency: 900 * ms}, 8, model.Stride4, model.Stride4},
		"backlog of slow instances":       {slot, newSample(400*ms, 900*ms, false), 4, model.Stride2, model.Stride4},
		"backlog of fast instances":       {slot, newSample(60*ms, 900*ms, false), 8, model.Stride1, model.Stride1},
		"late marks of fast instances":    {slot, newSample(100*ms, 200*ms, true), 8, model.Stride1, model.Stride1},
		"late marks of slow instances":    {slot, newSample(240*ms, 300*ms, true), 4, model.Stride1, model.Stride2},
		"7 instances within the deadline": {slot, newSample(40*ms, 80*ms, false), 7, model.Stride4, model.Stride4},
		"8 instances within the deadline": {slot, newSample(40*ms, 80*ms, false), 8, model.Stride4, model.Stride1},
		"headroom for 44 slots":           {slot, newSample(300*ms, 400*ms, false), 11, model.Stride4, model.Stride4},
		"headroom for 48 slots":           {slot, newSample(300*ms, 400*ms, false), 12, model.Stride4, model.Stride2},
		"little headroom":                 {slot, newSample(200*ms, 300*ms, false), 32, model.Stride2, model.Stride2},
		"little headroom at a probe":      {probeSlot, newSample(200*ms, 300*ms, false), 32, model.Stride2, model.Stride1},
		"no headroom at a probe":          {probeSlot, newSample(260*ms, 300*ms, false), 32, model.Stride2, model.Stride2},
	} {
		scheduled := InstanceSample{Slot: test.slot, CycleTime: 40 * ms, Latency: 90 * ms}
		if actual := ChooseStride(test.current, scheduled, repeatSample(test.sample, test.count, test.slot, test.current), test.slot == probeSlot); actual != test.expected {
			t.Errorf("%s: strideSlots=%d, expected %d", name, actual.CountSlots(), test.expected.CountSlots())
		}
	}
}

func TestOneInstanceWithinTheDeadlinePreventsAStride(t *testing.T) {
	samples := repeatSample(InstanceSample{Latency: 900 * ms}, recentSampleCount, 100, model.Stride1)
	samples[recentSampleCount-1].Latency = model.DecisionDeadline
	if actual := ChooseStride(model.Stride1, InstanceSample{Slot: 100}, samples, true); actual != model.Stride1 {
		t.Errorf("strideSlots=%d, expected 1", actual.CountSlots())
	}
}

func TestStrideFallsOnlyAsFarAsTheLatenciesAllowIfRound1DecidedNoInstance(t *testing.T) {
	scheduled := InstanceSample{Latency: 85 * time.Millisecond, CycleTime: 59 * time.Millisecond}
	for latency, expected := range map[time.Duration]model.Stride{740 * time.Millisecond: model.Stride4, 200 * time.Millisecond: model.Stride1} {
		samples := slices.Repeat([]InstanceSample{{Latency: latency, IsTimely: true}}, 16)
		if actual := ChooseStride(model.Stride4, scheduled, samples, true); actual != expected {
			t.Errorf("latency=%v: stride=%d, expected %d", latency, actual, expected)
		}
	}
}

func TestInstanceWithinTheExtendedDeadlinePreventsAStride(t *testing.T) {
	for cycleTime, expected := range map[time.Duration]model.Stride{100 * ms: model.Stride1, 200 * ms: model.Stride2} {
		scheduled := InstanceSample{Slot: 100, Latency: 185 * ms, CycleTime: cycleTime}
		samples := repeatSample(InstanceSample{Latency: 900 * ms}, recentSampleCount, scheduled.Slot, model.Stride1)
		samples[3].Latency, samples[3].DeadlineExtension = 240*ms, GetDeadlineExtension(scheduled)
		if actual := ChooseStride(model.Stride1, scheduled, samples, false); actual != expected {
			t.Errorf("cycleTime=%v: stride=%v, expected %v", cycleTime, actual, expected)
		}
	}
}
