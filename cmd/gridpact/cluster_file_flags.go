package main

import (
	"fmt"

	"github.com/spf13/cobra"

	"github.com/mistral-grid/gridpact/internal/config"
	"github.com/mistral-grid/gridpact/internal/protocol/model"
)

func addClusterFileFlag(command *cobra.Command) *string {
	path := command.Flags().String("config", "", "cluster file, as written by init")
	cobra.CheckErr(command.MarkFlagRequired("config"))
	return path
}

// parseControllerID validates the value of --id.
func parseControllerID(id int, clusterConfig *config.Config) (model.NodeID, error) {
	if id < 0 || id >= len(clusterConfig.Controllers) {
		return 0, fmt.Errorf("--id=%d, expected 0 to %d", id, len(clusterConfig.Controllers)-1)
	}
	return model.NodeID(id), nil
}
