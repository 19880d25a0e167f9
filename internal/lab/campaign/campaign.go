// Package campaign runs many random scenarios in the simulator. Each run checks
// the promises under faults, then ends the faults and checks recovery.
package campaign

import (
	"cmp"
	"context"
	"fmt"
	"slices"
	"strings"
	"sync"
	"sync/atomic"

	"github.com/mistral-grid/gridpact/internal/lab/check"
	"github.com/mistral-grid/gridpact/internal/lab/groupaudit"
	"github.com/mistral-grid/gridpact/internal/lab/scenario"
	"github.com/mistral-grid/gridpact/internal/lab/sim"
	"github.com/mistral-grid/gridpact/internal/protocol/model"
)

// Options configures a campaign.
type Options struct {
	// FirstSeed is the seed of the first run. The others follow consecutively.
	FirstSeed int64
	// SlotCount is rounded up to whole runs.
	SlotCount int64
	// The runs are divided into ShardCount consecutive ranges of seeds, of which only that of ShardIndex runs. A ShardCount of 0 means 1.
	ShardIndex, ShardCount int
	WorkerCount            int
	MaxControllers         int
	// MaxFailures ends the campaign early. Runs in progress can add more.
	MaxFailures int
	// MaxShrunkPerKind is the number of failures of each kind that are reduced. That takes one more run for each fault.
	MaxShrunkPerKind int
	// KillsPermanently adds kills without a restart, which find faults that last while up to max_faults controllers stay down. It is off by default, because such
	// runs can fail at a documented limit or for lack of capacity. Set it after changes to quorums, roles or requests. See journal/review-of-limits.md.
	KillsPermanently bool
	// AddsFieldConditions gives the runs gateway CPUs, narrow trunks, LTE and slow flash. Some fail at known limits.
	AddsFieldConditions bool
	// TargetsHolders runs small clusters whose faults all hit one site with a hold and three peers, around its writes.
	TargetsHolders bool
	// TargetsFeeders runs small clusters that all have feeders, with faults of the equipment.
	TargetsFeeders bool
	// TargetsGroups runs small clusters that all have load groups, with orders, raises, releases and changes of the groups.
	TargetsGroups bool
	// TargetsEdges runs clusters that all have edge sites, with faults of their hubs and addresses.
	TargetsEdges bool
	// OnRun, if set, is called after each run, by one goroutine at a time. failure is nil for a run that passed.
	OnRun func(failure *Failure)
}

// Failure is a run that broke a promise or an assertion, or did not recover.
type Failure struct {
	// Scenario reproduces the failure. If it was reduced, it has only the generated faults that are necessary for it.
	Scenario *scenario.Scenario
	Cause    string
}

// Result is the outcome of a campaign.
type Result struct {
	RunCount, SlotCount int64
	// DecisionCount and MarkCount are the records that the checker verified, and the other counts are those of check.Coverage.
	DecisionCount, MarkCount, OutputSlotCount, ExactOutputSlotCount, HeldSlotCount int64
	// GroupCoverage is zero unless Options.TargetsGroups is set.
	GroupCoverage groupaudit.Coverage
	// FailureCounts holds the number of failures of each kind; see Failure.GetKind.
	FailureCounts map[string]int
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
		{"max-shrunk", int64(o.MaxShrunkPerKind), 0, 100_000},
		{"shard-count", int64(o.ShardCount), 0, 100_000},
		{"shard-index", int64(o.ShardIndex), 0, int64(max(o.ShardCount, 1) - 1)},
	} {
		if option.value < option.low || option.value > option.high {
			return fmt.Errorf("--%s=%d, expected %d to %d", option.name, option.value, option.low, option.high)
		}
	}
	return nil
}

// GetSeedRange returns the shard's first seed, and the number of its runs if it does not end early.
func (o *Options) GetSeedRange() (firstSeed, runCount int64) {
	totalCount := (o.SlotCount + SlotsPerRun - 1) / SlotsPerRun
	getOffset := func(shardIndex int) int64 { return totalCount * int64(shardIndex) / int64(max(o.ShardCount, 1)) }
	return o.FirstSeed + getOffset(o.ShardIndex), getOffset(o.ShardIndex+1) - getOffset(o.ShardIndex)
}

// Run executes a campaign. After cancellation it returns the runs that completed, and the context's error.
func Run(ctx context.Context, options Options) (Result, error) {
	if options.TargetsHolders {
		return runScenarios(ctx, options, addAcceptorTimeouts(generateHolderScenario))
	}
	if options.TargetsGroups {
		return runScenarios(ctx, options, generateGroupScenario)
	}
	if options.TargetsEdges {
		return runScenarios(ctx, options, addAcceptorTimeouts(generateEdgeScenario))
	}
	if options.TargetsFeeders {
		return runScenarios(ctx, options, addAcceptorTimeouts(generateFeederCampaignScenario))
	}
	if options.AddsFieldConditions {
		return runScenarios(ctx, options, addAcceptorTimeouts(generateFieldScenario))
	}
	return runScenarios(ctx, options, newDefaultGenerator(options.KillsPermanently))
}

// newDefaultGenerator returns the generator of a campaign without a special target.
func newDefaultGenerator(killsPermanently bool) func(seed int64, maxControllers int) *scenario.Scenario {
	generateMixed := addAcceptorTimeouts(func(seed int64, maxControllers int) *scenario.Scenario {
		return generateScenario(seed, maxControllers, killsPermanently)
	})
	return func(seed int64, maxControllers int) *scenario.Scenario {
		if isErosionSeed(seed, maxControllers) {
			return generateErosionScenario(seed, maxControllers)
		}
		return generateMixed(seed, maxControllers)
	}
}

func runScenarios(ctx context.Context, options Options, generateScenario func(seed int64, maxControllers int) *scenario.Scenario) (Result, error) {
	var result Result
	if err := options.Validate(); err != nil {
		return result, err
	}
	firstSeed, runCount := options.GetSeedRange()
	result.FailureCounts = map[string]int{}
	var mutex sync.Mutex
	countFailure := func(failure *Failure) int {
		mutex.Lock()
		defer mutex.Unlock()
		result.FailureCounts[failure.GetKind()]++
		return result.FailureCounts[failure.GetKind()]
	}
	var startedCount, failureCount atomic.Int64
	var workers sync.WaitGroup
	for range options.WorkerCount {
		workers.Go(func() {
			for failureCount.Load() < int64(options.MaxFailures) {
				index := startedCount.Add(1) - 1
				if index >= runCount {
					return
				}
				generated := generateScenario(firstSeed+index, options.MaxControllers)
				run := runScenario(ctx, generated)
				if ctx.Err() != nil {
					return
				}
				var failure *Failure
				if run.cause != "" {
					failureCount.Add(1)
					if failure = (&Failure{generated, run.cause}); countFailure(failure) <= options.MaxShrunkPerKind {
						failure = shrinkFailure(*failure, func(candidate *scenario.Scenario) string { return runCandidate(ctx, candidate) })
					}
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
	cause         string
	slotCount     int64
	coverage      check.Coverage
	groupCoverage groupaudit.Coverage
}

func runScenario(ctx context.Context, source *scenario.Scenario) (result runResult) {
	summary, err := sim.Run(ctx, source, sim.Options{
		IsSequential: true, OnGroupCoverage: func(coverage groupaudit.Coverage) { result.groupCoverage = coverage },
	})
	if err != nil {
		result.cause = err.Error()
	}
	if summary != nil {
		result.slotCount, result.coverage = summary.Slots, summary.Coverage
		// A wrong answer is more serious than a failure to recover, and that is more serious than a slow or costly slot.
		isWrongAnswer := func(violation check.Violation) bool {
			return violation.Promise != check.PromiseRounds && violation.Promise != check.PromiseCost
		}
		if index := slices.IndexFunc(summary.Violations, isWrongAnswer); index >= 0 || err == nil && summary.ViolationCount > 0 {
			result.cause = strings.TrimSpace(summary.Violations[max(index, 0)].String() + "\n" + result.cause)
		}
	}
	return result
}

// runCandidate returns the cause of a reduced scenario's failure. It returns "" if the reduction has left links or changes that a cluster refuses.
func runCandidate(ctx context.Context, candidate *scenario.Scenario) string {
	if !areChangesFeasible(candidate) || !hasFinalCapacity(candidate) {
		return ""
	}
	return runScenario(ctx, candidate).cause
}

func (r *Result) addRun(run runResult, failure *Failure) {
	r.RunCount++
	r.GroupCoverage.Add(run.groupCoverage)
	r.SlotCount += run.slotCount
	r.DecisionCount += run.coverage.Decisions
	r.MarkCount += run.coverage.Marks
	r.HeldSlotCount += run.coverage.HeldSlots
	r.OutputSlotCount += run.coverage.OutputSlots
	r.ExactOutputSlotCount += run.coverage.ExactOutputSlots
	if failure != nil {
		r.Failures = append(r.Failures, *failure)
	}
}
