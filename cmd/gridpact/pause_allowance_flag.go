package main

import (
	"time"

	"github.com/spf13/cobra"

	"github.com/mistral-grid/gridpact/internal/protocol/model"
)

const pauseAllowanceFlagName = "pause-allowance"

type pauseAllowanceFlag struct{ allowance time.Duration }

func (f *pauseAllowanceFlag) registerFlag(command *cobra.Command) {
	command.Flags().DurationVar(&f.allowance, pauseAllowanceFlagName, model.DefaultPauseAllowance,
		"how long a mark waits before it names a silent controller as absent, 1ms to 300ms")
}

// overrideCluster sets the pause allowance of cluster if the command line has the flag.
func (f *pauseAllowanceFlag) overrideCluster(command *cobra.Command, cluster *model.Cluster) error {
	if command.Flags().Changed(pauseAllowanceFlagName) {
		cluster.SetPauseAllowance(f.allowance)
	}
	return model.ValidatePauseAllowance(f.allowance)
}
