package node

import (
	"fmt"
	"time"
)

// saveTimeout is how long a reply waits for the disk.
const saveTimeout = 4 * time.Second

var errDiskStalled = fmt.Errorf("the disk has stalled for %s", saveTimeout)

// saveQueue runs the saves of one file in order, also after their callers have timed out. The zero value is empty.
type saveQueue struct {
	// lastSaveDone is closed when the last queued save has ended.
	lastSaveDone chan struct{}
}

// queueSave does not block. The caller serializes its calls.
func (q *saveQueue) queueSave(save func() error) <-chan error {
	previous, done, result := q.lastSaveDone, make(chan struct{}), make(chan error, 1)
	q.lastSaveDone = done
	go func() {
		defer close(done)
		if previous != nil {
			<-previous
		}
		result <- save()
	}()
	return result
}

func waitForSave(result <-chan error) error {
	select {
	case err := <-result:
		return err
	case <-time.After(saveTimeout):
		return errDiskStalled
	}
}
