package history

import (
	"testing"

	"github.com/mistral-grid/gridpact/internal/protocol/model"
	"github.com/mistral-grid/gridpact/internal/testutil"
)

func TestBlockHoldsAlternatingListsOnce(t *testing.T) {
	const recordCount = 100
	lists := [][]model.NodeID{{1, 2, 3}, {1, 2, 4}, nil}
	var encoder blockEncoder
	for index := range recordCount {
		encoder.addRecord(&Record{Kind: KindDecided, Excluded: lists[index%len(lists)]})
	}
	testutil.RequireEqual(t, "bytes of the lists", len(encoder.columns[columnExcluded]), recordCount+6)
	decoder := blockDecoder{layout: currentLayout}
	testutil.RequireNoError(t, decoder.loadBlock(encoder.appendBlock(nil)))
	for index := range recordCount {
		var record Record
		testutil.RequireNoError(t, decoder.decodeRecord(&record))
		testutil.RequireEqual(t, "list", record.Excluded, lists[index%len(lists)])
	}
}
