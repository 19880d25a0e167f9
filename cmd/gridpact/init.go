package main

import (
	"errors"
	"fmt"
	"io/fs"
	"path/filepath"

	"github.com/spf13/cobra"

	"github.com/mistral-grid/gridpact/internal/config"
	"github.com/mistral-grid/gridpact/internal/protocol/model"
)

type initOptions struct {
	directory, inventoryPath                               string
	controllerCount, maxFaults, zoneCount, depth, basePort int
}

func newInitCommand() *cobra.Command {
	var options initOptions
	command := &cobra.Command{
		Use:   "init --dir DIR (--controllers N | --inventory FILE) --max-faults T",
		Short: "Write a cluster file and a fresh key",
		Args:  cobra.NoArgs,
		RunE:  func(command *cobra.Command, _ []string) error { return options.writeDirectory(command) },
	}
	flags := command.Flags()
	flags.StringVar(&options.directory, "dir", "", "directory for cluster.yaml and cluster.key")
	flags.IntVar(&options.controllerCount, "controllers", 0, "number of controllers, all on 127.0.0.1")
	flags.StringVar(&options.inventoryPath, "inventory", "", "CSV file with the columns name, address and zone")
	flags.IntVar(&options.maxFaults, "max-faults", 0, "most controllers that may be down at once (t)")
	flags.IntVar(&options.zoneCount, "zones", 1, "number of zones, as contiguous id ranges")
	flags.IntVar(&options.depth, "depth", 2, "knowledge depth, 1 to 8")
	flags.IntVar(&options.basePort, "base-port", config.DefaultBasePort, "port of controller 0; with --inventory, the port of addresses without one")
	cobra.CheckErr(errors.Join(command.MarkFlagRequired("dir"), command.MarkFlagRequired("max-faults")))
	command.MarkFlagsOneRequired("controllers", "inventory")
	command.MarkFlagsMutuallyExclusive("zones", "inventory")
	return command
}

func (o *initOptions) buildConfig() (*config.Config, error) {
	if o.inventoryPath != "" {
		controllers, err := config.LoadInventory(o.inventoryPath, o.basePort)
		if err != nil {
			return nil, err
		}
		if o.controllerCount != 0 && o.controllerCount != len(controllers) {
			return nil, fmt.Errorf("--controllers=%d, but %s lists %d", o.controllerCount, o.inventoryPath, len(controllers))
		}
		return config.New(controllers, o.maxFaults), nil
	}
	if o.controllerCount < model.MinControllers || o.controllerCount > model.MaxControllers {
		return nil, fmt.Errorf("--controllers=%d, expected %d to %d", o.controllerCount, model.MinControllers, model.MaxControllers)
	}
	if o.zoneCount < 1 || o.zoneCount > o.controllerCount {
		return nil, fmt.Errorf("--zones=%d, expected 1 to %d", o.zoneCount, o.controllerCount)
	}
	return config.NewLoopback(model.NewCluster(o.controllerCount, o.maxFaults, o.zoneCount), o.basePort)
}

func (o *initOptions) writeDirectory(command *cobra.Command) error {
	if o.directory == "" {
		return newUsageError(errors.New("--dir is empty, expected a directory"))
	}
	clusterConfig, err := o.buildConfig()
	if err != nil {
		return newUsageError(err)
	}
	clusterConfig.Cluster.Depth = o.depth
	if err := clusterConfig.Validate(); err != nil {
		return newUsageError(err)
	}
	path, err := config.WriteDirectory(o.directory, clusterConfig)
	if errors.Is(err, fs.ErrExist) {
		return newUsageError(fmt.Errorf("%w; init never overwrites a cluster file or key: choose another --dir", err))
	}
	if err != nil {
		return err
	}
	_, err = fmt.Fprintf(command.OutOrStdout(), "Wrote %s (%d controllers) and %s.\nStart controller 0 with: gridpact node --config %[1]s --id 0 --data-dir %[4]s\n",
		path, len(clusterConfig.Controllers), filepath.Join(o.directory, config.KeyFileName), filepath.Join(o.directory, "data", "0"))
	return err
}
