package overlay

import (
	"time"

	"github.com/mistral-grid/gridpact/internal/protocol/model"
	"github.com/mistral-grid/gridpact/internal/protocol/model/timeconst"
)

// toleratedOutage is the duration of a handover or a rerouting, during which a link loses every datagram.
const toleratedOutage = 100 * time.Millisecond

// getLeaseRenewalOffset returns the offset by which the occupant of the position at index has the decision that renews its lease.
//
// Loss above that of the reference link can consist of outages. No repair succeeds during one, so the offset allows for an
// outage that begins just before the arrival of a long decision, whose coordinators have waited for a lost offer.
// On a narrow link, a long decision can wait behind the polls and the repairs of the previous one.
func (b *builder) getLeaseRenewalOffset(index int) time.Duration {
	timing, position := &b.Timing, b.Positions[index]
	repairEnd := timing.getRepairEnd(position)
	path, longBytes := b.getPathAt(index), b.getLongPayloadBytes()
	extraBytes := longBytes - model.TypicalPayloadBytes
	sizeDelay := timing.GetAnnounceDelay(extraBytes) + timing.GetSpreadDelay(extraBytes)
	switch {
	case position.reliesOnCopies() && !position.IsNarrow:
		return timing.GetPullOffset(position) + sizeDelay + timing.OfferTimeout
	case !position.IsSlow && position.CanHaveOutages:
		return repairEnd + sizeDelay + timing.OfferTimeout + toleratedOutage
	case position.IsNarrow:
		return repairEnd + sizeDelay + timeconst.QueuedDatagrams*path.GetSerializationTime(longBytes)
	case position.IsEdge && position.IsSlow && position.CopyUrgency > UrgencySteady:
		// After the crash of its hub, the whole cell pulls a steady decision, which can be a hop later.
		// Some of so many sites have the widest frame, of which deriveActionTime allows for only half.
		return repairEnd + timing.Hop + path.getUncertainty(b.lastVoter)/2
	default:
		return repairEnd
	}
}
