package node

import (
	"fmt"
	"testing"
	"time"

	"github.com/mistral-grid/gridpact/internal/protocol/model"
	"github.com/mistral-grid/gridpact/internal/testutil"
)

func TestConfirmationTimeoutFollowsTheLifetime(t *testing.T) {
	const first model.Slot = 1000
	now := model.Instant{Wall: first.GetStart() - 100*time.Millisecond}
	for _, test := range []struct {
		request        model.ProposalRequest
		hasWriteQuorum bool
		expected       time.Duration
	}{
		{model.ProposalRequest{Kilowatts: 1, SlotCount: 2}, true, 800 * time.Millisecond},
		{model.ProposalRequest{Kilowatts: 1, SlotCount: 2}, false, 100 * time.Millisecond},
		{model.ProposalRequest{Kilowatts: 1, SlotCount: 8}, true, 1100 * time.Millisecond},
		{model.ProposalRequest{Kilowatts: 1, SlotCount: 100}, true, 3 * time.Second},
		{model.ProposalRequest{SlotCount: 2}, true, 3 * time.Second},
		{model.ProposalRequest{}, false, 100 * time.Millisecond},
		{model.ProposalRequest{Kilowatts: 1, SlotCount: 2, HoldsUntilLowered: true}, true, 3 * time.Second},
	} {
		testutil.RequireEqual(t, fmt.Sprintf("timeout of %+v", test), getConfirmationTimeout(now, test.request, first, test.hasWriteQuorum), test.expected)
	}
}
