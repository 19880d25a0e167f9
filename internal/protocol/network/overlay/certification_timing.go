package overlay

import (
	"math"
	"slices"
	"time"

	"github.com/mistral-grid/gridpact/internal/protocol/model"
	"github.com/mistral-grid/gridpact/internal/protocol/model/timeconst"
	"github.com/mistral-grid/gridpact/internal/protocol/rules/roster"
)

const (
	// maxRepairAttempts bounds Timing.RepairAttempts.
	maxRepairAttempts = 4
	// maxSpareAttempts bounds what Timing.VerdictAttempts adds.
	maxSpareAttempts = 2
	// maxRepairFailure is the tolerated probability that a slot's repairs leave some controller out.
	maxRepairFailure = 1e-3
	// maxUnrepairedLossPercent is the total loss of the long links up to which a late verdict may rely on its copies alone.
	// If that loss comes in bursts, it is both the share of late verdicts and the chance that one of them misses a link.
	maxUnrepairedLossPercent = 10
)

// CertificateLifetime is for how long after its slot is due a certificate can be used.
const CertificateLifetime = 2 * model.SlotDuration

// CertificationTiming is the part of a slot's schedule that follows the decision: acknowledgements, certificate, verdict and action.
type CertificationTiming struct {
	// AckTime is how long after the announcement the certifiers have all acknowledgements, without loss. AckTimeout allows for the parents' polls.
	AckTime, AckTimeout time.Duration
	// HasDirectAnswers is set if the budgets let a controller answer its parent's poll to the certifiers too.
	HasDirectAnswers bool
	// RepairAttempts is how many round trips the schedule sets aside for each repair. VerdictAttempts adds those for which L has room.
	RepairAttempts, VerdictAttempts int
	// VerdictSpread is the time from a head's verdict until it has reached everyone, and VerdictTail the time from a
	// certifier's last send until it is repaired too.
	VerdictSpread, VerdictTail time.Duration
	// CertificateHop is the time from a certifier's send until the last head has the certificate.
	CertificateHop time.Duration
	// ActionDelay is L: the whole slots that decision, acknowledgement, verdict and its repair need on the slowest link.
	// It also leaves time to renew the leases.
	ActionDelay model.Slot
	// expiryLead is how long before a slot is due the upper bound of a wide clock interval can pass the expiry of its certificate.
	expiryLead time.Duration
}

// getQueueEnd returns when an ingress has received datagrams that arrive at the given times.
func getQueueEnd(arrivals []time.Duration, gap time.Duration) (end time.Duration) {
	slices.Sort(arrivals)
	for _, arrival := range arrivals {
		end = max(end+gap, arrival)
	}
	return end
}

// getVoteBacklog returns how long an acknowledgement waits for proposals and votes on the link of an acceptor that is slower than the quorum.
func (b *builder) getVoteBacklog(index int) time.Duration {
	position := b.Positions[index]
	if !position.IsLeaf() || !b.IsAcceptor(b.occupants[index]) {
		return 0
	}
	datagramCount := b.PreparedSetSize + len(b.Heads)
	return b.getPathAt(index).getBurst(datagramCount) - b.voter.getBurst(datagramCount) - position.Arrival
}

func (b *builder) deriveAcknowledgement() {
	derive := func(children []int, arrival time.Duration, path Path) (ackTime, ackTimeout time.Duration) {
		arrivals := make([]time.Duration, 0, len(children))
		for _, index := range children {
			child := b.Positions[index]
			// A relay sends its acknowledgement after the decisions.
			offset := child.Arrival - arrival + child.Hop
			arrivals = append(arrivals, offset+child.AckTime)
			if ackTimeout = max(ackTimeout, offset+child.AckTimeout); child.IsLeaf() && child.AckCopies == 0 {
				ackTimeout = max(ackTimeout, offset+2*child.Hop)
			}
		}
		ackTime = getQueueEnd(arrivals, path.SerializationDelay*9/8)
		return ackTime, max(ackTime, ackTimeout)
	}
	for _, index := range slices.Backward(b.listStale()) {
		position, path := b.Positions[index], b.getPathAt(index)
		position.AckTime, position.AckTimeout = derive(position.Children, position.Arrival, path)
		position.AckTime = max(position.AckTime, path.getBurst(len(position.Receivers)), b.getVoteBacklog(index))
		position.AckTimeout = max(position.AckTimeout, position.AckTime)
	}
	b.Timing.AckTime, b.Timing.AckTimeout = derive(b.Heads, 0, b.core)
	b.Timing.HasDirectAnswers = b.hasRoomForDirectAnswers()
}

func (b *builder) deriveActionDelay() {
	timing := &b.Timing
	// A controller needs a repair if its path loses a datagram. An attempt fails if both peers lack the item or a datagram is lost.
	loss := b.core.LossPercent / 100
	failure, attemptFailure := 3*loss*float64(len(b.paths)), math.Pow(min(1, 5*loss), 2)
	for timing.RepairAttempts = 1; failure*attemptFailure > maxRepairFailure && timing.RepairAttempts < maxRepairAttempts; timing.RepairAttempts++ {
		failure *= attemptFailure
	}
	timing.VerdictAttempts = timing.RepairAttempts
	var leaseTime, minTail, longRoundTrip time.Duration
	var longLinkLossPercent float64
	for _, index := range b.listStale() {
		position, uncertainty := b.Positions[index], b.getPathAt(index).getUncertainty(b.lastVoter)
		// A verdict is larger than a decision.
		arrival := position.Arrival*9/8 + b.getPathAt(index).SerializationDelay/2
		repairEnd := arrival + getRepairTime(timing.VerdictAttempts, position)
		// On a long link, requests that leave before the verdict exists bring copies one hop after the peers have it.
		copyEnd := max(arrival, timing.Spread*9/8+position.Hop+getHopMargin(position)+timeconst.HostAllowance)
		switch {
		case position.reliesOnCopies():
			repairEnd, minTail = copyEnd, max(minTail, copyEnd)
		case position.AckCopies > 0:
			minTail = max(minTail, copyEnd)
			longRoundTrip, longLinkLossPercent = max(longRoundTrip, 2*position.Hop), longLinkLossPercent+b.getPathAt(index).LossPercent
		default:
			minTail = max(minTail, repairEnd)
		}
		timing.VerdictSpread, timing.VerdictTail = max(timing.VerdictSpread, arrival), max(timing.VerdictTail, repairEnd)
		timing.Uncertainty = max(timing.Uncertainty, uncertainty)
		timing.probeAllowance = max(timing.probeAllowance, getProbeAllowance(b.getPathAt(index), b.lastVoter))
		timing.SlowestHop = max(timing.SlowestHop, position.Hop)
		leaseTime = max(leaseTime, b.getLeaseRenewalOffset(index)+uncertainty)
	}
	// The far end of a wide frame passes a certificate's expiry before the slot is due, so the certificate must be usable earlier.
	expiryLead := max(0, timing.Uncertainty-CertificateLifetime)
	timing.Uncertainty, timing.VerdictTail, minTail = timing.Uncertainty+expiryLead, timing.VerdictTail+expiryLead, minTail+expiryLead
	timing.expiryLead = expiryLead
	timing.CertificateHop = timing.Hop + b.core.getBurst(len(b.Heads)-1)*9/8 + timeconst.SkewAllowance
	maxOverlap := max(0, timing.VerdictTail-minTail)
	actionTail := timing.VerdictTail
	// A verdict has no fixed phase within the slot, so it waits for half of another broadcast on average.
	waitTime := timing.getHostJitter() + timing.getQueueAllowance()/2
	timing.VerdictTail += timing.CertificateHop + waitTime
	// The certifiers poll the relays whose acknowledgements are lost, or whose head is dead.
	polls := time.Duration(2*timing.RepairAttempts) * timing.RoundTrip
	verdictTime := timing.getVerdictTime(timing.AckTimeout + polls)
	// L can do without those polls, as long as the next slot's verdict has time for a timeout certificate.
	directTime := min(verdictTime, b.getDirectVerdictTime())
	timeoutTime := min(verdictTime, b.getLastTimeout()+timing.VerdictTail-model.SlotDuration)
	// Where a decision takes over a slot, a failed collector stays listed for several rounds after its timeout, and those need the polls.
	if timing.Announce+timing.Spread > model.SlotDuration {
		timeoutTime = verdictTime
	}
	leaseTime += timing.GetLeaseMargin()
	timing.ActionDelay = min(countSlots(max(max(directTime, timeoutTime)-maxOverlap, leaseTime)), roster.MaxActionDelay)
	// Where direct answers repair a loss, the few controllers that it affects need not delay an action certificate.
	ackEnd := verdictTime - timing.VerdictTail
	if b.getDirectVerdictTime() != model.Never {
		ackEnd = timing.Announce + timing.getQueueAllowance() + timing.AckTime
	}
	b.deriveActionTime(ackEnd, timing.VerdictSpread+expiryLead+waitTime, actionTail+waitTime, leaseTime)
	// The repair overlaps the broadcast only as far as that saves a slot, or leaves time to poll a long link: one burst of loss takes all copies of its acknowledgement.
	if longLinkLossPercent <= maxUnrepairedLossPercent {
		verdictTime += longRoundTrip
	}
	timing.VerdictTail -= min(maxOverlap, max(0, verdictTime-timing.ActionDelay.GetStart()))
	// Half of the time that is left goes to the certifiers, and half to the repair.
	spareAttempts := max(0, min(maxSpareAttempts, (timing.ActionDelay.GetStart()-verdictTime)/(4*timing.SlowestHop)))
	timing.VerdictAttempts += int(spareAttempts)
	timing.VerdictTail += spareAttempts * 2 * timing.SlowestHop
}

// GetPullOffset returns the offset at which the occupant of position asks its peers for the decision.
func (t *Timing) GetPullOffset(position *Position) time.Duration {
	return max(t.Announce+max(position.Arrival, t.Spread)+t.getHostJitter()+t.getQueueAllowance(), position.pullFloor)
}

// getRepairEnd returns the offset by which the first pull of position is answered.
func (t *Timing) getRepairEnd(position *Position) time.Duration {
	return t.GetPullOffset(position) + 2*position.Hop
}

// getHostJitter returns what timeconst.MinHop adds to the two hops of a broadcast. On very fast links, a clock offset would otherwise make every controller pull.
func (t *Timing) getHostJitter() time.Duration { return 2 * (t.Hop - t.Core.GetLatency(t.Core)) }

// getQueueAllowance returns how long a broadcast can wait behind one other on links that are too slow for
// model.DecisionDeadline. There the phases of several slots overlap, and an early repair gains nothing.
func (t *Timing) getQueueAllowance() time.Duration {
	if t.Announce+t.Spread <= model.DecisionDeadline {
		return 0
	}
	return t.Core.getBurst(t.serializations)
}

// GetVerdictRepair returns how long before a slot is due the occupant of position asks its peers for the verdict.
func (t *Timing) GetVerdictRepair(position *Position) time.Duration {
	return getRepairTime(t.VerdictAttempts, position) + t.expiryLead
}

// reliesOnCopies reports whether the schedule reserves no repair for the occupant of p. Its round trip would cost every
// controller more than a slot, and without outages its link practically never loses all copies. See journal/one-slow-site.md.
func (p *Position) reliesOnCopies() bool {
	return p.AckCopies == maxCopies && !p.CanHaveOutages && 2*p.Hop > model.SlotDuration
}

// getHopMargin returns how much later than its Hop a copy can reach the occupant of position.
func getHopMargin(position *Position) time.Duration {
	if position.reliesOnCopies() {
		return timeconst.MaxJitterMargin
	}
	return position.Hop / 4
}

// getRepairTime returns the duration of attemptCount attempts of a repair by the occupant of position.
func getRepairTime(attemptCount int, position *Position) time.Duration {
	return time.Duration(attemptCount)*2*position.Hop + position.Hop/4 + timeconst.HostAllowance
}

// GetVerdictOverdueTime returns a hop after the last arrival of a slot's first verdict at position, if none is lost.
// Where some links are far slower than the others, a relay that repairs its verdict then still reaches them in time.
func (t *Timing) GetVerdictOverdueTime(dueAt time.Duration, position *Position) time.Duration {
	issuedAt := t.GetVerdictEnd(dueAt) + t.CertificateHop
	return issuedAt + max(position.Arrival, t.Spread)*9/8 + t.getHostJitter() + t.getQueueAllowance() + position.Hop
}

// GetVerdictEnd returns the last time at which a certifier can contribute to the verdict of a slot that is due at dueAt.
func (t *Timing) GetVerdictEnd(dueAt time.Duration) time.Duration {
	return dueAt - t.VerdictTail
}

// GetSecondVerdictEnd is GetVerdictEnd for a second verdict, whose copy replaces one attempt of the repair.
func (t *Timing) GetSecondVerdictEnd(dueAt time.Duration) time.Duration {
	return t.GetVerdictEnd(dueAt) + max(0, t.RoundTrip-t.getQueueAllowance()) + timeconst.HostAllowance
}
