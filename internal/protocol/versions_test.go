package protocol_test

import (
	"strings"
	"testing"
	"time"

	"github.com/mistral-grid/gridpact/internal/protocol"
	"github.com/mistral-grid/gridpact/internal/protocol/model"
	"github.com/mistral-grid/gridpact/internal/testutil"
)

const nextProtocolVersion = model.ProtocolVersion + 1

func (c *changingCluster) replaceBuild(id model.NodeID, maxProtocolVersion int) {
	c.t.Helper()
	c.shutDownMembers(2*time.Second, id)
	c.members[id].maxProtocolVersion = maxProtocolVersion
	c.startMembers(id)
}

// changeProtocolVersion returns the result of a change through controller 0.
func (c *changingCluster) changeProtocolVersion(version int) error {
	c.t.Helper()
	current := c.members[0].engine.GetConfiguration()
	change := &model.ConfigurationChange{BaseEpoch: current.Epoch, ConfigurationContent: current.ConfigurationContent}
	change.ProtocolVersion, change.Author = version, c.elapsed.String()
	_, err := c.members[0].engine.SubmitConfiguration(c.getInstant(0), change, &c.output)
	if c.applyOutput(0); err != nil {
		return err
	}
	c.authors[0] = change.Author
	return c.awaitResult(change.Author, 8*time.Second)
}

func TestProtocolVersionRisesOnlyAfterARollingUpgradeOfAllMembers(t *testing.T) {
	t.Parallel()
	const kilowatts, last = 700, 11
	c := startChangingCluster(t)
	c.writeRegister(5, kilowatts, 4)
	c.runChecked(2 * time.Second)
	c.minKilowatts = kilowatts
	requireRefusal(t, c.changeProtocolVersion(nextProtocolVersion), "the build of controller 0")
	for id := range model.NodeID(last) {
		c.replaceBuild(id, nextProtocolVersion)
		c.requireConvergence(2 * time.Second)
		testutil.RequireEqual(t, "version of the build", c.getStatus(id).Configuration.MaxProtocolVersion, nextProtocolVersion)
	}
	requireRefusal(t, c.changeProtocolVersion(nextProtocolVersion), "not all members have confirmed")
	c.setMaintenance(true, last)
	c.runChecked(2 * time.Second)
	requireRefusal(t, c.changeProtocolVersion(nextProtocolVersion), "the controllers [11] are down")
	testutil.RequireEqual(t, "version in force", c.getNewest().ProtocolVersion, model.ProtocolVersion)

	c.replaceBuild(last, nextProtocolVersion)
	c.requireConvergence(2 * time.Second)
	testutil.RequireNoError(t, c.changeProtocolVersion(nextProtocolVersion))
	c.requireConvergence(8 * time.Second)
	testutil.RequireEqual(t, "version in force", c.getStatus(last).Configuration.Current.ProtocolVersion, nextProtocolVersion)

	c.replaceBuild(last, model.ProtocolVersion)
	c.isLost = func(from model.NodeID, _ protocol.Datagram) bool {
		if from == last {
			t.Fatal("a build that lacks the version in force sent a datagram")
		}
		return false
	}
	c.runChecked(4 * time.Second)
	if status := c.getStatus(last); status.Live || !strings.Contains(status.Reason, "upgrade it") || !c.getStatus(0).Output.Valid {
		t.Fatalf("status=%+v, expected that only the old build is fenced, and says why", status)
	}
}
