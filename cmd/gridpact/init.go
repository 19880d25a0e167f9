package main

import (
	"errors"
	"fmt"
	"io/fs"
	"path/filepath"
	"slices"

	"github.com/spf13/cobra"

	"github.com/mistral-grid/gridpact/internal/cli"
	"github.com/mistral-grid/gridpact/internal/config"
	"github.com/mistral-grid/gridpact/internal/csvtable"
	"github.com/mistral-grid/gridpact/internal/plan"
	"github.com/mistral-grid/gridpact/internal/protocol/model"
	"github.com/mistral-grid/gridpact/internal/protocol/network/overlay"
	"github.com/mistral-grid/gridpact/internal/protocol/rules/hubs"
)

type initOptions struct {
	directory, inventoryPath, feedersPath                  string
	inventoryFormat                                        csvtable.Format
	controllerCount, maxFaults, zoneCount, depth, basePort int
	massLoss                                               string
	pauseAllowance                                         pauseAllowanceFlag
	link                                                   cli.LinkFlags
	trunkKbitPerSecond                                     float64
	maxSetpointKilowatts, sheddableKilowatts, proposalCap  uint32
	policy                                                 model.Policy
}

func newInitCommand() *cobra.Command {
	var options initOptions
	command := &cobra.Command{
		Use:   "init --dir DIR (--controllers N | --inventory FILE) --max-faults T",
		Short: "Write a cluster file and fresh keys",
		Long:  "Write a cluster file and fresh keys.\nThe flags for a link, a sheddable load and a proposal cap apply to each site for which the inventory has no value.",
		Args:  cobra.NoArgs,
		RunE:  func(command *cobra.Command, _ []string) error { return options.writeDirectory(command) },
	}
	flags := command.Flags()
	flags.SortFlags = false
	flags.StringVar(&options.directory, "dir", "", "directory for cluster.yaml, cluster.key and keys/")
	flags.IntVar(&options.controllerCount, "controllers", 0, "number of controllers, all on 127.0.0.1")
	flags.StringVar(&options.inventoryPath, "inventory", "", "CSV file with the columns name, address and zone, and optional ones for links and loads")
	flags.StringVar(&options.feedersPath, "feeders", "", "CSV file with the columns site, feeder, nominal_kw and priority")
	addInventoryFormatFlags(command, &options.inventoryFormat)
	flags.IntVar(&options.maxFaults, "max-faults", 0, "most controllers that may be down at once (t)")
	flags.IntVar(&options.zoneCount, "zones", 1, "number of zones, as contiguous id ranges")
	flags.IntVar(&options.depth, "depth", 2, "knowledge depth, 1 to 8")
	options.pauseAllowance.registerFlag(command)
	flags.StringVar(&options.massLoss, "mass-loss", massLossHold,
		"while more than 2t and 6% of the sites are missing: hold the outputs, or continue while they are under half")
	flags.IntVar(&options.basePort, "base-port", config.DefaultBasePort, "port of controller 0; with --inventory, the port of addresses without one")
	options.link.RegisterFlags(command)
	cli.AddTrunkFlag(command, &options.trunkKbitPerSecond)
	options.registerPolicyFlags(command)
	cobra.CheckErr(errors.Join(command.MarkFlagRequired("dir"), command.MarkFlagRequired("max-faults")))
	command.MarkFlagsOneRequired("controllers", "inventory")
	command.MarkFlagsMutuallyExclusive("zones", "inventory")
	return command
}

func addInventoryFormatFlags(command *cobra.Command, format *csvtable.Format) {
	flags := command.Flags()
	flags.StringVar(&format.Encoding, "encoding", "utf-8", "character encoding of the inventory, such as windows-1252")
	flags.BoolVar(&format.IsStrict, "strict-csv", false, "every unquoted comma separates fields: resolves numbers such as 12,500")
	flags.StringArrayVar(&format.IgnoredColumns, "ignore-column", nil, "header of a CSV column not to read; repeat it for each")
	flags.StringVar((*string)(&format.DecimalMark), "decimal-mark", "", `"." or ",": resolves numbers such as 1.500 in the inventory`)
}

func (o *initOptions) registerPolicyFlags(command *cobra.Command) {
	flags, policy := command.Flags(), &o.policy
	flags.Uint32Var(&o.maxSetpointKilowatts, "max-setpoint-kw", 0, "highest setpoint (default: the sum of the feeders or sheddable loads, or 100,000,000 without any)")
	flags.Uint32Var(&o.sheddableKilowatts, "sheddable-kw", 0, "sheddable load of a site")
	flags.Uint32Var(&o.proposalCap, "proposal-cap-kw", 0, "highest proposal of a site; 0 forbids it to shed (default: the highest setpoint)")
	flags.IntVar(&policy.ConfirmationCount, "confirmation-count", 1, "k: the setpoint is the k-th highest proposal among distinct sites")
	flags.DurationVar(&policy.MinHold, "min-hold", 0, "how long the output stays after an increase, such as 30s")
	flags.Uint32Var(&policy.RestoreStepKilowatts, "restore-step-kw", 0, "most load restored in each --restore-interval (default: all at once)")
	flags.DurationVar(&policy.RestoreInterval, "restore-interval", 0, "time between two restoration steps")
	flags.BoolVar(&policy.RestoresOnlyOnRelease, "restore-only-on-release", false, "keep the output from falling until an operator releases it")
	flags.Func("order-mode", "`MODE` max (default) lets the higher of an order and the proposals count; add sums them", func(mode string) (err error) {
		policy.IsOrderAdditive, err = config.ParseOrderMode(mode)
		return err
	})
	flags.DurationVar(&policy.AbsentHoldTimeout, "absent-hold-timeout", 0,
		"end the holds of absent sites once no running site has asked for anything for this long (default: never)")
	flags.DurationVar(&policy.RotationPeriod, "rotation-period", 0,
		"time after which other feeders of the same priority replace a shed one (default: never)")
	flags.DurationVar(&policy.BreakerTimeout, "breaker-timeout", 0,
		"time after which other feeders replace one whose breaker has not reported open (default: 1s)")
	flags.BoolVar(&policy.IsShadow, "shadow", false, "run and record everything, but show 0 kW to equipment")
}

// buildSites returns a configuration with the controllers, their links and their loads.
func (o *initOptions) buildSites(command *cobra.Command) (sites *config.Config, warnings []string, err error) {
	defaults := config.SiteDefaults{Link: o.link.OverrideLink(command, model.GetReferenceLink())}
	cli.SetIfGiven(command, "sheddable-kw", &defaults.SheddableKilowatts, &o.sheddableKilowatts)
	cli.SetIfGiven(command, "proposal-cap-kw", &defaults.ProposalCap, &o.proposalCap)
	if err := defaults.Link.Validate(); err != nil {
		return nil, nil, err
	}
	if !command.Flags().Changed("inventory") {
		sites, err = o.buildLoopbackSites(defaults)
		return sites, nil, err
	}
	sites, warnings, err = config.LoadInventory(o.inventoryPath, config.InventoryOptions{
		Format: o.inventoryFormat, MaxFaults: o.maxFaults, DefaultPort: o.basePort, SiteDefaults: defaults,
	})
	if err == nil && o.controllerCount != 0 && o.controllerCount != len(sites.Controllers) {
		err = fmt.Errorf("--controllers=%d, but %s lists %d", o.controllerCount, o.inventoryPath, len(sites.Controllers))
	}
	return sites, warnings, err
}

func (o *initOptions) buildLoopbackSites(defaults config.SiteDefaults) (*config.Config, error) {
	if o.controllerCount < model.MinControllers || o.controllerCount > model.MaxControllers {
		return nil, fmt.Errorf("--controllers=%d, expected %d to %d", o.controllerCount, model.MinControllers, model.MaxControllers)
	}
	if o.zoneCount < 1 || o.zoneCount > o.controllerCount {
		return nil, fmt.Errorf("--zones=%d, expected 1 to %d", o.zoneCount, o.controllerCount)
	}
	repeatValue := func(value *uint32) []uint32 {
		if value == nil {
			return nil
		}
		return slices.Repeat([]uint32{*value}, o.controllerCount)
	}
	cluster := model.NewCluster(o.controllerCount, o.maxFaults, o.zoneCount)
	cluster.Link, cluster.Policy.SheddableKilowatts, cluster.Policy.ProposalCaps = defaults.Link, repeatValue(defaults.SheddableKilowatts), repeatValue(defaults.ProposalCap)
	return config.NewLoopback(cluster, o.basePort)
}

func (o *initOptions) buildConfig(command *cobra.Command) (clusterConfig *config.Config, warnings []string, err error) {
	if clusterConfig, warnings, err = o.buildSites(command); err != nil {
		return nil, nil, err
	}
	cluster := &clusterConfig.Cluster
	o.policy.SheddableKilowatts, o.policy.ProposalCaps = cluster.Policy.SheddableKilowatts, cluster.Policy.ProposalCaps
	o.policy.Groups = cluster.Policy.Groups
	cluster.Depth, cluster.TrunkKbitPerSecond, cluster.Policy = o.depth, o.trunkKbitPerSecond, o.policy
	if err := o.pauseAllowance.overrideCluster(command, cluster); err != nil {
		return nil, nil, err
	}
	if cluster.MaxExcluded, err = selectMaxExcluded(cluster, o.massLoss); err != nil {
		return nil, nil, err
	}
	if err := clusterConfig.Validate(); err != nil {
		return nil, nil, err
	}
	if command.Flags().Changed("feeders") {
		edited, feederWarnings, err := config.LoadFeeders(o.feedersPath, clusterConfig, o.inventoryFormat)
		if err != nil {
			return nil, nil, err
		}
		*clusterConfig, warnings = *edited, append(warnings, feederWarnings...)
	}
	if cluster.MaxSetpointKilowatts, err = config.GetDefaultMaxSetpoint(&cluster.Policy); err != nil {
		return nil, nil, err
	}
	cli.SetIfGiven(command, "max-setpoint-kw", &cluster.MaxSetpointKilowatts, o.maxSetpointKilowatts)
	if err := clusterConfig.Validate(); err != nil {
		return nil, nil, err
	}
	if err := hubs.CheckCapacity(cluster); err != nil {
		return nil, nil, err
	}
	if err := overlay.CheckCapacity(cluster); err != nil {
		return nil, nil, fmt.Errorf("the links cannot carry a committee: %w", err)
	}
	if schedule := plan.GetSchedule(cluster); schedule.MinStrideSlots > 1 {
		warnings = append(warnings, schedule.DescribeMinStride())
	}
	// A local cluster without --zones has no zones to warn about.
	if o.inventoryPath != "" || o.zoneCount > 1 {
		warnings = append(warnings, clusterConfig.ListZoneWarnings()...)
	}
	warnings = append(warnings, clusterConfig.ListHubWarnings()...)
	return clusterConfig.Normalize(), append(warnings, clusterConfig.ListAddressWarnings()...), nil
}

func printWarnings(command *cobra.Command, warnings []string) {
	const maxWarningCount = 20
	for _, warning := range warnings[:min(len(warnings), maxWarningCount)] {
		command.PrintErrln("warning:", warning)
	}
	if len(warnings) > maxWarningCount {
		command.PrintErrf("warning: %d more\n", len(warnings)-maxWarningCount)
	}
}

func (o *initOptions) writeDirectory(command *cobra.Command) error {
	if o.directory == "" {
		return newUsageError(errors.New("--dir is empty, expected a directory"))
	}
	clusterConfig, warnings, err := o.buildConfig(command)
	if err != nil {
		return newUsageError(err)
	}
	path, err := config.WriteDirectory(o.directory, clusterConfig)
	switch {
	case errors.Is(err, fs.ErrExist):
		return newUsageError(fmt.Errorf("%w; init never overwrites a cluster file or key: choose another --dir", err))
	case errors.Is(err, config.ErrUnloadable):
		return newUsageError(fmt.Errorf("%w; shorten the names in the inventory or the feeder table", err))
	case err != nil:
		return err
	}
	printWarnings(command, warnings)
	cluster := &clusterConfig.Cluster
	losses := plan.GetCommittee(cluster, clusterConfig.ListMemberZoneNames()).DescribeLosses() + "\n" +
		describeMassLoss(cluster)
	_, err = fmt.Fprintf(command.OutOrStdout(), "Wrote %s (%d controllers), %s and a private key for each site in keys/.\nAcceptors: %d. Zones: %d. Highest setpoint: %d kW.\n"+
		"%[8]sStart controller 0 with: gridpact node --config %[1]s --id 0 --data-dir %[7]s\n",
		path, cluster.GetSize(), filepath.Join(o.directory, config.KeyFileName),
		len(cluster.Committee), slices.Max(cluster.Zones)+1, cluster.MaxSetpointKilowatts, filepath.Join(o.directory, "data", "0"), losses+describeCells(cluster, path))
	return err
}
