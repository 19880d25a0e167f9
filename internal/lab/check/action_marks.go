package check

import (
	"slices"
	"time"

	"github.com/bits-and-blooms/bitset"

	"github.com/mistral-grid/gridpact/internal/lab/history"
	"github.com/mistral-grid/gridpact/internal/protocol/model"
)

// missingCountClaim is an action mark whose count of missing members is lower than the records have shown so far.
// The decision of a real process can be recorded late, or by a clock that is ahead.
type missingCountClaim struct {
	mark history.Record
	// undecided holds the members that count toward MissingCount, and have no decision from before the mark.
	undecided *bitset.BitSet
}

// checkActionMark checks a mark of depth 1 that names no controller. Like a named mark, it requires the decision of
// every live controller. At most MissingCount members may lack the decision, and that is at most max_excluded.
func (c *Checker) checkActionMark(record *history.Record) {
	mark := *record
	mark.Depth = 1
	files := c.listMarkingFiles(&mark)
	if !slices.ContainsFunc(files, func(file *model.Cluster) bool { return int(mark.MissingCount) <= file.MaxExcluded }) {
		c.addViolation(newViolation(PromiseKnowledge, mark.Slot, listIDs(mark.Controller),
			"controller %d made an action mark with %d controllers missing, expected at most %d",
			mark.Controller, mark.MissingCount, files[0].MaxExcluded))
		return
	}
	state := c.getOrCreateSlot(mark.Slot)
	if state == nil {
		c.result.Coverage.Unverifiable++
		return
	}
	if mark.Until < state.observation.DueAt {
		c.addViolation(newViolation(PromiseKnowledge, mark.Slot, listIDs(mark.Controller),
			"controller %d made an action mark for the instant %s, but the slot is due at %s",
			mark.Controller, formatOffset(mark.Until, mark.Slot), formatOffset(state.observation.DueAt, mark.Slot)))
	}
	if state.lowestMissingCount == nil || mark.MissingCount < *state.lowestMissingCount {
		// The set of controllers that have decided only grows, so a later mark with a higher count is true too.
		state.lowestMissingCount = new(mark.MissingCount)
		c.addMissingCountClaim(&mark, state, files)
	}
	c.checkLeasesAtMark(&mark, &state.levels[0])
	if state.actionInstant == 0 || mark.Until < state.actionInstant {
		state.actionInstant = mark.Until
	}
	if seen := &state.observation; seen.ActionMarkDelay == 0 {
		seen.ActionMarkDelay = getMarkDelay(&mark)
	}
	c.result.Coverage.ActionMarks++
	c.addLevel(&mark, 1)
}

func (c *Checker) addMissingCountClaim(mark *history.Record, state *slotState, files []*model.Cluster) {
	undecided := bitset.New(c.size)
	for id := range iterateDifference(bitset.New(c.size).SetAll(), state.levels[0].allHolders) {
		isMember := !slices.ContainsFunc(files, func(file *model.Cluster) bool { return !file.IsMember(id) })
		undecided.SetTo(uint(id), isMember && !c.isInTransition(id, mark.Slot))
	}
	if undecided.Count() > uint(mark.MissingCount) {
		c.missingCountClaims = append(c.missingCountClaims, missingCountClaim{*mark, undecided})
	}
}

// addDecisionToClaims takes a KindDecided record that can precede a mark, although it has arrived after it.
func (c *Checker) addDecisionToClaims(decision *history.Record) {
	for index := range c.missingCountClaims {
		claim := &c.missingCountClaims[index]
		if decision.Slot == claim.mark.Slot && decision.At <= claim.mark.At+c.header.ClockTolerance {
			claim.undecided.Clear(uint(decision.Controller))
		}
	}
}

// expireMissingCountClaims judges the claims that were made up to limit.
func (c *Checker) expireMissingCountClaims(limit time.Duration) {
	c.missingCountClaims = slices.DeleteFunc(c.missingCountClaims, func(claim missingCountClaim) bool {
		if claim.mark.At > limit {
			return false
		}
		c.checkMissingCount(&claim)
		return true
	})
}

func (c *Checker) checkMissingCount(claim *missingCountClaim) {
	mark := &claim.mark
	var undecidedIDs []model.NodeID
	for index := range claim.undecided.EachSet() {
		id := model.NodeID(index)
		mayHoldRecords := !c.header.Simulated && c.controllers[id].faults[history.FaultPause] > 0 &&
			c.controllers[id].lastEventAt <= mark.At
		if !mayHoldRecords && !c.mayHaveLostEvent(id, mark.Slot.GetStart(), mark.At) {
			undecidedIDs = append(undecidedIDs, id)
		}
	}
	switch {
	case len(undecidedIDs) > int(mark.MissingCount):
		c.addViolation(newViolation(PromiseKnowledge, mark.Slot, listIDs(mark.Controller, undecidedIDs[0]),
			"controller %d made an action mark at %s with %d controllers missing, but %d lacked the decision, among them controller %d",
			mark.Controller, formatOffset(mark.At, mark.Slot), mark.MissingCount, len(undecidedIDs), undecidedIDs[0]))
	case claim.undecided.Count() > uint(mark.MissingCount):
		c.result.Coverage.Unverifiable++
	}
}
