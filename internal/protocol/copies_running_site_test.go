package protocol_test

import (
	"fmt"
	"slices"
	"testing"
	"time"

	"github.com/mistral-grid/gridpact/internal/protocol/model"
	"github.com/mistral-grid/gridpact/internal/protocol/network/overlay"
	"github.com/mistral-grid/gridpact/internal/protocol/network/wire"
	"github.com/mistral-grid/gridpact/internal/testutil"
)

// The last acceptors' start gives the others a floor, and so a new read. The only holder of the order answers that late, or only the earlier one.
func TestStaggeredCopiesKeepTheOrderOfAControllerOutsideTheCommittee(t *testing.T) {
	for name, test := range map[string]struct {
		answersEarlierRead bool
		replyDelay         time.Duration
	}{"earlier read": {true, 10 * time.Second}, "late reply": {false, 2 * time.Second}} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			c := watchChanges(startZoneCluster(t, 7, 1))
			acceptors, holder := c.getNewest().Cluster.Committee, c.listPlainMembers()[0]
			restored := slices.DeleteFunc(c.listRunning(), func(id model.NodeID) bool { return id == holder })
			restoreDisks := c.backUpDisks(restored...)
			c.executeCommand(acceptors[0], model.Command{Kind: model.CommandOrder, Kilowatts: shedKilowatts})
			c.waitForOutputs(shedKilowatts)
			c.onEvent, c.minKilowatts = nil, shedKilowatts
			c.stopMembers(restored...)
			restoreDisks()
			// An exchange of outputs reaches an acceptor in time only by chance.
			c.loseMessages(func(from, _ model.NodeID, message wire.Message) bool {
				_, isStateReply := message.(*wire.StateReply)
				return from == holder && (!isStateReply || !test.answersEarlierRead)
			})
			c.startFromCopies(slices.DeleteFunc(restored, func(id model.NodeID) bool { return slices.Contains(acceptors[:2], id) })...)
			c.runFor(5 * time.Second)
			c.isolateMember(holder)
			c.startFromCopies(acceptors[:2]...)
			c.runChecked(test.replyDelay)
			c.isLost = nil
			c.waitForOutputs(shedKilowatts)
		})
	}
}

// The added site is the only one that runs with the new epoch, and none of the restored acceptors is in its committee.
func TestCopiesOfAnEarlierCommitteeHearAnAddedSite(t *testing.T) {
	for delay := range 4 {
		t.Run(fmt.Sprintf("delay_s=%d", 3*delay), func(t *testing.T) {
			t.Parallel()
			const size = 24
			c := watchChanges(startZoneCluster(t, size, 1))
			previous, next := c.getNewest().Cluster.Committee, c.listPlainMembers()[:5]
			restoreDisks := c.backUpDisks(listIDs(0, size)...)
			c.applyChange(0, addMembers(1))
			c.requireConvergence(20 * time.Second)
			author, err := c.submitChange(0, func(cluster *model.Cluster) { cluster.Committee = next })
			testutil.RequireNoError(t, err)
			testutil.RequireNoError(t, c.awaitResult(author, 30*time.Second))
			c.requireConvergence(20 * time.Second)
			c.executeCommand(0, model.Command{Kind: model.CommandOrder, Kilowatts: shedKilowatts})
			c.waitForOutputs(shedKilowatts)
			c.onEvent = nil
			c.stopMembers(listIDs(0, size)...)
			restoreDisks()
			c.runFor(time.Duration(3*delay) * time.Second)
			c.startFromCopies(previous...)
			c.runFor(8 * time.Second)
			c.startFromCopies(slices.DeleteFunc(listIDs(0, size), func(id model.NodeID) bool { return slices.Contains(previous, id) })...)
			c.minKilowatts = shedKilowatts
			c.runChecked(15 * time.Second)
			// The copies have no vote log of the new term.
			testutil.RequireNoError(t, c.submitResume(next[0]))
			c.waitForOutputs(shedKilowatts)
		})
	}
}

// startBudgetCluster starts a cluster of one zone in which each link has budgetPerSlot.
func startBudgetCluster(t *testing.T, size, budgetPerSlot int) *changingCluster {
	parameters := model.NewCluster(size, 1, 1)
	parameters.RetentionSlots, parameters.Link.BudgetPerSlot = model.MinRetentionSlots, budgetPerSlot
	running := newCluster(t, slices.Repeat([]*overlay.Topology{overlay.NewTopology(parameters)}, size), 1)
	running.waitForOutputs(0)
	running.runFor(2 * time.Second)
	return watchChanges(running)
}

// Only the last added sites keep running, and the restored acceptors have neither their addresses nor their epoch.
func TestCopiesHearAddedSitesWhateverTermsThoseHold(t *testing.T) {
	for name, test := range map[string]struct {
		size, addedCount, runningCount, budgetPerSlot, termCount int
		lacksFirstTerm                                           bool
	}{
		"missing term":               {size: 40, addedCount: 1, runningCount: 1, budgetPerSlot: 128, termCount: 1, lacksFirstTerm: true},
		"missing term, three sites":  {size: 40, addedCount: 3, runningCount: 3, budgetPerSlot: 128, termCount: 1, lacksFirstTerm: true},
		"growth":                     {size: 10, addedCount: 90, runningCount: 1, budgetPerSlot: 128},
		"many terms, small budget":   {size: 12, addedCount: 1, runningCount: 1, budgetPerSlot: 24, termCount: 4},
		"missing term, small budget": {size: 12, addedCount: 1, runningCount: 1, budgetPerSlot: 24, termCount: 1, lacksFirstTerm: true},
	} {
		for delay := range 4 {
			t.Run(fmt.Sprintf("%s/delay_s=%d", name, delay), func(t *testing.T) {
				t.Parallel()
				c := startBudgetCluster(t, test.size, test.budgetPerSlot)
				previous, plainIDs := c.getNewest().Cluster.Committee, c.listPlainMembers()
				restoreDisks := c.backUpDisks(listIDs(0, test.size)...)
				for index := range test.termCount {
					author, err := c.submitChange(0, func(cluster *model.Cluster) { cluster.Committee = plainIDs[index%2:][:len(previous)] })
					testutil.RequireNoError(t, err)
					testutil.RequireNoError(t, c.awaitResult(author, time.Minute))
					c.requireConvergence(time.Minute)
				}
				for remainingCount := test.addedCount; remainingCount > 0; {
					count := min(remainingCount, len(c.listRunning())/3)
					c.applyChange(0, addMembers(count))
					c.requireConvergence(time.Minute)
					remainingCount -= count
				}
				c.executeCommand(0, model.Command{Kind: model.CommandOrder, Kilowatts: shedKilowatts})
				c.waitForOutputs(shedKilowatts)
				c.onEvent, c.minKilowatts = nil, shedKilowatts
				c.stopMembers(c.listRunning()[:test.size+test.addedCount-test.runningCount]...)
				if test.lacksFirstTerm {
					// The retention deletes the configuration of epoch 1.
					for _, id := range c.listRunning() {
						c.stopMembers(id)
						c.members[id].configurations = c.members[id].configurations[1:]
						c.startMembers(id)
					}
				}
				c.runFor(time.Duration(delay) * time.Second)
				restoreDisks()
				c.startFromCopies(previous...)
				c.runChecked(8 * time.Second)
				c.startFromCopies(plainIDs...)
				c.runChecked(15 * time.Second)
				for _, id := range previous {
					testutil.RequireEqual(t, fmt.Sprint("epoch of controller ", id), c.getStatus(id).Epoch, c.getNewest().Epoch)
				}
			})
		}
	}
}

// countStartsThatMissALoneSite backs up a cluster of size sites whose committee is backupCommittee, replaces that, and grows the cluster to grownSize sites
// with a budget of 24. Only the last site keeps running, without the backups' term. It returns how many of 48 starts of backupCommittee decide without that site's epoch.
func countStartsThatMissALoneSite(t *testing.T, size, grownSize int, backupCommittee []model.NodeID) (missedCount int) {
	const startCount = 48
	loneID := model.NodeID(grownSize - 1)
	c := startBudgetCluster(t, size, 24)
	replaceCommittee := func(committee []model.NodeID) {
		author, err := c.submitChange(0, func(cluster *model.Cluster) { cluster.Committee = committee })
		testutil.RequireNoError(t, err)
		testutil.RequireNoError(t, c.awaitResult(author, time.Minute))
		c.requireConvergence(time.Minute)
	}
	if !slices.Equal(c.getNewest().Cluster.Committee, backupCommittee) {
		replaceCommittee(backupCommittee)
	}
	backupEpoch, restoreDisks := c.getNewest().Epoch, c.backUpDisks(backupCommittee...)
	replaceCommittee(c.listPlainMembers()[:len(backupCommittee)])
	for len(c.members) < grownSize {
		c.applyChange(0, addMembers(min(grownSize-len(c.members), len(c.members)/3)))
		c.requireConvergence(time.Minute)
	}
	c.executeCommand(0, model.Command{Kind: model.CommandOrder, Kilowatts: shedKilowatts})
	c.waitForOutputs(shedKilowatts)
	c.onEvent = nil
	c.stopMembers(c.listRunning()...)
	// The retention deletes the configurations of the backups.
	c.members[loneID].configurations = c.members[loneID].configurations[backupEpoch:]
	c.startMembers(loneID)
	c.runFor(3 * time.Second)
	for range startCount {
		restoreDisks()
		restoreDisks = c.backUpDisks(backupCommittee...)
		startSlot := model.GetSlot(launchTime + c.elapsed)
		c.startFromCopies(backupCommittee...)
		c.runFor(15 * time.Second)
		if status := c.getStatus(backupCommittee[0]); status.Epoch == backupEpoch && status.NewestDecidedSlot > startSlot {
			missedCount++
		} else {
			testutil.RequireEqual(t, "epoch after a start that has heard the lone site", status.Epoch, c.getNewest().Epoch)
		}
		c.stopMembers(backupCommittee...)
		c.runFor(3 * model.SlotDuration)
	}
	return missedCount
}

// N895: a sweep of all members takes the lone site longer than the restored acceptors listen.
func TestCopiesOfASmallClusterHearALoneSiteOfAMuchLargerOne(t *testing.T) {
	t.Parallel()
	testutil.RequireEqual(t, "starts that miss the lone site", countStartsThatMissALoneSite(t, 10, 140, listIDs(0, 5)), 0)
}

// The restored acceptors are outside the smallest prefix of the IDs, and the budget allows one announcement to a prefix per slot.
func TestKnownIssueCopiesMissALoneSiteOnASmallBudget(t *testing.T) {
	t.Parallel()
	missedCount := countStartsThatMissALoneSite(t, 21, 279, listIDs(16, 21))
	t.Logf("missedCount=%d", missedCount)
	testutil.ExpectFailure(t, "N895", "restored acceptors decide while a site with newer data runs", missedCount > 0, true, false)
}

// One sweep of the members takes more slots than the read needs to ask the acceptors maxResumeSweeps times.
func TestResumeAsksEveryMemberOnASmallBudget(t *testing.T) {
	t.Parallel()
	const size = 100
	c := startBudgetCluster(t, size, 24)
	acceptors, plainIDs := c.getNewest().Cluster.Committee, c.listPlainMembers()
	holder := plainIDs[len(plainIDs)-1]
	c.executeCommand(acceptors[0], model.Command{Kind: model.CommandOrder, Kilowatts: shedKilowatts})
	c.waitForOutputs(shedKilowatts)
	c.onEvent, c.minKilowatts = nil, shedKilowatts
	c.stopMembers(slices.DeleteFunc(c.listRunning(), func(id model.NodeID) bool { return id == holder })...)
	c.eraseDisks(model.DiskEmpty, acceptors...)
	c.startMembers(acceptors...)
	c.runFor(time.Second)
	askedIDs := map[[2]model.NodeID]bool{}
	c.loseMessages(func(from, to model.NodeID, message wire.Message) bool {
		if request, isRequest := message.(*wire.StateRequest); isRequest && !request.IsPoll {
			askedIDs[[2]model.NodeID{from, to}] = true
		}
		return false
	})
	c.runFor(30 * time.Second)
	clear(askedIDs)
	testutil.RequireNoError(t, c.submitResume(acceptors[0]))
	c.runChecked(30 * time.Second)
	for _, acceptor := range acceptors {
		for _, id := range plainIDs {
			if !askedIDs[[2]model.NodeID{acceptor, id}] {
				t.Fatalf("acceptor=%d has sent no StateRequest to member=%d, expected one to every member", acceptor, id)
			}
		}
	}
}
