// Package plan gives the lower bounds of a cluster, and predicts its latency and
// traffic from short runs of the real engine in the simulator. See docs/planning.md.
package plan

import (
	"cmp"
	"context"
	"errors"
	"sync"

	"github.com/mistral-grid/gridpact/internal/plan/bounds"
	"github.com/mistral-grid/gridpact/internal/protocol/model"
	"github.com/mistral-grid/gridpact/internal/protocol/network/overlay"
	"github.com/mistral-grid/gridpact/internal/timeutil"
)

// maxConcurrentControllers bounds the simulated controllers in memory, except that one run always proceeds.
const maxConcurrentControllers = 3000

// Link repeats a link under its configuration keys.
type Link struct {
	RateKbitPerSecond float64 `json:"rate_kbit_s"`
	DelayMs           float64 `json:"delay_ms"`
	JitterMs          float64 `json:"jitter_ms"`
	LossPercent       float64 `json:"loss_percent"`
	BudgetPerSlot     int     `json:"budget_per_slot"`
	OverheadBytes     int     `json:"overhead_bytes"`
	IsMetered         bool    `json:"metered,omitempty"`
	IsEdge            bool    `json:"edge,omitempty"`
	CPUFactor         float64 `json:"cpu_factor,omitempty"`
}

func convertLink(link model.Link) Link {
	return Link{
		link.RateKbitPerSecond, timeutil.ConvertToMilliseconds(link.Delay), timeutil.ConvertToMilliseconds(link.Jitter),
		link.LossPercent, link.BudgetPerSlot, link.OverheadBytes, link.IsMetered, link.IsEdge, link.CPUFactor,
	}
}

// Input repeats the parameters under their configuration keys. Link is the default link.
type Input struct {
	Controllers int `json:"controllers"`
	MaxFaults   int `json:"max_faults"`
	Depth       int `json:"depth"`
	Link
	TrunkKbitPerSecond float64 `json:"trunk_kbit_s"`
}

// Plan holds the bounds and the predictions for one cluster.
type Plan struct {
	Input     Input         `json:"input"`
	Bounds    bounds.Counts `json:"lower_bounds"`
	Roofline  Roofline      `json:"roofline"`
	Committee Committee     `json:"committee"`
	// Hubs is in the order of spare capacity.
	Hubs []Hub `json:"hubs,omitempty"`
	// The predictions are nil if the cluster cannot run; Findings then says why.
	Quiet *Prediction `json:"quiet"`
	Calm  *Prediction `json:"calm"`
	Storm *Prediction `json:"storm"`
	// Traffic is that of Calm.
	Traffic
	// Findings is empty if the deadline and the budget hold.
	Findings []Finding `json:"findings"`
}

// Options configures the simulations. The zero value takes a few seconds for 1,000 controllers.
type Options struct {
	// SlotCount is the number of measured slots of the storm and of the quiet day, or 0 for a count that falls with the cluster size.
	SlotCount int
	Seed      int64
	// LinkNames labels the link classes. It can be nil.
	LinkNames map[model.Link]string
	// ZoneNames is that of GetCommittee.
	ZoneNames []string
	// Sites is nil, or labels the controllers.
	Sites []Site
}

// Predict returns the plan of a cluster. It is deterministic. A cluster that is valid
// but cannot run gives a plan with a finding and without predictions, not an error.
func Predict(ctx context.Context, cluster model.Cluster, options Options) (*Plan, error) {
	if err := cluster.Validate(); err != nil {
		return nil, err
	}
	plan := &Plan{
		Input:     Input{cluster.GetSize(), cluster.MaxFaults, cluster.Depth, convertLink(cluster.Link), cluster.TrunkKbitPerSecond},
		Bounds:    bounds.GetCounts(cluster.GetSize(), cluster.MaxFaults, cluster.Depth),
		Roofline:  GetRoofline(&cluster),
		Hubs:      listHubs(&cluster, options.Sites),
		Committee: GetCommittee(&cluster, options.ZoneNames),
		Findings:  []Finding{},
	}
	isWithinRoofline := plan.checkRoofline()
	if !plan.checkHubs() {
		return plan, nil
	}
	if err := overlay.CheckCapacity(&cluster); err != nil {
		plan.addFinding(FindingBudgetTooSmall, "The links cannot carry the committee: %v.", err)
		return plan, nil
	}
	predictions, err := predictWorkloads(ctx, &cluster, options, newStormScenario, newQuietScenario, newCalmScenario)
	if errors.Is(err, errNeverLive) {
		plan.addFinding(FindingNeverLive, "No prediction: %v.", err)
		return plan, nil
	}
	if err != nil {
		return nil, err
	}
	plan.Storm, plan.Quiet, plan.Calm = predictions[0], predictions[1], predictions[2]
	plan.Traffic = plan.Calm.Traffic
	if err := plan.Quiet.addLateBytes(ctx, newLateQuietScenario(&cluster, options)); err != nil {
		return nil, err
	}
	plan.checkPredictions(isWithinRoofline)
	return plan, nil
}

func predictWorkloads(ctx context.Context, cluster *model.Cluster, options Options, workloads ...workload) ([]*Prediction, error) {
	predictions, failures := make([]*Prediction, len(workloads)), make([]error, len(workloads))
	permits := make(chan struct{}, max(1, maxConcurrentControllers/cluster.GetSize()))
	var runs sync.WaitGroup
	for index, newScenario := range workloads {
		permits <- struct{}{}
		runs.Go(func() {
			predictions[index], failures[index] = predictScenario(ctx, newScenario(cluster, options), options.LinkNames)
			<-permits
		})
	}
	runs.Wait()
	return predictions, cmp.Or(failures...)
}
