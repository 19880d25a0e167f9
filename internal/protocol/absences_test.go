package protocol_test

import (
	"errors"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/mistral-grid/gridpact/internal/protocol/model"
	"github.com/mistral-grid/gridpact/internal/testutil"
)

func (c *cluster) setMaintenance(isOn bool, ids ...model.NodeID) {
	for _, id := range ids {
		c.members[id].engine.SetMaintenance(c.getInstant(id), isOn, &c.output)
		c.applyOutput(id)
	}
}

// shutDownMembers stops each of ids as soon as its engine allows that.
func (c *changingCluster) shutDownMembers(timeout time.Duration, ids ...model.NodeID) {
	c.t.Helper()
	for _, id := range ids {
		c.members[id].engine.BeginShutdown(c.getInstant(id), &c.output)
		c.applyOutput(id)
	}
	running := slices.Clone(ids)
	c.runUntil("the end of the shutdown", timeout, func() bool {
		running = slices.DeleteFunc(running, func(id model.NodeID) bool {
			if c.members[id].engine.CanStop() {
				c.stopMembers(id)
			}
			return c.members[id].engine == nil
		})
		return len(running) == 0
	})
}

// failDisks returns once the roster has had the time to record the failures.
func (c *changingCluster) failDisks(ids ...model.NodeID) {
	for _, id := range ids {
		c.members[id].engine.HandleDiskFailure(c.getInstant(id), errors.New("injected disk failure"), &c.output)
		c.applyOutput(id)
	}
	c.runChecked(2 * time.Second)
}

func requireRefusal(t *testing.T, err error, reason string) {
	t.Helper()
	if !errors.Is(err, model.ErrRefused) || !strings.Contains(err.Error(), reason) {
		t.Fatalf("error=%v, expected a refusal with %q", err, reason)
	}
}

func TestMaintenanceFencesAtOnceAndKeepsTheHoldsOfTheSite(t *testing.T) {
	t.Parallel()
	const site, kilowatts = 5, 700
	c := startChangingCluster(t)
	c.writeRegister(site, kilowatts, 4)
	c.runChecked(2 * time.Second)
	c.minKilowatts = kilowatts
	c.setMaintenance(true, site)
	if status := c.getStatus(site); status.Live || status.Output.Valid || status.Maintenance != model.MaintenanceEntering || !strings.Contains(status.Reason, "in maintenance") {
		t.Fatalf("status=%+v, expected a fence before any peer knows of the maintenance", status)
	}
	if _, err := c.setProposal(site, model.ProposalRequest{Source: master, SlotCount: 4, HoldsUntilLowered: true}); !errors.Is(err, model.ErrUndeliverable) {
		t.Fatalf("error=%v, expected that a site in maintenance cannot lower its hold", err)
	}
	c.runChecked(3 * time.Second)
	testutil.RequireEqual(t, "state", c.getStatus(site).Maintenance, model.MaintenanceOn)
	c.shutDownMembers(0, site)
	c.runChecked(10 * time.Second)
	if status := c.getStatus(0); !status.Output.Valid || !slices.Equal(status.InMaintenance, []model.NodeID{site}) || len(status.PeerProblems)+len(status.Weak) > 0 {
		t.Fatalf("status=%+v, expected a valid output, and controller %d in maintenance without a problem", status, site)
	}
	c.startMembers(site)
	c.requireConvergence(2 * time.Second)
}

func TestConcurrentMaintenanceStaysWithinTheLimits(t *testing.T) {
	t.Parallel()
	for reason, expectedCount := range map[string]int{"a quorum needs 4": 1, "max_faults is 2": 2, "max_excluded is 4": 4} {
		c := startChangingCluster(t)
		// Only two of these are acceptors, so only max_excluded limits them.
		ids := []model.NodeID{0, 1, 2, 5, 11}
		if !strings.Contains(reason, "max_excluded") {
			ids = c.getNewest().Cluster.Committee
		}
		if strings.Contains(reason, "quorum") {
			c.failDisks(ids[:2]...)
			ids = ids[2:]
		}
		for _, id := range ids {
			testutil.RequireNoError(t, c.members[id].engine.CheckMaintenance())
		}
		c.setMaintenance(true, ids...)
		c.runChecked(3 * time.Second)
		refused := slices.DeleteFunc(slices.Clone(ids), func(id model.NodeID) bool { return c.getStatus(id).Maintenance == model.MaintenanceOn })
		testutil.RequireEqual(t, "controllers in maintenance", len(ids)-len(refused), expectedCount)
		requireRefusal(t, c.members[refused[0]].engine.CheckMaintenance(), reason)
		c.setMaintenance(false, refused...)
		if status := c.getStatus(refused[0]); !status.Output.Valid {
			t.Errorf("status=%+v, expected that a refused controller is valid again at once", status)
		}
	}
}

func TestShutdownEndsSoonWithoutAWorkingCluster(t *testing.T) {
	t.Parallel()
	c := startChangingCluster(t)
	c.isolateMember(1)
	c.shutDownMembers(2*time.Second, 1)
	c.isolateMember(2)
	c.runChecked(3 * time.Second)
	if err := c.members[2].engine.CheckMaintenance(); !errors.Is(err, model.ErrUndeliverable) {
		t.Errorf("error=%v, expected no maintenance without a current roster", err)
	}
	c.shutDownMembers(0, 2)
	c.shutDownMembers(2*time.Second, c.listRunning()...)
}

func TestMaintenanceCountsEveryFailedDisk(t *testing.T) {
	t.Parallel()
	c := startChangingCluster(t)
	c.applyChange(0, func(next *model.Cluster) { next.MaxExcluded = 6 })
	// From a third of the controllers on, the roster omits the defects that only affect roles.
	c.setMaintenance(true, 2, 5, 11)
	c.runChecked(3 * time.Second)
	committee := c.getNewest().Cluster.Committee
	testutil.RequireEqual(t, "controllers in maintenance", len(c.getStatus(0).InMaintenance), 3)
	c.failDisks(committee[0])
	c.failDisks(committee[1:3]...)
	requireRefusal(t, c.members[committee[3]].engine.CheckMaintenance(), "a quorum needs 4")
}

func TestRepeatedMaintenanceIsRefusedWhileTheQuorumNeedsTheVote(t *testing.T) {
	t.Parallel()
	c := startChangingCluster(t)
	committee := c.getNewest().Cluster.Committee
	c.setMaintenance(true, committee[0])
	c.runChecked(2 * time.Second)
	testutil.RequireNoError(t, c.members[committee[0]].engine.CheckMaintenance())
	c.stopMembers(committee[1:4]...)
	c.runChecked(4 * time.Second)
	requireRefusal(t, c.members[committee[0]].engine.CheckMaintenance(), "a quorum needs 4")
}

func TestRepeatedMaintenanceIsRefusedBeyondMaxExcluded(t *testing.T) {
	t.Parallel()
	c := startChangingCluster(t)
	ids := c.listPlainMembers()
	c.setMaintenance(true, ids[0])
	c.stopMembers(ids[1:4]...)
	c.runFor(4 * time.Second)
	if err := c.members[ids[0]].engine.CheckMaintenance(); err != nil && strings.Contains(err.Error(), "max_excluded") {
		t.Fatalf("error=%v, expected that 4 unlisted controllers do not exceed max_excluded", err)
	}
	c.stopMembers(ids[4])
	c.runFor(4 * time.Second)
	requireRefusal(t, c.members[ids[0]].engine.CheckMaintenance(), "would be 5, and max_excluded is 4")
}

// submitNewCommittee returns the change's author, and the acceptors that it adds.
func (c *termCluster) submitNewCommittee() (author string, added []model.NodeID) {
	author, err := c.submitChange(c.holder, func(next *model.Cluster) {
		c.replaceCommittee(next)
		added = next.Committee
	})
	testutil.RequireNoError(c.t, err)
	return author, added
}

func TestMaintenanceRespectsTheScheduledCommittee(t *testing.T) {
	t.Parallel()
	c := startTermCluster(t)
	_, added := c.submitNewCommittee()
	c.runUntil("a scheduled change", 10*time.Second, func() bool { return c.getStatus(added[2]).Configuration.Stage == model.StageScheduled })
	c.setMaintenance(true, added[:2]...)
	c.runChecked(2 * time.Second)
	requireRefusal(t, c.members[added[2]].engine.CheckMaintenance(), "pending epoch 2")
}

func TestAcceptorsInMaintenanceConfirmNoNewCommittee(t *testing.T) {
	t.Parallel()
	c := startTermCluster(t)
	author, added := c.submitNewCommittee()
	c.setMaintenance(true, added[:4]...)
	if err := c.awaitResult(author, 30*time.Second); !errors.Is(err, model.ErrCommandExpired) {
		t.Fatalf("error=%v, expected an abandoned change with 4 of its 7 acceptors in maintenance", err)
	}
}

func lowerMaxExcluded(next *model.Cluster) { next.MaxExcluded = 2 }

func TestMaintenanceRespectsTheScheduledMaxExcluded(t *testing.T) {
	t.Parallel()
	c := startTermCluster(t)
	sites := c.listPlainMembers()
	c.setMaintenance(true, sites[:2]...)
	c.runChecked(2 * time.Second)
	_, err := c.submitChange(c.holder, func(next *model.Cluster) {
		lowerMaxExcluded(next)
		next.MaxFaults, next.Committee = 1, nil
	})
	testutil.RequireNoError(t, err)
	site := sites[len(sites)-2]
	testutil.RequireNoError(t, c.members[site].engine.CheckMaintenance())
	c.runUntil("a scheduled change", 10*time.Second, func() bool { return c.getStatus(site).Configuration.Stage == model.StageScheduled })
	requireRefusal(t, c.members[site].engine.CheckMaintenance(), "max_excluded is 2")
}

func TestChangeIsAbandonedIfAbsencesExceedItsMaxExcludedDuringThePreparation(t *testing.T) {
	t.Parallel()
	c := startTermCluster(t)
	sites := slices.DeleteFunc(c.listPlainMembers(), func(id model.NodeID) bool { return id == c.holder })
	author, err := c.submitChange(c.holder, lowerMaxExcluded)
	testutil.RequireNoError(t, err)
	c.setMaintenance(true, sites[0], sites[3], sites[7])
	requireRefusal(t, c.awaitResult(author, 30*time.Second), "max_excluded=2")
}
