//go:build upgrade

package node_test

import (
	"flag"
	"fmt"
	"os"
	"os/exec"
	"path/filepath"
	"slices"
	"syscall"
	"testing"
	"time"

	"github.com/mistral-grid/gridpact/client"
	"github.com/mistral-grid/gridpact/internal/config"
	"github.com/mistral-grid/gridpact/internal/protocol/model"
	"github.com/mistral-grid/gridpact/internal/testutil"
)

// Run before a release: go test -tags upgrade ./internal/node -run Upgrade -previous-release /path/to/gridpact
var previousReleasePath = flag.String("previous-release", "", "absolute path of the binary of the previous release")

// upgradingCluster begins as a cluster of the previous release, whose controller 0 holds 120000 kW.
type upgradingCluster struct {
	*testCluster
	committee []int
	firstSlot model.Slot
	// outcomes holds the first report of each slot.
	outcomes map[int64]string
}

func startPreviousRelease(t *testing.T) *upgradingCluster {
	c := &upgradingCluster{testCluster: newTestCluster(t, 8, 1), outcomes: map[int64]string{}}
	inventory, inventoryPath, directory := "name,address,zone\n", c.getPath("inventory", 0), c.getPath("release", 0)
	for id, controller := range c.config.Controllers {
		inventory += fmt.Sprintf("site-%d,%s,zone-%d\n", id, controller.Address, id/3)
	}
	testutil.RequireNoError(t, os.WriteFile(inventoryPath, []byte(inventory), 0o600))
	output, err := exec.Command(*previousReleasePath, "init", "--dir", directory, "--inventory", inventoryPath, "--max-faults", "1").CombinedOutput()
	if err != nil {
		t.Fatalf("init with -previous-release=%q: %v\n%s", *previousReleasePath, err, output)
	}
	c.configPath = filepath.Join(directory, "cluster.yaml")
	c.config, err = config.Load(c.configPath)
	testutil.RequireNoError(t, err)
	for id := range c.processes {
		c.processes[id] = c.startProcess(c.newPreviousCommand(id))
	}
	c.submitProposal(0)
	c.waitForOutputs(0, 120_000)
	c.committee, c.firstSlot = c.listAcceptors(), getCurrentSlot()
	c.observeFor(2*time.Second, 120_000)
	return c
}

func (c *upgradingCluster) newPreviousCommand(id int) *exec.Cmd {
	return exec.Command(*previousReleasePath, c.newNodeCommand(id).Args[1:]...)
}

func (c *upgradingCluster) listAcceptors() (ids []int) {
	for id := range c.processes {
		if slices.Contains(c.getStatus(id).Roles, string(model.RoleAcceptor)) {
			ids = append(ids, id)
		}
	}
	return ids
}

// countValidOutputs counts those of kilowatts. No output, valid or not, may be below minKilowatts.
func (c *upgradingCluster) countValidOutputs(minKilowatts, kilowatts int64) (count int) {
	c.t.Helper()
	for id := range c.processes {
		apiClient := c.getClient(id)
		state, err := apiClient.GetOutput(c.t.Context())
		if apiClient.Close(); err != nil || minKilowatts == 0 && state.Output.Slot == 0 {
			continue
		}
		if actual := state.Output.SetpointKilowatts; actual == nil || *actual < minKilowatts {
			c.t.Fatalf("controller=%d has output=%+v, expected at least %d kW", id, state.Output, minKilowatts)
		} else if state.Output.Valid && *actual == kilowatts {
			count++
		}
	}
	return count
}

func (c *upgradingCluster) waitForOutputs(minKilowatts, kilowatts int64) {
	c.t.Helper()
	testutil.WaitUntil(c.t, conditionTimeout, fmt.Sprint("all outputs are valid at ", kilowatts), func() bool { return c.countValidOutputs(minKilowatts, kilowatts) == len(c.processes) })
}

// observeFor checks the outputs for duration, and then that no slot has ever had two outcomes.
func (c *upgradingCluster) observeFor(duration time.Duration, minKilowatts int64) {
	c.t.Helper()
	for start := time.Now(); time.Since(start) < duration; time.Sleep(20 * time.Millisecond) {
		c.countValidOutputs(120_000, 0)
		if minKilowatts > 120_000 && c.countValidOutputs(0, 120_000) > 0 {
			c.t.Fatalf("an output is valid at 120000 kW, expected %d", minKilowatts)
		}
	}
	for id := range c.processes {
		apiClient := c.getClient(id)
		for slot := int64(c.firstSlot); slot < int64(getCurrentSlot()); slot++ {
			record, err := apiClient.GetSlot(c.t.Context(), slot)
			if err != nil || record.State == client.StatePending {
				continue
			}
			outcome := string(record.State)
			if record.SetpointKilowatts != nil {
				outcome += fmt.Sprint(" ", *record.SetpointKilowatts)
			}
			if first, found := c.outcomes[slot]; found && first != outcome {
				c.t.Fatalf("controller=%d has slot=%d as %q, expected %q", id, slot, outcome, first)
			}
			c.outcomes[slot] = outcome
		}
		apiClient.Close()
	}
}

// requireUpgraded requires the committee, the history and the hold from before the upgrade, and that a release ends the hold.
func (c *upgradingCluster) requireUpgraded(kilowatts int64) {
	c.t.Helper()
	c.waitForOutputs(120_000, kilowatts)
	testutil.RequireEqual(c.t, "committee", c.listAcceptors(), c.committee)
	for id := range c.processes {
		testutil.RequireEqual(c.t, "state of the first slot", c.waitForOutcome(id, c.firstSlot).State, client.StateDecided)
	}
	_, err := c.getClient(1).SetProposal(c.t.Context(), 0, 1000)
	testutil.RequireNoError(c.t, err)
	c.observeFor(5*time.Second, kilowatts)
	runProgram(c.t, 0, c.listClientArguments(1, "release"))
	c.waitForOutputs(0, 0)
}

func TestUpgradeWithAFullStopKeepsTheCommitteeTheHistoryAndAHold(t *testing.T) {
	c := startPreviousRelease(t)
	for _, process := range c.processes {
		process.stop(syscall.SIGTERM)
	}
	for id := range c.processes {
		c.startController(id, nil)
	}
	c.requireUpgraded(120_000)
	c.processes[0].stop(syscall.SIGTERM)
	c.startProcess(c.newPreviousCommand(0)).requireExitStatus(t, 2)
}

func TestUpgradeThatIsRolledKeepsAHoldThatOnlyTheOldSideDecided(t *testing.T) {
	c := startPreviousRelease(t)
	order := slices.Clone(c.committee)
	for id := range c.processes {
		if !slices.Contains(order, id) {
			order = append(order, id)
		}
	}
	kilowatts := int64(120_000)
	for index, id := range order {
		c.processes[id].stop(syscall.SIGTERM)
		if c.startController(id, nil); index == len(c.committee)/2-1 {
			kilowatts = 150_000
			last := order[len(order)-1]
			testutil.WaitUntil(t, conditionTimeout, "the old side sheds 150000 kW", func() bool {
				_, err := c.getClient(last).SetProposal(t.Context(), kilowatts, 1000)
				return err == nil && c.countValidOutputs(120_000, kilowatts) == len(order)-index-1
			})
		}
		c.observeFor(3*time.Second, kilowatts)
		t.Logf("%d upgraded, %d valid outputs", index+1, c.countValidOutputs(120_000, kilowatts))
	}
	c.requireUpgraded(kilowatts)
}
