package protocol_test

import (
	"testing"
	"time"

	"github.com/mistral-grid/gridpact/internal/protocol/model"
	"github.com/mistral-grid/gridpact/internal/testutil"
)

func TestRequestsOfManySitesThatEndedWhileDisarmedShedNothingAfterARestart(t *testing.T) {
	t.Parallel()
	c := watchChanges(startClusterWithPolicy(t, 130, model.Policy{}))
	c.onEvent = nil
	// The default of max_excluded is 7.
	absent, holders := c.listPlainMembers()[:8], c.listPlainMembers()[8:]
	c.stopMembers(absent...)
	c.runFor(4 * time.Second)
	c.writeRegisters(700, holders...)
	c.writeRegisters(0, holders...)
	testutil.RequireEqual(t, "armed", c.getStatus(holders[0]).Output.Armed, false)
	c.stopMembers(holders...)
	c.startMembers(holders...)
	c.startMembers(absent...)
	c.requireOutputs(6*time.Second, 0)
}
