package labhistory

import (
	"bytes"
	"os"
	"strings"
	"testing"

	"github.com/mistral-grid/gridpact/internal/testutil"
)

// Package report replays the history of each release.
func TestUnknownVersionIsRefusedWithTheSupportedRange(t *testing.T) {
	content, err := os.ReadFile("../../lab/report/testdata/format2/history.bin")
	testutil.RequireNoError(t, err)
	versionIndex := bytes.IndexByte(content, 2)
	for version, expected := range map[byte]string{1: "version=1, expected 2 to 7", 8: "version=8, expected 2 to 7"} {
		content[versionIndex] = version
		if _, err := NewReader(bytes.NewReader(content), "history"); err == nil || !strings.Contains(err.Error(), expected) {
			t.Errorf("error=%v, expected %q", err, expected)
		}
	}
}
