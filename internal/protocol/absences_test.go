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
	for reason, expectedCount := range map[string]int{"a quorum needs 4": 3, "max_excluded is 4": 4} {
		c := startChangingCluster(t)
		ids := c.listPlainMembers()
		if strings.Contains(reason, "quorum") {
			ids = c.getNewest().Cluster.Committee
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
