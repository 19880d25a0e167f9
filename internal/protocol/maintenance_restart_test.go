package protocol_test

import (
	"fmt"
	"testing"
	"time"

	"github.com/mistral-grid/gridpact/internal/protocol/model"
	"github.com/mistral-grid/gridpact/internal/testutil"
)

// restartAndRequireMaintenance restarts the running controllers together with stopped, and checks each one's list.
func (c *cluster) restartAndRequireMaintenance(stopped, expected []model.NodeID) {
	c.t.Helper()
	for _, status := range c.listStatuses() {
		c.stopMembers(status.ID)
		stopped = append(stopped, status.ID)
	}
	c.runFor(2 * time.Second)
	c.startMembers(stopped...)
	c.runFor(2 * time.Second)
	for _, status := range c.listStatuses() {
		testutil.RequireEqual(c.t, "is armed", status.Output.Armed, true)
		testutil.RequireEqual(c.t, fmt.Sprint("in maintenance at controller ", status.ID), status.InMaintenance, expected)
	}
}

func TestMaintenanceOfAStoppedSiteOutlastsRestartsOfAllOthers(t *testing.T) {
	const site = model.NodeID(6)
	c := startZoneCluster(t, 7, 2)
	c.setMaintenance(true, site)
	c.runFor(3 * time.Second)
	c.stopMembers(site)
	for range 2 {
		c.restartAndRequireMaintenance(nil, []model.NodeID{site})
	}
	// The harness stores no maintenance, so the site returns in service.
	c.startMembers(site)
	c.waitForOutputs(0)
	c.restartAndRequireMaintenance(nil, nil)
}

func TestRestartRevivesNoMaintenanceThatEndedWhileAControllerWasDown(t *testing.T) {
	const size, site = 9, model.NodeID(8)
	for _, outdated := range listIDs(0, size-1) {
		c := startZoneCluster(t, size, 3)
		c.setMaintenance(true, site)
		c.runFor(3 * time.Second)
		c.stopMembers(outdated)
		c.setMaintenance(false, site)
		c.runFor(3 * time.Second)
		c.stopMembers(site)
		c.restartAndRequireMaintenance([]model.NodeID{outdated}, nil)
	}
}
