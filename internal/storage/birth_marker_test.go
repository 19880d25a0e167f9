package storage_test

import (
	"os"
	"path/filepath"
	"testing"
	"time"

	"github.com/mistral-grid/gridpact/internal/storage"
	"github.com/mistral-grid/gridpact/internal/testutil"
)

func TestBirthMarkerDistinguishesACopiedDirectoryFromARenamedOne(t *testing.T) {
	root := t.TempDir()
	original, renamed, copied := filepath.Join(root, "a"), filepath.Join(root, "b"), filepath.Join(root, "c")
	testutil.RequireNoError(t, os.Mkdir(original, 0o700))
	testutil.RequireEqual(t, "unmarked directory is a copy", storage.IsCopiedDirectory(original), false)
	testutil.RequireNoError(t, storage.MarkOriginalDirectory(original))
	// File times advance once per kernel tick, which is at most 10 ms.
	time.Sleep(20 * time.Millisecond)
	testutil.RequireNoError(t, os.CopyFS(copied, os.DirFS(original)))
	testutil.RequireNoError(t, os.Rename(original, renamed))
	testutil.RequireEqual(t, "renamed directory is a copy", storage.IsCopiedDirectory(renamed), false)
	testutil.RequireEqual(t, "copied directory is a copy", storage.IsCopiedDirectory(copied), true)
	testutil.RequireNoError(t, storage.MarkOriginalDirectory(copied))
	testutil.RequireEqual(t, "marked directory is a copy", storage.IsCopiedDirectory(copied), false)
}

// rsync -a skips the unchanged marker, and replaces each changed file by a new one with the backup's modification time.
func TestKnownIssueRestoreOverTheOldFilesIsNotRecognized(t *testing.T) {
	directory, backupTime := t.TempDir(), time.Now().Add(-time.Hour)
	testutil.RequireNoError(t, storage.MarkOriginalDirectory(directory))
	for _, name := range []string{"votes-0", "votes-1"} {
		testutil.RequireNoError(t, os.WriteFile(filepath.Join(directory, name), nil, 0o600))
		testutil.RequireNoError(t, os.Chtimes(filepath.Join(directory, name), backupTime, backupTime))
	}
	testutil.ExpectFailure(t, "N305", "directory is a copy", storage.IsCopiedDirectory(directory), false, true)
}
