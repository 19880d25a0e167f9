package main

import (
	"strings"

	"github.com/spf13/cobra"

	"github.com/mistral-grid/gridpact/internal/config"
	"github.com/mistral-grid/gridpact/internal/plan"
	"github.com/mistral-grid/gridpact/internal/protocol/model"
)

func newPlanCommand() *cobra.Command {
	var flags clusterFlags
	var configPath string
	var printsJSON bool
	command := &cobra.Command{
		Use:     "plan",
		Short:   "Print the lower bounds, and the predicted latency, link load and monthly bytes, for a cluster size and link",
		Example: "  gridpact plan --controllers 400 --max-faults 12 --rate-kbit-s 512 --delay-ms 8\n  gridpact plan --config cluster/cluster.yaml --json",
		Args:    cobra.NoArgs,
		RunE: func(command *cobra.Command, _ []string) error {
			cluster, err := loadPlannedCluster(command, &flags, configPath)
			if err != nil {
				return newUsageError(err)
			}
			result, err := plan.Predict(command.Context(), cluster, plan.Options{})
			if err != nil {
				return err
			}
			return printReply(command, printsJSON, result, strings.TrimSpace(result.FormatText()))
		},
	}
	flags.registerFlags(command)
	command.Flags().StringVar(&configPath, "config", "", "take the parameters from this cluster `file`; other flags override them")
	command.Flags().BoolVar(&printsJSON, "json", false, "print JSON")
	return command
}

func loadPlannedCluster(command *cobra.Command, flags *clusterFlags, configPath string) (model.Cluster, error) {
	var base *model.Cluster
	if command.Flags().Changed("config") {
		loaded, err := config.Load(configPath)
		if err != nil {
			return model.Cluster{}, err
		}
		base = &loaded.Cluster
	}
	source, err := flags.buildScenario(command, base)
	if err != nil {
		return model.Cluster{}, err
	}
	return source.GetCluster(), nil
}
