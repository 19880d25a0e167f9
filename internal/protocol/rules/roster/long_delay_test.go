package roster

import (
	"testing"

	"github.com/mistral-grid/gridpact/internal/protocol/model"
	"github.com/mistral-grid/gridpact/internal/testutil"
)

func TestIDHoldsEveryActionDelayAndLookback(t *testing.T) {
	drafted := Name{Anchor: 7_200_000_000, Author: 2}
	drafted.SetTransitions(Set{8, 9})
	for _, base := range []Name{drafted, NewInitial(0xfedcba98, Slowdown{440, 255}, 1, 1).AddCommitteeRoles().GetName()} {
		for parts := range model.Slot(3 << 10) {
			name := base
			name.ActionDelay, name.Lookback, name.Stride = parts%32, parts/32%32, model.Stride(parts>>10)
			id := name.GetID()
			if max(name.ActionDelay, name.Lookback) > MaxShortActionDelay {
				name.Stride = max(name.Stride, model.Stride2)
			}
			testutil.RequireEqual(t, "parsed name", ParseID(id), name)
		}
	}
}

func TestStoredIDWithALongerHashKeepsItsTiming(t *testing.T) {
	const storedID = transitionsFlag | 0xffff<<transitionsHashShift | 7_200_000_000<<10 | 3<<4 | 4
	expected := Name{Anchor: 7_200_000_000, ActionDelay: 3, Lookback: 4, HasTransitions: true, TransitionsHash: transitionsHashMask}
	testutil.RequireEqual(t, "parsed name", ParseID(storedID), expected)
}

func TestInitialRosterNeverUnderstatesADelay(t *testing.T) {
	for delay := range uint16(MaxDelay/DelayUnit) + 1 {
		if actual := NewInitial(1, Slowdown{Delay: delay}, 1, 1).Network.Delay; actual < delay || actual >= delay+coarseDelayStep {
			t.Errorf("delay=%d is stated as %d, expected less than %d more", delay, actual, coarseDelayStep)
		}
	}
}
