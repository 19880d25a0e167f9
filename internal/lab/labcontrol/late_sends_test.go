package labcontrol

import (
	"strconv"
	"testing"
	"time"

	"github.com/mistral-grid/gridpact/internal/testutil"
)

func TestSendLatenessBelongsToOnePayload(t *testing.T) {
	network, err := NewNetwork(nil, 0)
	testutil.RequireNoError(t, err)
	defer network.Close()
	const expected = 30 * time.Millisecond
	network.SetSendLateness([]byte("late"), expected)
	if lateness := network.GetSendLateness([]byte("late")); lateness != expected {
		t.Errorf("lateness=%v, expected %v", lateness, expected)
	}
	// Some of these payloads have the same index.
	for index := range 16 * lateSendCount {
		if lateness := network.GetSendLateness([]byte(strconv.Itoa(index))); lateness != 0 {
			t.Fatalf("payload=%d has lateness=%v, expected 0", index, lateness)
		}
	}
}
