package main

import (
	"cmp"
	"fmt"
	"maps"
	"runtime"
	"runtime/debug"
	"slices"
	"time"

	"github.com/spf13/cobra"

	"github.com/mistral-grid/gridpact/internal/cli"
	"github.com/mistral-grid/gridpact/internal/lab/campaign"
)

// campaignGCPercent trades memory for throughput: the live heap of small clusters is a few megabytes.
const campaignGCPercent = 800

func newCampaignCommand() *cobra.Command {
	var options campaign.Options
	var outputDirectory string
	command := &cobra.Command{
		Use:     "campaign",
		Short:   "Simulate random clusters under random faults, and check safety and recovery",
		Example: "  gridpact campaign --slots 10000000 --seed 1\n  gridpact campaign --slots 10000000 --shard-count 10 --shard-index 3",
		Args:    cobra.NoArgs,
		RunE:    func(command *cobra.Command, _ []string) error { return runCampaign(command, options, outputDirectory) },
	}
	flags := command.Flags()
	flags.Int64Var(&options.FirstSeed, "seed", 1, "seed of the first run; each further run takes the next")
	flags.Int64Var(&options.SlotCount, "slots", 100_000, fmt.Sprintf("measured slots in all, in runs of %d", campaign.SlotsPerRun))
	flags.IntVar(&options.ShardCount, "shard-count", 1, "divide the seeds into this many consecutive ranges, one for each machine")
	flags.IntVar(&options.ShardIndex, "shard-index", 0, "run only this range of seeds, counted from 0")
	flags.IntVar(&options.WorkerCount, "workers", runtime.GOMAXPROCS(0), "runs in parallel")
	flags.IntVar(&options.MaxControllers, "max-controllers", campaign.DefaultMaxControllers, "size of the largest cluster")
	flags.IntVar(&options.MaxFailures, "max-failures", 10, "stop after this many failed runs")
	flags.BoolVar(&options.KillsPermanently, "permanent-kills", false, "keep up to max_faults controllers down to the end of each run, and change no configuration")
	flags.BoolVar(&options.TargetsHolders, "holders", false, "aim the faults at one site with a hold and three peers, around its writes")
	flags.BoolVar(&options.TargetsGroups, "groups", false, "give every run a small cluster with load groups, and commands for them")
	flags.BoolVar(&options.TargetsFeeders, "feeders", false, "give every run a small cluster with feeders, and faults of their equipment")
	flags.BoolVar(&options.TargetsEdges, "edges", false, "give every run edge sites behind NAT, and faults of their hubs and addresses")
	flags.BoolVar(&options.AddsFieldConditions, "field", false, "combine gateway CPUs, narrow trunks, LTE and slow flash with the faults")
	command.MarkFlagsMutuallyExclusive("permanent-kills", "field", "holders", "feeders", "groups", "edges")
	flags.IntVar(&options.MaxShrunkPerKind, "max-shrunk", 10, "reduce this many failed runs of each kind to the faults that they need")
	flags.StringVar(&outputDirectory, "out", "campaign-failures", "`directory` for the scenario file of each failed run")
	return command
}

func runCampaign(command *cobra.Command, options campaign.Options, outputDirectory string) error {
	if err := options.Validate(); err != nil {
		return newUsageError(err)
	}
	defer debug.SetGCPercent(debug.SetGCPercent(campaignGCPercent))
	var outputError error
	printLine := func(format string, arguments ...any) {
		_, err := fmt.Fprintf(command.OutOrStdout(), format+"\n", arguments...)
		outputError = cmp.Or(outputError, err)
	}
	firstSeed, runCount := options.GetSeedRange()
	progress, start := cli.NewProgressBar(command, runCount*campaign.SlotsPerRun), time.Now()
	options.OnRun = func(failure *campaign.Failure) {
		if failure != nil {
			_ = progress.Clear()
			path, err := failure.WriteScenario(outputDirectory)
			outputError = cmp.Or(outputError, err)
			printLine("FAIL seed=%d controllers=%d faults=%d: %s\n  reproduce: gridpact sim %s --out DIR",
				failure.Scenario.Seed, failure.Scenario.Controllers, len(failure.Scenario.Faults), failure.GetHeadline(), path)
		}
		_ = progress.Add(campaign.SlotsPerRun)
	}
	result, err := campaign.Run(command.Context(), options)
	_ = progress.Clear()
	printLine("%d runs from seed %d in %v: %d slots, %d decisions, %d marks and %d outputs (%d exactly, %d held) checked, %d failed runs", result.RunCount, firstSeed,
		time.Since(start).Round(100*time.Millisecond), result.SlotCount, result.DecisionCount, result.MarkCount, result.OutputSlotCount, result.ExactOutputSlotCount, result.HeldSlotCount, len(result.Failures))
	if coverage := &result.GroupCoverage; options.TargetsGroups {
		printLine("groups: %d confirmed, %d refused and %d unanswered commands, %d changes, %d levels (%d exactly, %d in handovers) checked",
			coverage.ConfirmedCommands, coverage.RefusedCommands, coverage.UnknownCommands, coverage.LevelChanges,
			coverage.LevelCount, coverage.ExactLevelCount, coverage.Handovers)
	}
	for _, kind := range slices.Sorted(maps.Keys(result.FailureCounts)) {
		printLine("%6d failed: %s", result.FailureCounts[kind], kind)
	}
	if err = cmp.Or(err, outputError); err == nil && len(result.Failures) > 0 {
		return fmt.Errorf("%d of %d runs failed", len(result.Failures), result.RunCount)
	}
	return err
}
