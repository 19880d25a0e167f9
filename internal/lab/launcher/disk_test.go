package launcher

import (
	"os"
	"path/filepath"
	"testing"

	"github.com/mistral-grid/gridpact/internal/lab/scenario"
	"github.com/mistral-grid/gridpact/internal/storage"
	"github.com/mistral-grid/gridpact/internal/testutil"
)

func TestReplaceDisk(t *testing.T) {
	for disk, expected := range map[scenario.Disk]string{scenario.DiskKeep: "new", scenario.DiskOld: "old", scenario.DiskEmpty: ""} {
		member := &controller{cluster: &localCluster{workspace: &workspace{directory: t.TempDir()}}}
		path := filepath.Join(member.cluster.workspace.getDataDirectory(0), "votes")
		for _, err := range []error{
			os.Mkdir(filepath.Dir(path), 0o700), os.WriteFile(path, []byte("old"), 0o600), member.copyDisk(),
			// The second copy is skipped, because the controller is down.
			os.WriteFile(path, []byte("new"), 0o600), member.copyDisk(), member.replaceDisk(disk),
		} {
			if err != nil {
				t.Fatal(err)
			}
		}
		if actual, _ := os.ReadFile(path); string(actual) != expected {
			t.Errorf("disk=%s: content=%q, expected %q", disk, actual, expected)
		}
	}
}

func TestOldDiskIsNoRecognizedCopy(t *testing.T) {
	member := &controller{cluster: &localCluster{workspace: &workspace{directory: t.TempDir()}}}
	directory := member.cluster.workspace.getDataDirectory(0)
	store, _, err := storage.Open(storage.OSFS{}, directory, storage.Identity{ClusterID: "test"}, 1000)
	testutil.RequireNoError(t, err)
	testutil.RequireNoError(t, store.Close())
	testutil.RequireNoError(t, member.copyDisk())
	testutil.RequireNoError(t, member.replaceDisk(scenario.DiskOld))
	testutil.RequireEqual(t, "is a copy", storage.IsCopiedDirectory(directory), false)
}
