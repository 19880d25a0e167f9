package health_test

import (
	"testing"
	"time"

	"github.com/mistral-grid/gridpact/internal/protocol/network/wire"
	"github.com/mistral-grid/gridpact/internal/testutil"
)

func TestLinkIsOverloadedOnlyIfEveryRoundTripOfASlotIsQueued(t *testing.T) {
	f := newMeter()
	testutil.RequireEqual(t, "is overloaded without a round trip", f.IsOverloaded(), false)
	f.receive(1, 20*time.Millisecond, referenceDelay, &wire.Echo{Delay: 400 * time.Millisecond})
	testutil.RequireEqual(t, "is overloaded after a queued round trip", f.IsOverloaded(), true)
	f.receive(2, 20*time.Millisecond, referenceDelay, &wire.Echo{Delay: referenceDelay})
	testutil.RequireEqual(t, "is overloaded after a timely round trip", f.IsOverloaded(), false)
}
