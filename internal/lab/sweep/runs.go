// Package sweep runs the simulator over a range of parameter values.
package sweep

import (
	"context"
	"sync"

	"github.com/mistral-grid/gridpact/internal/lab/report"
	"github.com/mistral-grid/gridpact/internal/lab/scenario"
	"github.com/mistral-grid/gridpact/internal/lab/sim"
)

// Options configures a sweep.
type Options struct {
	// Workers is the number of simulations that run at once, at least 1.
	Workers int
	// OnSlot is called after each measured slot, from several goroutines at once.
	OnSlot func()
}

// Run is one simulation. Summary is valid only if Err is nil.
type Run struct {
	Scenario *scenario.Scenario
	Summary  *report.Summary
	// Err is set if the run did not finish, for example because the cluster never became live.
	Err error
}

// RunAll simulates each scenario. It returns an error only if ctx is cancelled.
func RunAll(ctx context.Context, scenarios []*scenario.Scenario, options Options) ([]Run, error) {
	runs, permits := make([]Run, len(scenarios)), make(chan struct{}, options.Workers)
	var group sync.WaitGroup
	for index, source := range scenarios {
		if permits <- struct{}{}; ctx.Err() != nil {
			break
		}
		group.Go(func() {
			defer func() { <-permits }()
			summary, err := sim.Run(ctx, source, sim.Options{OnSlot: func(report.SlotResult) { options.OnSlot() }})
			runs[index] = Run{source, summary, err}
		})
	}
	group.Wait()
	return runs, ctx.Err()
}
