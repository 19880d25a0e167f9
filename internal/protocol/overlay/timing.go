package overlay

import (
	"time"

	"github.com/mistral-grid/gridpact/internal/protocol/clock"
	"github.com/mistral-grid/gridpact/internal/protocol/model"
)

// Allowances for what the link does not describe.
const (
	// TypicalPayloadBytes is the UDP payload of the datagrams on the critical path.
	TypicalPayloadBytes = 27
	// handlingAllowance is the time from a datagram's arrival to the first send that it causes.
	handlingAllowance = time.Millisecond
	// minHop keeps the timeouts of a very fast link above the hosts' own jitter.
	minHop = 6 * time.Millisecond
	// hostAllowance covers timer lateness and clock skew at a scheduled instant, and one fsync.
	hostAllowance = 2 * time.Millisecond
	// offerSkewAllowance, with handlingAllowance, is the clock skew at which offers still meet the coordinators' deadline.
	offerSkewAllowance = 3 * time.Millisecond
	// skewAllowance is the clock skew that never fences a controller on the configured link.
	skewAllowance = 12 * time.Millisecond
)

// Timing holds the schedule of a slot. Offsets count from the slot start. Every
// value derives from the configured link and the cluster size.
type Timing struct {
	// Gap is the serialization time of a typical datagram: g in the LogP model.
	Gap time.Duration
	// Hop is the longest time from a send on an idle link to its handling.
	Hop, RoundTrip time.Duration
	// Collect is the offset at which round 1's coordinators propose at the latest.
	Collect time.Duration
	// Reoffer is the time from the start of a later round until its offers have arrived.
	Reoffer time.Duration
	// Gather is the time from the start of a round until every report has arrived.
	Gather time.Duration
	// Announce is the offset by which round 2's coordinators decide, without faults.
	Announce time.Duration
	// Spread is the time that a message takes down the whole tree.
	Spread time.Duration
	// Pull is the offset at which a controller without the decision asks its peers.
	Pull time.Duration
	// CopiesDecision makes each controller send the decision to two others unasked, which repairs a
	// loss in one hop. It is set where the spread meets the deadline but a pull does not, or by Cluster.CopyDecisions.
	CopiesDecision bool
	// Round is the length of a round's window.
	Round time.Duration
	// WaveEnd is the offset at which the certifiers stop waiting for acknowledgements.
	WaveEnd time.Duration
	// Repair is the time before a slot boundary that is set aside for repairing a certificate.
	Repair time.Duration
	// CertificatePull is the offset at which a controller without a certificate asks its peers.
	CertificatePull time.Duration
	// Lease is the offset at which the lease from a slot's decision ends.
	Lease time.Duration
	// ClockError bounds the distance of a verified clock from a majority of the committee.
	ClockError time.Duration
	// LeaseChain is how many preceding decisions must also list a lease holder.
	// A certificate expires LeaseChain+1 slots after the start of its anchor.
	LeaseChain model.Slot
	// CertificateLag is how many slots after its anchor a typical certificate arrives.
	CertificateLag model.Slot
	// HorizonLead is how far beyond a vote's slot the acceptor stores its horizon.
	HorizonLead model.Slot
	// ActiveSlots is the age at which rounds stop, and closing takes over.
	ActiveSlots model.Slot
}

func countSlots(duration time.Duration) model.Slot {
	return model.GetSlot(duration + model.SlotDuration - 1)
}

// deriveTiming completes t.Timing from Gap, Hop and the tree.
func (t *Topology) deriveTiming() {
	timing, root := &t.Timing, &t.Tree.Root
	getBurst := func(count int) time.Duration { return timing.Hop + time.Duration(count)*timing.Gap }

	timing.RoundTrip = 2 * timing.Hop
	// A top-level relay addresses the coordinators one after another.
	timing.Collect = root.OfferDeadline + offerSkewAllowance + time.Duration(t.Cluster.FirstRoundCoordinators-1)*timing.Gap
	timing.Reoffer = getBurst(len(root.Children)) + hostAllowance
	// Votes leave while the proposals are still being sent, so the two bursts overlap.
	timing.Announce = timing.Collect + getBurst(t.Quorums.Majority+t.Quorums.GetSlack()) + hostAllowance + timing.Hop
	for index := range t.Tree.Positions {
		timing.Spread = max(timing.Spread, t.Tree.Positions[index].Arrival)
	}
	timing.Pull = timing.Announce + timing.Spread + hostAllowance
	// The sum of worst cases is seldom reached. The pull gives up that slack, if the repair then meets the deadline.
	typicalSpreadEnd := timing.Pull - hostAllowance - t.getSlack(root.Height)
	if latest := model.DecisionDeadline - timing.RoundTrip; timing.Pull > latest && latest >= typicalSpreadEnd {
		timing.Pull = latest
	}
	isPullTooLate := timing.Pull+timing.RoundTrip > model.DecisionDeadline
	timing.CopiesDecision = t.Cluster.CopyDecisions || isPullTooLate && typicalSpreadEnd <= model.DecisionDeadline

	committeeBurst := getBurst(t.ProposeFanOut)
	timing.Gather = getBurst(t.Quorums.CommitteeSize) + hostAllowance
	timing.Round = (max(timing.Collect, timing.Gather) + committeeBurst + hostAllowance) * 7 / 5
	timing.Round = max(timing.Round, model.DecisionDeadline-timing.Spread-timing.Hop)

	timing.Repair = timing.RoundTrip + timing.Hop + hostAllowance
	timing.WaveEnd = max(timing.Announce+root.AckTimeout+2*timing.RoundTrip, model.SlotDuration-timing.Repair-timing.Spread)
	// If certificates arrive just at that time, the pull gives up its spare hop rather than ask for all of them.
	timing.CertificatePull = model.SlotDuration - timing.Repair%model.SlotDuration
	if timing.WaveEnd+timing.Spread > timing.CertificatePull && timing.Repair < model.SlotDuration {
		timing.CertificatePull = min(timing.WaveEnd+timing.Spread, timing.CertificatePull+timing.Hop)
	}
	timing.Lease = model.SlotDuration + max(model.DecisionDeadline, timing.Pull+2*timing.RoundTrip)
	// A clock is verified through at most one acceptor: two round trips, each uncertain by half its length.
	timing.ClockError = timing.RoundTrip + clock.MaxDrift + skewAllowance

	timing.CertificateLag = timing.GetActSlot(timing.Announce+root.AckTimeout*3/4) - 1
	// A certificate from the end of its wave must still be usable when it has matured, and when it has been repaired.
	lastUse := max(timing.GetActSlot(timing.WaveEnd).GetStart(), timing.Lease-model.SlotDuration+2*timing.ClockError+timing.Repair)
	timing.LeaseChain = max(1, countSlots(lastUse+2*timing.ClockError)-1)
	timing.HorizonLead = countSlots(timing.Pull+timing.Round) + 1
	timing.ActiveSlots = min(48, countSlots(time.Duration(t.Cluster.MaxFaults/2+6)*timing.Round)+2)
}

// getSlack returns how much earlier than scheduled a message typically arrives, hopCount hops after the announcement.
func (t *Topology) getSlack(hopCount int) time.Duration {
	// The proposal and the vote are two more hops. The slowest of many paths uses most of the jitter.
	perHop := handlingAllowance + t.Cluster.Link.Jitter/5
	return hostAllowance + time.Duration(t.Quorums.GetSlack())*t.Timing.Gap + time.Duration(2+hopCount)*perHop
}

// GetRoundStart returns the time at which round starts in slot.
func (t *Timing) GetRoundStart(slot model.Slot, round int) time.Duration {
	return slot.GetStart() + time.Duration(round-1)*t.Round
}

// GetRound returns the round of slot whose window contains unixTime.
func (t *Timing) GetRound(slot model.Slot, unixTime time.Duration) int {
	return max(1, int((unixTime-slot.GetStart())/t.Round)+1)
}

// GetActSlot returns the slot at whose start a certificate issued at issuedAt
// changes the outputs: the first before which it can be both spread and repaired.
func (t *Timing) GetActSlot(issuedAt time.Duration) model.Slot {
	return model.GetSlot(issuedAt+t.Spread+t.Repair-t.Hop) + 1
}
