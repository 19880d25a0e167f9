package knowledge

import (
	"math/bits"
	"math/rand/v2"
	"slices"
	"testing"

	"github.com/mistral-grid/gridpact/internal/protocol/model"
	"github.com/mistral-grid/gridpact/internal/protocol/rules/roster"
)

// newStatement covers the positions of [first, end) whose bit is set in mask.
// Position p counts 1<<p datagrams, so that a sum shows which positions it includes.
func newStatement(first, end int, mask uint32) *Statement {
	statement := &Statement{}
	for position := first; position < end; position++ {
		if mask>>position&1 == 0 {
			statement.Missing = append(statement.Missing, uint16(position-first))
		} else {
			statement.Counts.Datagrams += 1 << position
			statement.Counts.Calls++
			statement.Votes.Delay.Slower.Count++
		}
	}
	return statement
}

// getMask returns the positions at offsets from first.
func getMask(first int, offsets []uint16) (mask uint32) {
	for _, offset := range offsets {
		mask |= 1 << (first + int(offset))
	}
	return mask
}

func TestTallyOfOverlappingStatementsMatchesBitMasks(t *testing.T) {
	const tallyFirst, tallyEnd = 3, 15
	completeCount, incompleteCount := 0, 0
	for seed := range uint64(3000) {
		random := rand.New(rand.NewPCG(seed, 0))
		tally, covered, lowestLevel, requests := NewTally(tallyFirst, tallyEnd), uint32(0), uint8(model.MaxDepth), roster.Entries{}
		for range 1 + random.IntN(8) {
			first := tallyFirst + random.IntN(tallyEnd-tallyFirst)
			end := first + 1 + random.IntN(tallyEnd-first)
			statement := newStatement(first, end, random.Uint32()|random.Uint32()|1<<first)
			statement.Levels[5], statement.Requests = uint8(random.IntN(model.MaxDepth+1)), roster.Entries{{ID: model.NodeID(first)}}
			stated := statement.Counts.Datagrams
			if random.IntN(8) == 0 {
				statement.Uncounted = []uint16{0}
				statement.Counts.Datagrams, statement.Counts.Calls, statement.Votes.Delay.Slower.Count = stated-1<<first, statement.Counts.Calls-1, statement.Votes.Delay.Slower.Count-1
			}
			if hasGained := tally.Add(first, end, statement); hasGained != (stated&^covered != 0) {
				t.Fatalf("seed=%d: hasGained=%t for %b after %b", seed, hasGained, stated, covered)
			}
			covered, lowestLevel, requests = covered|stated, min(lowestLevel, statement.Levels[5]), requests.Override(statement.Requests)
		}
		merged, expected := tally.Merge(), newStatement(tallyFirst, tallyEnd, covered)
		if !slices.Equal(merged.Missing, expected.Missing) || merged.Levels[5] != lowestLevel || !slices.Equal(merged.Requests, requests) {
			t.Fatalf("seed=%d: merged=%+v, expected missing=%v level=%d requests=%v", seed, merged, expected.Missing, lowestLevel, requests)
		}
		counts, uncounted := merged.Counts, getMask(tallyFirst, merged.Uncounted)
		if counts.Datagrams != covered^uncounted || uncounted&^covered != 0 || bits.OnesCount32(counts.Datagrams) != int(counts.Calls) || merged.Votes.Delay.Slower.Count != counts.Calls {
			t.Fatalf("seed=%d: sums=%+v uncounted=%b, expected each other position of %b exactly once", seed, merged.Sums, uncounted, covered)
		}
		if uncounted == 0 {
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
	if merged := tally.Merge(); merged.Counts.Datagrams != 0b1111 || len(merged.Uncounted) > 0 {
		t.Errorf("merged=%+v, expected 15 datagrams, and nobody uncounted", merged)
	}
}

func TestTallyKeepsIncompleteCountsFlaggedAndIgnoresForeignRanges(t *testing.T) {
	tally, restarted := NewTally(2, 4), newStatement(2, 3, 0b100)
	restarted.Sums, restarted.Uncounted = Sums{}, []uint16{0}
	if tally.Add(1, 3, newStatement(1, 3, 0b110)) || tally.Add(3, 5, newStatement(3, 5, 0b11000)) || !tally.Add(2, 3, restarted) {
		t.Error("expected a gain only from the range inside the tally")
	}
	isAwaited := func(position int) bool { return position != 3 }
	if merged := tally.Merge(); !slices.Equal(merged.Uncounted, []uint16{0}) || !slices.Equal(tally.ListMissing(), []int{3}) || tally.IsMissing(isAwaited) {
		t.Errorf("merged=%+v, expected offset 0 uncounted, and only position 3 missing", merged)
	}
}

func TestReturningControllerIsNamedButNeitherCoveredNorLowersALevel(t *testing.T) {
	tally, present, returning := NewTally(0, 2), newStatement(0, 1, 1), NewReturningStatement(9)
	present.Levels[0] = 2
	if !tally.Add(1, 2, &returning) || tally.Add(1, 2, &returning) || !tally.Add(0, 1, present) {
		t.Error("expected a gain from each statement but the repeated one")
	}
	if merged := tally.Merge(); merged.Levels != present.Levels || !slices.Equal(merged.Missing, []uint16{1}) || !slices.Equal(merged.Returning, roster.Set{9}) {
		t.Errorf("merged=%+v, expected the levels of position 0, position 1 missing, and controller 9 returning", merged)
	}
}

func TestTallyBoundsItsRequests(t *testing.T) {
	tally := NewTally(0, 2*roster.MaxRequests)
	for position := range 2 * roster.MaxRequests {
		tally.Add(position, position+1, &Statement{Requests: roster.Entries{{ID: model.NodeID(position)}}})
	}
	if requests := tally.Merge().Requests; len(requests) != roster.MaxRequests {
		t.Errorf("requests=%v, expected %d", requests, roster.MaxRequests)
	}
}

func TestTallyKeepsTheRequestsOfAWholeCommittee(t *testing.T) {
	const size = 67
	tally := NewTally(0, size)
	for index := range size {
		tally.Add(index, index+1, &Statement{Requests: roster.Entries{{ID: model.NodeID(index)}}})
	}
	if count := len(tally.Merge().Requests); count != size {
		t.Errorf("%d requests, expected %d", count, size)
	}
}
