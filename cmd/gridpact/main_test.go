package main

import (
	"testing"

	"github.com/mistral-grid/gridpact/internal/cli"
	"github.com/mistral-grid/gridpact/internal/cli/clitest"
)

const exitFailure, exitUsage = cli.ExitFailure, cli.ExitUsage

var runCommand = clitest.NewRunner(newRootCommand)

func TestGroupCommandsNeedSubcommand(t *testing.T) {
	runCommand(t, "key", exitUsage, "activate, add, generate, replace, retire, show")
	runCommand(t, "key rotate", exitUsage, "rotate", "gridpact key --help")
}

func TestVersionNamesTheWireFormat(t *testing.T) {
	runCommand(t, "version", 0, "gridpact ", "wire version")
	runCommand(t, "version --json", 0, `"wire_version"`)
}
