package sweep

import (
	"fmt"
	"maps"
	"math"
	"slices"
	"strings"

	"github.com/mistral-grid/gridpact/internal/lab/scenario"
	"github.com/mistral-grid/gridpact/internal/plan"
	"github.com/mistral-grid/gridpact/internal/plan/bounds"
	"github.com/mistral-grid/gridpact/internal/protocol/model"
)

// Parameter is one link key that a frontier varies.
type Parameter struct {
	// Key is the name in a scenario file.
	Key string
	// defaultValues go from the easiest to the hardest.
	defaultValues []float64
	setValue      func(*scenario.Link, float64)
	// describeLimit states how far any protocol could go.
	describeLimit func(*scenario.Scenario, *Parameter) string
}

var parameters = map[string]*Parameter{
	"rate": {
		"rate_kbit_s", []float64{1000, 896, 768, 640, 512, 384},
		func(link *scenario.Link, value float64) { link.RateKbitPerSecond = &value }, newRooflineSearch(1e8, 1),
	},
	"budget": {
		"budget_per_slot", []float64{128, 112, 96, 80, 64, 48},
		func(link *scenario.Link, value float64) { link.BudgetPerSlot = new(int(value)) }, describeBudgetLimit,
	},
	"delay": {
		"delay_ms", []float64{5, 6, 7, 8, 10, 12},
		func(link *scenario.Link, value float64) { link.DelayMs = &value }, newRooflineSearch(0, 1000),
	},
	"loss": {
		"loss_percent", []float64{0.1, 0.5, 1, 2, 3, 5},
		func(link *scenario.Link, value float64) { link.LossPercent = &value },
		func(*scenario.Scenario, *Parameter) string { return "The roofline does not depend on loss." },
	},
}

// GetParameter accepts a short name or the scenario key.
func GetParameter(name string) (*Parameter, error) {
	for shortName, parameter := range parameters {
		if name == shortName || name == parameter.Key {
			return parameter, nil
		}
	}
	return nil, fmt.Errorf("parameter=%q, expected one of %s", name, strings.Join(slices.Sorted(maps.Keys(parameters)), ", "))
}

func (p *Parameter) applyValue(source *scenario.Scenario, value float64) *scenario.Scenario {
	changed := *source
	p.setValue(&changed.Link, value)
	return &changed
}

func getRoofline(source *scenario.Scenario) plan.Roofline {
	return plan.GetRoofline(new(source.GetCluster()))
}

// newRooflineSearch bisects between two values for the one at which the roofline equals the deadline.
func newRooflineSearch(easiest, hardest float64) func(*scenario.Scenario, *Parameter) string {
	return func(source *scenario.Scenario, parameter *Parameter) string {
		deadlineMs := float64(model.DecisionDeadline.Milliseconds())
		isReachable := func(value float64) bool {
			return getRoofline(parameter.applyValue(source, value)).SequentialMs <= deadlineMs
		}
		if !isReachable(easiest) {
			return fmt.Sprintf("The roofline exceeds %.0f ms at every %s.", deadlineMs, parameter.Key)
		}
		reachable, unreachable := easiest, hardest
		for math.Abs(reachable-unreachable) > 0.01 {
			if middle := (reachable + unreachable) / 2; isReachable(middle) {
				reachable = middle
			} else {
				unreachable = middle
			}
		}
		return fmt.Sprintf("The roofline reaches %.0f ms at %s=%.1f.", deadlineMs, parameter.Key, reachable)
	}
}

func describeBudgetLimit(source *scenario.Scenario, _ *Parameter) string {
	return fmt.Sprintf("The gossip bound needs %.1f datagrams per link, if the load is even.",
		float64(bounds.GetGossipDatagrams(source.Controllers, source.Depth))/float64(source.Controllers))
}
