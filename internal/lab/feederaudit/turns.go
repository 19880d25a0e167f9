package feederaudit

import (
	"fmt"
	"time"

	"github.com/mistral-grid/gridpact/internal/protocol/model"
)

// turns counts the entries into the window that have made a gateway open the breaker, since Auditor.cursorSince.
type turns struct {
	turnCount int
	// countedEntrySlot is the entrySlot of the last turn.
	countedEntrySlot model.Slot
	// turnAt and previousTurnAt are the starts of the last two turns.
	turnAt, previousTurnAt time.Duration
}

// recordCursor follows each applied slot. A priority has a cursor while it is the last one in the window.
// A gap ends it too, because the omitted slots can have selected feeders that no site has opened.
func (a *Auditor) recordCursor() {
	lastPriority := uint8(model.PriorityExempt)
	for _, f := range a.feeders {
		if f.isSelected {
			lastPriority = max(lastPriority, f.Priority)
		}
	}
	if lastPriority != a.cursorPriority || lastPriority == model.PriorityExempt || a.gapAt == a.sample.At {
		a.cursorPriority, a.cursorSince = lastPriority, a.sample.At
	}
}

// recordTurn also counts an entry that has ended before its command was due.
func (a *Auditor) recordTurn(f *feederState) {
	if a.cursorSince == a.sample.At {
		// A feeder that is selected at the start of the cursor is having its first turn.
		f.turns = turns{}
		if !f.isSelected {
			return
		}
	}
	hasLeftEarly := !f.isSelected && f.selectedAt == a.sample.At && a.sample.At < f.enteredAt+a.getCommandDelay()
	if f.countedEntrySlot != f.entrySlot && (f.isSelected && f.IsOpenRequested || hasLeftEarly) {
		f.turnCount, f.countedEntrySlot = f.turnCount+1, f.entrySlot
		f.turnAt, f.previousTurnAt = f.enteredAt, f.turnAt
	}
}

// checkTurns requires that no feeder has a further turn before each usable one of its priority has had as many.
func (a *Auditor) checkTurns() string {
	var most, fewest *feederState
	for _, f := range a.feeders {
		if f.Priority != a.cursorPriority {
			continue
		}
		if most == nil || f.turnCount > most.turnCount {
			most = f
		}
		isUsable := max(f.unusableAt, f.slowAt, f.overruledAt) < min(a.cursorSince, a.idleAt)-a.getCommandDelay()
		// The command of a new entry can still be due.
		isWaiting := !f.isSelected || !f.IsOpenRequested && a.sample.At > f.enteredAt+a.getCommandDelay()
		if isUsable && isWaiting && (fewest == nil || f.turnCount < fewest.turnCount) {
			fewest = f
		}
	}
	if fewest == nil || most.turnCount < fewest.turnCount+2 {
		return ""
	}
	// A feeder that a slot selects again before its deselection is applied stays open for several turns.
	if fewest.turnCount > 0 && fewest.selectedAt >= most.previousTurnAt {
		return ""
	}
	return fmt.Sprintf("a feeder has had %d turns, and another of its priority only %d; they are %v and %v",
		most.turnCount, fewest.turnCount, most, fewest)
}
