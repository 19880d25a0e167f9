package admission

import (
	"sync"
	"time"

	"github.com/mistral-grid/gridpact/internal/inbound"
	"github.com/mistral-grid/gridpact/internal/protocol/model"
	"github.com/mistral-grid/gridpact/internal/timeutil"
)

// arrivalTimes bounds when the input of one connection has reached the host. The kernel keeps only the time of the
// last segment, which can be much later than that of a request if the process was not running in between.
type arrivalTimes struct {
	socket *inbound.Conn

	mutex         sync.Mutex
	readByteCount uint64
	// drainedAt is when all input was last found to be read. drainedSegmentCount segments had arrived by then.
	drainedAt           time.Time
	drainedSegmentCount uint32
	// lastReadArrival precedes the arrival of all bytes of the last read, and requestArrival that of the current request.
	lastReadArrival, requestArrival time.Time
	// pollTimer runs while the connection waits for a request.
	pollTimer    *time.Timer
	isServing    bool
	servingSince time.Time
}

// observeRead takes the length of each read that has returned data.
func (a *arrivalTimes) observeRead(byteCount int) {
	a.mutex.Lock()
	defer a.mutex.Unlock()
	// The time is read first, so that the count includes its segment.
	receivedAt, repliedAt := a.socket.GetReceiveTime(), a.socket.GetReplyTime()
	switch _, segmentCount := a.socket.GetReceiveProgress(); {
	case a.isServing && (repliedAt.Before(a.servingSince) || receivedAt.Before(repliedAt)):
		// The client has not waited for the reply, so its next request can be in a buffer since an earlier read.
	case segmentCount-a.drainedSegmentCount == 1:
		a.lastReadArrival = receivedAt
	default:
		a.lastReadArrival = a.drainedAt
	}
	a.readByteCount += uint64(byteCount)
	a.updateDrainTime()
}

// updateDrainTime requires the mutex.
func (a *arrivalTimes) updateDrainTime() {
	now := time.Now()
	if byteCount, segmentCount := a.socket.GetReceiveProgress(); byteCount == a.readByteCount {
		a.drainedAt, a.drainedSegmentCount = now, segmentCount
	}
}

// observeRequest takes a request whose header has been read.
func (a *arrivalTimes) observeRequest() {
	a.mutex.Lock()
	defer a.mutex.Unlock()
	a.requestArrival, a.isServing, a.servingSince = a.lastReadArrival, true, time.Now()
}

// observeIdleConnection takes a connection that is new, or has sent its reply.
func (a *arrivalTimes) observeIdleConnection() {
	a.mutex.Lock()
	a.isServing = false
	a.mutex.Unlock()
	a.pollInput()
}

// pollInput repeats at the start of each slot, so that the bound lies in the slot of the arrival while the process runs.
func (a *arrivalTimes) pollInput() {
	a.mutex.Lock()
	defer a.mutex.Unlock()
	if a.isServing || a.socket.GetContext().Err() != nil {
		return
	}
	a.updateDrainTime()
	if delay := model.SlotDuration - timeutil.GetUnixTime()%model.SlotDuration; a.pollTimer == nil {
		a.pollTimer = time.AfterFunc(delay, a.pollInput)
	} else {
		a.pollTimer.Reset(delay)
	}
}

func (a *arrivalTimes) getRequestArrival() time.Time {
	a.mutex.Lock()
	defer a.mutex.Unlock()
	return a.requestArrival
}
