package protocol_test

import (
	"fmt"
	"slices"
	"testing"
	"time"

	"github.com/mistral-grid/gridpact/internal/protocol/model"
	"github.com/mistral-grid/gridpact/internal/protocol/network/overlay"
	"github.com/mistral-grid/gridpact/internal/protocol/setpoint/shedding"
	"github.com/mistral-grid/gridpact/internal/storage/memfs"
	"github.com/mistral-grid/gridpact/internal/testutil"
)

// changingCluster checks what must hold across every change of the configuration.
type changingCluster struct {
	*cluster
	// committed holds the first report of each epoch, and results that of each change by its unique author.
	committed map[uint32]*model.Configuration
	results   map[string]error
	// authors holds the last change of each origin.
	authors     map[model.NodeID]string
	changeCount int
	// minKilowatts is what every valid output must have.
	minKilowatts uint32
	// dropsInhibits is that of each further change.
	dropsInhibits bool
}

// startChangingCluster returns 12 live controllers with max_faults=2, of which controller 0 proposes 0 kW.
func startChangingCluster(t *testing.T) *changingCluster {
	c := watchChanges(startClusterWithPolicy(t, 12, model.Policy{}))
	c.writeRegister(0, 0, shedding.MaxStandingSlots)
	return c
}

// watchChanges requires a running cluster in epoch 1.
func watchChanges(running *cluster) *changingCluster {
	c := &changingCluster{cluster: running, results: map[string]error{}, authors: map[model.NodeID]string{}}
	c.onEvent, c.committed = c.checkEvent, map[uint32]*model.Configuration{1: c.members[0].engine.GetConfiguration()}
	return c
}

func (c *changingCluster) checkEvent(id model.NodeID, event *model.Event) {
	switch stored := event.Configuration; {
	case event.Kind == model.EventConflict:
		c.t.Fatalf("controller=%d reports the conflict %+v", id, event)
	case event.Kind == model.EventCommandDone || event.Kind == model.EventCommandFailed:
		c.results[c.authors[id]] = event.CommandError
	case event.Kind == model.EventKnown:
		c.checkMark(id, event.Slot)
	case stored != nil && stored.IsCommitted:
		if first := c.committed[stored.Epoch]; first != nil && (first.Hash != stored.Hash || first.StartSlot != stored.StartSlot) {
			c.t.Fatalf("controller=%d commits %+v, expected %+v", id, stored, first)
		}
		c.committed[stored.Epoch] = stored
	}
}

// checkMark requires that every live controller, member or not, holds a slot that marker has marked.
func (c *changingCluster) checkMark(marker model.NodeID, slot model.Slot) {
	for id := range model.NodeID(len(c.members)) {
		if other := &c.members[id]; other.engine != nil {
			if _, isHeld := other.engine.GetRecentRecord(slot); !isHeld && other.engine.GetStatus(c.getInstant(id)).Live {
				c.t.Fatalf("at %v controller=%d marks slot=%d, which the live controller=%d lacks", c.elapsed, marker, slot, id)
			}
		}
	}
}

// runChecked requires that all valid outputs have the same value and epoch, and that no change which was reported as failed is committed.
func (c *changingCluster) runChecked(duration time.Duration) {
	c.t.Helper()
	for end := c.elapsed + duration; c.elapsed < end; {
		c.runFor(5 * stepDuration)
		var first model.Actuation
		for _, id := range c.listRunning() {
			c.members[id].engine.ObserveClock(c.getInstant(id), &c.output)
			c.applyOutput(id)
			if output := c.members[id].engine.GetOutput(c.getInstant(id)); output.Valid {
				if output.Kilowatts < c.minKilowatts || first.Valid && (first.Kilowatts != output.Kilowatts || first.Epoch != output.Epoch) {
					c.t.Fatalf("at %v controller=%d has output=%+v, expected at least %d kW, and the value and epoch of %+v", c.elapsed, id, output, c.minKilowatts, first)
				}
				first = output
			}
		}
	}
	for _, configuration := range c.committed {
		if err := c.results[configuration.Author]; err != nil {
			c.t.Fatalf("epoch=%d is committed, but its origin has reported: %v", configuration.Epoch, err)
		}
	}
}

func (c *changingCluster) listRunning() (ids []model.NodeID) {
	for id := range model.NodeID(len(c.members)) {
		if c.members[id].engine != nil {
			ids = append(ids, id)
		}
	}
	return ids
}

func (c *changingCluster) runUntil(expected string, timeout time.Duration, isReached func() bool) {
	c.t.Helper()
	for end := c.elapsed + timeout; !isReached(); c.runChecked(5 * stepDuration) {
		if c.elapsed > end {
			for _, id := range c.listRunning() {
				status := c.getStatus(id)
				c.t.Logf("controller=%d epoch=%d configuration=%+v output=%+v reason=%q", id, status.Epoch, status.Configuration, status.Output, status.Reason)
			}
			c.t.Fatalf("expected %s within %v", expected, timeout)
		}
	}
}

func (c *changingCluster) getNewest() *model.Configuration {
	return c.committed[uint32(len(c.committed))]
}

// listPlainMembers returns the members of the newest epoch that are no acceptors.
func (c *changingCluster) listPlainMembers() []model.NodeID {
	newest := &c.getNewest().Cluster
	return slices.DeleteFunc(newest.ListMembers(), func(id model.NodeID) bool { return slices.Contains(newest.Committee, id) })
}

// submitChange returns the change's author.
func (c *changingCluster) submitChange(origin model.NodeID, edit func(*model.Cluster)) (string, error) {
	defer c.applyOutput(origin)
	current := c.members[origin].engine.GetConfiguration()
	change := &model.ConfigurationChange{BaseEpoch: current.Epoch, ConfigurationContent: current.ConfigurationContent}
	c.changeCount++
	change.Author, change.Attachment = fmt.Sprint("operator ", c.changeCount), drawInput(uint64(c.changeCount), 2000)
	change.DropsInhibits = c.dropsInhibits
	edit(&change.Cluster)
	_, err := c.members[origin].engine.SubmitConfiguration(c.getInstant(origin), change, &c.output)
	if err == nil {
		c.authors[origin] = change.Author
	}
	return change.Author, err
}

func (c *changingCluster) awaitResult(author string, timeout time.Duration) error {
	c.t.Helper()
	c.runUntil("a result for "+author, timeout, func() bool { _, hasResult := c.results[author]; return hasResult })
	return c.results[author]
}

func (c *changingCluster) applyChange(origin model.NodeID, edit func(*model.Cluster)) {
	c.t.Helper()
	author, err := c.submitChange(origin, edit)
	testutil.RequireNoError(c.t, err)
	testutil.RequireNoError(c.t, c.awaitResult(author, 12*time.Second))
	testutil.RequireEqual(c.t, "author", c.getNewest().Author, author)
}

// startJoiners starts the added controllers from the newest configuration as their cluster file.
func (c *changingCluster) startJoiners() {
	for newest := c.getNewest().Cluster; len(c.members) < newest.GetSize(); {
		c.members = append(c.members, member{topology: overlay.NewTopology(newest), files: memfs.New(), emptyDisk: model.DiskEmpty})
		c.startMembers(model.NodeID(len(c.members) - 1))
	}
}

// requireConvergence waits until each running member is valid in the newest epoch and holds all epochs, and each removed controller says so.
func (c *changingCluster) requireConvergence(timeout time.Duration) {
	c.t.Helper()
	c.runUntil("convergence", timeout, func() bool {
		c.startJoiners()
		newest := c.getNewest()
		return !slices.ContainsFunc(c.listRunning(), func(id model.NodeID) bool {
			status := c.getStatus(id)
			if !newest.Cluster.IsMember(id) {
				return !status.Configuration.IsRemoved || status.Output.Armed || len(status.Roles) > 0
			}
			return !status.Output.Valid || status.Output.Epoch != newest.Epoch || status.Configuration.Stage != model.StageStable ||
				len(c.members[id].engine.ListConfigurations()) != len(c.committed)
		})
	})
}

func addMembers(count int) func(*model.Cluster) {
	return func(cluster *model.Cluster) {
		for range count {
			cluster.Zones = append(slices.Clone(cluster.Zones), len(cluster.Zones)%4)
		}
	}
}

func removeMembers(ids ...model.NodeID) func(*model.Cluster) {
	return func(cluster *model.Cluster) {
		cluster.Removed = slices.Sorted(slices.Values(slices.Concat(cluster.Removed, ids)))
	}
}

func changeDepth(cluster *model.Cluster) { cluster.Depth = cluster.Depth%3 + 1 }
