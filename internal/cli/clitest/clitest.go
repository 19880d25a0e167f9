// Package clitest runs a command-line program inside a test process.
package clitest

import (
	"context"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/spf13/cobra"

	"github.com/mistral-grid/gridpact/internal/cli"
)

// Runner checks the exit status of commandLine, and that the output has each substring. It returns the output of both streams.
type Runner func(t *testing.T, commandLine string, expectedStatus int, substrings ...string) string

// NewRunner returns a Runner that calls newRootCommand for each command line.
func NewRunner(newRootCommand func() *cobra.Command) Runner {
	return func(t *testing.T, commandLine string, expectedStatus int, substrings ...string) string {
		t.Helper()
		ctx, cancel := context.WithTimeout(t.Context(), 20*time.Second)
		defer cancel()
		var output strings.Builder
		root := newRootCommand()
		root.SetOut(&output)
		root.SetErr(&output)
		root.SetArgs(strings.Fields(commandLine))
		status := cli.ExecuteCommand(ctx, root)
		if status != expectedStatus || slices.ContainsFunc(substrings, func(substring string) bool { return !strings.Contains(output.String(), substring) }) {
			t.Errorf("%s %s: status=%d output=%.2000s\nexpected status %d and %q", root.Name(), commandLine, status, &output, expectedStatus, substrings)
		}
		return output.String()
	}
}
