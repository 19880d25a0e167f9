package node

import (
	"testing"
	"time"

	"github.com/mistral-grid/gridpact/internal/testutil"
)

func TestOnlyABusyProcessHasASecondP(t *testing.T) {
	var now, cpuTime time.Duration
	procCount := 1
	limiter := &ParallelismLimiter{
		readCPUTime: func() time.Duration { return cpuTime }, busyProcCount: 2,
		setMaxProcs: func(count int) int { procCount = count; return 0 },
	}
	for _, step := range []struct {
		name             string
		elapsed, cpuTime time.Duration
		expectedCount    int
	}{
		{"start", time.Second, time.Second, 1},
		{"idle", time.Second, 10 * time.Millisecond, 1},
		{"busy", time.Second, 200 * time.Millisecond, 2},
		{"within busyHoldTime", time.Second, 0, 2},
		{"after busyHoldTime", busyHoldTime, 0, 1},
	} {
		now, cpuTime = now+step.elapsed, cpuTime+step.cpuTime
		if limiter.updateLimit(now); procCount != step.expectedCount {
			t.Errorf("%s: GOMAXPROCS=%d, expected %d", step.name, procCount, step.expectedCount)
		}
	}
	removeThread := limiter.addBackgroundThread()
	limiter.updateLimit(now + time.Second)
	testutil.RequireEqual(t, "GOMAXPROCS during a computation", procCount, 2)
	removeThread()
	testutil.RequireEqual(t, "GOMAXPROCS after it", procCount, 1)
}
