package overload

import (
	"testing"
	"time"

	"github.com/mistral-grid/gridpact/internal/protocol/model"
	"github.com/mistral-grid/gridpact/internal/testutil"
)

func TestOnlyRecurringWaitsSaturateAHost(t *testing.T) {
	for name, test := range map[string]struct {
		waits    []time.Duration
		expected bool
	}{
		"short waits":            {[]time.Duration{20 * ms, 20 * ms, 20 * ms, 20 * ms}, false},
		"one pause":              {[]time.Duration{0, 300 * ms, 50 * ms, 0}, false},
		"three slots":            {[]time.Duration{21 * ms, 21 * ms, 21 * ms}, true},
		"every fourth slot":      {[]time.Duration{0: 30 * ms, 4: 30 * ms, 8: 30 * ms, 15: 0}, true},
		"first wait has expired": {[]time.Duration{0: 30 * ms, 4: 30 * ms, 8: 30 * ms, 16: 0}, false},
	} {
		var monitor HostMonitor
		for _, wait := range test.waits {
			monitor.StartSlot()
			monitor.ObserveWait(wait)
		}
		testutil.RequireEqual(t, name, monitor.IsSaturated(), test.expected)
	}
}

func TestMinStrideOnSaturatedHost(t *testing.T) {
	for name, test := range map[string]struct {
		latency, hostDelay time.Duration
		sampleCount        int
		current, expected  model.Stride
	}{
		"late without a backlog":       {300 * ms, 30 * ms, 8, model.Stride1, model.Stride1},
		"one instance a stride late":   {400 * ms, 30 * ms, 1, model.Stride1, model.Stride1},
		"two instances a stride late":  {400 * ms, 30 * ms, 2, model.Stride1, model.Stride2},
		"late only on this host":       {400 * ms, 250 * ms, 2, model.Stride1, model.Stride1},
		"backlog at the limit":         {2000 * ms, 30 * ms, 2, model.Stride4, model.Stride4},
		"instances would overlap":      {300 * ms, 30 * ms, 8, model.Stride2, model.Stride2},
		"instances fit one slot":       {240 * ms, 30 * ms, 8, model.Stride2, model.Stride1},
		"fall from the longest stride": {240 * ms, 30 * ms, 8, model.Stride4, model.Stride2},
	} {
		samples := repeatSample(InstanceSample{Latency: test.latency}, test.sampleCount, 1000, test.current)
		actual := GetMinStrideOnSaturatedHost(test.current, InstanceSample{Latency: 100 * ms}, samples, test.hostDelay)
		testutil.RequireEqual(t, name, actual, test.expected)
	}
}
