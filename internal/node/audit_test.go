package node_test

import (
	"cmp"
	"fmt"
	"syscall"
	"testing"

	"github.com/mistral-grid/gridpact/client"
	"github.com/mistral-grid/gridpact/internal/testutil"
)

// listAuditSummaries returns "source action outcome" for each entry of controller id that was not refused.
func (c *testCluster) listAuditSummaries(id int) (summaries []string) {
	c.t.Helper()
	page, err := c.getClient(id).ListAuditEntries(c.t.Context(), client.AuditQuery{Count: client.MaxAuditEntries})
	testutil.RequireNoError(c.t, err)
	for _, entry := range page.Entries {
		if entry.Outcome != client.AuditRefused {
			summaries = append(summaries, fmt.Sprint(entry.Source, " ", entry.Action, " ", entry.Outcome))
		}
	}
	return summaries
}

func TestAuditLogSurvivesRestart(t *testing.T) {
	c := newTestCluster(t, 3, 1)
	c.startAll(nil)
	c.submitProposal(0)
	c.waitForOutcome(0, getCurrentSlot()+8) // A withdrawal before the cut-off would supersede the proposal's entry.
	_, err := c.getClient(0).WithdrawProposal(t.Context())
	testutil.RequireNoError(t, err)
	c.processes[0].stop(syscall.SIGTERM)
	c.startController(0, nil)
	c.waitForLiveness(0, true)
	c.submitProposal(0)
	testutil.RequireEqual(t, "entries", c.listAuditSummaries(0), []string{"local propose accepted", "local withdraw accepted", "local propose accepted"})
}

func TestAllControllersLogAnAbsentReleaseWithTheSameSlot(t *testing.T) {
	c := newTestCluster(t, 3, 1)
	c.startAll(nil)
	var originSlot int64
	_, err := c.getClient(0).ReleaseAbsentHolds(t.Context())
	testutil.RequireNoError(t, err)
	for id := range 3 {
		var slots []int64
		testutil.WaitUntil(t, conditionTimeout, "the release is logged", func() bool {
			page, err := c.getClient(id).ListAuditEntries(t.Context(), client.AuditQuery{Count: client.MaxAuditEntries})
			testutil.RequireNoError(t, err)
			for _, entry := range page.Entries {
				if entry.Action == client.AuditReleaseAbsent && entry.Outcome == client.AuditDecided {
					slots = append(slots, entry.Slot)
				}
			}
			return len(slots) > 0
		})
		originSlot = cmp.Or(originSlot, slots[0])
		testutil.RequireEqual(t, "logged slots", slots, []int64{originSlot})
	}
}
