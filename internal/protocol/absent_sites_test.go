package protocol_test

import (
	"slices"
	"testing"
	"time"

	"github.com/mistral-grid/gridpact/internal/protocol/model"
	"github.com/mistral-grid/gridpact/internal/testutil"
)

// stopShedSite opens one feeder at each site, and stops a site outside the committee.
func (c *feederCluster) stopShedSite() model.NodeID {
	site := c.listPlainMembers()[0]
	c.orderFeeders(feederSiteCount)
	c.stopMembers(site)
	c.requireOpenThroughout(4*time.Second, feederSiteCount)
	return site
}

func (c *feederCluster) listAcceptors() []model.NodeID {
	plain := c.listPlainMembers()
	return slices.DeleteFunc(c.listRunning(), func(id model.NodeID) bool { return slices.Contains(plain, id) })
}

func (c *feederCluster) countUnknownSites() int {
	return c.getStatus(c.listRunning()[0]).Feeders.UnknownSiteCount
}

func TestLoadOfADeadSiteOutlastsTheRestartOfEachAcceptor(t *testing.T) {
	c := startFeederCluster(t, model.Policy{})
	site := c.stopShedSite()
	// Each acceptor restarts in turn, with and without being unlisted. The keeper is one of them.
	for _, downtime := range []time.Duration{3 * time.Second, 0} {
		for _, acceptor := range c.listAcceptors() {
			c.stopMembers(acceptor)
			c.runEquipment(downtime)
			c.startMembers(acceptor)
			c.requireOpenThroughout(5*time.Second, 12)
		}
	}
	c.requireTotals(12, 0)
	testutil.RequireEqual(t, "unknown sites", c.countUnknownSites(), 0)
	c.orderFeeders(0)
	c.requireTotals(0, 1)
	testutil.RequireEqual(t, "second event", c.orderFeeders(12), [2]int{1, 13})
	c.orderFeeders(0)
	c.startMembers(site)
	testutil.RequireEqual(t, "return", c.runEquipment(6*time.Second), [2]int{0, 1})
	c.requireTotals(0, 0)
}

func TestAcceptorThatMissesTheEndOfAnEventCountsNoLoadAsShed(t *testing.T) {
	c := startFeederCluster(t, model.Policy{})
	c.stopShedSite()
	acceptors := c.listAcceptors()
	c.isolateMember(acceptors[len(acceptors)-1])
	c.orderFeeders(0)
	c.orderFeeders(12)
	c.isLost = nil
	c.runEquipment(8 * time.Second)
	// The acceptor's own feeder has stayed open from the first event, and is off again.
	c.requireTotals(13, 1)
	testutil.RequireEqual(t, "open breakers", c.countOpenBreakers(), 14)
	// Each acceptor is the keeper for 32 s.
	for range acceptors {
		c.runEquipment(32 * time.Second)
		c.requireTotals(int64(c.countOpenBreakers())-1, 1)
	}
}

func TestRowsPassToANewCommittee(t *testing.T) {
	c := startFeederCluster(t, model.Policy{})
	c.stopShedSite()
	former, plain := c.listAcceptors(), c.listPlainMembers()
	c.applyChange(former[0], func(cluster *model.Cluster) {
		cluster.Committee = slices.Concat(plain, former)[:len(former)]
	})
	c.requireOpenThroughout(40*time.Second, 12)
	c.requireTotals(12, 0)
}

func TestRowsOutlastARestartOfTheCluster(t *testing.T) {
	for name, hasNewEvent := range map[string]bool{"same event": false, "next event": true} {
		t.Run(name, func(t *testing.T) {
			c := startFeederCluster(t, model.Policy{})
			c.stopShedSite()
			var strandedCount int64
			if hasNewEvent {
				c.orderFeeders(0)
				c.orderFeeders(12)
				strandedCount = 1
			}
			running := c.listRunning()
			c.stopMembers(running...)
			c.startMembers(running...)
			c.requireOpenThroughout(25*time.Second, 12+int(strandedCount))
			c.requireTotals(12, strandedCount)
			testutil.RequireEqual(t, "unknown sites", c.countUnknownSites(), 0)
		})
	}
}

func TestSiteThatDoesNotSurviveARestartOfTheClusterStillCounts(t *testing.T) {
	c := startFeederCluster(t, model.Policy{})
	site, running := c.listPlainMembers()[0], c.listRunning()
	c.orderFeeders(12)
	c.stopMembers(running...)
	c.startMembers(slices.DeleteFunc(running, func(id model.NodeID) bool { return id == site })...)
	c.requireOpenThroughout(25*time.Second, 12)
	c.requireTotals(12, 0)
	// No certificate shows whether the site had stranded load.
	testutil.RequireEqual(t, "unknown sites", c.countUnknownSites(), 1)
}

func TestSiteThatFailsBetweenOrdersIsUnknownOnlyIfLoadWasStranded(t *testing.T) {
	for name, strandedCount := range map[string]int{"all closed": 0, "stuck breaker": 1} {
		t.Run(name, func(t *testing.T) {
			c := startFeederCluster(t, model.Policy{})
			site := c.listPlainMembers()[0]
			c.orderFeeders(12)
			c.breakers[site][0].hasFailed = strandedCount > 0
			c.orderFeeders(0)
			c.requireTotals(0, int64(strandedCount))
			c.stopMembers(site)
			c.runEquipment(4 * time.Second)
			testutil.RequireEqual(t, "unknown sites", c.countUnknownSites(), strandedCount)
		})
	}
}

func TestAcceptorWithAnOutdatedRowStrandsNoLoad(t *testing.T) {
	for name, isRemoved := range map[string]bool{"removed site": true, "dead site": false} {
		t.Run(name, func(t *testing.T) {
			c := startFeederCluster(t, model.Policy{})
			site, acceptors := c.stopShedSite(), c.listAcceptors()
			c.stopMembers(acceptors[0])
			c.startMembers(site)
			c.runEquipment(5 * time.Second)
			c.orderFeeders(0)
			c.breakers[acceptors[0]][0] = testBreaker{}
			c.startMembers(acceptors[0])
			c.runEquipment(5 * time.Second)
			c.stopMembers(site)
			if c.runEquipment(3 * time.Second); isRemoved {
				c.applyChange(acceptors[1], func(cluster *model.Cluster) { cluster.Removed = []model.NodeID{site} })
			}
			for range acceptors {
				c.runEquipment(32 * time.Second)
				c.requireTotals(0, 0)
			}
		})
	}
}

// N874
func TestEachControllerGetsTheLoadOfARemovedSite(t *testing.T) {
	c := startFeederCluster(t, model.Policy{})
	site, _ := c.removeShedSite()
	for _, reader := range slices.DeleteFunc(c.listRunning(), func(id model.NodeID) bool { return id == site }) {
		var kilowatts int64
		c.onEvent = func(_ model.NodeID, event *model.Event) {
			if event.Kind == model.EventFeederPage {
				kilowatts = event.FeederPage.StrandedKilowatts
			}
		}
		c.members[reader].engine.SendFeederQuery(c.getInstant(reader), model.FeederQuery{ID: 1, Site: site}, &c.output)
		c.applyOutput(reader)
		c.runFor(time.Second)
		testutil.RequireEqual(t, "stranded kW", kilowatts, feederKilowatts)
	}
}

// BR3. The feeder that was to close counts with 150% of its nominal load, because no report has its own.
func TestSiteThatFailsDuringAFallKeepsItsOtherLoad(t *testing.T) {
	c := startFeederCluster(t, model.Policy{})
	site := c.listPlainMembers()[0]
	c.orderFeeders(2 * feederSiteCount)
	c.requireTotals(2*feederSiteCount, 0)
	order := model.Command{Kind: model.CommandOrder, Kilowatts: feederSiteCount * feederKilowatts}
	testutil.RequireNoError(t, c.submitCommand(0, order))
	c.runUntil("the command to close", 5*time.Second, func() bool {
		return c.breakers[site][1].command == model.FeederCommandClose
	})
	c.stopMembers(site)
	c.runEquipment(30 * time.Second)
	breakers := c.breakers[site]
	testutil.RequireEqual(t, "open breakers of the site", [2]bool{breakers[0].isOpen, breakers[1].isOpen}, [2]bool{true, false})
	totals, presentKilowatts := c.getStatus(0).Feeders, int64(c.countOpenBreakers()-1)*feederKilowatts
	if counted := totals.ShedKilowatts - presentKilowatts; counted < feederKilowatts/2 || counted > feederKilowatts {
		t.Errorf("totals=%+v count %d kW for the site, expected 50 to 100%% of one feeder", totals, counted)
	}
	testutil.RequireEqual(t, "is the order covered", totals.ShedKilowatts >= int64(order.Kilowatts), true)
}

func TestCrewsClosingAtAnUnlistedSiteIsReplaced(t *testing.T) {
	c := startFeederCluster(t, model.Policy{})
	plain := c.listPlainMembers()
	c.orderFeeders(12)
	c.stopMembers(plain[1])
	c.setMaintenance(true, plain[0])
	c.requireOpenThroughout(4*time.Second, 12)
	c.breakers[plain[0]][0] = testBreaker{}
	testutil.RequireEqual(t, "range of open breakers", c.runEquipment(3*time.Second), [2]int{11, 12})
	c.requireOpenThroughout(40*time.Second, 12)
	c.requireTotals(12, 0)
}

// removeShedSite opens one feeder at each site, and then removes a site that keeps running. It returns that site and
// another one.
func (c *feederCluster) removeShedSite() (site, other model.NodeID) {
	site = c.listPlainMembers()[0]
	other = (site + 1) % feederSiteCount
	c.orderFeeders(feederSiteCount)
	testutil.RequireEqual(c.t, "is the site's breaker open", c.breakers[site][0].isOpen, true)
	c.applyChange(other, func(cluster *model.Cluster) { cluster.Removed = []model.NodeID{site} })
	c.runEquipment(5 * time.Second)
	testutil.RequireEqual(c.t, "is the site removed", c.getStatus(site).Configuration.IsRemoved, true)
	return site, other
}

// BR6, OU8
func TestRemovedSiteClosesItsBreakersAtTheRelease(t *testing.T) {
	for name, test := range map[string]struct {
		prepare           func(*feederCluster, model.NodeID)
		expectedOpenCount int
	}{
		"running":   {func(*feederCluster, model.NodeID) {}, 0},
		"inhibited": {func(c *feederCluster, site model.NodeID) { c.setInhibit(site, firstInhibit) }, 1},
		// The new process cannot read the register, and its disk can lack an inhibit.
		"restarted": {func(c *feederCluster, site model.NodeID) { c.stopMembers(site); c.startMembers(site) }, 1},
	} {
		t.Run(name, func(t *testing.T) {
			c := startFeederCluster(t, model.Policy{})
			site, other := c.removeShedSite()
			test.prepare(c, site)
			c.runEquipment(2 * time.Second)
			testutil.RequireEqual(t, "is open before the release", c.breakers[site][0].isOpen, true)
			testutil.RequireNoError(t, c.submitCommand(other, model.Command{Kind: model.CommandRelease}))
			c.runEquipment(6 * time.Second)
			testutil.RequireEqual(t, "output kW of the removed site", c.getStatus(site).Output.Kilowatts, 0)
			testutil.RequireEqual(t, "open breakers", c.countOpenBreakers(), test.expectedOpenCount)
			testutil.RequireEqual(t, "last command", c.breakers[site][0].command, model.FeederCommandNone)
		})
	}
}

func TestLoadOfASiteThatFailsJustBeforeTheReleaseIsStranded(t *testing.T) {
	for _, delay := range []time.Duration{0, model.SlotDuration, 2 * model.SlotDuration} {
		t.Run(delay.String(), func(t *testing.T) {
			c := startFeederCluster(t, model.Policy{})
			site := c.listPlainMembers()[0]
			c.orderFeeders(feederSiteCount)
			c.stopMembers(site)
			c.runEquipment(delay)
			c.orderFeeders(0)
			c.requireTotals(0, 1)
		})
	}
}

func TestLossOfADiskOutlastsARestartBeforeTheFirstReport(t *testing.T) {
	for _, slotCount := range []time.Duration{1, 2, 3, 4} {
		uptime := slotCount * model.SlotDuration
		t.Run(uptime.String(), func(t *testing.T) {
			c := startFeederCluster(t, model.Policy{})
			site := c.stopShedSite()
			c.eraseDisks(model.DiskEmpty, site)
			c.startMembers(site)
			c.runFor(uptime)
			c.stopMembers(site)
			c.startMembers(site)
			c.runFor(3 * time.Second)
			testutil.RequireEqual(t, "unknown sites", c.countUnknownSites(), 1)
		})
	}
}

// BR3
func TestSiteWithoutItsDiskInheritsTheLoadOfItsRow(t *testing.T) {
	for name, test := range map[string]struct {
		closesInAbsence, closesAfterReturn bool
		expectedOpenCount                  int
	}{
		"open breakers": {false, false, 2 * feederSiteCount},
		// Half a feeder remains of the row, so two feeders replace the closed one.
		"closing in the absence":   {true, false, 2*feederSiteCount + 1},
		"closing after the return": {false, true, 2*feederSiteCount + 1},
	} {
		t.Run(name, func(t *testing.T) {
			c := startFeederCluster(t, model.Policy{RestoresOnlyOnRelease: true})
			site := c.listPlainMembers()[0]
			c.orderFeeders(2 * feederSiteCount)
			c.stopMembers(site)
			c.requireOpenThroughout(4*time.Second, 2*feederSiteCount)
			if test.closesInAbsence {
				c.breakers[site][0] = testBreaker{}
			}
			c.eraseDisks(model.DiskEmpty, site)
			c.startMembers(site)
			c.runEquipment(8 * time.Second)
			if test.closesAfterReturn {
				c.breakers[site][0] = testBreaker{}
			}
			c.runEquipment(8 * time.Second)
			testutil.RequireEqual(t, "open breakers", c.countOpenBreakers(), test.expectedOpenCount)
			totals := c.getStatus(site).Feeders
			testutil.RequireEqual(t, "shed and stranded kW", totals.ShedKilowatts+totals.StrandedKilowatts,
				int64(test.expectedOpenCount)*feederKilowatts)
			c.orderFeeders(0)
			c.requireTotals(0, 0)
			testutil.RequireEqual(t, "open breakers after the release", c.countOpenBreakers(), 0)
		})
	}
}

// BR3. A site that is never unlisted has no row.
func TestKnownIssueImmediateReturnWithoutADiskShedsTheLoadAgain(t *testing.T) {
	c := startFeederCluster(t, model.Policy{})
	c.orderFeeders(12)
	c.replaceDisks(c.listPlainMembers()[0])
	testutil.ExpectFailure(t, "BR3", "most open breakers", c.runEquipment(8 * time.Second)[1], 13, 12)
}
