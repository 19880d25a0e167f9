package protocol_test

import (
	"errors"
	"fmt"
	"slices"
	"testing"
	"time"

	"github.com/mistral-grid/gridpact/internal/protocol/model"
	"github.com/mistral-grid/gridpact/internal/protocol/network/wire"
	"github.com/mistral-grid/gridpact/internal/testutil"
)

// startWithCommandSite returns a cluster in epoch 2 with one command site, and another member that is no acceptor.
func startWithCommandSite(t *testing.T) (c *changingCluster, commandSite, otherSite model.NodeID) {
	c = startChangingCluster(t)
	commandSite, otherSite = c.listPlainMembers()[0], c.listPlainMembers()[1]
	change := &model.ConfigurationChange{BaseEpoch: 1, ConfigurationContent: c.getNewest().ConfigurationContent}
	change.Attachment = fmt.Appendf(nil, `{"CommandSites":[%d]}`, commandSite)
	_, err := c.members[commandSite].engine.SubmitConfiguration(c.getInstant(commandSite), change, &c.output)
	testutil.RequireNoError(t, err)
	c.applyOutput(commandSite)
	testutil.RequireNoError(t, c.awaitResult("", 12*time.Second))
	c.requireConvergence(10 * time.Second)
	return c, commandSite, otherSite
}

func TestPeersRefuseAChangeFromOutsideCommandSites(t *testing.T) {
	t.Parallel()
	c, commandSite, origin := startWithCommandSite(t)
	for _, c.members[origin].skipsOriginCheck = range []bool{true, false} {
		author, err := c.submitChange(origin, changeDepth)
		testutil.RequireNoError(t, err)
		if err = c.awaitResult(author, 4*time.Second); err == nil || !c.members[origin].skipsOriginCheck && !errors.Is(err, model.ErrRefused) {
			t.Fatalf("result=%v, expected a refusal", err)
		}
		for _, id := range c.listRunning() {
			if stored := c.members[id].engine.GetStoredSuccessor(); id != origin && stored != nil {
				t.Fatalf("controller=%d has stored the change of origin=%d", id, stored.Origin)
			}
		}
	}
	c.applyChange(commandSite, changeDepth)
}

func TestCoordinatorsIgnoreAChangeInTheNameOfAnotherSite(t *testing.T) {
	t.Parallel()
	c, commandSite, otherSite := startWithCommandSite(t)
	isAnnounced := func(sender model.NodeID) (isPreparing bool) {
		for range 8 {
			now := c.getInstant(sender).Wall
			request := &wire.Draft{Slot: model.GetSlot(now) + 1, BaseEpoch: model.EpochState{ChangeCount: 1}}
			request.NextEpoch = model.EpochState{ChangeCount: 1, Stage: model.StagePreparing, Hash: 7, Origin: commandSite}
			for _, id := range slices.DeleteFunc(c.listRunning(), func(id model.NodeID) bool { return id == sender }) {
				c.deliverDatagram(id, c.newEndpoint(sender).Seal(id, now, request))
			}
			c.runFor(model.SlotDuration)
			isPreparing = isPreparing || c.getStatus(0).Configuration.Stage == model.StagePreparing
		}
		return isPreparing
	}
	testutil.RequireEqual(t, "announced for another site", isAnnounced(otherSite), false)
	testutil.RequireEqual(t, "announced for the origin", isAnnounced(commandSite), true)
}

func TestAbandonmentOutlastsARestartAndEndsIfTheChangeIsRepeated(t *testing.T) {
	t.Parallel()
	c := startChangingCluster(t)
	origin, restarted := c.listPlainMembers()[0], c.listPlainMembers()[1]
	for _, id := range c.listRunning() {
		c.members[id].losesConfigurations = id != origin && id != restarted
	}
	author, err := c.submitChange(origin, changeDepth)
	testutil.RequireNoError(t, err)
	if c.awaitResult(author, 10*time.Second) == nil {
		t.Fatal("the change succeeded with 2 disks, expected an error")
	}
	c.runChecked(time.Second)
	c.stopMembers(restarted)
	c.startMembers(restarted)
	stored := c.members[restarted].engine.GetStoredSuccessor()
	testutil.RequireEqual(t, "IsAbandoned after the restart", stored.IsAbandoned, true)

	c.runChecked(3 * time.Second)
	for _, id := range c.listRunning() {
		c.members[id].losesConfigurations = false
	}
	delete(c.results, author)
	c.changeCount--
	c.applyChange(origin, changeDepth)
	testutil.RequireEqual(t, "hash", c.getNewest().Hash, stored.Hash)
	c.requireConvergence(10 * time.Second)
}

func TestRemovedControllerGetsNoEpochAfterItsRemoval(t *testing.T) {
	t.Parallel()
	c := startChangingCluster(t)
	origin, removed := c.listPlainMembers()[0], c.listPlainMembers()[1]
	c.stopMembers(removed)
	c.runFor(2 * time.Second)
	c.applyChange(origin, removeMembers(removed))
	c.applyChange(origin, changeDepth)
	c.runFor(10 * time.Second)
	c.startMembers(removed)
	c.requireConvergence(10 * time.Second)
	c.runFor(5 * time.Second)
	status := c.getStatus(removed).Configuration
	testutil.RequireEqual(t, "epoch", status.Current.Epoch, 2)
	testutil.RequireEqual(t, "IsFetching", status.IsFetching, false)
}
