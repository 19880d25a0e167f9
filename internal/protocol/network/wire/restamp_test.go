package wire

import (
	"testing"
	"time"

	"github.com/mistral-grid/gridpact/internal/protocol/model"
	"github.com/mistral-grid/gridpact/internal/testutil"
)

func TestTimestampAdvancesOnlyWithinItsSlotAndNeverInAProbe(t *testing.T) {
	const slot = model.Slot(1 << 30)
	sealedAt, keyring := slot.GetStart()+200*time.Millisecond, NewKeyring("test")
	keyring.SetKeys([]byte("test key"))
	for name, test := range map[string]struct {
		message         Message
		delay, expected time.Duration
	}{
		"same slot": {&Pull{Slot: slot}, 49 * time.Millisecond, 49 * time.Millisecond},
		"next slot": {&Pull{Slot: slot}, 80 * time.Millisecond, 49 * time.Millisecond},
		"probe":     {&Probe{}, 10 * time.Millisecond, 0},
	} {
		sender, receiver := NewEndpoint(0, 2, keyring, 0, 0), NewEndpoint(1, 2, keyring, 0, 0)
		datagram := sender.Seal(1, sealedAt, test.message)
		sender.AdvanceTimestamp(1, datagram, sealedAt, test.delay)
		received, err := receiver.Open(model.Instant{Wall: sealedAt + test.delay, Monotonic: time.Second}, datagram)
		testutil.RequireNoError(t, err)
		testutil.RequireEqual(t, name+": advance", received.SentAt-sealedAt, test.expected)
		testutil.RequireEqual(t, name+": messages", received.Messages, []Message{test.message})
	}
}
