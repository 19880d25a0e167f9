package roster

import (
	"math/rand/v2"
	"slices"
	"testing"

	"github.com/mistral-grid/gridpact/internal/protocol/model"
)

// convertMask returns the set of the bits of mask.
func convertMask(mask int) (set Set) {
	for id := range model.NodeID(16) {
		if mask>>id&1 == 1 {
			set = append(set, id)
		}
	}
	return set
}

func TestSetOperationsMatchBitMasks(t *testing.T) {
	for first := range 64 {
		for second := range 64 {
			a, b := convertMask(first), convertMask(second)
			if !slices.Equal(a.Union(b), convertMask(first|second)) || !slices.Equal(a.Toggle(b), convertMask(first^second)) ||
				a.Includes(b) != (first&second == second) || !slices.Equal(NewSet(slices.Concat(b, a)), convertMask(first|second)) {
				t.Fatalf("a=%v b=%v: union=%v toggle=%v includes=%t", a, b, a.Union(b), a.Toggle(b), a.Includes(b))
			}
			if !slices.Equal(a, convertMask(first)) || !slices.Equal(b, convertMask(second)) {
				t.Fatalf("masks=%b,%b: an operation changed its operand", first, second)
			}
		}
	}
}

func TestDeltaTurnsAnyRosterIntoAnyOther(t *testing.T) {
	random := rand.New(rand.NewPCG(1, 0))
	drawRoster := func() *Roster {
		return &Roster{ID: 9, Unlisted: convertMask(random.IntN(256)), Suspect: convertMask(random.IntN(256)), Weak: convertMask(random.IntN(256))}
	}
	for range 2000 {
		base, target := drawRoster(), drawRoster()
		if actual := base.ApplyDelta(12, target.GetDelta(base)); actual.ID != 12 || !actual.HasSameSets(target) {
			t.Fatalf("base=%+v: roster=%+v, expected %+v with ID 12", base, actual, target)
		}
	}
}

func TestDraft(t *testing.T) {
	cluster := model.NewCluster(12, 2, 1)
	const neverAsked, silentEarly = 10, 11
	for name, test := range map[string]struct {
		base        Roster
		observation Observation
		expected    Roster
	}{
		"nobody is missing":               {},
		"first absence makes a suspect":   {observation: Observation{Missing: Set{1}}, expected: Roster{Suspect: Set{1}}},
		"second absence unlists":          {Roster{Suspect: Set{1}}, Observation{Missing: Set{1}}, Roster{Unlisted: Set{1}}},
		"long silence unlists at once":    {observation: Observation{Missing: Set{silentEarly}}, expected: Roster{Unlisted: Set{silentEarly}}},
		"a dead relay hides its children": {observation: Observation{Missing: Set{neverAsked}}},
		"absent stays unlisted":           {Roster{Unlisted: Set{neverAsked}}, Observation{Missing: Set{neverAsked}}, Roster{Unlisted: Set{neverAsked}}},
		"acknowledging lists again":       {base: Roster{Unlisted: Set{1}, Suspect: Set{2}}},
		"the certifier is cut off":        {observation: Observation{Missing: Set{0, 1, 2, 3, 4, silentEarly}}},
		"damping keeps out":               {Roster{Unlisted: Set{1}}, Observation{Damped: Set{1, 2}}, Roster{Unlisted: Set{1}}},
		"damping ends above t":            {base: Roster{Unlisted: Set{1, 2, 3}}, observation: Observation{Damped: Set{1, 2, 3}}},
		"weak toggles":                    {Roster{Weak: Set{1, 2}}, Observation{WeakToggles: Set{2, 3}}, Roster{Weak: Set{1, 3}}},
		"at most a third is weak":         {observation: Observation{WeakToggles: Set{0, 1, 2, 3, 4}}, expected: Roster{Weak: Set{0, 1, 2, 3}}},
	} {
		test.observation.WasAsked = func(id model.NodeID) bool { return id != neverAsked }
		test.observation.IsSilentEarly = func(id model.NodeID) bool { return id == silentEarly }
		actual := Draft(&test.base, GetID(5, 1), &cluster, test.observation)
		if hasNewID := actual.ID == GetID(5, 1); !actual.HasSameSets(&test.expected) || hasNewID == actual.HasSameSets(&test.base) {
			t.Errorf("%s: draft=%+v, expected %+v, with a new ID only for a change", name, actual, test.expected)
		}
	}
}

func TestOnlyFrequentRemovalsAreDampedAndOnlyForAWhile(t *testing.T) {
	for period, shouldDamp := range map[model.Slot]bool{2: true, flapWindowSlots/(flapCount-1) - 1: true, flapWindowSlots / (flapCount - 1): false} {
		var tracker FlapTracker
		listed, unlisted, lastSlot := &Roster{ID: 4}, &Roster{ID: 8, Unlisted: Set{3}}, period*flapCount
		for slot := period; slot <= lastSlot; slot += period {
			if flapping := tracker.Observe(slot, listed, unlisted); (len(flapping) == 1) != (shouldDamp && slot == lastSlot) {
				t.Errorf("period=%d slot=%d: flapping=%v", period, slot, flapping)
			}
		}
		if tracker.Observe(lastSlot+dampingSlots-1, unlisted, unlisted); tracker.ListDamped().Contains(3) != shouldDamp {
			t.Errorf("period=%d: damped=%v, expected damping=%t", period, tracker.ListDamped(), shouldDamp)
		}
		if tracker.Observe(lastSlot+dampingSlots, unlisted, unlisted); len(tracker.ListDamped()) > 0 {
			t.Errorf("period=%d: damped=%v after %d slots, expected none", period, tracker.ListDamped(), dampingSlots)
		}
	}
}
