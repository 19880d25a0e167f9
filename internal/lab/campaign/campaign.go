// Package campaign runs many random scenarios in the simulator. Each run checks
// the promises under faults, then ends the faults and checks recovery.
package campaign

import (
	"cmp"
	"context"
	"fmt"
	"slices"
	"sync"
	"sync/atomic"

	"github.com/mistral-grid/gridpact/internal/lab/scenario"
	"github.com/mistral-grid/gridpact/internal/lab/sim"
	"github.com/mistral-grid/gridpact/internal/protocol/model"
)

// Options configures a campaign.
type Options struct {
	// FirstSeed is the seed of the first run. The others follow consecutively.
	FirstSeed int64
	// SlotCount is rounded up to whole runs.
	SlotCount      int64
	WorkerCount    int
	MaxControllers int
	// MaxFailures ends the campaign early. Runs in progress can add more.
	MaxFailures int
	// OnRun, if set, is called after each run, by one goroutine at a time. failure is nil for a run that passed.
	OnRun func(failure *Failure)
}

// Failure is a run that broke a promise or an assertion, or did not recover.
type Failure struct {
	// Scenario reproduces the failure. It has only the generated faults that are necessary for it.
	Scenario *scenario.Scenario
	Cause    string
}

// Result is the outcome of a campaign.
type Result struct {
	RunCount, SlotCount int64
	// DecisionCount and MarkCount are the records that the checker verified, and HeldSlotCount the slots that it compared with a hold.
	DecisionCount, MarkCount, HeldSlotCount int64
	// Failures is in ascending order of seed.
	Failures []Failure
}

// Validate returns an error that names the first impossible option by its flag.
func (o *Options) Validate() error {
	for _, option := range []struct {
		name             string
		value, low, high int64
	}{
		{"slots", o.SlotCount, 1, 1 << 50},
		{"workers", int64(o.WorkerCount), 1, 4096},
		{"max-controllers", int64(o.MaxControllers), model.MinControllers, model.MaxControllers},
		{"max-failures", int64(o.MaxFailures), 1, 100_000},
	} {
		if option.value < option.low || option.value > option.high {
			return fmt.Errorf("--%s=%d, expected %d to %d", option.name, option.value, option.low, option.high)
		}
	}
	return nil
}

// GetRunCount returns the number of runs of a campaign that does not end early.
func (o *Options) GetRunCount() int64 { return (o.SlotCount + SlotsPerRun - 1) / SlotsPerRun }

// Run executes a campaign. After cancellation it returns the runs that completed, and the context's error.
func Run(ctx context.Context, options Options) (Result, error) {
	return runScenarios(ctx, options, GenerateScenario)
}

func runScenarios(ctx context.Context, options Options, generateScenario func(seed int64, maxControllers int) *scenario.Scenario) (Result, error) {
	var result Result
	if err := options.Validate(); err != nil {
		return result, err
	}
	var mutex sync.Mutex
	var startedCount, failureCount atomic.Int64
	var workers sync.WaitGroup
	for range options.WorkerCount {
		workers.Go(func() {
			for failureCount.Load() < int64(options.MaxFailures) {
				index := startedCount.Add(1) - 1
				if index >= options.GetRunCount() {
					return
				}
				generated := generateScenario(options.FirstSeed+index, options.MaxControllers)
				run := runScenario(ctx, generated)
				if ctx.Err() != nil {
					return
				}
				var failure *Failure
				if run.cause != "" {
					failureCount.Add(1)
					failure = shrinkFailure(Failure{generated, run.cause}, func(candidate *scenario.Scenario) string { return runScenario(ctx, candidate).cause })
				}
				mutex.Lock()
				result.addRun(run, failure)
				if options.OnRun != nil {
					options.OnRun(failure)
				}
				mutex.Unlock()
			}
		})
	}
	workers.Wait()
	slices.SortFunc(result.Failures, func(a, b Failure) int { return cmp.Compare(a.Scenario.Seed, b.Scenario.Seed) })
	return result, ctx.Err()
}

type runResult struct {
	// cause is empty for a run that passed.
	cause                                              string
	slotCount, decisionCount, markCount, heldSlotCount int64
}

func runScenario(ctx context.Context, source *scenario.Scenario) (result runResult) {
	summary, err := sim.Run(ctx, source, sim.Options{IsSequential: true})
	if err != nil {
		result.cause = err.Error()
	}
	if summary != nil {
		result.slotCount, result.decisionCount, result.markCount = summary.Slots, summary.Coverage.Decisions, summary.Coverage.Marks
		result.heldSlotCount = summary.Coverage.HeldSlots
		if err == nil && summary.ViolationCount > 0 {
			result.cause = summary.Violations[0].String()
		}
	}
	return result
}

func (r *Result) addRun(run runResult, failure *Failure) {
	r.RunCount++
	r.SlotCount += run.slotCount
	r.DecisionCount += run.decisionCount
	r.MarkCount += run.markCount
	r.HeldSlotCount += run.heldSlotCount
	if failure != nil {
		r.Failures = append(r.Failures, *failure)
	}
}
