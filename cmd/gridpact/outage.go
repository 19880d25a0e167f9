package main

import (
	"fmt"
	"strings"

	"github.com/spf13/cobra"

	"github.com/mistral-grid/gridpact/internal/lab/history"
	"github.com/mistral-grid/gridpact/internal/lab/launcher"
)

// outageFlags lists the faults that can be declared. A host that is down counts as paused:
// if its processes died, the launcher that rejoined has recorded that.
var outageFlags = []struct {
	name, condition string
	fault           history.Fault
}{
	{"down", "was down or frozen", history.FaultPause},
	{"cut-off", "was cut off", history.FaultPartition},
	{"wrong-clock", "had a wrong clock", history.FaultClock},
	{"slow-disk", "had a slow disk", history.FaultDisk},
}

func newOutageCommand() *cobra.Command {
	command := &cobra.Command{
		Use:   "outage HOST_DIR --out DIR",
		Short: "Declare external faults in one host's history, or complete the history of a lost host",
		Long: "Copy the history of one host of a run on several hosts, and add the faults that hit the host from outside the scenario.\n" +
			"Without fault flags it only completes the history of a launcher that was killed. Pass the copy to gridpact check.",
		Example: "  gridpact outage results/host3 --out results/host3-declared --cut-off 1799236830,1799236840.5",
		Args:    cobra.ExactArgs(1),
	}
	outputDirectory := command.Flags().String("out", "", "`directory` for the copy")
	cobra.CheckErr(command.MarkFlagRequired("out"))
	clockOffset := command.Flags().Duration("clock-offset", 0, "how far the host's clock was ahead throughout, such as -700ms; corrects the recorded times")
	intervals := make([][]string, len(outageFlags))
	for index, flag := range outageFlags {
		command.Flags().StringArrayVar(&intervals[index], flag.name, nil, "the host "+flag.condition+" in `FROM[,UNTIL]`; repeatable")
	}
	command.RunE = func(command *cobra.Command, arguments []string) error {
		var outages []launcher.Outage
		for index, flag := range outageFlags {
			for _, interval := range intervals[index] {
				outage, err := parseOutage("--"+flag.name, flag.fault, interval)
				if err != nil {
					return newUsageError(err)
				}
				outages = append(outages, outage)
			}
		}
		controllerCount, err := launcher.DeclareOutages(arguments[0], *outputDirectory, outages, *clockOffset)
		if err != nil {
			return classifyLauncherError(err)
		}
		_, err = fmt.Fprintf(command.OutOrStdout(), "Wrote %s: %d controllers, %d declared faults.\n", *outputDirectory, controllerCount, len(outages))
		return err
	}
	return command
}

func parseOutage(flagName string, fault history.Fault, interval string) (outage launcher.Outage, err error) {
	outage.Fault = fault
	from, until, hasEnd := strings.Cut(interval, ",")
	if outage.From, err = parseInstant(flagName, from); err == nil && hasEnd {
		outage.Until, err = parseInstant(flagName, until)
	}
	return outage, err
}
