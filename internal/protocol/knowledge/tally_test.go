package knowledge

import (
	"math/bits"
	"math/rand/v2"
	"slices"
	"testing"

	"github.com/mistral-grid/gridpact/internal/protocol/model"
	"github.com/mistral-grid/gridpact/internal/protocol/roster"
)

// newStatement covers the positions of [first, end) whose bit is set in mask.
// Position p counts 1<<p datagrams, so that a sum shows which positions it includes.
func newStatement(first, end int, mask uint32) *Statement {
	statement := &Statement{Counts: model.Counts{Complete: true}}
	for position := first; position < end; position++ {
		if mask>>position&1 == 0 {
			statement.Missing = append(statement.Missing, uint16(position-first))
		} else {
			statement.Counts.Datagrams += 1 << position
			statement.Counts.Calls++
		}
	}
	return statement
}

func TestTallyOfOverlappingStatementsMatchesBitMasks(t *testing.T) {
	const tallyFirst, tallyEnd = 3, 15
	completeCount, incompleteCount := 0, 0
	for seed := range uint64(3000) {
		random := rand.New(rand.NewPCG(seed, 0))
		tally, covered, lowestLevel, weak := NewTally(tallyFirst, tallyEnd), uint32(0), uint8(model.MaxDepth), roster.Set{}
		for range 1 + random.IntN(8) {
			first := tallyFirst + random.IntN(tallyEnd-tallyFirst)
			end := first + 1 + random.IntN(tallyEnd-first)
			statement := newStatement(first, end, random.Uint32()|random.Uint32()|1<<first)
			statement.Levels[5], statement.WeakToggles = uint8(random.IntN(model.MaxDepth+1)), roster.Set{model.NodeID(first)}
			if hasGained := tally.Add(first, end, statement); hasGained != (statement.Counts.Datagrams&^covered != 0) {
				t.Fatalf("seed=%d: hasGained=%t for %b after %b", seed, hasGained, statement.Counts.Datagrams, covered)
			}
			covered, lowestLevel, weak = covered|statement.Counts.Datagrams, min(lowestLevel, statement.Levels[5]), weak.Union(statement.WeakToggles)
		}
		merged, expected := tally.Merge(), newStatement(tallyFirst, tallyEnd, covered)
		if !slices.Equal(merged.Missing, expected.Missing) || merged.Levels[5] != lowestLevel || !slices.Equal(merged.WeakToggles, weak) {
			t.Fatalf("seed=%d: merged=%+v, expected missing=%v level=%d weak=%v", seed, merged, expected.Missing, lowestLevel, weak)
		}
		counts := merged.Counts
		if counts.Datagrams&^covered != 0 || bits.OnesCount32(counts.Datagrams) != int(counts.Calls) || counts.Complete != (counts.Datagrams == covered) {
			t.Fatalf("seed=%d: counts=%+v, expected each position of %b at most once, and complete only with all", seed, counts, covered)
		}
		if counts.Complete {
			completeCount++
		} else {
			incompleteCount++
		}
	}
	if completeCount == 0 || incompleteCount == 0 {
		t.Errorf("completeCount=%d incompleteCount=%d, expected both kinds", completeCount, incompleteCount)
	}
}

func TestLaterStatementOfARelayReplacesItsEarlierCounts(t *testing.T) {
	tally := NewTally(0, 4)
	for _, mask := range []uint32{0b0011, 0b1111, 0b0011} {
		tally.Add(0, 4, newStatement(0, 4, mask))
	}
	if counts := tally.Merge().Counts; counts.Datagrams != 0b1111 || !counts.Complete {
		t.Errorf("counts=%+v, expected 15 datagrams, complete", counts)
	}
}

func TestTallyKeepsIncompleteCountsFlaggedAndIgnoresForeignRanges(t *testing.T) {
	tally, restarted := NewTally(2, 4), newStatement(2, 3, 0b100)
	restarted.Counts.Complete = false
	if tally.Add(1, 3, newStatement(1, 3, 0b110)) || tally.Add(3, 5, newStatement(3, 5, 0b11000)) || !tally.Add(2, 3, restarted) {
		t.Error("expected a gain only from the range inside the tally")
	}
	isAwaited := func(position int) bool { return position != 3 }
	if merged := tally.Merge(); merged.Counts.Complete || !slices.Equal(tally.ListMissing(), []int{3}) || tally.IsMissing(isAwaited) {
		t.Errorf("merged=%+v, expected incomplete counts, and only position 3 missing", merged)
	}
}
