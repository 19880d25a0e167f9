package node

import (
	"log/slog"
	"os"
	"path/filepath"
	"testing"
	"testing/synctest"
	"time"

	"github.com/mistral-grid/gridpact/internal/storage"
	"github.com/mistral-grid/gridpact/internal/testutil"
)

func TestMarkerIsReplacedAfterTheFirstAppendOncePerIntervalAndAtTheStop(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		directory, previous := t.TempDir(), ""
		checkReplacement := func(event string, expected bool) {
			t.Helper()
			synctest.Wait()
			contents, _ := os.ReadFile(filepath.Join(directory, storage.BirthMarkerName))
			testutil.RequireEqual(t, "marker is replaced after "+event, string(contents) != previous, expected)
			previous = string(contents)
		}
		marker := newDirectoryMarker(storage.OSFS{}, directory, 0, slog.New(slog.DiscardHandler))
		stopMarkings := marker.startMarkings()
		defer stopMarkings()
		checkReplacement("the start", false)
		marker.recordAppend(1)
		checkReplacement("the first append", true)
		marker.recordAppend(2)
		checkReplacement("the second append", false)
		time.Sleep(markingInterval)
		checkReplacement("markingInterval", true)
		marker.recordChange(markAtOnce)
		checkReplacement("an urgent change before the catch-up", false)
		marker.markChanges()
		checkReplacement("an urgent change", true)
		marker.recordChange(markPeriodically)
		marker.markChanges()
		checkReplacement("another change", false)
		time.Sleep(markingInterval)
		checkReplacement("another change and markingInterval", true)
		marker.recordAppend(3)
		marker.recordChange(markSoon)
		marker.markChanges()
		checkReplacement("an isolated change", false)
		time.Sleep(promptMarkingInterval)
		checkReplacement("an isolated change and promptMarkingInterval", true)
		time.Sleep(markingInterval)
		checkReplacement("no change", false)
		marker.recordAppend(4)
		stopMarkings()
		checkReplacement("the stop", true)
	})
}
