package main

import (
	"fmt"
	"strings"

	"github.com/spf13/cobra"

	"github.com/mistral-grid/gridpact/internal/api/tokens"
)

func newHashTokensCommand() *cobra.Command {
	return &cobra.Command{
		Use:     "hash-tokens TOKEN_FILE...",
		Short:   "Print a token file for the controllers that has only digests",
		Long:    "Print a token file for the controllers that has only digests. It accepts the same tokens, but cannot be used to send a request.",
		Example: "  (umask 077; gridpact hash-tokens scada.token alice.token > cluster/api.token)",
		Args:    cobra.MinimumNArgs(1),
		RunE: func(command *cobra.Command, paths []string) error {
			var merged tokens.Set
			var lines []string
			for _, path := range paths {
				set, err := tokens.ReadFile(path)
				if err != nil {
					return newUsageError(err)
				}
				for _, token := range set {
					if err := merged.CheckAddition(token); err != nil {
						return newUsageError(fmt.Errorf("token %q of %s: %w", token.Name, path, err))
					}
					merged, lines = append(merged, token), append(lines, token.FormatHashedLine())
				}
			}
			_, err := fmt.Fprintln(command.OutOrStdout(), strings.Join(lines, "\n"))
			return err
		},
	}
}
