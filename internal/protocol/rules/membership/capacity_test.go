package membership

import (
	"fmt"
	"strings"
	"testing"

	"github.com/mistral-grid/gridpact/internal/protocol/model"
)

func TestCheckCapacity(t *testing.T) {
	// Controllers below wideCount have the reference link, and the others the given rate and budget.
	for _, test := range []struct {
		size, maxFaults, wideCount int
		rate                       float64
		budget                     int
		committee                  []model.NodeID
		expected                   string
	}{
		{1000, 30, 400, 64, 16, nil, "<nil>"},
		{1000, 30, 67, 1e5, 16, nil, "<nil>"},
		{1000, 30, 0, 256, 128, nil, "<nil>"},
		{1000, 30, 0, 128, 64, nil, "<nil>"},
		{1000, 30, 0, 64, 48, nil, "needs 8 controllers with budget_per_slot of at least 48 to coordinate, but 0"},
		{1000, 30, 8, 64, 24, nil, "<nil>"},
		{7, 3, 0, 64, 32, nil, "<nil>"},
		{1000, 30, 66, 64, 23, nil, "needs 67 acceptors with rate_kbit_s of at least 64 and budget_per_slot of at least 24, but 66"},
		{7, 2, 6, 63, 128, nil, "needs 7 acceptors"},
		{1000, 30, 7, 1000, 47, nil, "needs 8 controllers with budget_per_slot of at least 48 to coordinate, but 7"},
		{9, 0, 8, 64, 16, []model.NodeID{0, 1, 8}, "acceptor id=8 has rate_kbit_s=64 and budget_per_slot=16"},
	} {
		cluster := model.NewCluster(test.size, test.maxFaults, 3)
		cluster.Committee = test.committee
		for id := range test.size {
			link := model.GetReferenceLink()
			if id >= test.wideCount {
				link.RateKbitPerSecond, link.BudgetPerSlot = test.rate, test.budget
			}
			cluster.Links = append(cluster.Links, link)
		}
		if actual := fmt.Sprint(CheckCapacity(&cluster)); !strings.Contains(actual, test.expected) {
			t.Errorf("%+v: error=%s", test, actual)
		}
	}
}
