package node_test

import (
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
