package overlay

import (
	"time"

	"github.com/mistral-grid/gridpact/internal/protocol/model"
	"github.com/mistral-grid/gridpact/internal/protocol/model/timeconst"
	"github.com/mistral-grid/gridpact/internal/protocol/rules/clock"
	"github.com/mistral-grid/gridpact/internal/protocol/rules/roster"
)

// Allowances for what the links do not describe.
const (
	// minBudget gives every relay a fan-out of 2, whatever its link.
	minBudget = 10
	// ampleBudget is twice the load of all roles together in the smallest cluster.
	ampleBudget = 64
)

// Path is one end of a datagram's way, as the schedule assumes it.
type Path struct {
	// SerializationDelay is the transmission time of a typical datagram, or its CPU time if that is longer: g in the LogP model.
	SerializationDelay time.Duration
	Delay, Jitter      time.Duration
	LossPercent        float64
	// Budget is the link's capacity in datagrams per slot.
	Budget int
	// IsMetered is model.Link.IsMetered.
	IsMetered bool
	// trunkDelay is the transmission time on one trunk.
	trunkDelay time.Duration
	// queueDelay is how long a datagram waits behind those of the controller's other roles.
	queueDelay time.Duration
	// handlingDelay is the CPU time from the arrival of a datagram to the first send that it causes.
	handlingDelay time.Duration
	// cpuSpacing is the part of SerializationDelay by which the processor is slower than the link.
	cpuSpacing time.Duration
}

// GetPath returns the declared link of id, made slower by slowdown.
func (t *Topology) GetPath(id model.NodeID, slowdown roster.Slowdown) Path {
	link := t.Cluster.GetLink(id)
	path := Path{
		SerializationDelay: link.GetSerializationTime(model.TypicalPayloadBytes) + time.Duration(slowdown.Serialization)*roster.SerializationUnit,
		Delay:              link.Delay + time.Duration(slowdown.Delay)*roster.DelayUnit, Jitter: link.Jitter, LossPercent: link.LossPercent, Budget: link.GetCapacity(),
		IsMetered: link.IsMetered, handlingDelay: link.GetCPUTime(model.WakeCPUTime + model.ReceiveCPUTime + model.SendCPUTime),
	}
	if rate := t.Cluster.TrunkKbitPerSecond; rate > 0 {
		path.trunkDelay = model.Link{RateKbitPerSecond: rate, OverheadBytes: link.OverheadBytes}.GetSerializationTime(model.TypicalPayloadBytes)
		// The zone's other controllers use the trunk too.
		path.SerializationDelay = max(path.SerializationDelay, 2*path.trunkDelay)
	}
	path.cpuSpacing = max(0, link.GetCPUTime(model.ReceiveCPUTime)-path.SerializationDelay)
	path.SerializationDelay += path.cpuSpacing
	// About three quarters of the controllers are leaves. If too few of them are idle, each has several roles at once.
	// The allowances of the timeouts cover a short queue.
	if len(t.nonAcceptors)*3/4 < minIdleRingSize {
		path.queueDelay = max(0, timeconst.QueuedDatagrams*path.GetSerializationTime(t.getLongPayloadBytes())-timeconst.SkewAllowance)
	}
	path.Budget = max(minBudget, model.GetCapacity(path.Budget, path.SerializationDelay))
	return path
}

// getLongPayloadBytes returns the UDP payload of a proposal, a vote or a decision while the standing requests
// keep changing, as they do in an emergency. The value then names each confirming request, and up to as many that they have displaced.
func (t *Topology) getLongPayloadBytes() int {
	const floorBytes, requestBytes = 8, 10
	return model.TypicalPayloadBytes + floorBytes + requestBytes*min(2*t.Cluster.GetConfirmationCount(), model.MaxConfirmationCount)
}

// HasTightBudget reports whether the link has no room for redundant datagrams, or for the rounds of several slots.
func (p Path) HasTightBudget() bool { return p.Budget < ampleBudget }

// HasTightRate reports whether the rate alone makes the budget tight.
func (p Path) HasTightRate() bool {
	return model.GetCapacity(ampleBudget, p.SerializationDelay) < ampleBudget
}

// GetSendLimit returns how many datagrams per slot the controller may send over link, whose path this is. More would only build a queue.
func (p Path) GetSendLimit(link model.Link) int {
	return min(link.BudgetPerSlot, max(model.MinBudgetPerSlot, p.Budget*5/4))
}

// GetScheduledLink returns the declared link of id with the rate and delay that slowdown implies.
func (t *Topology) GetScheduledLink(id model.NodeID, slowdown roster.Slowdown) model.Link {
	link := t.Cluster.GetLink(id)
	declared := link.GetSerializationTime(model.TypicalPayloadBytes)
	link.RateKbitPerSecond *= float64(declared+1) / float64(declared+1+time.Duration(slowdown.Serialization)*roster.SerializationUnit)
	link.Delay += time.Duration(slowdown.Delay) * roster.DelayUnit
	return link
}

// GetLatency returns the longest time from a send to its handling at other. Of two unequal links, only the faster has further roles.
func (p Path) GetLatency(other Path) time.Duration {
	transmissionTime := p.getLinkSpacing() + other.getLinkSpacing() + 3*p.trunkDelay
	hostDelay := max(timeconst.HandlingAllowance, p.handlingDelay, other.handlingDelay) + min(p.queueDelay, other.queueDelay)
	return max(p.Delay, other.Delay) + max(p.Jitter, other.Jitter) + transmissionTime + hostDelay
}

// GetOverhead returns the part of the time from a datagram's timestamp to its arrival that is not propagation delay.
func (p Path) GetOverhead(other Path, payloadBytes int) time.Duration {
	return p.getTransmissionTime(payloadBytes) + other.getTransmissionTime(payloadBytes) + 3*p.trunkDelay + timeconst.HandlingAllowance
}

func (p Path) getLinkSpacing() time.Duration { return p.SerializationDelay - p.cpuSpacing }

// GetHop is GetLatency for use in a timeout.
func (p Path) GetHop(other Path) time.Duration { return max(timeconst.MinHop, p.GetLatency(other)) }

// CanServe reports whether p has about the latency and the budget of client, or better ones.
func (p Path) CanServe(client Path) bool {
	return 4*p.GetLatency(Path{}) <= 5*client.GetLatency(Path{}) && 4*p.Budget >= 3*client.Budget
}

// getCost orders paths by their fitness to relay. A tight budget limits a relay as a low rate does.
func (p Path) getCost() time.Duration {
	spacing := p.SerializationDelay
	if p.HasTightBudget() {
		spacing = max(spacing, model.SlotDuration/time.Duration(p.Budget)-model.SlotDuration/ampleBudget)
	}
	return p.Delay + p.Jitter + p.handlingDelay + 8*spacing + time.Duration(p.LossPercent*float64(4*time.Millisecond)) + p.getMeteredPenalty()
}

func (p Path) getMeteredPenalty() time.Duration {
	if p.IsMetered {
		return timeconst.MeteredPenalty
	}
	return 0
}

func (p Path) getWorst(other Path) Path {
	return Path{
		max(p.SerializationDelay, other.SerializationDelay), max(p.Delay, other.Delay), max(p.Jitter, other.Jitter),
		max(p.LossPercent, other.LossPercent), min(p.Budget, other.Budget), p.IsMetered || other.IsMetered,
		max(p.trunkDelay, other.trunkDelay), max(p.queueDelay, other.queueDelay), max(p.handlingDelay, other.handlingDelay),
		max(p.SerializationDelay, other.SerializationDelay) - max(p.getLinkSpacing(), other.getLinkSpacing()),
	}
}

// GetSerializationTime is SerializationDelay for any UDP payload. It errs high for one that is larger than typical.
func (p Path) GetSerializationTime(payloadBytes int) time.Duration {
	return p.getTransmissionTime(payloadBytes) + p.cpuSpacing
}

func (p Path) getTransmissionTime(payloadBytes int) time.Duration {
	return p.getLinkSpacing() * time.Duration(payloadBytes+model.HeaderOverheadBytes) / (model.TypicalPayloadBytes + model.HeaderOverheadBytes)
}

// getBurst returns the time that count datagrams occupy the link.
func (p Path) getBurst(count int) time.Duration { return time.Duration(count) * p.SerializationDelay }

// getUncertainty bounds how far the ends of a controller's clock frame lie from the committee's time. The
// frame comes through one acceptor: two round trips, each uncertain by half its length. Probes are larger than typical datagrams.
func (p Path) getUncertainty(core Path) time.Duration {
	// A probe that has waited in a long queue is repeated, but on a busy link each one waits in some.
	core.queueDelay /= 2
	return core.GetHop(core) + p.GetHop(core) + p.SerializationDelay/2 + clock.MaxDrift
}
