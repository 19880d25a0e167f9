package main

import (
	"fmt"

	"github.com/spf13/cobra"

	"github.com/mistral-grid/gridpact/client"
	"github.com/mistral-grid/gridpact/internal/config"
	"github.com/mistral-grid/gridpact/internal/protocol/model"
)

const (
	massLossHold     = "hold"
	massLossContinue = "continue"
)

// selectMaxExcluded returns the max_excluded with which cluster follows choice.
func selectMaxExcluded(cluster *model.Cluster, choice string) (int, error) {
	switch choice {
	case massLossHold:
		return model.GetDefaultMaxExcluded(cluster.CountMembers(), cluster.MaxFaults), nil
	case massLossContinue:
		return model.GetLargestMinority(cluster.CountMembers()), nil
	}
	return 0, fmt.Errorf("mass-loss=%.40q, expected %s or %s", choice, massLossHold, massLossContinue)
}

// describeMassLoss tells the operator of a new cluster which losses stop all changes. It is empty if the choice makes no difference.
func describeMassLoss(cluster *model.Cluster) string {
	largestMinority := model.GetLargestMinority(cluster.CountMembers())
	if cluster.MaxExcluded >= largestMinority {
		return ""
	}
	return fmt.Sprintf("With more than %d sites missing, all outputs are held. --mass-loss %s keeps acting with up to %d missing.\n",
		cluster.MaxExcluded, massLossContinue, largestMinority)
}

func newConfigMassLossCommand() *cobra.Command {
	var options applyOptions
	command := &cobra.Command{
		Use: "mass-loss hold|continue", Short: "Choose whether the cluster acts while many sites are missing",
		Long: "Set max_excluded in the running cluster. With continue, outputs change while fewer than half of the sites are missing, " +
			"although a site that is cut off keeps its old output. hold returns to the default. Needs the role admin.",
		ValidArgs: []string{massLossHold, massLossContinue}, Args: cobra.MatchAll(cobra.ExactArgs(1), cobra.OnlyValidArgs),
	}
	command.Flags().BoolVar(&options.isDryRun, "dry-run", false, "check and show the change without making it")
	return configureClientCommand(command, func(controller *client.Client, printsJSON bool) error {
		choice := command.Flags().Arg(0)
		name := "mass-loss " + choice
		return options.applyEdit(command, controller, printsJSON, configurationEdit{
			name: name, source: formatSource(name),
			build: func(current *config.Config) (edited *config.Config, warnings []string, err error) {
				edited = new(*current)
				edited.Cluster.MaxExcluded, err = selectMaxExcluded(&current.Cluster, choice)
				return edited, nil, err
			},
		})
	})
}
