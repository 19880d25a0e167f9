package collection_test

import (
	"fmt"
	"slices"
	"testing"

	"github.com/mistral-grid/gridpact/internal/protocol/model"
	"github.com/mistral-grid/gridpact/internal/protocol/network/wire"
	"github.com/mistral-grid/gridpact/internal/protocol/setpoint/shedding"
	"github.com/mistral-grid/gridpact/internal/testutil"
)

func TestKnownIssueHeadDropsALateRetraction(t *testing.T) {
	for _, delaySlots := range []model.Slot{0, 1} {
		t.Run(fmt.Sprintf("after %d further cut-offs", delaySlots), func(t *testing.T) {
			f := newFixture(findHead)
			for slot := next; slot <= next+delaySlots; slot++ {
				f.takeOffers(slot.GetStart() + f.layout.Timing.Announce)
				f.Decide(slot, 0)
				f.FinishSlot(slot)
			}
			var content shedding.Offer
			content.AddRetraction()
			isLate := f.Schedule.Decisions.Load(next).IsDecided && f.Schedule.IsActive(next)
			testutil.RequireEqual(t, "the retraction's slot is decided and active", isLate && content.HasWrite(), true)
			f.HandleOffer(199, &wire.Offer{Slot: next, Target: wire.ToHead, Content: content})
			sent := f.takeOffers((next + delaySlots + 1).GetStart())
			isForwarded := slices.ContainsFunc(sent.Messages, func(offer *wire.Offer) bool { return offer.Content.HasWrite() })
			testutil.ExpectFailure(t, "N1122", "isForwarded", isForwarded, false, true)
		})
	}
}
