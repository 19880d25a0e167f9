package logqueue

import (
	"bufio"
	"fmt"
	"io"
	"testing"

	"github.com/mistral-grid/gridpact/internal/testutil"
)

func TestEveryEntryIsWrittenInOrderOrCountedAsDropped(t *testing.T) {
	const entryCount = 3 * Capacity
	reader, destination := io.Pipe()
	writer := NewWriter(destination, func(count int64) { fmt.Fprintln(destination, -count) })
	for index := range entryCount {
		fmt.Fprintln(writer, index)
	}
	// Nothing reads the pipe yet, so this returns only because of the timeout.
	writer.Flush()

	lines, writtenCount, droppedCount, previous := bufio.NewReader(reader), 0, 0, -1
	for writtenCount+droppedCount < entryCount {
		var number int
		_, err := fmt.Fscanln(lines, &number)
		testutil.RequireNoError(t, err)
		if number < 0 {
			droppedCount -= number
			continue
		}
		if number <= previous {
			t.Fatalf("entry %d follows entry %d", number, previous)
		}
		writtenCount, previous = writtenCount+1, number
	}
	if writtenCount < Capacity || writtenCount > Capacity+1 || writtenCount+droppedCount != entryCount {
		t.Fatalf("written=%d dropped=%d, expected %d or one more written of %d", writtenCount, droppedCount, Capacity, entryCount)
	}
}
