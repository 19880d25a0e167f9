package specification

import (
	"cmp"
	"slices"
	"time"

	"github.com/bits-and-blooms/bitset"

	"github.com/mistral-grid/gridpact/internal/protocol/model"
)

const (
	// maxActionDelay is the longest number of slots from a slot's start to the boundary at which it is first applied.
	maxActionDelay = 16
	// maxUnobservedActionDelay is the documented limit of the action delay, to which it can rise
	// while no slot is applied. It exceeds maxActionDelay only on links that also delay the decisions.
	maxUnobservedActionDelay = 31
	// maxMarkDelaySlots is how long after its due slot a steady slot can get its mark, if it or the next slot is acknowledged.
	maxMarkDelaySlots = 2
	// steadyAckPeriod divides the slots that are always acknowledged.
	steadyAckPeriod = 4
	// maxStride is the longest distance between two consensus instances.
	maxStride = 4
	// armedSlots is how long a due certificate lets the output change.
	armedSlots       = 4
	maxResponseSlots = 3*maxActionDelay + 6
	// FaultFreeResponseSlots is the time, 10 s, within which a cluster without any fault must follow the holds,
	// whatever becomes of its slots.
	FaultFreeResponseSlots = 40
)

// Observation is what the history shows of one slot.
type Observation struct {
	Slot model.Slot
	// Decision is the zero value unless IsDecided. A slot without an output can still pass its state on to later ones.
	Decision  model.Decision
	IsDecided bool
	// These count the boundaries from the slot's start until it was first decided, marked and applied. 0 means never.
	DecisionDelay, MarkDelay, ActionDelay int
	// ActionMarkDelay is MarkDelay for the marks that name no controller. They let the output change, but carry no census.
	ActionMarkDelay int
	// DueAt is the agreed time from which the slot may be applied, or 0 if the history does not show it.
	DueAt time.Duration
	// Advance is how long before the boundary of ActionDelay the slot was first applied.
	Advance time.Duration
	// RaisesOutput means that the slot was applied, and raised the output of every controller that applied it.
	RaisesOutput bool
	// IsFaultFree means that no fault had an effect, and that no link is slower than declared.
	// IsLossless adds that no datagram was lost or late.
	IsFaultFree, IsLossless bool
	// HasHeavyLoss adds to IsFaultFree that the links lost so many datagrams that marks can stop.
	HasHeavyLoss bool
	// MayHaveLateMark means that the coordinators of the next slots can have got the mark late, or not at all.
	MayHaveLateMark bool
	// HasFixedActionDelay means that the action delay cannot have risen since the last applied slot.
	HasFixedActionDelay bool
	// Proposals holds each controller's proposal for the slot.
	Proposals []model.Proposal
	// Absent holds the controllers that were down at any time in the slot, or that its roster or a mark counts out.
	// Acknowledged holds those of them that a mark includes nevertheless.
	Absent, Acknowledged *bitset.BitSet
	// Disarmed holds those that were not armed throughout, and Impaired those with any fault but a lasting link change.
	Disarmed, Impaired *bitset.BitSet
}

// NewObservation returns the observation of a slot in which nothing has happened yet.
func NewObservation(slot model.Slot, size uint) Observation {
	return Observation{
		Slot: slot, Proposals: make([]model.Proposal, size),
		Absent: bitset.New(size), Acknowledged: bitset.New(size), Disarmed: bitset.New(size), Impaired: bitset.New(size),
	}
}

func (o *Observation) isApplied() bool { return o.ActionDelay > 0 && o.Decision.HasOutput }

// getFirstMarkDelay returns the delay of the first mark of either kind, or 0.
func (o *Observation) getFirstMarkDelay() int {
	return cmp.Or(min(o.MarkDelay, o.ActionMarkDelay), o.MarkDelay, o.ActionMarkDelay)
}

func (o *Observation) isConfirmingSite(id int) bool {
	return o.Decision.Present && o.Proposals[id].Present && o.Proposals[id].Kilowatts >= o.Decision.Kilowatts
}

func (o *Observation) countConfirmingSites() (count int) {
	for id := range o.Proposals {
		if o.isConfirmingSite(id) {
			count++
		}
	}
	return count
}

// mayCoordinatorsLackMarks reports whether a listed controller has a fault, and most listed ones are disarmed. In a
// one-way partition, the side that receives everything marks each slot, but its certificates do not reach the other.
func (o *Observation) mayCoordinatorsLackMarks(cluster *model.Cluster) bool {
	listedCount, disarmedCount, hasFault := 0, 0, false
	for id := range uint(len(o.Proposals)) {
		if cluster.IsMember(model.NodeID(id)) && !o.Absent.Test(id) {
			listedCount, hasFault = listedCount+1, hasFault || o.Impaired.Test(id)
			if o.Disarmed.Test(id) {
				disarmedCount++
			}
		}
	}
	return hasFault && 2*disarmedCount > listedCount
}

// progress derives from marks and applied slots what the cluster is obliged and allowed to do in the present slot.
type progress struct {
	// isResponsive means that the cluster has worked for responseSlots, so that the floor must follow the holds. With the
	// action delay L, two rounds of acknowledgements take 2L+2 slots. The rest allows for a lost certificate.
	isResponsive  bool
	responseSlots int
	// The output is suspended, and must not change, once marks have stopped, until shortly after they resume.
	mayBeSuspended, isSuspended bool
	// mayFollowSuspension is mayBeSuspended before the slot's output is known.
	mayFollowSuspension bool

	// actionDelays holds those of the last maxResponseSlots slots. An unapplied slot repeats its predecessor's.
	actionDelays [maxResponseSlots]int
	// markedRun and faultFreeRun count the consecutive instances with a timely mark, and slots with IsFaultFree.
	markedRun, faultFreeRun int
	// lastTimelySlot is the newest slot with a timely mark.
	lastTimelySlot, lastInterruptedSlot, lastFaultSlot, lastEpochSlot model.Slot
	// markSlots holds, for each of the last maxResponseSlots slots, the slot by which it was marked, or 0.
	markSlots [maxResponseSlots]model.Slot
}

func extendRun(length int, isExtended bool) int {
	if isExtended {
		return length + 1
	}
	return 0
}

func (p *progress) observeProgress(seen *Observation, cluster *model.Cluster) {
	previousDelay := p.actionDelays[(seen.Slot+maxResponseSlots-1)%maxResponseSlots]
	p.actionDelays[seen.Slot%maxResponseSlots] = cmp.Or(min(seen.ActionDelay, maxActionDelay), previousDelay)
	delay := max(1, slices.Max(p.actionDelays[:]))
	p.responseSlots = 3*delay + 6

	hasMark := seen.Decision.HasOutput && seen.MarkDelay != 0
	slotsToRound := int((steadyAckPeriod - seen.Slot%steadyAckPeriod) % steadyAckPeriod)
	// A longer action delay of an earlier slot does not make this slot's mark timely.
	dueDelay := delay
	if seen.DueAt != 0 {
		dueDelay = min(delay, int(model.GetSlot(seen.DueAt-1)+1-seen.Slot))
	}
	isTimely := hasMark && seen.MarkDelay <= dueDelay+max(maxMarkDelaySlots, slotsToRound+1) && !seen.mayCoordinatorsLackMarks(cluster)
	isImplied := seen.Decision.IsImplied() && seen.Slot-p.lastTimelySlot < maxStride
	if !isImplied {
		// Only an applied slot shows the action delay, which can have risen during an outage.
		p.markedRun = extendRun(p.markedRun, isTimely && (p.markedRun > 0 || seen.isApplied()))
	}
	p.observeSuspension(seen, cluster, model.Slot(delay))
	if p.markedRun > 0 && !isImplied {
		p.lastTimelySlot = seen.Slot
	}
	p.markSlots[seen.Slot%maxResponseSlots] = 0
	if markDelay := seen.getFirstMarkDelay(); markDelay != 0 && seen.Decision.HasOutput {
		p.markSlots[seen.Slot%maxResponseSlots] = seen.Slot + model.Slot(markDelay)
	}

	p.faultFreeRun = extendRun(p.faultFreeRun, seen.IsFaultFree)
	isSuspendedByLoss := seen.HasHeavyLoss && p.mayBeSuspended
	if p.isResponsive = p.markedRun >= p.responseSlots; !p.isResponsive {
		if slotCount := max(p.responseSlots, FaultFreeResponseSlots); p.faultFreeRun >= slotCount && !isSuspendedByLoss {
			p.isResponsive, p.responseSlots, p.mayBeSuspended, p.isSuspended = true, slotCount, false, false
		}
	}
}

func (p *progress) observeSuspension(seen *Observation, cluster *model.Cluster, actionDelay model.Slot) {
	if seen.Absent.Any() || seen.Impaired.Any() {
		p.lastFaultSlot = seen.Slot
	}
	// A coordinator that has just restarted lacks the marks that the others have.
	mayHaveRestarted := int(seen.Slot-p.lastFaultSlot) <= p.responseSlots && 2*countMembers(seen.Disarmed, cluster) > cluster.CountMembers()
	// So do two of three coordinators that a one-way partition cuts off together.
	mayBeCutOff := seen.Disarmed.Intersection(seen.Impaired).DifferenceCardinality(seen.Absent) >= 2
	// So do coordinators that are still fetching a new epoch.
	mayLackEpoch := int(seen.Slot-p.lastEpochSlot) <= p.responseSlots && seen.Disarmed.DifferenceCardinality(seen.Absent) >= 2
	if mayHaveRestarted || mayBeCutOff || mayLackEpoch || p.markedRun == 0 && seen.Slot-p.lastTimelySlot > armedSlots-maxMarkDelaySlots {
		p.lastInterruptedSlot = seen.Slot
	}
	// Under heavy loss, the value of one disarmed coordinator can win a round.
	p.mayBeSuspended = int(seen.Slot-p.lastInterruptedSlot) <= p.responseSlots || seen.HasHeavyLoss && seen.Disarmed.Any()
	p.isSuspended = p.mayBeSuspended && !seen.isApplied() && !p.mayHaveRecentMark(seen, actionDelay)
}

func countMembers(ids *bitset.BitSet, cluster *model.Cluster) (count int) {
	for id := range ids.EachSet() {
		if cluster.IsMember(model.NodeID(id)) {
			count++
		}
	}
	return count
}

// mayHaveRecentMark reports whether the coordinators of seen can have had a mark that arms them.
func (p *progress) mayHaveRecentMark(seen *Observation, actionDelay model.Slot) bool {
	decisionSlot := seen.Slot + max(actionDelay+armedSlots, model.Slot(seen.DecisionDelay))
	if !seen.HasFixedActionDelay {
		actionDelay = maxActionDelay
		if seen.DecisionDelay >= armedSlots {
			actionDelay = maxUnobservedActionDelay
		}
	}
	for earlier := max(0, seen.Slot-actionDelay-armedSlots-min(actionDelay, maxStride)); earlier < seen.Slot; earlier++ {
		if marked := p.markSlots[earlier%maxResponseSlots]; marked != 0 && marked <= decisionSlot {
			return true
		}
	}
	return false
}
