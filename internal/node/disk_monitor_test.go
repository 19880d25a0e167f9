package node

import (
	"testing"
	"testing/synctest"
	"time"

	"github.com/mistral-grid/gridpact/internal/testutil"
)

func TestDiskIsUnresponsiveDuringOperationsAndAfterSlowOnes(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		var monitor diskMonitor
		for _, duration := range []time.Duration{slowOperationThreshold - 1, slowOperationThreshold} {
			testutil.RequireEqual(t, "responsive before the operation", monitor.isResponsive(), true)
			testutil.RequireNoError(t, monitor.observeOperation(func() error {
				testutil.RequireEqual(t, "responsive during the operation", monitor.isResponsive(), false)
				time.Sleep(duration)
				return nil
			}))
		}
		time.Sleep(slowDiskHoldTime - time.Nanosecond)
		testutil.RequireEqual(t, "responsive within the hold time", monitor.isResponsive(), false)
		time.Sleep(time.Nanosecond)
		testutil.RequireEqual(t, "responsive after the hold time", monitor.isResponsive(), true)
	})
}
