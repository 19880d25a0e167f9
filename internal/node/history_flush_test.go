package node

import (
	"testing"
	"testing/synctest"
	"time"

	"github.com/mistral-grid/gridpact/internal/testutil"
)

func TestFlushRequestWaitsForItsOwnFlushUpToTimeout(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		handoff := newFlushHandoff()
		var flushDuration time.Duration
		go handoff.serveRequests(t.Context(), func() error {
			time.Sleep(flushDuration)
			return nil
		}, nil)
		for _, step := range []struct {
			name                               string
			delay, flushDuration, expectedWait time.Duration
			isCompleted                        bool
		}{
			{"flush within the timeout", 0, flushTimeout - 1, flushTimeout - 1, true},
			{"stalled flush", 0, time.Second, flushTimeout, false},
			{"request behind the stalled flush", 0, time.Second, 0, false},
			{"request after the stall", 3 * time.Second, time.Millisecond, time.Millisecond, true},
		} {
			time.Sleep(step.delay)
			synctest.Wait()
			flushDuration = step.flushDuration
			start := time.Now()
			testutil.RequireEqual(t, step.name+": completed", handoff.requestFlush(), step.isCompleted)
			testutil.RequireEqual(t, step.name+": wait", time.Since(start), step.expectedWait)
		}
	})
}
