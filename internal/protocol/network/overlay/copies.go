package overlay

import (
	"maps"
	"math/bits"
	"slices"
	"time"

	"github.com/mistral-grid/gridpact/internal/protocol/model"
	"github.com/mistral-grid/gridpact/internal/protocol/model/timeconst"
	"github.com/mistral-grid/gridpact/internal/protocol/rules/membership"
)

const (
	// lossyPercent is the loss from which a slow leaf gets two copies instead of one.
	lossyPercent = 0.3
	// minCopyBudget is the budget that two copies in each direction need.
	minCopyBudget = 24
	maxCopies     = 2
)

// IsNarrow reports whether redundant repairs would fill the link, and so make the next slot late too.
func (p Path) IsNarrow() bool {
	return model.GetCapacity(membership.NarrowCapacity, p.SerializationDelay) < membership.NarrowCapacity
}

// getDecisionLimit returns to how many receivers a position with this path can send a decision, copies included.
func (p Path) getDecisionLimit() int { return p.Budget / 2 }

// getCopyGap returns the time between two copies, each with a short roster. A long burst gets later by more than a short one.
func (p Path) getCopyGap() time.Duration { return p.SerializationDelay * 7 / 6 }

// deriveArrivals sets each position's Hop and Arrival from the send orders, and Timing.Spread.
func (b *builder) deriveArrivals() {
	b.Timing.Spread, b.Timing.lastArrival = 0, 0
	serializations := make([]int, len(b.Positions))
	for _, index := range b.listStale() {
		position, path := b.Positions[index], b.getPathAt(index)
		position.IsNarrow, position.IsLossy, position.Capacity = path.IsNarrow(), path.LossPercent >= lossyPercent, path.Budget
		position.CanHaveOutages = path.LossPercent > model.GetReferenceLink().LossPercent
		if position.IsHead() {
			position.Hop, position.Arrival = b.Timing.Hop, b.voter.getBurst(position.Group)
		}
		for rank, receiver := range position.Receivers {
			if child := b.Positions[receiver]; child.Parent == index {
				childPath := b.getPathAt(receiver)
				serializations[receiver] = serializations[index] + rank + 2
				b.Timing.serializations = max(b.Timing.serializations, serializations[receiver])
				child.Hop, child.Arrival = path.GetHop(childPath), position.Arrival+path.getBurst(rank)+path.GetLatency(childPath)
				b.Timing.lastArrival = max(b.Timing.lastArrival, child.Arrival)
				if child.IsSlow = child.IsLeaf() && child.Hop > 2*b.Timing.Hop; !child.IsSlow {
					b.Timing.Spread = max(b.Timing.Spread, child.Arrival)
				}
			}
		}
	}
}

// Urgency is what a slot changes. It determines how many datagrams are spent on the latency of its decision.
type Urgency uint8

// Urgencies, in ascending order.
const (
	// UrgencySteady is that of a steady slot.
	UrgencySteady Urgency = iota
	// UrgencyUnchanged is that of any other slot that keeps the output.
	UrgencyUnchanged
	// UrgencyChanged is that of a slot that changes the output.
	UrgencyChanged
)

// isLossFrequent reports whether links like path lose a decision in too many slots for the 99.9th percentile to ignore.
func (b *builder) isLossFrequent(path Path) bool {
	return path.LossPercent/100*float64(len(b.paths)) > maxRepairFailure
}

// canMeetDeadline reports whether a decision without loss reaches the leaves that are not slow
// by model.DecisionDeadline. Timing.Spread has the full jitter of each hop, which is rare.
func (b *builder) canMeetDeadline() bool {
	return b.Timing.Announce+b.Timing.Spread-2*b.core.Jitter <= model.DecisionDeadline
}

// hasRoomForCopies reports whether the budgets and the trunks carry maxCopies for every controller.
// A longer queue on a trunk would look like a slower link to its whole zone.
func (b *builder) hasRoomForCopies() bool {
	return !b.core.HasTightBudget() && !b.HasNarrowTrunks()
}

// planCopies returns how many copies of the decision the position at index gets from other groups, and from which urgency on.
// Every slot has the copies that model.DecisionDeadline needs, except on a metered link. A slot that changes the output
// also has them where a repair would be later than a copy, than timeconst.DecisionGoal, and than the slowest leaf.
func (b *builder) planCopies(index int) (count int, urgency Urgency) {
	position, path, timing := b.Positions[index], b.getPathAt(index), &b.Timing
	// Under a tight budget, the copies would displace the datagrams of the senders' other roles.
	if position.IsHead() || path.Budget < model.MinBudgetPerSlot && position.IsLeaf() ||
		b.core.HasTightBudget() && !b.isRingIdle && !position.IsSlow {
		return 0, UrgencyChanged
	}
	count = maxCopies
	if path.Budget < minCopyBudget || position.IsSlow && !position.IsLossy && b.links.IsPreferred(b.occupants[index]) {
		count = 1
	}
	repairEnd := timing.getRepairEnd(position)
	// The schedule does not allow for the queues of a narrow trunk, and the copies do not cross it.
	if b.HasNarrowTrunks() {
		repairEnd += timing.Hop
	}
	savesDeadline := repairEnd > model.DecisionDeadline && (position.IsSlow || b.canMeetDeadline())
	savesTime := repairEnd > max(timeconst.DecisionGoal, timing.Announce+timing.lastArrival) && !position.IsSlow &&
		b.isLossFrequent(path) && b.hasRoomForCopies() && (b.canMeetDeadline() || b.core.getBurst(timing.serializations) <= timing.RoundTrip)
	// The whole subtree of a relay pulls after one loss. One of those attempts may fail, so it needs time for a second.
	isCriticalRelay := !position.IsLeaf() && (position.IsLossy || position.IsHub || repairEnd+2*position.Hop > model.DecisionDeadline)
	// Below a relay of relays, so many pull that an attempt often fails. While requests stand, even a steady decision is long.
	// Slow processors answer a pull late while they store the decision, so there a single attempt has no margin either.
	isRepairUnreliable := b.hasRelayChild(position) || b.core.handlingDelay > timeconst.HandlingAllowance
	lacksSecondAttempt := isRepairUnreliable && b.isLossFrequent(path) && b.canMeetDeadline() &&
		repairEnd+b.getLongSpreadDelay()+2*position.Hop > model.DecisionDeadline
	// With cells, every slot has several losses. The pull of a steady or a long decision is later than scheduled.
	lacksMargin := len(b.cells) > 0 && b.isLossFrequent(path) && b.canMeetDeadline() &&
		repairEnd+b.getLongSpreadDelay()+timing.Hop > model.DecisionDeadline
	switch {
	case (savesDeadline || lacksSecondAttempt || lacksMargin) && !path.IsMetered:
		return count, UrgencySteady
	case isCriticalRelay && savesTime:
		return count, UrgencyUnchanged
	case isCriticalRelay:
		return 1, UrgencyUnchanged
	case savesDeadline || savesTime:
		return count, UrgencyChanged
	default:
		return 0, UrgencyChanged
	}
}

func (b *builder) hasRelayChild(position *Position) bool {
	return slices.ContainsFunc(position.Children, func(child int) bool { return !b.Positions[child].IsLeaf() })
}

// hasRoomForAckCopies reports whether maxCopies further acknowledgements from each slow child of the position
// parent take at most an eighth of its budget. The limits of the fan-out leave no more than that.
func (b *builder) hasRoomForAckCopies(parent int) bool {
	path, slowCount := b.getPathAt(parent), 0
	for _, child := range b.Positions[parent].Children {
		if b.Positions[child].IsSlow {
			slowCount++
		}
	}
	return !path.HasTightBudget() && maxCopies*slowCount <= path.Budget/8
}

// applyCopyPlan stores the result of planCopies in the position at index, and returns the number of copies.
func (b *builder) applyCopyPlan(index int) (copyCount int) {
	position := b.Positions[index]
	copyCount, position.CopyUrgency = b.planCopies(index)
	position.HasCopies = copyCount > 0
	position.hasOptionalCopy = copyCount == maxCopies && b.Timing.getRepairEnd(position) <= model.DecisionDeadline
	if position.AckCopies, position.pullFloor = 0, 0; position.IsSlow {
		if position.AckCopies = copyCount; !b.hasRoomForAckCopies(position.Parent) {
			position.AckCopies = min(copyCount, 1)
		}
	}
	// The leaf's repair would miss the deadline. An earlier request would only delay the broadcast of a slot that is slightly late.
	if copyCount > 0 && position.IsLeaf() && !position.IsSlow && b.Timing.getRepairEnd(position) > model.DecisionDeadline {
		position.pullFloor = model.DecisionDeadline
	}
	return copyCount
}

// IsOptionalCopy reports whether the copy from the position sender only saves a rare repair, which would meet model.DecisionDeadline.
func (p *Position) IsOptionalCopy(sender int) bool {
	return p.hasOptionalCopy && p.lastCopySender == sender
}

// copyRequest is one copy that a position needs. groups has a bit for each group from which the position already gets the decision.
type copyRequest struct {
	receiver int
	groups   *uint64
}

// addCopies serves the slow leaves from the level of their parents, and first unless the others would then be late.
// The other copies follow the sender's children, and early leaves send them too: first one for each relay or child of a head, then the leaves' first, then all second ones.
func (b *builder) addCopies() {
	depths, groups, senders := make([]int, len(b.Positions)), make([]uint64, len(b.Positions)), make([]int, 0, len(b.Positions))
	var requests [1 + maxCopies][]copyRequest
	relaysByDepth, slowRequestsByDepth := map[int][]int{}, map[int][]copyRequest{}
	for index := range b.Positions {
		position := b.Positions[index]
		copyCount := b.applyCopyPlan(index)
		// An edge site gets its copy from its standby hub, which depends on the roster.
		if position.IsEdge {
			continue
		}
		if !position.IsHead() {
			depths[index] = depths[position.Parent] + 1
		}
		if !position.IsLeaf() && !position.IsHub {
			relaysByDepth[depths[index]] = append(relaysByDepth[depths[index]], index)
		}
		isHub := !position.IsHead() && b.IsConfiguredHub(b.occupants[index])
		if !position.IsSlow && !isHub && (!b.getPathAt(index).IsMetered || b.core.IsMetered) {
			senders = append(senders, index)
		}
		if copyCount == 0 {
			continue
		}
		groups[index] = 1 << position.Group
		request := copyRequest{index, &groups[index]}
		for rank := range copyCount {
			switch {
			case position.IsSlow:
				slowRequestsByDepth[depths[index]-1] = append(slowRequestsByDepth[depths[index]-1], request)
			case position.IsLeaf() && depths[index] > 1 || rank > 0:
				requests[1+rank] = append(requests[1+rank], request)
			default:
				requests[0] = append(requests[0], request)
			}
		}
	}
	slack := model.DecisionDeadline - b.Timing.Announce - b.Timing.Spread
	areSlowFirst := slack < 0 || slack > b.Timing.Hop
	if !areSlowFirst {
		b.assignCopies(slices.Concat(requests[:]...), senders, false)
		b.moveSlowReceiversLast(senders)
	}
	for depth := range len(relaysByDepth) {
		b.assignCopies(slowRequestsByDepth[depth], relaysByDepth[depth], areSlowFirst)
	}
	if areSlowFirst {
		b.assignCopies(slices.Concat(requests[:]...), senders, false)
	}
}

// moveSlowReceiversLast partitions the Receivers of each of the positions senders stably.
func (b *builder) moveSlowReceiversLast(senders []int) {
	isSlow := func(index int) bool { return b.Positions[index].IsSlow }
	for _, sender := range senders {
		if position := b.Positions[sender]; slices.ContainsFunc(position.Receivers, isSlow) {
			slow := slices.DeleteFunc(slices.Clone(position.Receivers), func(index int) bool { return !isSlow(index) })
			position.Receivers = append(slices.DeleteFunc(position.Receivers, isSlow), slow...)
		}
	}
}

// getCopyset returns the range of the groups that send copies to group. Without relays, a site misses the decision if its
// three heads have failed. Disjoint sets make that improbable for the whole slot, and adjacent heads are in different zones.
func (b *builder) getCopyset(group int) (first, end int) {
	const size = 1 + maxCopies
	if len(b.relays) > 0 {
		return 0, len(b.Heads)
	}
	if first = group - group%size; first+2*size <= len(b.Heads) {
		return first, first + size
	}
	return (len(b.Heads)/size - 1) * size, len(b.Heads)
}

// getReceiverLimit returns the most Receivers with which the position at index takes a further copy. Where relays can send
// that instead, a head keeps the budget for a postponement and two verdicts to each child, and for its acknowledgements.
func (b *builder) getReceiverLimit(index int, isReceiverSlow bool) int {
	position, path := b.Positions[index], b.getPathAt(index)
	if !position.IsHead() || isReceiverSlow || len(b.relays) < len(b.Heads) {
		return path.getDecisionLimit()
	}
	return min(path.getDecisionLimit(), path.Budget*13/16-3*len(position.Children))
}

// assignCopies is assignEarliestCopies, within each zone if the trunks are narrow. Only a relay or a slow leaf
// for which its zone has no sender then gets a copy across a trunk.
func (b *builder) assignCopies(requests []copyRequest, senders []int, goesFirst bool) {
	if b.HasNarrowTrunks() {
		requests = slices.DeleteFunc(b.assignZoneCopies(requests, senders, goesFirst), func(request copyRequest) bool {
			return b.Positions[request.receiver].IsLeaf() && !b.Positions[request.receiver].IsSlow
		})
	}
	b.assignEarliestCopies(requests, senders, goesFirst)
}

// assignZoneCopies is assignEarliestCopies for each zone. The heads send none, because their occupants rotate through the zones.
func (b *builder) assignZoneCopies(requests []copyRequest, senders []int, goesFirst bool) (unassigned []copyRequest) {
	requestsByZone, sendersByZone := map[int][]copyRequest{}, map[int][]int{}
	for _, request := range requests {
		zone := b.Cluster.Zones[b.occupants[request.receiver]]
		requestsByZone[zone] = append(requestsByZone[zone], request)
	}
	for _, index := range senders {
		if zone := b.Cluster.Zones[b.occupants[index]]; !b.Positions[index].IsHead() {
			sendersByZone[zone] = append(sendersByZone[zone], index)
		}
	}
	for _, zone := range slices.Sorted(maps.Keys(requestsByZone)) {
		unassigned = append(unassigned, b.assignEarliestCopies(requestsByZone[zone], sendersByZone[zone], goesFirst)...)
	}
	return unassigned
}

// assignEarliestCopies gives each request to the sender whose copy arrives first, within half of its budget. It goes before
// or after the sender's present receivers. The result holds the requests that no sender can take.
func (b *builder) assignEarliestCopies(requests []copyRequest, senders []int, goesFirst bool) (unassigned []copyRequest) {
	if len(requests) == 0 {
		return nil
	}
	queues, ranks := make([]senderQueue, len(b.Heads)), make([]int, len(b.Positions))
	isFull := func(index int) bool {
		return len(b.Positions[index].Receivers) >= b.getReceiverLimit(index, b.Positions[requests[0].receiver].IsSlow)
	}
	for _, index := range senders {
		position, path := b.Positions[index], b.getPathAt(index)
		if !goesFirst {
			ranks[index] = len(position.Receivers)
		}
		if !isFull(index) {
			queues[position.Group].addSender(position.Arrival+time.Duration(ranks[index])*path.getCopyGap()+path.GetLatency(b.core), index)
		}
	}
	for _, request := range requests {
		best := -1
		for group, end := b.getCopyset(b.Positions[request.receiver].Group); group < end; group++ {
			if queue := queues[group]; *request.groups>>group&1 == 0 && len(queue) > 0 && (best < 0 || queue[0] < queues[best][0]) {
				best = group
			}
		}
		if best >= 0 {
			index, arrival := queues[best][0].getIndex(), queues[best][0].getDuration()
			b.Positions[index].Receivers = slices.Insert(b.Positions[index].Receivers, ranks[index], request.receiver)
			ranks[index]++
			if *request.groups |= 1 << best; bits.OnesCount64(*request.groups) > maxCopies {
				b.Positions[request.receiver].lastCopySender = index
			}
			queues[best].advanceFirst(arrival+b.getPathAt(index).getCopyGap(), isFull(index))
		} else {
			unassigned = append(unassigned, request)
		}
	}
	return unassigned
}
