package config

import (
	"os"
	"path/filepath"
	"testing"
	"time"

	"github.com/mistral-grid/gridpact/internal/protocol/model"
	"github.com/mistral-grid/gridpact/internal/testutil"
)

func TestRestoredFirstStartTokenIsRecognized(t *testing.T) {
	file := &Config{ClusterID: "test", KeyFile: filepath.Join(t.TempDir(), "cluster.key"), Cluster: model.NewCluster(3, 1, 2)}
	testutil.RequireNoError(t, writeFirstStartTokens(file.KeyFile, file))
	token := file.GetFirstStartToken(0)
	testutil.RequireEqual(t, "the original is a copy", token.IsCopied(), false)
	testutil.RequireEqual(t, "disk with the original", token.ClassifyEmptyDisk(), model.DiskUnused)
	contents, err := os.ReadFile(string(token))
	testutil.RequireNoError(t, err)
	testutil.RequireNoError(t, token.RemoveFile())
	// File times advance once per kernel tick, which is at most 10 ms.
	time.Sleep(20 * time.Millisecond)
	testutil.RequireNoError(t, os.WriteFile(string(token), contents, 0o600))
	testutil.RequireEqual(t, "the restored token is a copy", token.IsCopied(), true)
	testutil.RequireEqual(t, "disk with the restored token", token.ClassifyEmptyDisk(), model.DiskEmpty)
}
