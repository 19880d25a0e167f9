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
		request     model.ProposalRequest
		actionDelay int
		expected    time.Duration
	}{
		{model.ProposalRequest{Kilowatts: 1, SlotCount: 2}, 1, 800 * time.Millisecond},
		{model.ProposalRequest{Kilowatts: 1, SlotCount: 8}, 1, 1100 * time.Millisecond},
		{model.ProposalRequest{Kilowatts: 1, SlotCount: 100}, 1, 3 * time.Second},
		{model.ProposalRequest{SlotCount: 2}, 1, 3 * time.Second},
		{model.ProposalRequest{}, 15, 9 * time.Second},
		{model.ProposalRequest{Kilowatts: 1, SlotCount: 2, HoldsUntilLowered: true}, 1, 3 * time.Second},
	} {
		testutil.RequireEqual(t, fmt.Sprintf("timeout of %+v", test), getConfirmationTimeout(now, test.request, first, test.actionDelay), test.expected)
	}
}
