package protocol_test

import (
	"slices"
	"testing"
	"time"

	"github.com/mistral-grid/gridpact/internal/protocol/model"
	"github.com/mistral-grid/gridpact/internal/protocol/network/wire"
	"github.com/mistral-grid/gridpact/internal/protocol/setpoint/register"
	"github.com/mistral-grid/gridpact/internal/testutil"
)

var (
	siteInhibit  = model.InhibitChange{IsForSite: true, IsOn: true}
	firstInhibit = model.InhibitChange{Point: 0, IsOn: true}
	onlyFirst    = model.FeederInhibits{Points: []uint8{0}}
)

func (c *feederCluster) setInhibit(id model.NodeID, change model.InhibitChange) model.InhibitTicket {
	c.t.Helper()
	ticket, err := c.members[id].engine.SetInhibit(c.getInstant(id), change, &c.output)
	testutil.RequireNoError(c.t, err)
	c.applyOutput(id)
	return ticket
}

func (c *feederCluster) confirmInhibit(id model.NodeID, change model.InhibitChange, timeout time.Duration) {
	c.t.Helper()
	ticket := c.setInhibit(id, change)
	c.runUntil("a confirmation", timeout, func() bool {
		return c.members[id].engine.GetInhibitOutcome(ticket) == model.InhibitConfirmed
	})
}

// requireInhibits waits until id has read the register.
func (c *feederCluster) requireInhibits(id model.NodeID, expected model.FeederInhibits) {
	c.t.Helper()
	engine := c.members[id].engine
	c.runUntil("a read", 30*time.Second, func() bool { return engine.GetInhibits().Knowledge != model.InhibitsUnread })
	testutil.RequireEqual(c.t, "inhibits", engine.GetInhibits(), expected)
}

func (c *feederCluster) replaceDisks(ids ...model.NodeID) {
	c.stopMembers(ids...)
	c.eraseDisks(model.DiskEmpty, ids...)
	c.startMembers(ids...)
}

// loseMessagesOfType makes the network lose the messages of type M from the senders for which isSelected holds.
func loseMessagesOfType[M wire.Message](c *feederCluster, isSelected func(from model.NodeID) bool) {
	c.loseMessages(func(from, _ model.NodeID, message wire.Message) bool {
		_, hasType := message.(M)
		return hasType && isSelected(from)
	})
}

func isAnySender(model.NodeID) bool { return true }

func TestInhibitIsConfirmedWithinTheNextSlotAndOutlastsTheDisk(t *testing.T) {
	c := startFeederCluster(t, model.Policy{})
	for id := range model.NodeID(feederSiteCount) {
		c.runFor(time.Duration(id) * 20 * time.Millisecond)
		c.confirmInhibit(id, firstInhibit, 400*time.Millisecond)
	}
	site, acceptor := c.listPlainMembers()[0], c.getNewest().Cluster.Committee[0]
	c.replaceDisks(site, acceptor)
	c.requireInhibits(site, onlyFirst)
	c.requireInhibits(acceptor, onlyFirst)
	testutil.RequireEqual(t, "rise", c.orderFeeders(6), [2]int{0, 6})
	testutil.RequireEqual(t, "openings of the first feeders",
		c.breakers[site][0].openingCount+c.breakers[acceptor][0].openingCount, 0)
}

func TestInhibitIsConfirmedAfterTheCrashOfAnyTwoAcceptors(t *testing.T) {
	c := startFeederCluster(t, model.Policy{})
	site, committee := c.listPlainMembers()[0], c.getNewest().Cluster.Committee
	for index := range committee {
		crashed := []model.NodeID{committee[index], committee[(index+1)%len(committee)]}
		c.stopMembers(crashed...)
		c.confirmInhibit(site, model.InhibitChange{IsOn: index%2 == 0}, 4*time.Second)
		c.startMembers(crashed...)
		c.runFor(4 * time.Second)
	}
}

func TestInhibitIsNotConfirmedWithoutAMajorityOfCopies(t *testing.T) {
	c := startFeederCluster(t, model.Policy{})
	site := c.listPlainMembers()[0]
	loseMessagesOfType[*wire.RegisterAck](c, isAnySender)
	ticket := c.setInhibit(site, firstInhibit)
	c.runFor(20 * time.Second)
	testutil.RequireEqual(t, "outcome", c.members[site].engine.GetInhibitOutcome(ticket), model.InhibitUnregistered)
	c.requireInhibits(site, onlyFirst)
	c.isLost = nil
	c.confirmInhibit(site, firstInhibit, 6*time.Second)
}

// G7
func TestRestoredBackupRevivesNoEndedInhibit(t *testing.T) {
	for name, isRecognized := range map[string]bool{"copy": true, "snapshot": false} {
		t.Run(name, func(t *testing.T) {
			c := startFeederCluster(t, model.Policy{})
			site := c.listPlainMembers()[0]
			c.confirmInhibit(site, firstInhibit, time.Second)
			c.stopMembers(site)
			backup := c.members[site].files.Clone()
			c.startMembers(site)
			c.requireInhibits(site, onlyFirst)
			c.confirmInhibit(site, model.InhibitChange{Point: 0}, 2*time.Second)
			c.confirmInhibit(site, model.InhibitChange{Point: 1, IsOn: true}, 2*time.Second)
			c.stopMembers(site)
			c.members[site].files, c.members[site].isDiskCopied = backup, isRecognized
			c.startMembers(site)
			c.requireInhibits(site, model.FeederInhibits{Points: []uint8{1}})
		})
	}
}

// G1
func TestSitesWithNewDisksCommandAtOnce(t *testing.T) {
	c := startFeederCluster(t, model.Policy{})
	c.replaceDisks(c.listPlainMembers()[:2]...)
	c.runEquipment(6 * time.Second)
	testutil.RequireEqual(t, "rise", c.orderFeeders(feederSiteCount * feedersPerSite)[1],
		feederSiteCount*feedersPerSite)
}

func TestSiteWithoutAnAnswerCommandsNothingAndSaysSo(t *testing.T) {
	const surveyPeriod = 18 * time.Second
	c := startFeederCluster(t, model.Policy{})
	site := c.listPlainMembers()[0]
	c.confirmInhibit(c.listPlainMembers()[1], firstInhibit, time.Second)
	loseMessagesOfType[*wire.InhibitAnswer](c, isAnySender)
	c.stopMembers(site)
	c.startMembers(site)
	c.runEquipment(8 * time.Second)
	testutil.RequireEqual(t, "rise", c.orderFeeders(12), [2]int{0, 12})
	testutil.RequireEqual(t, "openings at the site", c.breakers[site][0].openingCount, 0)
	testutil.RequireEqual(t, "is the read overdue", c.members[site].engine.IsInhibitReadOverdue(), true)
	c.runEquipment(surveyPeriod)
	testutil.RequireEqual(t, "inoperable sites", c.getStatus(0).Feeders.Inoperable.Count, 1)
	c.isLost = nil
	c.requireInhibits(site, model.FeederInhibits{})
	c.runEquipment(surveyPeriod)
	testutil.RequireEqual(t, "inoperable sites after the read", c.getStatus(0).Feeders.Inoperable.Count, 0)
}

func TestNewAcceptorsFetchTheRegisterFromRemovedOnes(t *testing.T) {
	c := startFeederCluster(t, model.Policy{})
	site, former := c.listPlainMembers()[0], c.getNewest().Cluster.Committee
	c.confirmInhibit(site, firstInhibit, time.Second)
	loseMessagesOfType[*wire.RegisterChunk](c, func(from model.NodeID) bool {
		return !slices.Contains(former[:2], from)
	})
	c.applyChange(site, func(next *model.Cluster) {
		removeMembers(former[:2]...)(next)
		next.Committee = nil
	})
	c.requireConvergence(30 * time.Second)
	c.stopMembers(former[:2]...)
	loseMessagesOfType[*wire.InhibitAnswer](c, func(from model.NodeID) bool { return slices.Contains(former, from) })
	reader := c.listPlainMembers()[0]
	c.confirmInhibit(reader, firstInhibit, 10*time.Second)
	c.replaceDisks(reader)
	c.runChecked(4 * time.Second)
	c.requireInhibits(reader, onlyFirst)
}

func TestSitesRewriteARegisterThatNoAcceptorHas(t *testing.T) {
	c := startFeederCluster(t, model.Policy{})
	site := c.listPlainMembers()[0]
	c.confirmInhibit(site, firstInhibit, time.Second)
	for _, id := range c.getNewest().Cluster.Committee {
		testutil.RequireNoError(t, c.members[id].store.SaveFile(model.FileRegister, nil))
	}
	all := c.listRunning()
	c.stopMembers(all...)
	c.startMembers(all...)
	c.requireInhibits(site, onlyFirst)
	c.runFor(3 * time.Second)
	c.replaceDisks(site)
	c.requireInhibits(site, onlyFirst)
}

func TestAfterAResumeOnlySitesWithoutTheirFilesNeedAnOperator(t *testing.T) {
	c := startFeederCluster(t, model.Policy{})
	site, acceptor := c.listPlainMembers()[0], c.getNewest().Cluster.Committee[0]
	c.confirmInhibit(site, firstInhibit, time.Second)
	c.confirmInhibit(acceptor, firstInhibit, time.Second)
	c.stopMembers(c.listRunning()...)
	c.resumeWithoutVotes(0)
	c.requireInhibits(site, onlyFirst)
	c.requireInhibits(acceptor, model.FeederInhibits{IsSiteInhibited: true, Knowledge: model.InhibitsLost})
	c.confirmInhibit(acceptor, firstInhibit, 2*time.Second)
	c.confirmInhibit(acceptor, model.InhibitChange{IsForSite: true, ConfirmsLoss: true}, 2*time.Second)
	c.replaceDisks(acceptor)
	c.requireInhibits(acceptor, onlyFirst)
}

func TestClusterThatIsRestoredFromCopiesTrustsNoneOfThem(t *testing.T) {
	c := startFeederCluster(t, model.Policy{})
	all := c.listRunning()
	c.stopMembers(all...)
	for _, id := range all {
		c.members[id].isDiskCopied = true
	}
	c.startMembers(all...)
	for _, id := range all {
		c.requireInhibits(id, model.FeederInhibits{IsSiteInhibited: true, Knowledge: model.InhibitsLost})
	}
}

// moveFirstFeeder gives the feeder at point 0 of site to receiver, at its next point.
func moveFirstFeeder(site, receiver model.NodeID) func(*model.Cluster) {
	return func(next *model.Cluster) {
		table := slices.Clone(next.Policy.Feeders)
		index, _ := table.FindSite(site)
		id := table[index].GetID()
		table[index].Site, table[index].Point = receiver, feedersPerSite
		table[index].SetID(id)
		slices.SortFunc(table, model.CompareFeeders)
		next.Policy.Feeders = table
	}
}

func TestFeederOfARemovedSiteTakesOnlyItsOwnInhibitAlong(t *testing.T) {
	for name, test := range map[string]struct {
		change   model.InhibitChange
		expected model.FeederInhibits
	}{
		"feeder":       {firstInhibit, model.FeederInhibits{Points: []uint8{feedersPerSite}}},
		"site":         {siteInhibit, model.FeederInhibits{Points: []uint8{feedersPerSite}}},
		"other feeder": {model.InhibitChange{Point: 1, IsOn: true}, model.FeederInhibits{}},
	} {
		t.Run(name, func(t *testing.T) {
			c := startFeederCluster(t, model.Policy{})
			site, receiver, origin := c.listPlainMembers()[0], c.listPlainMembers()[1], c.listPlainMembers()[2]
			c.confirmInhibit(site, test.change, time.Second)
			// The cluster has no breaker for the new point.
			c.onEvent = c.checkEvent
			c.stopMembers(site, receiver)
			c.applyChange(origin, removeMembers(site))
			c.applyChange(origin, moveFirstFeeder(site, receiver))
			c.eraseDisks(model.DiskEmpty, receiver)
			c.startMembers(receiver)
			c.requireInhibits(receiver, test.expected)
		})
	}
}

func TestAcceptorsRefuseATableThatDropsAnInhibitedFeeder(t *testing.T) {
	c := startFeederCluster(t, model.Policy{})
	site, origin := c.listPlainMembers()[0], c.listPlainMembers()[1]
	c.confirmInhibit(site, firstInhibit, time.Second)
	original := c.getNewest().Cluster.Policy.Feeders
	index, _ := original.FindSite(site)
	dropFeeder := func(next *model.Cluster) {
		next.Policy.Feeders = slices.Delete(slices.Clone(original), index, index+1)
	}
	c.runUntil("the register at the origin", 2*time.Second, func() bool {
		protected, isKnown := c.members[origin].engine.ListProtectedFeeders(c.getInstant(origin), original, &c.output)
		c.applyOutput(origin)
		return isKnown && slices.Equal(protected, register.SelectSiteRows(original, site)[:1])
	})
	author, err := c.submitChange(origin, dropFeeder)
	testutil.RequireNoError(t, err)
	if c.awaitResult(author, 12*time.Second) == nil {
		t.Fatal("the change is in force, expected a refusal")
	}
	c.dropsInhibits = true
	c.applyChange(origin, dropFeeder)
	c.applyChange(origin, func(next *model.Cluster) { next.Policy.Feeders = original })
	c.requireInhibits(site, model.FeederInhibits{})
}
