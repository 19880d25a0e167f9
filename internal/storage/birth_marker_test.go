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
	testutil.RequireNoError(t, storage.MarkOriginalDirectory(storage.OSFS{}, original, 0))
	// File times advance once per kernel tick, which is at most 10 ms.
	time.Sleep(20 * time.Millisecond)
	testutil.RequireNoError(t, os.CopyFS(copied, os.DirFS(original)))
	testutil.RequireNoError(t, os.Rename(original, renamed))
	testutil.RequireEqual(t, "renamed directory is a copy", storage.IsCopiedDirectory(renamed), false)
	testutil.RequireEqual(t, "copied directory is a copy", storage.IsCopiedDirectory(copied), true)
	testutil.RequireNoError(t, storage.MarkOriginalDirectory(storage.OSFS{}, copied, 0))
	testutil.RequireEqual(t, "marked directory is a copy", storage.IsCopiedDirectory(copied), false)
}
