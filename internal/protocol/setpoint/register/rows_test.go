package register

import (
	"math/rand/v2"
	"slices"
	"testing"

	"github.com/mistral-grid/gridpact/internal/protocol/model"
	"github.com/mistral-grid/gridpact/internal/testutil"
)

// generateRows divides some of 600 sites among rows.
func generateRows(random *rand.Rand) (rows []model.AbsentRow) {
	for site := range model.NodeID(600) {
		switch draw := random.IntN(20); {
		case draw == 0:
			rows = append(rows, model.AbsentRow{
				OrderSlot: model.Slot(random.IntN(2)) << 33, Sites: []model.NodeID{site},
				Window: model.FeederWindow{Offset: 7, Count: random.IntN(2)}, OffKilowatts: random.Int64N(MaxRowKilowatts),
				UnverifiedKilowatts: 1, StrandedKilowatts: 2, IsIncomplete: random.IntN(2) == 0,
			})
		case draw < 10 && len(rows) > 0:
			row := &rows[random.IntN(len(rows))]
			row.Sites = append(row.Sites, site)
		}
	}
	return rows
}

func TestBatchesOfRowsConvergeWithoutCountingASiteTwice(t *testing.T) {
	const batchBytes, maxRowBytes = 200, 900
	random, table := rand.New(rand.NewPCG(1, 0)), NewTable(model.FeederTable{{Priority: 1, NominalKilowatts: 1}})
	snapshot := deriveSnapshot(Reference{Kind: KindInitial}, table)
	for range 20 {
		rows := generateRows(random)
		for batchCount := 0; !slices.EqualFunc(snapshot.ListAbsentRows(), rows, model.AbsentRow.Equals); batchCount++ {
			changes := snapshot.CompareRows(rows, batchBytes, maxRowBytes)
			if changes.IsEmpty() || changes.EstimateBytes() > batchBytes || batchCount > 100 {
				t.Fatalf("batch=%d has %d bytes, expected 1 to %d", batchCount, changes.EstimateBytes(), batchBytes)
			}
			next := snapshot.applyUpdate(&Update{Version: snapshot.version + 1, Rows: changes}, table, nil)
			var err error
			snapshot, err = ParseSnapshot([]byte(next.GetEncoding()))
			testutil.RequireNoError(t, err)
			testutil.RequireEqual(t, "reference", snapshot.GetReference(), next.GetReference())
			testutil.RequireEqual(t, "is all clear", snapshot.GetReference().IsAllClear(), true)
			var sites []model.NodeID
			for _, row := range snapshot.ListAbsentRows() {
				sites = append(sites, row.Sites...)
			}
			slices.Sort(sites)
			testutil.RequireEqual(t, "distinct sites", len(slices.Compact(slices.Clone(sites))), len(sites))
		}
		testutil.RequireEqual(t, "no further change", snapshot.CompareRows(rows, batchBytes, maxRowBytes).IsEmpty(), true)
	}
}
