package main

import "github.com/mistral-grid/gridpact/internal/cli/clitest"

var runCommand = clitest.NewRunner(newRootCommand)
