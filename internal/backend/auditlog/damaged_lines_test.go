package auditlog

import (
	"strings"
	"testing"

	"github.com/mistral-grid/gridpact/client"
	"github.com/mistral-grid/gridpact/internal/storage"
	"github.com/mistral-grid/gridpact/internal/storage/memfs"
	"github.com/mistral-grid/gridpact/internal/testutil"
)

func openLogWithCommands(t *testing.T, content string) *Log {
	disk := memfs.New()
	testutil.RequireNoError(t, storage.ReplaceFile(disk, directory+"/audit-v1-commands-000000000001.jsonl", []byte(content)))
	log, err := Open(disk, directory, discardLogger)
	testutil.RequireNoError(t, err)
	return log
}

func TestTornLastLineIsOverwritten(t *testing.T) {
	for _, tail := range []string{`{"sequence":4,"ti`, strings.Repeat("\x00", 4096)} {
		log := openLogWithCommands(t, formatVersion1+tail)
		for range 2 {
			log.RecordSubmission((firstSlot + 9).GetStart(), release, nil)
			testutil.RequireNoError(t, log.syncStreams())
		}
		page, err := log.ListEntries(client.AuditQuery{Count: 9})
		testutil.RequireNoError(t, err)
		testutil.RequireEqual(t, "entry and damaged line counts", []int{len(page.Entries), page.DamagedLineCount}, []int{5, 0})
	}
}

func TestDamagedLineCountsOnlyForTheSlotsAroundIt(t *testing.T) {
	// The damaged line lies between the entries of firstSlot+1 and firstSlot+2.
	log := openLogWithCommands(t, strings.Replace(formatVersion1, `{"sequence":3`, "torn\n"+`{"sequence":3`, 1))
	for offset, expected := range []int{0, 1, 1, 0} {
		slot := int64(firstSlot) + int64(offset)
		page, err := log.ListEntries(client.AuditQuery{Count: 9, FirstSlot: slot, LastSlot: slot})
		testutil.RequireNoError(t, err)
		testutil.RequireEqual(t, "damaged line count", page.DamagedLineCount, expected)
	}
}
