package knowledge

import (
	"math/rand/v2"
	"testing"

	"github.com/mistral-grid/gridpact/internal/testutil"
)

// addLoads adds a statement for [first, end) without the positions in missingMask.
// Position p has the load 2^p if loadMask has that bit.
func addLoads(tally *Tally, first, end int, missingMask, loadMask int64) {
	var statement Statement
	for position := first; position < end; position++ {
		if missingMask>>position&1 != 0 {
			statement.Missing = append(statement.Missing, uint16(position-first))
		} else {
			statement.Feeders.OffKilowatts += loadMask & (1 << position)
		}
	}
	tally.Add(first, end, &statement)
}

func TestFeederSumIsExactOrUnknown(t *testing.T) {
	random, unknownCount := rand.New(rand.NewPCG(1, 1)), 0
	const trialCount = 5000
	for trial := range trialCount {
		tally, loadMask := NewTally(0, 12), random.Int64()
		for range 4 {
			first := random.IntN(12)
			addLoads(tally, first, first+1+random.IntN(min(4, 12-first)), random.Int64()&random.Int64(), loadMask)
		}
		expected := loadMask % (1 << 12)
		for _, position := range tally.ListMissing() {
			expected &^= 1 << position
		}
		if sum := tally.Merge().Feeders; sum.IsUnknown {
			unknownCount++
		} else if sum.OffKilowatts != expected {
			t.Fatalf("trial=%d: sum=%b, expected %b", trial, sum.OffKilowatts, expected)
		}
	}
	if unknownCount == 0 || unknownCount > trialCount/2 {
		t.Errorf("%d of %d sums are unknown, expected some, and at most half", unknownCount, trialCount)
	}
}

func TestBypassesAndDirectAnswersKeepTheFeederSumKnown(t *testing.T) {
	tally := NewTally(0, 8)
	// Position 2 also bypasses its relay, and position 5 answers only directly.
	addLoads(tally, 2, 3, 0, 0xff)
	addLoads(tally, 0, 8, 1<<5, 0xff)
	addLoads(tally, 5, 6, 0, 0xff)
	testutil.RequireEqual(t, "sum", tally.Merge().Feeders.OffKilowatts, 0xff)
}
