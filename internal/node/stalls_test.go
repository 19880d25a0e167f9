package node

import (
	"testing"
	"time"

	"github.com/mistral-grid/gridpact/internal/testutil"
)

func TestRequestThatIsReadAfterAStallCountsFromItsStart(t *testing.T) {
	var stalls stallTracker
	stalls.observeActivity(10 * time.Second)
	testutil.RequireEqual(t, "delay without a stall", stalls.extendDelay(10250*time.Millisecond, 0), 0)
	testutil.RequireEqual(t, "delay after a stall of 2 s", stalls.extendDelay(12250*time.Millisecond, 0), 9)
	testutil.RequireEqual(t, "delay of a later request", stalls.extendDelay(12600*time.Millisecond, 0), 0)
	testutil.RequireEqual(t, "delay of a request that has waited since", stalls.extendDelay(12750*time.Millisecond, 3), 11)
}
