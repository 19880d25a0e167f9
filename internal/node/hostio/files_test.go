package hostio

import (
	"path/filepath"
	"testing"

	"github.com/mistral-grid/gridpact/internal/storage"
	"github.com/mistral-grid/gridpact/internal/testutil"
)

// Ordinary calls check the raw ones, because a raw read and write that agree on a wrong offset would pass each other.
func TestRawFileUsesAll64BitsOfTheOffset(t *testing.T) {
	fs := FS{FS: storage.OSFS{}}
	file, err := fs.OpenFile(filepath.Join(t.TempDir(), "file"), true)
	testutil.RequireNoError(t, err)
	defer file.Close()
	for _, offset := range []int64{64, 1<<31 + 64, 1<<32 + 128} {
		for _, isWriteRaw := range []bool{true, false} {
			expected, actual := []byte{byte(offset >> 28), byte(offset), 0}, make([]byte, 3)
			if isWriteRaw {
				expected[2] = 1
			}
			fs.isRaw.Store(isWriteRaw)
			_, err := file.WriteAt(expected, offset)
			testutil.RequireNoError(t, err)
			fs.isRaw.Store(!isWriteRaw)
			_, err = file.ReadAt(actual, offset)
			testutil.RequireNoError(t, err)
			testutil.RequireEqual(t, "bytes", actual, expected)
		}
	}
}
