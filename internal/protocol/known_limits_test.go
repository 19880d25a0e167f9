package protocol_test

import (
	"errors"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/mistral-grid/gridpact/internal/protocol/model"
	"github.com/mistral-grid/gridpact/internal/protocol/network/wire"
	"github.com/mistral-grid/gridpact/internal/testutil"
)

// removeShedSite opens one feeder at each site, and then removes a site that keeps running. It returns that site and its last witnesses.
func (c *feederCluster) removeShedSite() (site model.NodeID, witnesses []model.NodeID) {
	site = c.listPlainMembers()[0]
	witnesses = c.members[0].engine.GetFleet().ListWitnesses(site)
	c.orderFeeders(feederSiteCount)
	testutil.RequireEqual(c.t, "is the site's breaker open", c.breakers[site][0].isOpen, true)
	c.applyChange(witnesses[0], func(cluster *model.Cluster) { cluster.Removed = []model.NodeID{site} })
	c.runEquipment(5 * time.Second)
	testutil.RequireEqual(c.t, "is the site removed", c.getStatus(site).Configuration.IsRemoved, true)
	return site, witnesses
}

func TestKnownIssueRemovedSiteClosesNoBreaker(t *testing.T) {
	c := startFeederCluster(t, model.Policy{})
	site, witnesses := c.removeShedSite()
	testutil.RequireNoError(t, c.submitCommand(witnesses[0], model.Command{Kind: model.CommandRelease}))
	c.runEquipment(20 * time.Second)
	testutil.RequireEqual(t, "output kW of the removed site", c.getStatus(site).Output.Kilowatts, 0)
	testutil.ExpectFailure(t, "BR6, OU8", "open breakers", c.countOpenBreakers(), 1, 0)
}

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

// A controller without the last epoch of a removed site passes no witnesses to the query.
func TestKnownIssueRemovedSiteHasNoLoadWithoutItsEpoch(t *testing.T) {
	c := startFeederCluster(t, model.Policy{})
	site, witnesses := c.removeShedSite()
	reader := slices.DeleteFunc(c.listRunning(), func(id model.NodeID) bool { return id == site || slices.Contains(witnesses, id) })[0]
	fetchStrandedKilowatts := func(lastWitnesses []model.NodeID) (kilowatts int64) {
		c.onEvent = func(_ model.NodeID, event *model.Event) {
			if event.Kind == model.EventFeederPage {
				kilowatts = event.FeederPage.StrandedKilowatts
			}
		}
		c.members[reader].engine.SendFeederQuery(c.getInstant(reader), model.FeederQuery{ID: 1, Site: site}, lastWitnesses, &c.output)
		c.applyOutput(reader)
		c.runFor(time.Second)
		return kilowatts
	}
	testutil.RequireEqual(t, "stranded kW with the epoch", fetchStrandedKilowatts(witnesses), feederKilowatts)
	testutil.ExpectFailure(t, "N874", "stranded kW without the epoch", fetchStrandedKilowatts(nil), 0, feederKilowatts)
}

// failSiteDuringFall opens two feeders at each site, lowers the order to one, and stops a site at its command to close.
func (c *feederCluster) failSiteDuringFall() {
	site := c.listPlainMembers()[0]
	c.orderFeeders(2 * feederSiteCount)
	c.requireTotals(2*feederSiteCount, 0)
	c.loseMessages(func(from, _ model.NodeID, message wire.Message) bool {
		_, isReport := message.(*wire.Witness)
		return isReport && from == site
	})
	testutil.RequireNoError(c.t, c.submitCommand(0, model.Command{Kind: model.CommandOrder, Kilowatts: feederSiteCount * feederKilowatts}))
	c.runUntil("the command to close", 5*time.Second, func() bool { return c.breakers[site][1].command == model.FeederCommandClose })
	c.stopMembers(site)
	c.runEquipment(10 * time.Second)
	testutil.RequireEqual(c.t, "open breakers of the site", [2]bool{c.breakers[site][0].isOpen, c.breakers[site][1].isOpen}, [2]bool{true, false})
}

func TestKnownIssueSiteThatFailsDuringAFallIsReplacedEntirely(t *testing.T) {
	c := startFeederCluster(t, model.Policy{})
	c.failSiteDuringFall()
	totals := c.getStatus(0).Feeders
	testutil.RequireEqual(t, "other feeders replace the stranded load", totals.ShedKilowatts >= feederSiteCount*feederKilowatts, true)
	testutil.ExpectFailure(t, "BR3", "stranded kW", totals.StrandedKilowatts, 2*feederKilowatts, feederKilowatts)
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
