package inputfile

import (
	"fmt"
	"os"
	"path/filepath"
	"strings"
	"syscall"
	"testing"

	"github.com/mistral-grid/gridpact/internal/testutil"
)

func TestReadEndsOnEveryKindOfFile(t *testing.T) {
	directory := t.TempDir()
	pipePath, filePath := filepath.Join(directory, "pipe"), filepath.Join(directory, "file")
	testutil.RequireNoError(t, syscall.Mkfifo(pipePath, 0o600))
	testutil.RequireNoError(t, os.WriteFile(filePath, []byte("1234"), 0o600))
	for path, expected := range map[string]string{
		filePath: `"1234" <nil>`, pipePath: `"" <nil>`, "/dev/zero": "/dev/zero: size exceeds the limit of 4 bytes", directory: "is a directory",
	} {
		content, err := Read(path, 4)
		if actual := fmt.Sprintf("%q %v", content, err); !strings.Contains(actual, expected) {
			t.Errorf("path=%s: result=%s, expected %s", path, actual, expected)
		}
	}
}

func TestReadWaitsForTheWriterOfAPipe(t *testing.T) {
	reader, writer, err := os.Pipe()
	testutil.RequireNoError(t, err)
	defer reader.Close()
	const sizeBytes = 1 << 20
	go func() {
		_, _ = writer.Write(make([]byte, sizeBytes))
		_ = writer.Close()
	}()
	if content, err := Read(fmt.Sprint("/dev/fd/", reader.Fd()), sizeBytes); err != nil || len(content) != sizeBytes {
		t.Errorf("length=%d error=%v, expected %d bytes", len(content), err, sizeBytes)
	}
}
