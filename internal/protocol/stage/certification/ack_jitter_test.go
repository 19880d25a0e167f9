package certification_test

import (
	"testing"
	"time"

	"github.com/mistral-grid/gridpact/internal/protocol/core/componenttest"
	"github.com/mistral-grid/gridpact/internal/protocol/network/wire"
)

func TestRelayOnABusyHostAsksForNoDirectAnswer(t *testing.T) {
	for hostDelay, expected := range map[time.Duration]bool{100 * time.Microsecond: true, 2 * time.Millisecond: false} {
		f := newAcknowledger(componenttest.FindRelay)
		f.Schedule.SetHostDelay(hostDelay)
		f.StartRound(f.Decide(slot, 200), -1)
		f.acknowledgeFrom(f.children[1:])
		f.RunUntil(f.Now+f.position.AckTimeout, f)
		polls := componenttest.TakeSent[*wire.Decide](f.Fixture).Messages
		if len(polls) == 0 || polls[0].AsksForDirectAnswer != expected {
			t.Errorf("hostDelay=%v: polls=%+v, expected one with AsksForDirectAnswer=%t", hostDelay, polls, expected)
		}
	}
}
