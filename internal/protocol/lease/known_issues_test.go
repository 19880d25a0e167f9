package lease

import (
	"slices"
	"testing"
	"time"

	"github.com/mistral-grid/gridpact/internal/protocol/clock"
	"github.com/mistral-grid/gridpact/internal/protocol/schedule/timeconst"
	"github.com/mistral-grid/gridpact/internal/testutil"
)

// The holder has the frame of one committee, whose clocks are clockDifference behind those by which the certificate is used.
func TestKnownIssueLeaseOverlapsACertificateOfAnotherCommittee(t *testing.T) {
	d := decisionMasks{unlisted: 1 << (slotCount - 1)}
	used := d.listCertificates()[0]
	hasOverlap := func(clockDifference time.Duration) bool {
		leases := d.listLeasesWithSkew(clock.Interval{Low: -clockDifference, High: -clockDifference}, firstSlot-1, timeconst.ClockTolerance)
		return slices.ContainsFunc(leases, func(held span) bool { return held.start < used.end && held.end > used.start })
	}
	testutil.RequireEqual(t, "has overlap at 16 ms", hasOverlap(16*time.Millisecond), false)
	for _, clockDifference := range []time.Duration{17 * time.Millisecond, 38 * time.Millisecond} {
		testutil.ExpectFailure(t, "D14", "has overlap at "+clockDifference.String(), hasOverlap(clockDifference), true, false)
	}
}
