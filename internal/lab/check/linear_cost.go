package check

import (
	"cmp"
	"slices"
	"time"

	"github.com/mistral-grid/gridpact/internal/protocol/model"
)

const (
	// Beyond maxFaultFreeLossPercent and maxFaultFreeHostDelay, repair dominates the cost.
	maxFaultFreeLossPercent = 2
	maxFaultFreeHostDelay   = 25 * time.Millisecond
	// minMeanSlots is the fewest fault-free slots whose mean one repair cannot dominate.
	minMeanSlots         = 20
	coordinatorsPerRound = 3
	// settledSlotCount covers a decision, its acknowledgements and its verdict on slow links.
	settledSlotCount = 3
	// maxBacklogSlots is how far ahead the checker looks for a slot on schedule.
	maxBacklogSlots = 40
)

// costLimit allows datagrams per controller, and per pair of a coordinator and an acceptor.
type costLimit struct{ perController, perPair int }

var (
	meanCostLimit = costLimit{perController: 7, perPair: 4}
	// timelySlotCostLimit holds if no datagram of the slot or the previous one was lost or late, so that only a
	// certificate that is issued after its deadline is pulled.
	timelySlotCostLimit = costLimit{perController: 12, perPair: 8}
	// slotCostLimit adds a repair by every controller, and two repeated rounds.
	slotCostLimit = costLimit{perController: 20, perPair: 8}
)

func (l costLimit) getDatagrams(cluster *model.Cluster) uint64 {
	// The smallest committee with slack has 2t+3 acceptors.
	pairCount := coordinatorsPerRound * (2*cluster.MaxFaults + 3)
	// Each top-level relay exchanges 8 datagrams with the roots, within one link budget in all.
	largestBudget := cluster.GetLink(0).BudgetPerSlot
	for _, link := range cluster.Links {
		largestBudget = max(largestBudget, link.BudgetPerSlot)
	}
	topLevelCost := min(8*cluster.CountMembers(), largestBudget)
	return uint64(l.perController*cluster.CountMembers() + l.perPair*pairCount + topLevelCost)
}

// getCostLimit returns the highest limit of the epochs whose committees can send in slot. A new one reads its acceptors before its first slot.
func (c *Checker) getCostLimit(limit costLimit, slot model.Slot) (datagrams uint64) {
	for _, epoch := range c.epochs.listEpochs(slot-handoverSlots, slot+handoverSlots) {
		datagrams = max(datagrams, limit.getDatagrams(epoch.Cluster))
	}
	return datagrams
}

// hasStartingController reports whether a controller that a later epoch adds has sent in the slot. It asks the acceptors, like one that restarts.
func (c *Checker) hasStartingController(state *slotState) bool {
	for _, sender := range state.cost.sent.senders[c.epochs.GetEpoch(state.slot).GetSize():] {
		if sender.datagrams > 0 {
			return true
		}
	}
	return false
}

// getFirstLatency returns the time from the slot's start to its first decision, or model.Never.
func (s *slotState) getFirstLatency() time.Duration {
	if s.cost.firstLatency == 0 {
		first := slices.MinFunc(s.rounds.decisions, func(a, b decisionTime) int { return cmp.Compare(a.getTime(), b.getTime()) })
		if first.at == 0 {
			return model.Never
		}
		s.cost.firstLatency = first.at - s.slot.GetStart()
	}
	return s.cost.firstLatency
}

// isBehindSchedule reports whether one of the next slots was decided over half a slot sooner after its start.
func (c *Checker) isBehindSchedule(state *slotState) bool {
	for slot := state.slot + 1; slot <= state.slot+maxBacklogSlots; slot++ {
		if later := c.findSlot(slot); later != nil && later.getFirstLatency() < state.getFirstLatency()-model.SlotDuration/2 {
			return true
		}
	}
	return false
}

// checkSlotCost follows the backlog of a start, a fault or a loss. That lasts until settledSlotCount slots in a row are on schedule.
func (c *Checker) checkSlotCost(state *slotState) {
	if c.onScheduleSlots++; c.isBehindSchedule(state) {
		c.onScheduleSlots = 0
	}
	hasBacklog := c.mayHaveBacklog && c.onScheduleSlots < settledSlotCount
	isTimely := c.checkFaultFreeCost(state, hasBacklog)
	c.mayHaveBacklog = hasBacklog || !isTimely
}

// countLinkLosses omits the drops by the budget, which the product causes.
func (c *costState) countLinkLosses() uint64 {
	return c.lostDatagrams - min(c.lostDatagrams, c.excessDatagrams)
}

// checkFaultFreeCost holds a slot without faults to the linear worst case, and,
// if nothing was lost or late, each ingress to the budget. It reports whether that was so.
// Catching up is not paced, so hasBacklog doubles the limit of an ingress.
func (c *Checker) checkFaultFreeCost(state *slotState, hasBacklog bool) (isTimely bool) {
	cost, cluster := &state.cost, c.epochs.GetEpoch(state.slot)
	lostCount := cost.countLinkLosses()
	if !c.isMeasured(state.slot) || cost.sent.Datagrams == 0 || c.header.HasSlowLinks || 100*lostCount > maxFaultFreeLossPercent*cost.sent.Datagrams ||
		cost.hostDelay > maxFaultFreeHostDelay || state.hasDisturbance || c.hasDownParticipant(state) || len(state.crashes) > 0 || c.hasStartingController(state) {
		return false
	}
	c.result.Coverage.LinearCostSlots++
	c.faultFreeDatagrams += cost.sent.Datagrams
	c.meanCostAllowance += c.getCostLimit(meanCostLimit, state.slot)
	isTimely = lostCount == 0 && cost.hostDelay <= maxHostDelay && !state.rounds.followsLateDatagram
	limit, slotCount := c.getCostLimit(slotCostLimit, state.slot), 1
	if hasBacklog {
		slotCount = 2
	}
	if isTimely {
		limit = c.getCostLimit(timelySlotCostLimit, state.slot)
	}
	if cost.sent.Datagrams > limit {
		c.addViolation(newViolation(PromiseCost, state.slot, listIDs(),
			"%d controllers sent %d datagrams without any fault, expected at most %d", cluster.CountMembers(), cost.sent.Datagrams, limit))
	}
	if budget := cluster.GetLink(cost.overloadedReceiver).BudgetPerSlot; int(cost.overloadedIngress) > slotCount*budget && isTimely {
		c.addViolation(newViolation(PromiseCost, state.slot, listIDs(cost.overloadedReceiver),
			"controller %d was sent %d datagrams without any fault, loss or delay, expected at most the budget of %d",
			cost.overloadedReceiver, cost.overloadedIngress, budget))
	}
	return isTimely
}

func (c *Checker) checkMeanCost() {
	if slotCount := uint64(c.result.Coverage.LinearCostSlots); slotCount >= minMeanSlots && c.faultFreeDatagrams > c.meanCostAllowance {
		c.addViolation(newViolation(PromiseCost, c.firstSlot, listIDs(),
			"the %d slots without any fault took a mean of %.1f datagrams, expected at most %d", slotCount, float64(c.faultFreeDatagrams)/float64(slotCount), c.meanCostAllowance/slotCount))
	}
}
