package node_test

import (
	"fmt"
	"os"
	"os/exec"
	"path/filepath"
	"regexp"
	"strings"
	"testing"

	"github.com/mistral-grid/gridpact/client"
	"github.com/mistral-grid/gridpact/internal/config"
	"github.com/mistral-grid/gridpact/internal/protocol/model"
	"github.com/mistral-grid/gridpact/internal/testutil"
)

// runProgram returns the standard output of gridpact, which must exit with expectedStatus and print each of expectedTexts.
func runProgram(t *testing.T, expectedStatus int, arguments []string, expectedTexts ...string) string {
	t.Helper()
	var errorOutput strings.Builder
	command := exec.Command(binaryPath, arguments...)
	command.Stderr = &errorOutput
	output, _ := command.Output()
	text := string(output) + errorOutput.String()
	if status := command.ProcessState.ExitCode(); status != expectedStatus {
		t.Fatalf("gridpact %q: exit status=%d, expected %d; output:\n%s", arguments, status, expectedStatus, text)
	}
	for _, expected := range expectedTexts {
		if !strings.Contains(text, expected) {
			t.Fatalf("gridpact %q: expected %q in the output:\n%s", arguments, expected, text)
		}
	}
	t.Logf("gridpact %s\n%s", strings.Join(arguments, " "), text)
	return string(output)
}

// listClientArguments directs a command at controller id.
func (c *testCluster) listClientArguments(id int, arguments ...string) []string {
	return append(arguments, "--address", c.config.GetAPIAddress(model.NodeID(id)).String())
}

func (c *testCluster) applyFile(id int, path string, expectedStatus int, expectedTexts ...string) {
	c.t.Helper()
	runProgram(c.t, expectedStatus, c.listClientArguments(id, "config", "apply", path), expectedTexts...)
}

// saveConfiguration writes the output of config show beside the key, and returns the path.
func (c *testCluster) saveConfiguration(id int, name string) string {
	c.t.Helper()
	path := filepath.Join(c.directory, name)
	testutil.RequireNoError(c.t, os.WriteFile(path, []byte(runProgram(c.t, 0, c.listClientArguments(id, "config", "show"))), 0o600))
	return path
}

// editFile takes pairs of a regular expression, which must match, and its replacement.
func editFile(t *testing.T, path string, pairs ...string) {
	t.Helper()
	content, err := os.ReadFile(path)
	testutil.RequireNoError(t, err)
	for ; len(pairs) > 0; pairs = pairs[2:] {
		pattern := regexp.MustCompile(pairs[0])
		if !pattern.Match(content) {
			t.Fatalf("expected %q in:\n%s", pairs[0], content)
		}
		content = pattern.ReplaceAll(content, []byte(pairs[1]))
	}
	testutil.RequireNoError(t, os.WriteFile(path, content, 0o600))
}

// appendController adds an entry to the cluster file at path.
func (c *testCluster) appendController(path string) {
	id := len(c.processes)
	c.config.Controllers, c.processes = append(c.config.Controllers, config.Controller{Address: findFreeAddress()}), append(c.processes, nil)
	editFile(c.t, path, `\z`, fmt.Sprintf("  - {id: %d, name: added-%[1]d, address: '%s', zone: zone-%[1]d}\n", id, c.config.Controllers[id].Address))
}

// moveController gives controller id another port in the cluster file at path, and for the test's clients.
func (c *testCluster) moveController(path string, id int) {
	address, moved := &c.config.Controllers[id].Address, findFreeAddress()
	editFile(c.t, path, address.String(), moved.String())
	*address = moved
}

func (c *testCluster) waitForStatus(id int, description string, isMet func(client.Status) bool) {
	c.t.Helper()
	apiClient, status := c.getClient(id), client.Status{}
	defer apiClient.Close()
	defer func() {
		if c.t.Failed() {
			c.t.Logf("last status: %+v", status)
		}
	}()
	testutil.WaitUntil(c.t, conditionTimeout, fmt.Sprint("controller ", id, " ", description), func() bool {
		var err error
		status, err = apiClient.GetStatus(c.t.Context())
		return err == nil && isMet(status)
	})
}

// waitForEpoch waits until each of ids is stable in epoch, with the valid output of submitProposal.
func (c *testCluster) waitForEpoch(epoch int64, ids ...int) {
	c.t.Helper()
	for _, id := range ids {
		c.waitForStatus(id, fmt.Sprint("has a valid output of 120000 kW in epoch ", epoch), func(status client.Status) bool {
			return status.Epoch == epoch && status.Configuration.Stage == "stable" && status.VotingProblem == "" && status.Output.Valid && *status.Output.IntendedKilowatts == 120_000
		})
	}
}

// waitForDecidedOutput returns an output whose slot has a proposer. A refused slot leaves a valid output too, and has none.
func (c *testCluster) waitForDecidedOutput(id int) (output client.Output) {
	c.t.Helper()
	c.waitForStatus(id, "applies a decided slot", func(status client.Status) bool {
		output = status.Output
		return output.Valid && c.waitForOutcome(id, model.Slot(output.Slot)).State == client.StateDecided
	})
	return output
}

func (c *testCluster) waitForRemoval(ids ...int) {
	c.t.Helper()
	for _, id := range ids {
		c.waitForStatus(id, "reports its removal", func(status client.Status) bool {
			return status.Configuration.IsRemoved && !status.Output.Valid && strings.Contains(status.Reason, "was removed")
		})
	}
}
