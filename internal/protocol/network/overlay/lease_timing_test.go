package overlay_test

import (
	"testing"
	"time"

	"github.com/mistral-grid/gridpact/internal/protocol/model"
	"github.com/mistral-grid/gridpact/internal/protocol/network/overlay"
)

func TestLeaseOfANarrowLinkAllowsForLongDecisions(t *testing.T) {
	for confirmationCount, expected := range map[int]model.Slot{1: 1, 8: 2} {
		cluster := model.NewCluster(358, 5, 3)
		cluster.Policy.ConfirmationCount, cluster.TrunkKbitPerSecond = confirmationCount, 4800
		for _, id := range cluster.ListMembers() {
			link := model.GetReferenceLink()
			if id%10 == 0 {
				link = model.Link{RateKbitPerSecond: 64, Delay: 5 * time.Millisecond, Jitter: link.Jitter, BudgetPerSlot: 16}
			}
			cluster.Links = append(cluster.Links, link)
		}
		if delay := overlay.NewTopology(cluster).Initial.GetName().ActionDelay; delay != expected {
			t.Errorf("confirmation_count=%d: action delay=%d, expected %d", confirmationCount, delay, expected)
		}
	}
}
