package main

import (
	"fmt"
	"os"

	"github.com/spf13/cobra"

	"github.com/mistral-grid/gridpact/internal/lab/launcher"
)

func newUpCommand() *cobra.Command {
	var options launcher.DemoOptions
	command := &cobra.Command{
		Use:   "up",
		Short: "Start a local cluster with emulated links, built-in proposals and a dashboard",
		Args:  cobra.NoArgs,
		RunE:  func(command *cobra.Command, _ []string) error { return runUp(command, options) },
	}
	flags := command.Flags()
	flags.IntVar(&options.ControllerCount, "controllers", 0, "number of controllers, from 3 (default: 1000, or as many as the machine can carry)")
	flags.IntVar(&options.BasePort, "base-port", 0, "`port` of controller 0 (default: 12000 if free)")
	flags.IntVar(&options.DashboardPort, "dashboard-port", 0, "`port` of the dashboard on 127.0.0.1 (default: 11999 if free)")
	flags.DurationVar(&options.StartTimeout, "start-timeout", launcher.DefaultStartTimeout, "how long the controllers may take to become live (20s for each size without --controllers)")
	return command
}

func runUp(command *cobra.Command, options launcher.DemoOptions) error {
	options.Output, options.Program = command.OutOrStdout(), os.Args[0]
	if isUnderGoRun() {
		options.Program = "go run ./cmd/gridpact"
	}
	ctx, stop := prepareLauncher(command.Context())
	defer stop()
	count, limit := launcher.ChooseControllerCount()
	notice := ""
	if !command.Flags().Changed("controllers") {
		notice = fmt.Sprintf("With %s, this machine carries %d controllers instead of %d. --controllers overrides this.\n", limit, count, launcher.DefaultControllerCount)
	} else if options.ControllerCount > count {
		notice = fmt.Sprintf("With %s, this machine carries about %d controllers. More can miss deadlines.\n", limit, count)
	}
	if limit != "" {
		if _, err := fmt.Fprint(options.Output, notice); err != nil {
			return err
		}
	}
	if command.Flags().Changed("controllers") {
		return classifyLauncherError(launcher.RunDemo(ctx, options))
	}
	if !command.Flags().Changed("start-timeout") {
		options.StartTimeout = launcher.StepDownTimeout
	}
	return classifyLauncherError(launcher.RunSteppingDown(count, options.Output, func(controllerCount int) error {
		options.ControllerCount = controllerCount
		return launcher.RunDemo(ctx, options)
	}))
}
