package decisions_test

import (
	"slices"
	"testing"

	"github.com/mistral-grid/gridpact/internal/protocol/model"
	"github.com/mistral-grid/gridpact/internal/testutil"
)

func TestEveryRiseSyncsTheCheckpointAndFallsDoOnlyInABurst(t *testing.T) {
	f, nextSlot := newFixture(), slot
	needsSync := func(kilowatts uint32) bool {
		f.Effects.Records = nil
		f.Decide(nextSlot, kilowatts)
		nextSlot++
		return slices.ContainsFunc(f.Effects.Records, func(record model.SlotRecord) bool { return record.NeedsCheckpointSync })
	}
	for kilowatts := uint32(100); kilowatts <= 1000; kilowatts += 100 {
		testutil.RequireEqual(t, "a rise needs a sync", needsSync(kilowatts), true)
	}
	for index, expected := range []bool{true, true, true, true, false, false} {
		testutil.RequireEqual(t, "a fall needs a sync", needsSync(900-100*uint32(index)), expected)
	}
}
