package check

import (
	"slices"
	"time"

	"github.com/bits-and-blooms/bitset"

	"github.com/mistral-grid/gridpact/internal/lab/history"
	"github.com/mistral-grid/gridpact/internal/protocol/model"
)

type costState struct {
	// These are sums and maximums of the link records.
	sent                           SentTraffic
	lostDatagrams, excessDatagrams uint64
	hostDelay                      time.Duration
	// overloadedReceiver is the controller that was sent the highest multiple of its budget, overloadRatio: overloadedIngress datagrams.
	overloadRatio      float64
	overloadedIngress  uint32
	overloadedReceiver model.NodeID
	// firstLatency caches slotState.getFirstLatency.
	firstLatency time.Duration
	// missing holds the controllers that ran in the slot and have no link record of it.
	missing *bitset.BitSet

	// totals holds the first in-band total for each set of uncounted controllers.
	totals []reportedTotal
}

type reportedTotal struct {
	model.Counts
	uncounted []model.NodeID
	reporter  model.NodeID
}

func (t *reportedTotal) includes(id model.NodeID) bool { return !slices.Contains(t.uncounted, id) }

// declaredBudget is a controller's budget in the configuration that it holds. Up to changeSlot, the previous one applies if that is higher.
type declaredBudget struct {
	epoch, current, previous uint32
	changeSlot               model.Slot
}

func (b *declaredBudget) getLimit(slot model.Slot) uint32 {
	if slot <= b.changeSlot {
		return max(b.current, b.previous)
	}
	return b.current
}

// resetBudget takes the start of a process, which can hold any cluster file until it reports or applies an epoch.
func (c *Checker) resetBudget(id model.NodeID) {
	budget := &c.controllers[id].budget
	budget.epoch = 0
	for _, file := range c.epochs.files {
		budget.current = max(budget.current, uint32(file.GetLink(id).BudgetPerSlot))
	}
}

// adoptBudget takes a record which shows that its epoch is in force at the controller. That can have sent datagrams of the next slot already.
func (c *Checker) adoptBudget(record *history.Record) {
	budget, epoch := &c.controllers[record.Controller].budget, c.epochs.FindByNumber(record.Epoch)
	if epoch != nil && epoch.Number > budget.epoch {
		*budget = declaredBudget{epoch.Number, uint32(epoch.GetLink(record.Controller).BudgetPerSlot), budget.getLimit(c.presentSlot - 1), c.presentSlot + 1}
	}
}

func (c *Checker) addTraffic(record *history.Record) {
	state := c.getOrCreateSlot(record.Slot)
	if state == nil {
		return
	}
	// A controller is held to its declared budget, because it cannot know another.
	cost, traffic, budget := &state.cost, &record.Traffic, c.controllers[record.Controller].budget.getLimit(record.Slot)
	cost.missing.Clear(uint(record.Controller))
	cost.sent.AddRecord(record)
	cost.lostDatagrams += uint64(traffic.LostDatagrams)
	cost.excessDatagrams += uint64(max(traffic.IngressDatagrams, budget) - budget)
	cost.hostDelay = max(cost.hostDelay, traffic.HostDelay)
	if ratio := float64(traffic.IngressDatagrams) / float64(budget); ratio > max(1, cost.overloadRatio) {
		cost.overloadRatio, cost.overloadedIngress, cost.overloadedReceiver = ratio, traffic.IngressDatagrams, record.Controller
	}

	sender := &c.controllers[record.Controller]
	if sender.trafficSlot != record.Slot {
		sender.trafficSlot, sender.sentDatagrams = record.Slot, 0
	}
	sender.sentDatagrams += traffic.SentDatagrams
	// The budget is per slot of the sender's clock, and a clock fault lets two of those share a true slot.
	if sender.sentDatagrams > budget && record.Slot.GetStart() >= sender.clock.faultUntil {
		c.addViolation(newViolation(PromiseCost, record.Slot, listIDs(record.Controller),
			"controller %d sent %d datagrams, expected at most the budget of %d", record.Controller, sender.sentDatagrams, budget))
	}
}

func (c *Checker) addCounts(record *history.Record) {
	state := c.getOrCreateSlot(record.Slot)
	if state == nil || !NamesCountedSet(record) {
		return
	}
	cost, counts := &state.cost, &record.Counts
	if counts.Complete && len(record.Excluded) > 0 {
		c.addViolation(newViolation(PromiseCost, record.Slot, listIDs(record.Controller),
			"controller %d reported counts as complete, with %d uncounted controllers", record.Controller, len(record.Excluded)))
	}
	index := slices.IndexFunc(cost.totals, func(total reportedTotal) bool { return slices.Equal(total.uncounted, record.Excluded) })
	if index < 0 {
		cost.totals = append(cost.totals, reportedTotal{*counts, record.Excluded, record.Controller})
		return
	}
	// Incomplete counts can take their rounds from the reporter's own decision.
	if first := &cost.totals[index]; !state.hasClockFault && (counts.Datagrams != first.Datagrams || counts.Bytes != first.Bytes || counts.Calls != first.Calls ||
		counts.Complete && *counts != first.Counts) {
		c.addViolation(newViolation(PromiseCost, record.Slot, listIDs(first.reporter, record.Controller),
			"controller %d reported the counts %+v, but controller %d reported %+v for the same controllers", first.reporter, first.Counts, record.Controller, *counts))
	}
}

// addNonMembers returns the controllers that a total leaves out: those that it names, and those that were no members when it was summed.
// The members of the next slot sum it, or those of the slot after that. Only the result tells which.
func (c *Checker) addNonMembers(state *slotState, total *reportedTotal) (uncounted []model.NodeID) {
	for summingSlot := c.getLastSummingSlot(state.slot); summingSlot > state.slot; summingSlot-- {
		uncounted = slices.Clip(total.uncounted)
		for id := range c.epochs.GetEpoch(state.slot).Members.Union(c.epochs.GetEpoch(summingSlot).Members).Complement().EachSet() {
			if total.includes(model.NodeID(id)) {
				uncounted = append(uncounted, model.NodeID(id))
			}
		}
		if datagrams, _ := state.cost.sent.GetTotal(uncounted); datagrams == uint64(total.Datagrams) {
			break
		}
	}
	return uncounted
}

// checkCounts compares each in-band total with what the counted members sent and decided.
func (c *Checker) checkCounts(state *slotState) {
	// Only clocks that are ahead can count a slot that has not started.
	if state.hasClockFault || state.slot > c.presentSlot {
		return
	}
	hasExactTotal := false
	for index := range state.cost.totals {
		total := &state.cost.totals[index]
		total.uncounted = c.addNonMembers(state, total)
		// With lost records, the sums are lower bounds.
		isExact := c.header.Simulated || !state.mayLackLinkRecords(total)
		hasExactTotal = hasExactTotal || isExact
		reportedDatagrams, reportedBytes := uint64(total.Datagrams), uint64(total.Bytes)
		datagrams, bytes := state.cost.sent.GetTotal(total.uncounted)
		if reportedDatagrams < datagrams || reportedBytes < bytes || isExact && (reportedDatagrams != datagrams || reportedBytes != bytes) {
			c.addViolation(newViolation(PromiseCost, state.slot, listIDs(total.reporter),
				"controller %d reported %d datagrams and %d bytes with %d controllers uncounted, but the others' links carried %d datagrams and %d bytes",
				total.reporter, reportedDatagrams, reportedBytes, len(total.uncounted), datagrams, bytes))
		}
		if total.Rounds < state.getHighestCountedRound(total) || isExact && total.Rounds > state.rounds.maxRound {
			c.addViolation(newViolation(PromiseCost, state.slot, listIDs(total.reporter),
				"controller %d reported %d rounds, but the highest round of a decision was %d", total.reporter, total.Rounds, state.rounds.maxRound))
		}
	}
	if hasExactTotal {
		c.result.Coverage.ExactCountSlots++
	}
}

func (s *slotState) mayLackLinkRecords(total *reportedTotal) bool {
	for id := range s.cost.missing.EachSet() {
		if total.includes(model.NodeID(id)) {
			return true
		}
	}
	return slices.ContainsFunc(s.crashes, func(crashed crash) bool { return total.includes(crashed.controller) })
}

// getHighestCountedRound covers the decisions before the slot's end.
func (s *slotState) getHighestCountedRound(total *reportedTotal) (highest uint8) {
	for id, decision := range s.rounds.decisions {
		if decision.round > highest && decision.at < (s.slot+1).GetStart() && total.includes(model.NodeID(id)) {
			highest = decision.round
		}
	}
	return highest
}

// addHostStall gives a stall to each slot that it overlaps. A traffic record shows it in only one of them.
// A stall of a whole slot leaves the same backlog as a pause, and gets the same settlingTime.
func (c *Checker) addHostStall(stall *history.Record) {
	delay := stall.Traffic.HostDelay
	isPause, lastSlot := delay >= model.SlotDuration, model.GetSlot(stall.Until)
	if isPause {
		lastSlot = model.GetSlot(stall.Until + settlingTime)
	}
	firstSlot := max(model.GetSlot(stall.Until-delay), c.presentSlot-windowSlots)
	for slot := firstSlot; slot <= min(lastSlot, c.presentSlot+windowSlots); slot++ {
		state := c.getOrCreateSlot(slot)
		switch {
		case state == nil:
		case isPause:
			state.hasDisturbance = true
		default:
			state.cost.hostDelay = max(state.cost.hostDelay, delay)
		}
	}
}
