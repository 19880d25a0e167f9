package check

import (
	"cmp"
	"time"

	"github.com/bits-and-blooms/bitset"

	"github.com/mistral-grid/gridpact/internal/lab/history"
	"github.com/mistral-grid/gridpact/internal/protocol/model"
	"github.com/mistral-grid/gridpact/internal/protocol/rules/roster"
)

const (
	// MinFaultsForRoundCap is the smallest t for which a slot is held to t+1 rounds as well as to f+2.
	MinFaultsForRoundCap = 3
	// maxHostDelay is the longest delay by a real host at which datagrams count as on time.
	maxHostDelay = 5 * time.Millisecond
	// slotsPerRound is an upper bound on the length of a round. It determines when a slot counts as undecided.
	slotsPerRound = 2
	// maxRosterAge is the age in slots beyond which a roster no longer chooses coordinators.
	maxRosterAge = 5
)

// decisionTime is one controller's first decision of a slot. at is 0 without one.
type decisionTime struct {
	at    time.Duration
	round uint8
	// lacksOutput refers to the newest decision, which differs from the first only after the loss of a disk.
	lacksOutput bool
}

type roundState struct {
	decisions []decisionTime
	// unlisted holds the controllers that the roster decided in this slot does not list.
	unlisted *bitset.BitSet
	// catchingUp holds the controllers with restartState.isCatchingUp at the slot's start.
	catchingUp *bitset.BitSet
	maxRound   uint8
	// isImplied is set if a controller has refused the slot because of a stride.
	isImplied bool
	// followsLateDatagram is set if a datagram of the previous slot was lost or
	// late. Round 1 depends on that slot's decision and reports.
	followsLateDatagram bool
	// lastUnlisted is the last list that was added to unlisted. Most controllers report the same.
	lastUnlisted roster.Set
}

func (c *Checker) addDecisionRound(record *history.Record) {
	c.controllers[record.Controller].observeDecision(record)
	state := c.getOrCreateSlot(record.Slot)
	if state == nil {
		return
	}
	rounds := &state.rounds
	for _, id := range roster.Set(record.Excluded).Subtract(rounds.lastUnlisted) {
		rounds.unlisted.Set(uint(id))
	}
	rounds.lastUnlisted = record.Excluded
	rounds.isImplied = rounds.isImplied || record.Decision.IsImplied()
	rounds.maxRound = max(rounds.maxRound, record.Decision.Round)
	decision := &rounds.decisions[record.Controller]
	if decision.at == 0 {
		decision.at, decision.round = record.At, record.Decision.Round
	}
	decision.lacksOutput = !record.Decision.HasOutput
}

// findListedAtStart runs at the slot's start. Each controller takes the
// coordinators from the newest roster that it holds, and after a stall from the
// initial one, which lists everyone.
func (c *Checker) findListedAtStart(state *slotState) {
	unlisted, lacksRoster := state.downAtStart.Clone(), c.epochs.GetEpoch(state.slot).Members.Difference(state.downAtStart)
	for slot := state.slot - 1; slot >= state.slot-maxRosterAge && lacksRoster.Any(); slot-- {
		earlier := c.findSlot(slot)
		if earlier == nil {
			break
		}
		previousCount := lacksRoster.Count()
		for id, decision := range earlier.rounds.decisions {
			if decision.at != 0 {
				lacksRoster.Clear(uint(id))
			}
		}
		if lacksRoster.Count() < previousCount {
			unlisted.InPlaceIntersection(earlier.rounds.unlisted)
		}
	}
	// A restarted controller that has no recent roster yet sends its offer to the initial roster's coordinators.
	for id := range unlisted.EachSet() {
		if c.controllers[id].isRunning && !c.hasDecided(model.NodeID(id), state.slot-1) {
			unlisted.Clear(id)
		}
	}
	if state.downAtStart.Copy(state.listedAtStart); lacksRoster.None() {
		state.listedAtStart.InPlaceDifference(unlisted)
	}
}

func (c *Checker) hasDecided(id model.NodeID, slot model.Slot) bool {
	state := c.findSlot(slot)
	return state != nil && state.rounds.decisions[id].at != 0
}

func (s *slotState) hasLateDatagram() bool {
	return s.hasDisturbance || s.cost.lostDatagrams > 0 || s.cost.hostDelay > maxHostDelay
}

func (c *Checker) getRoundBound(slot model.Slot, crashCount int) int {
	if maxFaults := c.epochs.GetDecidingEpoch(slot).MaxFaults; maxFaults >= MinFaultsForRoundCap {
		return min(crashCount+2, maxFaults+1)
	}
	return crashCount + 2
}

// checkRoundBound follows the slot until every controller that stays up has
// decided it, and returns as soon as a precondition of the promise fails.
func (c *Checker) checkRoundBound(state *slotState) {
	c.checkImpliedSlot(state)
	c.checkStrideIsNeeded(state)
	if next := c.findSlot(state.slot + 1); next != nil {
		next.rounds.followsLateDatagram = state.hasLateDatagram()
	}
	if !c.isMeasured(state.slot) || c.header.HasSlowLinks || state.rounds.followsLateDatagram {
		return
	}
	// A handover needs the old committee until a slot of the new epoch has been applied.
	firstSlot := min(state.slot-handoverSlots, cmp.Or(state.appliedAtStart, state.slot))
	participants, maxFaults := c.getMembers(firstSlot, state.slot), model.MaxControllers
	for _, epoch := range c.epochs.listEpochs(firstSlot, state.slot) {
		maxFaults = min(maxFaults, epoch.MaxFaults)
	}
	state.listedAtStart.InPlaceIntersection(participants)
	down, counted := state.downAtStart.Intersection(participants), state.listedAtStart.Clone()
	var crashes []crash
	// The traffic records of the last two slots may be outstanding.
	for slot := state.slot; slot < c.presentSlot-1; slot++ {
		elapsed := c.findSlot(slot)
		if elapsed == nil || elapsed.hasLateDatagram() {
			return
		}
		for _, crash := range elapsed.crashes {
			// A restarted controller can still count as down, and yet crash again in the middle of a send.
			if id := uint(crash.controller); participants.Test(id) && !counted.Test(id) {
				counted.Set(id)
				down.Set(id)
				crashes = append(crashes, crash)
			}
		}
		if int(down.Count()) > maxFaults || c.lacksInformedQuorum(state, down) || c.checkDecisions(state, down, crashes, slot+1) {
			return
		}
	}
}

// checkDecisions returns false if the slot is neither decided nor overdue at the start of endSlot.
func (c *Checker) checkDecisions(state *slotState, down *bitset.BitSet, crashes []crash, endSlot model.Slot) bool {
	// A member that is removed in the meantime need not decide.
	lastAt, required := time.Duration(0), c.epochs.GetEpoch(state.slot).Members.Difference(down)
	required.InPlaceIntersection(c.epochs.GetEpoch(endSlot).Members)
	for id, decision := range state.rounds.decisions {
		if required.Test(uint(id)) {
			lastAt = max(lastAt, decision.getTime())
		}
	}
	crashCount := int(state.listedAtStart.Count())
	for _, crash := range crashes {
		if crash.at-c.header.ClockTolerance <= lastAt {
			crashCount++
		}
	}
	bound, end := c.getRoundBound(state.slot, crashCount), endSlot.GetStart()
	if lastAt >= end && endSlot-state.slot < model.Slot(slotsPerRound*(bound+1)) {
		return false
	}
	c.result.Coverage.RoundBoundSlots++
	for index, decision := range state.rounds.decisions {
		switch id := model.NodeID(index); {
		case !required.Test(uint(id)):
		case decision.getTime() >= end:
			c.addViolation(newViolation(PromiseRounds, state.slot, listIDs(id),
				"controller %d had not decided at %s, with f=%d and no datagram lost or late", id, formatOffset(end, state.slot), crashCount))
			return true
		case decision.round == 0 || int(decision.round) > bound:
			c.addViolation(newViolation(PromiseRounds, state.slot, listIDs(id),
				"controller %d decided in round %d, expected 1 to %d with f=%d and no datagram lost or late", id, decision.round, bound, crashCount))
			return true
		}
	}
	return true
}

func (d decisionTime) getTime() time.Duration {
	if d.at == 0 {
		return model.Never
	}
	return d.at
}
