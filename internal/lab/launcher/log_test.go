package launcher

import (
	"errors"
	"os"
	"path/filepath"
	"testing"
)

func TestLogLimitIncludesTheLinesOfEarlierLaunches(t *testing.T) {
	const line, initialBytes = "controller 1: live\n", maxLogBytes - 30
	path := filepath.Join(t.TempDir(), logFileName)
	if err := errors.Join(os.WriteFile(path, nil, 0o600), os.Truncate(path, initialBytes)); err != nil {
		t.Fatal(err)
	}
	for range 2 {
		log := newBoundedLog(path)
		if err := log.open(true); err != nil {
			t.Fatal(err)
		}
		for range 3 {
			if count, err := log.Write([]byte(line)); count != len(line) || err != nil {
				t.Errorf("count=%d err=%v, expected %d and no error", count, err, len(line))
			}
		}
		if err := log.Close(); err != nil {
			t.Fatal(err)
		}
	}
	content, err := os.ReadFile(path)
	if err != nil {
		t.Fatal(err)
	}
	if actual := string(content[initialBytes:]); actual != line+logLimitNotice {
		t.Errorf("appended=%q, expected %q", actual, line+logLimitNotice)
	}
}
