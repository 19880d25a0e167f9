package main

import (
	"context"
	"slices"
	"strings"
	"testing"
	"time"
)

// runCommand checks the exit status and that the output has each substring. It returns the output of both streams.
func runCommand(t *testing.T, commandLine string, expectedStatus int, substrings ...string) string {
	t.Helper()
	ctx, cancel := context.WithTimeout(t.Context(), 20*time.Second)
	defer cancel()
	var output strings.Builder
	root := newRootCommand()
	root.SetOut(&output)
	root.SetErr(&output)
	root.SetArgs(strings.Fields(commandLine))
	status := executeCommand(ctx, root)
	if status != expectedStatus || slices.ContainsFunc(substrings, func(substring string) bool { return !strings.Contains(output.String(), substring) }) {
		t.Errorf("gridpact %s: status=%d output=%.2000s\nexpected status %d and %q", commandLine, status, &output, expectedStatus, substrings)
	}
	return output.String()
}

func TestGroupCommandsNeedSubcommand(t *testing.T) {
	runCommand(t, "key", exitUsage, "activate, add, retire, show")
	runCommand(t, "sweep", exitUsage, "frontier, scaling")
	runCommand(t, "key rotate", exitUsage, "rotate", "gridpact key --help")
}
