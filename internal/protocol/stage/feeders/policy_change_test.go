package feeders_test

import (
	"testing"
	"time"

	"github.com/mistral-grid/gridpact/internal/protocol/model"
	"github.com/mistral-grid/gridpact/internal/testutil"
)

// N1046: an epoch with the same table has the same Fleet. The breaker stays closed for 3 s after its command.
func TestNewBreakerTimeoutAppliesWithoutANewTable(t *testing.T) {
	for timeout, expectedKilowatts := range map[time.Duration]int64{time.Second: 0, 6 * time.Second: 8000} {
		f := newFixture(feederSite)
		next := *f.Decisions.Topology
		next.Cluster.Policy.BreakerTimeout, f.Decisions.Topology = timeout, &next
		f.AdoptTopology()
		f.runSlots(3, 0)
		f.runSlots(1, 1)
		testutil.RequireNoError(t, f.RecordReading(f.Instant.Monotonic, 0, model.FeederReading{Breaker: model.BreakerClosed}))
		f.runSlots(12, 1)
		testutil.RequireEqual(t, "pending kW with timeout="+timeout.String(), f.getLastReport().PendingKilowatts, expectedKilowatts)
	}
}
