package main

import (
	"fmt"
	"os"
	"time"

	"github.com/spf13/cobra"

	"github.com/mistral-grid/gridpact/internal/cli"
	"github.com/mistral-grid/gridpact/internal/config"
	"github.com/mistral-grid/gridpact/internal/timeutil"
)

func newKeyCommand() *cobra.Command {
	command := &cobra.Command{
		Use:   "key",
		Short: "Manage the sites' keys and the cluster key without stopping the cluster",
		Long: "Each site has a private key: generate creates it, and replace renews it.\n\n" +
			"Rotate the cluster key in three steps: add, activate, retire.\n" +
			"After each step, copy the key file to every controller before you take the next.\n" +
			"Running controllers reload the file by themselves.",
		Args: cobra.NoArgs,
		RunE: cli.RequireSubcommand,
	}
	command.AddCommand(
		newKeyGenerateCommand(),
		newKeyReplaceCommand(),
		newKeyStepCommand("show", "Print the fingerprints of the cluster keys", nil),
		newKeyStepCommand("add", "Step 1: accept a fresh cluster key", config.Keys.AddNext),
		newKeyStepCommand("activate", "Step 2: sign with the fresh cluster key", config.Keys.ActivateNext),
		newKeyStepCommand("retire", "Step 3: refuse the old cluster key", config.Keys.RetirePrevious),
	)
	return command
}

func loadClusterKeys(configPath string) (*config.Config, config.Keys, error) {
	clusterConfig, err := config.LoadEdited(configPath)
	if err != nil {
		return nil, config.Keys{}, newUsageError(err)
	}
	keys, err := config.LoadKeys(clusterConfig.KeyFile)
	if err != nil {
		return nil, config.Keys{}, newUsageError(err)
	}
	return clusterConfig, keys, nil
}

// newKeyStepCommand returns a command that applies step, unless it is nil, and prints the fingerprints.
func newKeyStepCommand(name, description string, step func(config.Keys) (config.Keys, error)) *cobra.Command {
	command := &cobra.Command{Use: name + " --config FILE", Short: description, Args: cobra.NoArgs}
	configPath := addClusterFileFlag(command)
	command.RunE = func(command *cobra.Command, _ []string) error {
		clusterConfig, keys, err := loadClusterKeys(*configPath)
		if err != nil {
			return err
		}
		if step != nil {
			if keys, err = step(keys); err != nil {
				return newUsageError(fmt.Errorf("%s: %w", clusterConfig.KeyFile, err))
			}
			if err := replaceKeysAfterReload(command, clusterConfig.KeyFile, keys); err != nil {
				return err
			}
		}
		_, err = fmt.Fprintf(command.OutOrStdout(), "%s: %s\n", clusterConfig.KeyFile, keys)
		return err
	}
	return command
}

// replaceKeysAfterReload first waits until controllers that read path have had
// time to load its present content, so that none of them skips a rotation step.
func replaceKeysAfterReload(command *cobra.Command, path string, keys config.Keys) error {
	const minFileAge = 2 * config.KeyReloadInterval
	info, err := os.Stat(path)
	if err != nil {
		return err
	}
	if !timeutil.SleepUnlessDone(command.Context(), min(minFileAge, minFileAge-time.Since(info.ModTime()))) {
		return command.Context().Err()
	}
	return config.ReplaceKeys(path, keys)
}
