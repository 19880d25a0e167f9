package main

import (
	"github.com/spf13/cobra"
	"github.com/spf13/pflag"

	"github.com/mistral-grid/gridpact/internal/config"
	"github.com/mistral-grid/gridpact/internal/goose"
)

// addGOOSEFlags adds the flags that the commands node and icd must get alike.
func addGOOSEFlags(flags *pflag.FlagSet, options *goose.Options) {
	*options = goose.NewOptions()
	flags.StringVar(
		&options.DeviceName,
		"goose-ied-name",
		"",
		"`NAME` of the IED (default: GRIDPACT and the controller's ID)",
	)
	flags.StringVar(&options.Destination, "goose-mac", options.Destination, "multicast `ADDRESS` of the frames")
	flags.IntVar(&options.ApplicationID, "goose-appid", options.ApplicationID,
		"APPID of the output; the feeders use the next 10. Write 0x before a hexadecimal value")
	flags.IntVar(&options.VLAN, "goose-vlan", options.VLAN, "VLAN ID of the frames; 0 for none")
	flags.IntVar(&options.Priority, "goose-priority", options.Priority, "VLAN priority of the frames")
}

func newICDCommand() *cobra.Command {
	var options goose.Options
	command := &cobra.Command{
		Use:     "icd",
		Short:   "Print the IEC 61850 description of a controller's GOOSE messages, for a relay's engineering tool",
		Example: "  gridpact icd --config cluster/cluster.yaml --id 3 --goose-vlan 20 > site3.icd",
		Args:    cobra.NoArgs,
	}
	path, id := addClusterFileFlag(command), command.Flags().Int("id", 0, "the controller's ID")
	addGOOSEFlags(command.Flags(), &options)
	cobra.CheckErr(command.MarkFlagRequired("id"))
	command.RunE = func(command *cobra.Command, _ []string) error {
		cluster, err := config.Load(*path)
		if err != nil {
			return newUsageError(err)
		}
		site, err := parseControllerID(*id, cluster)
		if err != nil {
			return newUsageError(err)
		}
		description, err := goose.FormatDescription(options, cluster, site)
		if err != nil {
			return newUsageError(err)
		}
		_, err = command.OutOrStdout().Write(description)
		return err
	}
	return command
}
