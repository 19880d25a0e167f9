package node_test

import (
	"testing"

	"github.com/mistral-grid/gridpact/internal/testutil"
)

func TestReportedDecisionSurvivesAPowerCutOfItsReporter(t *testing.T) {
	cluster, disk := newDiskTest(t)
	controller := cluster.startMemoryController(disk, true)
	for range 3 {
		slot := getCurrentSlot() + 1
		controller.waitForRecord(slot)
		cut := disk.Clone()
		cut.LosePower()
		testutil.RequireEqual(t, "decision is stored", cluster.hasStoredDecision(cut, slot), true)
	}
}
