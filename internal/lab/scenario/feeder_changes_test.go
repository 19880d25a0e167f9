package scenario

import (
	"testing"

	"github.com/mistral-grid/gridpact/internal/protocol/model"
	"github.com/mistral-grid/gridpact/internal/testutil"
)

func TestFeederChangesKeepIDs(t *testing.T) {
	source, err := Parse([]byte(`{controllers: 7, max_faults: 1, slots: 10, feeders: {}, changes: [
  {at_slot: 1, feeders: {add: 1, remove: 2, move: 3, rename: 4}},
  {at_slot: 2, remove: {ids: [6]}},
  {at_slot: 3, feeders: {move: 1}}]}`), "changes")
	testutil.RequireNoError(t, err)
	files := source.ListClusterFiles()
	countEdits := func(index int) (counts struct{ added, removed, moved, renamed int }) {
		rows := map[model.FeederID]model.Feeder{}
		for _, row := range files[index-1].Policy.Feeders {
			rows[row.GetID()] = row
		}
		for _, row := range files[index].Policy.Feeders {
			previous, isKept := rows[row.GetID()]
			delete(rows, row.GetID())
			switch {
			case !isKept:
				counts.added++
			case row.Site != previous.Site:
				counts.moved++
			case row.Point != previous.Point:
				counts.renamed++
			}
		}
		counts.removed = len(rows)
		return counts
	}
	edits := countEdits(1)
	testutil.RequireEqual(t, "edits", []int{edits.added, edits.removed, edits.moved, edits.renamed}, []int{1, 2, 3, 4})
	testutil.RequireEqual(t, "table after the removal of a site", files[2].Policy.Feeders, files[1].Policy.Feeders)
	start, end := files[2].Policy.Feeders.FindSite(6)
	edits = countEdits(3)
	testutil.RequireEqual(t, "moved and removed rows of that site", []int{edits.moved, edits.removed},
		[]int{1, end - start - 1})
}
