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

func TestKnownIssueOnlySiteWithFeedersCannotBeRemovedDuringAnEvent(t *testing.T) {
	t.Parallel()
	const site = feederSiteCount - 1
	var isRefused [2]bool
	for index, kilowatts := range []uint32{0, feederKilowatts} {
		table := model.FeederTable{{Site: site, Priority: 1, NominalKilowatts: feederKilowatts}}
		c := watchChanges(startClusterWithPolicy(t, feederSiteCount, model.Policy{Feeders: table}))
		c.executeCommand(0, model.Command{Kind: model.CommandOrder, Kilowatts: kilowatts})
		c.waitForOutputs(kilowatts)
		_, err := c.submitChange(0, func(cluster *model.Cluster) {
			cluster.Removed, cluster.Policy.Feeders, cluster.Committee = []model.NodeID{site}, nil, nil
		})
		if isRefused[index] = errors.Is(err, model.ErrRefused) && strings.Contains(err.Error(), "feeder"); !isRefused[index] {
			testutil.RequireNoError(t, err)
		}
	}
	testutil.ExpectFailure(t, "BR6", "is refused at 0 kW, and in an event", isRefused, [2]bool{false, true}, [2]bool{})
}

func TestKnownIssueSiteWithALostEpochStaysFenced(t *testing.T) {
	t.Parallel()
	c := watchChanges(startZoneCluster(t, 9, 1))
	absent, origin := c.listPlainMembers()[0], c.getNewest().Cluster.Committee[0]
	c.applyChange(origin, changeDepth)
	c.runChecked(6 * time.Second)
	c.onEvent = nil
	others := slices.DeleteFunc(c.listRunning(), func(id model.NodeID) bool { return id == absent })
	c.stopMembers(c.listRunning()...)
	c.eraseDisks(model.DiskEmpty, others...)
	for _, id := range others {
		c.members[id].configurations = nil
	}
	c.startMembers(others...)
	c.runFor(5 * time.Second)
	testutil.RequireNoError(t, c.submitResume(origin))
	c.runFor(10 * time.Second)
	c.startMembers(absent)
	c.runFor(time.Minute)
	testutil.RequireEqual(t, "epoch of the cluster", c.getStatus(origin).Configuration.Current.Epoch, 1)
	testutil.RequireEqual(t, "is the cluster's output valid", c.getStatus(origin).Output.Valid, true)
	status := c.getStatus(absent)
	actual := [2]bool{status.Output.Valid, strings.Contains(status.Reason, "empty data directory")}
	testutil.ExpectFailure(t, "N790", "has a valid output, and needs an empty directory", actual, [2]bool{false, true}, [2]bool{true, false})
}
