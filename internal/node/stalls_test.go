package node

import (
	"testing"
	"time"

	"github.com/mistral-grid/gridpact/internal/testutil"
)

func TestRequestThatIsReadAfterAStallCountsFromItsStart(t *testing.T) {
	const millisecond = time.Millisecond
	var stalls stallTracker
	stalls.observeActivity(10_000*millisecond, 10_250*millisecond)
	testutil.RequireEqual(t, "delay without a stall", stalls.extendDelay(10_240*millisecond, millisecond), millisecond)
	testutil.RequireEqual(t, "delay after a stall of 2 s", stalls.extendDelay(12_240*millisecond, millisecond), 2000*millisecond)
	testutil.RequireEqual(t, "delay of a later request", stalls.extendDelay(12_260*millisecond, millisecond), millisecond)
	testutil.RequireEqual(t, "delay of a request that has waited", stalls.extendDelay(12_270*millisecond, 100*millisecond), 2030*millisecond)
}
