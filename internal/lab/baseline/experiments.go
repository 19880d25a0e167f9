package baseline

import (
	"cmp"
	"context"
	"fmt"
	"math/rand/v2"
	"time"

	"github.com/mistral-grid/gridpact/internal/lab/scenario"
	"github.com/mistral-grid/gridpact/internal/plan/bounds"
	"github.com/mistral-grid/gridpact/internal/protocol/model"
)

const (
	// The size limits keep the faulty controllers among the leaves, and an all-to-all round in memory.
	minControllers = 20
	maxControllers = 2000

	// The chain kills in faultSlot. The later slots are measured from settledSlot on.
	faultSlot   = 10
	settledSlot = 20

	engineSlots   = 80
	floodingSlots = 20

	pauseSlots       = 120
	pausePeriodSlots = 12
	maxRandomPauses  = 10
)

// Experiment measures one failure on the cluster, the link and the seed of a scenario that passes Validate.
type Experiment struct {
	Name string
	Run  func(context.Context, *scenario.Scenario) (*Table, error)
}

// ListExperiments returns every experiment.
func ListExperiments() []Experiment {
	return []Experiment{{"all-to-all", compareAllToAll}, {"chain", compareChain}, {"pause", comparePauses}, {"flooding", compareFlooding}}
}

// Validate checks the limits of the experiments, beyond those of a scenario.
func Validate(source *scenario.Scenario) error {
	if source.Controllers < minControllers || source.Controllers > maxControllers {
		return fmt.Errorf("controllers=%d, expected %d to %d", source.Controllers, minControllers, maxControllers)
	}
	if source.MaxFaults < 2 {
		return fmt.Errorf("max_faults=%d, expected at least 2", source.MaxFaults)
	}
	return nil
}

// removeLoss returns source on a lossless link, which synchronous protocols assume.
func removeLoss(source *scenario.Scenario) (*scenario.Scenario, *model.Cluster) {
	lossless := *source
	lossless.Link.LossPercent = new(0.0)
	return &lossless, new(lossless.GetCluster())
}

func compareAllToAll(ctx context.Context, source *scenario.Scenario) (*Table, error) {
	source, cluster := removeLoss(source)
	table := &Table{
		Title:   "All-to-all rounds",
		Setting: fmt.Sprintf("No faults, no loss. The budget is %d datagrams per link and slot.", cluster.Link.BudgetPerSlot),
		columns: []column{datagramColumn, kilobyteColumn, busiestLinkColumn, newLatencyColumn("Decision"), newStragglerColumn("Never decide")},
	}
	table.addResult("all-to-all, sent at once", runAllToAll(ctx, cluster, budgetExceeded, uint64(source.Seed)))
	table.addResult("all-to-all, paced to the budget", runAllToAll(ctx, cluster, budgetRespected, uint64(source.Seed)))
	table.addResult("all-to-all, budget lifted", runAllToAll(ctx, cluster, budgetLifted, uint64(source.Seed)))
	return table, table.addEngineResult(ctx, source, engineSlots, 0)
}

func compareChain(ctx context.Context, source *scenario.Scenario) (*Table, error) {
	source, cluster := removeLoss(source)
	table := &Table{
		Title:   "A chain of crashing coordinators",
		Setting: fmt.Sprintf("No loss. %d coordinators die one after another in slot %d. Later slots are those from %d on.", cluster.MaxFaults, faultSlot, settledSlot),
		columns: chainColumns,
	}
	runVariant := func(options coordinatorOptions, slotCount int) Result {
		protocol := newSingleCoordinator(cluster, options, slotCount, uint64(source.Seed))
		protocol.onRoundStart = func(slot model.Slot, round, coordinator int) {
			if slot == faultSlot && round <= cluster.MaxFaults {
				protocol.resumeTimes[coordinator] = model.Never
			}
		}
		protocol.runEvents(ctx)
		return protocol.summarizeSlots()
	}
	table.addResult("single coordinator, fixed order", runVariant(coordinatorOptions{}, engineSlots))
	// The later slots are one whole rotation.
	table.addResult("single coordinator, order advances each slot", runVariant(coordinatorOptions{advancesEachSlot: true}, settledSlot+source.Controllers))
	return table, table.addEngineResult(ctx, source, engineSlots, 0, scenario.Fault{AtSlot: faultSlot, Action: scenario.ActionCoordinatorChain, Count: cluster.MaxFaults})
}

func comparePauses(ctx context.Context, source *scenario.Scenario) (*Table, error) {
	source, cluster := removeLoss(source)
	randomCount := min(maxRandomPauses, cluster.MaxFaults-1)
	table := &Table{
		Title:   "Pauses of 300 ms",
		Setting: fmt.Sprintf("No loss. At the start of every %dth slot, its first coordinator and %d random controllers pause.", pausePeriodSlots, randomCount),
		columns: pauseColumns,
	}
	runVariant := func(options coordinatorOptions) Result {
		protocol, random := newSingleCoordinator(cluster, options, pauseSlots, uint64(source.Seed)), rand.New(rand.NewPCG(uint64(source.Seed), 0))
		protocol.onRoundStart = func(slot model.Slot, round, coordinator int) {
			if round == 1 && slot%pausePeriodSlots == faultSlot {
				for _, id := range append(random.Perm(protocol.tree.getLeafCount())[:randomCount], coordinator) {
					protocol.resumeTimes[id] = protocol.now + model.DefaultPauseAllowance
				}
			}
		}
		protocol.runEvents(ctx)
		return protocol.summarizeSlots()
	}
	table.addResult("single coordinator", runVariant(coordinatorOptions{}))
	table.addResult("single coordinator, checks its clock on waking", runVariant(coordinatorOptions{checksClock: true}))
	newPause := func(target scenario.Target) scenario.Fault {
		durationMs := float64(model.DefaultPauseAllowance / time.Millisecond)
		return scenario.Fault{AtSlot: faultSlot, Action: scenario.ActionPause, Target: &target, DurationMs: &durationMs, EverySlots: new(pausePeriodSlots)}
	}
	return table, table.addEngineResult(ctx, source, pauseSlots, 0,
		newPause(scenario.Target{Role: model.RoleCoordinator, Count: new(1)}), newPause(scenario.Target{Random: &randomCount}))
}

func compareFlooding(ctx context.Context, source *scenario.Scenario) (*Table, error) {
	cluster := source.GetCluster()
	table := &Table{
		Title: "Knowledge flooding",
		Setting: fmt.Sprintf("No faults, %g%% loss. The bound for depth %d is %d calls. Only the figures of gridpact include consensus.",
			cluster.Link.LossPercent, cluster.Depth, bounds.GetGossipCalls(source.Controllers, cluster.Depth)),
		columns: []column{callColumn, datagramColumn, kilobyteColumn, busiestLinkColumn, newLatencyColumn("Decision to full depth"), newStragglerColumn("Stragglers")},
	}
	runVariant := func(options floodingOptions) Result {
		return runFlooding(ctx, &cluster, options, floodingSlots, uint64(source.Seed))
	}
	table.addResult("push-pull until done", runVariant(floodingOptions{replies: true}))
	table.addResult("push until done, then 4 more calls", runVariant(floodingOptions{finalCalls: 4}))
	table.addResult("push-pull, twice the bound's calls", runVariant(floodingOptions{replies: true, callLimit: 2 * (cluster.Depth + 1)}))
	return table, table.addEngineResult(ctx, source, engineSlots, cluster.Depth)
}

func (t *Table) addResult(protocol string, result Result) {
	result.Protocol = protocol
	t.Results = append(t.Results, result)
}

// addEngineResult also reports a cancellation that cut the earlier runs short.
func (t *Table) addEngineResult(ctx context.Context, source *scenario.Scenario, slotCount, level int, faults ...scenario.Fault) error {
	result, err := runEngine(ctx, source, slotCount, level, faults...)
	t.addResult("gridpact", result)
	return cmp.Or(ctx.Err(), err)
}
