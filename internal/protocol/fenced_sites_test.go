package protocol_test

import (
	"testing"
	"time"

	"github.com/mistral-grid/gridpact/internal/protocol/model"
	"github.com/mistral-grid/gridpact/internal/testutil"
)

// FI1.
func TestStatusNamesFencedSitesBeyondAThird(t *testing.T) {
	const fencedCount = feederSiteCount/3 + 1
	c := startFeederCluster(t, model.Policy{})
	for _, id := range c.listPlainMembers()[:fencedCount] {
		c.members[id].clockStep = 100 * time.Millisecond
		c.runEquipment(10 * time.Second)
		testutil.RequireEqual(t, "is live after a clock step", c.getStatus(id).Live, false)
	}
	testutil.RequireEqual(t, "number of fenced sites", len(c.getStatus(0).Fenced), fencedCount)
}
