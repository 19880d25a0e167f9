package labcontrol

import (
	"bytes"
	"errors"
	"io"
	"math/rand/v2"
	"testing"
)

func TestRingPreservesBytesAcrossWraparound(t *testing.T) {
	memory, random := new(sharedMemory), rand.NewChaCha8([32]byte{1})
	for range 100 {
		expected := make([]byte, random.Uint64()%ringSizeBytes)
		_, _ = random.Read(expected)
		_, writeError := memory.Write(expected)
		actual, readError := io.ReadAll(memory)
		if writeError != nil || readError != nil || !bytes.Equal(actual, expected) {
			t.Fatalf("read %d of %d bytes, errors %v and %v", len(actual), len(expected), writeError, readError)
		}
	}
}

func TestOverflowEndsTheStreamWithoutAGap(t *testing.T) {
	memory := new(sharedMemory)
	if _, err := memory.Write(make([]byte, ringSizeBytes)); err != nil {
		t.Fatal(err)
	}
	_, errorWhileFull := memory.Write([]byte{1})
	content, _ := io.ReadAll(memory)
	_, errorAfterRead := memory.Write([]byte{1})
	if !errors.Is(errorWhileFull, ErrOverflow) || !errors.Is(errorAfterRead, ErrOverflow) || !bytes.Equal(content, make([]byte, ringSizeBytes)) {
		t.Fatalf("errors %v and %v after %d bytes, expected ErrOverflow twice and an intact ring", errorWhileFull, errorAfterRead, len(content))
	}
}
