package componenttest

import (
	"time"

	"github.com/mistral-grid/gridpact/internal/protocol/model"
	"github.com/mistral-grid/gridpact/internal/protocol/network/overlay"
)

// NewCellularTopology returns that of 1,000 controllers, of which every tenth has fibre and the others have LTE.
func NewCellularTopology() *overlay.Topology {
	cluster := model.NewCluster(1000, 30, 20)
	for id := range cluster.GetSize() {
		link := model.Link{
			RateKbitPerSecond: 256, Delay: 25 * time.Millisecond, Jitter: 20 * time.Millisecond, LossPercent: 0.5, BudgetPerSlot: 24,
		}
		if id%10 == 0 {
			link = model.Link{RateKbitPerSecond: 10_000, Delay: time.Millisecond, BudgetPerSlot: 160}
		}
		cluster.Links = append(cluster.Links, link)
	}
	return overlay.NewTopology(cluster)
}
