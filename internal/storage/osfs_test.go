package storage_test

import (
	"os"
	"path/filepath"
	"strconv"
	"testing"

	"golang.org/x/sys/unix"

	"github.com/mistral-grid/gridpact/internal/storage"
	"github.com/mistral-grid/gridpact/internal/testutil"
)

// duplicateDescriptor duplicates the process's descriptor of path until the test ends.
func duplicateDescriptor(t *testing.T, path string) {
	t.Helper()
	expected, err := os.Stat(path)
	testutil.RequireNoError(t, err)
	links, err := filepath.Glob("/proc/self/fd/*")
	testutil.RequireNoError(t, err)
	for _, link := range links {
		if actual, err := os.Stat(link); err != nil || !os.SameFile(actual, expected) {
			continue
		}
		descriptor, err := strconv.Atoi(filepath.Base(link))
		testutil.RequireNoError(t, err)
		duplicate, err := unix.Dup(descriptor)
		testutil.RequireNoError(t, err)
		t.Cleanup(func() { testutil.RequireNoError(t, unix.Close(duplicate)) })
		return
	}
	t.Fatalf("path=%s has no open descriptor", path)
}

// A child process holds a duplicate of every descriptor between fork and exec.
func TestCloseReleasesALockWhoseDescriptorWasDuplicated(t *testing.T) {
	path := t.TempDir()
	lock, err := storage.OSFS{}.LockDirectory(path)
	testutil.RequireNoError(t, err)
	duplicateDescriptor(t, path)
	testutil.RequireNoError(t, lock.Close())
	lock, err = storage.OSFS{}.LockDirectory(path)
	testutil.RequireNoError(t, err)
	testutil.RequireNoError(t, lock.Close())
}
