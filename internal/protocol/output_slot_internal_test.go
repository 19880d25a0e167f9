package protocol

import (
	"testing"

	"github.com/mistral-grid/gridpact/internal/protocol/model"
)

func TestOutputSlotIsTheFirstThatReflectsTheCommand(t *testing.T) {
	newOutcome := func(kilowatts uint32, followsDemand bool) slotOutcome {
		return slotOutcome{model.Decision{HasOutput: true, OutputKilowatts: kilowatts}, true, followsDemand}
	}
	pending, late := slotOutcome{}, slotOutcome{isDecided: true}
	released, fetched, suspended := newOutcome(0, true), newOutcome(0, false), newOutcome(700, false)
	const first model.Slot = 100
	for name, test := range map[string]struct {
		outcomes []slotOutcome
		expected model.Slot
		isFinal  bool
	}{
		"timely":             {[]slotOutcome{newOutcome(600, true), released}, first, true},
		"late":               {[]slotOutcome{late, late, released}, first + 2, true},
		"suspended":          {[]slotOutcome{suspended, late, suspended, released}, first + 3, true},
		"still suspended":    {[]slotOutcome{suspended, suspended}, 0, false},
		"before catch-up":    {[]slotOutcome{pending, fetched, released}, first + 1, false},
		"after catch-up":     {[]slotOutcome{fetched, fetched, released}, first, true},
		"catch-up timed out": {[]slotOutcome{1: released, 1 + missingDecisionTimeoutSlots: released}, first + 1, true},
	} {
		newest := first + model.Slot(len(test.outcomes)-1)
		slot, isFinal := findOutputSlot(first, newest, func(slot model.Slot) slotOutcome { return test.outcomes[slot-first] })
		if slot != test.expected || isFinal != test.isFinal {
			t.Errorf("%s: slot=%d isFinal=%t, expected %d and %t", name, slot, isFinal, test.expected, test.isFinal)
		}
	}
}
