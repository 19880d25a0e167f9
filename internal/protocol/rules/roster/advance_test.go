package roster

import (
	"testing"
	"time"

	"github.com/mistral-grid/gridpact/internal/protocol/model"
	"github.com/mistral-grid/gridpact/internal/testutil"
)

func TestIDHoldsEveryAdvanceOrAShorterOne(t *testing.T) {
	plain := Name{Anchor: 7_200_000_000, Author: 2, ActionDelay: 2, Lookback: 3}
	withTransitions, withStride := plain, plain
	withTransitions.SetTransitions(Set{8, 9})
	withStride.Stride = model.Stride4
	initial := NewInitial(1<<32-1, Slowdown{Delay: 100}, 2, 3).AddCommitteeRoles().GetName()
	for name, step := range map[Name]time.Duration{
		plain: time.Millisecond, withTransitions: coarseAdvanceStep, withStride: time.Second, initial: time.Second,
	} {
		for ; name.Advance <= MaxAdvance; name.Advance += time.Millisecond {
			expected := name
			expected.Advance = name.Advance.Truncate(step)
			testutil.RequireEqual(t, "parsed name", ParseID(name.GetID()), expected)
		}
	}
}
