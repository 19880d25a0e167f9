package config

import (
	"os"
	"path/filepath"
	"testing"

	"github.com/mistral-grid/gridpact/internal/testutil"
)

func TestReplacementOfALinkedKeyFileChangesItsTarget(t *testing.T) {
	target, link := filepath.Join(t.TempDir(), "stored.key"), filepath.Join(t.TempDir(), "linked.key")
	testutil.RequireNoError(t, os.WriteFile(target, []byte("old"), 0o600))
	testutil.RequireNoError(t, os.Symlink(target, link))
	testutil.RequireNoError(t, replacePrivateFile(link, []byte("new")))
	content, err := ReadPrivateFile(target)
	testutil.RequireNoError(t, err)
	testutil.RequireEqual(t, "content of the target", string(content), "new")
	linked, err := os.Readlink(link)
	testutil.RequireNoError(t, err)
	testutil.RequireEqual(t, "target of the link", linked, target)
}
