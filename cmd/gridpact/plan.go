package main

import (
	"cmp"
	"errors"
	"fmt"
	"slices"
	"strings"

	"github.com/spf13/cobra"

	"github.com/mistral-grid/gridpact/internal/cli"
	"github.com/mistral-grid/gridpact/internal/config"
	"github.com/mistral-grid/gridpact/internal/lab/scenario"
	"github.com/mistral-grid/gridpact/internal/plan"
	"github.com/mistral-grid/gridpact/internal/protocol/model"
	"github.com/mistral-grid/gridpact/internal/protocol/rules/hubs"
)

type planFlags struct {
	cli.ClusterFlags
	configPath         string
	trunkKbitPerSecond float64
	options            plan.Options
	pauseAllowance     pauseAllowanceFlag
	printsJSON         bool
}

func newPlanCommand() *cobra.Command {
	var flags planFlags
	command := &cobra.Command{
		Use:     "plan",
		Short:   "Print the lower bounds, and the predicted latency, link load and monthly bytes, for a cluster size and link or a cluster file",
		Example: "  gridpact plan --controllers 400 --max-faults 12 --rate-kbit-s 512 --delay-ms 8\n  gridpact plan --config cluster/cluster.yaml --json",
		Args:    cobra.NoArgs,
		RunE:    func(command *cobra.Command, _ []string) error { return flags.printPlan(command) },
	}
	flags.RegisterFlags(command)
	flags.pauseAllowance.registerFlag(command)
	cli.AddTrunkFlag(command, &flags.trunkKbitPerSecond)
	command.Flags().StringVar(&flags.configPath, "config", "", "take the parameters from this cluster `file`; other flags override them, and link flags its default link")
	command.Flags().IntVar(&flags.options.SlotCount, "slots", 0, "simulated slots of the storm and of the quiet day (default: by cluster size)")
	command.Flags().Int64Var(&flags.options.Seed, "seed", 0, "seed of the simulations")
	command.Flags().BoolVar(&flags.printsJSON, "json", false, "print JSON")
	return command
}

func (f *planFlags) printPlan(command *cobra.Command) error {
	if slotCount := f.options.SlotCount; command.Flags().Changed("slots") && (slotCount < plan.MinSlotCount || slotCount > scenario.MaxSlots) {
		return newUsageError(fmt.Errorf("--slots=%d, expected %d to %d", slotCount, plan.MinSlotCount, scenario.MaxSlots))
	}
	cluster, err := f.buildCluster(command)
	if err == nil {
		cli.SetIfGiven(command, "trunk-kbit-s", &cluster.TrunkKbitPerSecond, f.trunkKbitPerSecond)
		err = cmp.Or(f.pauseAllowance.overrideCluster(command, &cluster), cluster.Validate())
	}
	if err != nil {
		return newUsageError(err)
	}
	result, err := plan.Predict(command.Context(), cluster, f.options)
	if err != nil {
		return err
	}
	return printReply(command, f.printsJSON, result, strings.TrimSpace(result.FormatText()))
}

func (f *planFlags) buildCluster(command *cobra.Command) (model.Cluster, error) {
	if !command.Flags().Changed("config") {
		source, err := f.BuildScenario(command)
		if err != nil {
			return model.Cluster{}, err
		}
		return source.GetCluster(), nil
	}
	loaded, err := config.Load(f.configPath)
	if err != nil {
		return model.Cluster{}, err
	}
	if slices.Max(loaded.Cluster.Zones) > 0 {
		printWarnings(command, loaded.ListZoneWarnings())
	}
	if !command.Flags().Changed("controllers") {
		f.options.ZoneNames = loaded.ListMemberZoneNames()
	}
	f.options.LinkNames = map[model.Link]string{}
	for _, class := range loaded.LinkClasses {
		f.options.LinkNames[class.Link] = class.Name
	}
	for _, id := range loaded.Cluster.ListMembers() {
		f.options.Sites = append(f.options.Sites, plan.Site{ID: id, Name: loaded.Controllers[id].Name})
	}
	return f.overrideCluster(command, loaded.BuildMemberCluster())
}

// overrideCluster applies the flags that were given to the cluster of a file.
func (f *planFlags) overrideCluster(command *cobra.Command, cluster model.Cluster) (model.Cluster, error) {
	size, maxFaults := cluster.GetSize(), cluster.MaxFaults
	cli.SetIfGiven(command, "controllers", &size, f.ControllerCount)
	cli.SetIfGiven(command, "max-faults", &maxFaults, f.MaxFaults)
	cli.SetIfGiven(command, "depth", &cluster.Depth, f.Depth)
	switch {
	case size < model.MinControllers || size > model.MaxControllers:
		return cluster, fmt.Errorf("--controllers=%d, expected %d to %d", size, model.MinControllers, model.MaxControllers)
	case size != cluster.GetSize() && len(cluster.Links)+len(cluster.Policy.SheddableKilowatts)+
		len(cluster.Policy.ProposalCaps)+len(cluster.Policy.SiteSources) > 0:
		return cluster, errors.New("--controllers cannot resize a cluster file that has links, loads or sources of single controllers: edit a copy of the file")
	}
	resized := model.NewCluster(size, maxFaults, min(size, slices.Max(cluster.Zones)+1))
	if size != cluster.GetSize() || maxFaults != cluster.MaxFaults {
		cluster.MaxFaults, cluster.MaxExcluded, cluster.Committee = maxFaults, resized.MaxExcluded, nil
	}
	if size != cluster.GetSize() {
		cluster.Zones = resized.Zones
	}
	defaultLink := f.Link.OverrideLink(command, cluster.Link)
	for id, link := range cluster.Links {
		if link == cluster.Link {
			cluster.Links[id] = defaultLink
		}
	}
	cluster.Link = defaultLink
	cluster.Cells = hubs.AssignCells(&cluster)
	return cluster, nil
}
