package node

import (
	"testing"
	"time"

	"github.com/mistral-grid/gridpact/internal/node/hostio"
	"github.com/mistral-grid/gridpact/internal/protocol/model"
	"github.com/mistral-grid/gridpact/internal/testutil"
)

func TestClockStepDoesNotCountAsAWaitInTheSocket(t *testing.T) {
	now := model.Instant{Wall: 1000 * time.Hour, Monotonic: time.Hour}
	for name, test := range map[string]struct{ timestampAge, drainAge, expected time.Duration }{
		"pause":      {time.Second, 2 * time.Second, time.Second},
		"step ahead": {time.Minute, time.Millisecond, time.Millisecond},
		"step back":  {-time.Minute, time.Millisecond, 0},
	} {
		packet := hostio.Packet{ReceivedAt: now.Wall - test.timestampAge}
		testutil.RequireEqual(t, name, getSocketWait(now, &packet, now.Monotonic-test.drainAge), test.expected)
	}
}
