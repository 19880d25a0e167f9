package protocol_test

import (
	"testing"
	"time"

	"github.com/mistral-grid/gridpact/internal/protocol/model"
	"github.com/mistral-grid/gridpact/internal/testutil"
)

// The coordinator of the new epoch's first slot has lost the set of added sites with its disk.
func TestKnownIssueResumeCountsAddedSitesAfterAnOfflineChange(t *testing.T) {
	c := watchChanges(startZoneCluster(t, 7, 1))
	c.applyChange(0, addMembers(3))
	c.runFor(5 * time.Second)
	c.onEvent = nil
	c.changeOffline(func(next *model.Cluster) { next.Policy.MinHold = time.Second })
	c.eraseDisks(model.DiskEmpty, listIDs(0, 5)...)
	c.restrictCoordinators()
	c.startMembers(listIDs(0, 7)...)
	c.runFor(5 * time.Second)
	testutil.RequireNoError(t, c.submitResume(6))
	c.runFor(15 * time.Second)
	testutil.RequireEqual(t, "live", c.getStatus(6).Live, true)
	testutil.ExpectFailure(t, "N351", "armed", c.getStatus(6).Output.Armed, false, true)
}
