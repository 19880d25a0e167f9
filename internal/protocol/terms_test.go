package protocol_test

import (
	"errors"
	"fmt"
	"math/rand/v2"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/mistral-grid/gridpact/internal/protocol"
	"github.com/mistral-grid/gridpact/internal/protocol/model"
	"github.com/mistral-grid/gridpact/internal/protocol/network/wire"
	"github.com/mistral-grid/gridpact/internal/protocol/rules/succession"
	"github.com/mistral-grid/gridpact/internal/testutil"
)

const heldKilowatts = 700

// termCluster has 16 controllers, of which 7 are acceptors. It also checks agreement among all processes that have ever run, and that a hold lasts.
type termCluster struct {
	*changingCluster
	// holder is in none of the committees that replaceCommittee chooses.
	holder  model.NodeID
	decided map[model.Slot]model.Decision
	// oldDisks holds each member as it was at the last call of copyDisks.
	oldDisks []member
}

func startTermCluster(t *testing.T) *termCluster {
	return watchTerms(startClusterWithPolicy(t, 16, model.Policy{}))
}

func watchTerms(running *cluster) *termCluster {
	c := &termCluster{changingCluster: watchChanges(running), decided: map[model.Slot]model.Decision{}}
	c.onEvent = func(id model.NodeID, event *model.Event) {
		if c.checkEvent(id, event); event.Kind != model.EventDecided {
			return
		}
		if first, isKnown := c.decided[event.Slot]; isKnown && first.ConflictsWith(event.Decision) {
			c.t.Fatalf("controller=%d decides %+v in slot=%d, expected %+v", id, event.Decision, event.Slot, first)
		}
		c.decided[event.Slot] = event.Decision
	}
	c.holder = slices.Max(c.listPlainMembers())
	c.writeRegister(c.holder, heldKilowatts, 10_000)
	c.runChecked(2 * time.Second)
	c.minKilowatts = heldKilowatts
	c.copyDisks()
	return c
}

func (c *termCluster) copyDisks() {
	c.oldDisks = slices.Clone(c.members)
	for index := range c.oldDisks {
		c.oldDisks[index].files, c.oldDisks[index].configurations = c.members[index].files.Clone(), slices.Clone(c.members[index].configurations)
	}
}

func (c *termCluster) restoreOldDisk(id model.NodeID) {
	c.members[id].files, c.members[id].configurations = c.oldDisks[id].files.Clone(), slices.Clone(c.oldDisks[id].configurations)
}

// replaceCommittee chooses as few of the present acceptors as possible.
func (c *termCluster) replaceCommittee(cluster *model.Cluster) {
	others := slices.DeleteFunc(cluster.ListMembers(), func(id model.NodeID) bool { return id == c.holder || slices.Contains(cluster.Committee, id) })
	cluster.Committee = slices.Concat(others, cluster.Committee, []model.NodeID{c.holder})[:len(cluster.Committee)]
}

// submitRemovalOfCommittee returns the acceptors that the change removes from the cluster.
func (c *termCluster) submitRemovalOfCommittee() []model.NodeID {
	previous := c.getNewest().Cluster.Committee
	_, err := c.submitChange(c.holder, func(next *model.Cluster) {
		c.replaceCommittee(next)
		removeMembers(previous...)(next)
	})
	testutil.RequireNoError(c.t, err)
	return previous
}

// runUntilSent returns the sender of the first message for which isExpected holds.
func (c *termCluster) runUntilSent(isExpected func(wire.Message) bool) model.NodeID {
	c.t.Helper()
	var senders []model.NodeID
	c.isLost = func(from model.NodeID, datagram protocol.Datagram) bool {
		if messages, _ := wire.Decode(datagram.Payload, launchTime+c.elapsed); slices.ContainsFunc(messages, isExpected) {
			senders = append(senders, from)
		}
		return false
	}
	for end := c.elapsed + 15*time.Second; len(senders) == 0; c.runFor(stepDuration) {
		if c.elapsed > end {
			c.t.Fatal("the expected message was not sent within 15 s")
		}
	}
	c.isLost = nil
	return senders[0]
}

// requireAllSlotsClosed waits until every slot from the first decided one to the present one is decided.
func (c *termCluster) requireAllSlotsClosed() {
	c.t.Helper()
	next, last := model.GetSlot(launchTime+5*time.Second), model.GetSlot(launchTime+c.elapsed)
	c.runUntil("no open slot", time.Minute, func() bool {
		for _, isDecided := c.decided[next]; isDecided; _, isDecided = c.decided[next] {
			next++
		}
		return next > last
	})
}

func matchSuccession(step wire.SuccessionStep, phase succession.Phase) func(wire.Message) bool {
	return func(message wire.Message) bool {
		m, ok := message.(*wire.Succession)
		return ok && m.Step == step && m.Reply.Phase == phase
	}
}

// matchProposal matches the proposal of a value in stage, for a slot from distance slots after the value's Since on.
func matchProposal(stage model.EpochStage, distance model.Slot) func(wire.Message) bool {
	return func(message wire.Message) bool {
		m, ok := message.(*wire.Propose)
		return ok && m.Value.Epoch.Stage == stage && m.Slot >= m.Value.Epoch.Since+distance
	}
}

func listChangeSteps() map[string]func(wire.Message) bool {
	return map[string]func(wire.Message) bool{
		"checked":           matchSuccession(wire.StepChecked, 0),
		"locking":           matchProposal(model.StageSealing, 0),
		"sealed":            matchSuccession(wire.StepReply, succession.PhaseSeal),
		"prepared":          matchSuccession(wire.StepReply, succession.PhasePrepare),
		"accepted":          matchSuccession(wire.StepReply, succession.PhaseAccept),
		"chosen":            matchSuccession(wire.StepChosen, 0),
		"next to last slot": matchProposal(model.StageScheduled, -1),
		"last slot":         matchProposal(model.StageStarting, 0),
		"first slot":        matchProposal(model.StageStarting, 1),
	}
}

// listChangeFaults returns faults that follow a step in which actor has sent. Each leaves at most max_faults acceptors of either committee down.
func listChangeFaults() map[string]func(c *termCluster, actor model.NodeID, previous, next []model.NodeID) {
	restartAll := func(c *termCluster, outage time.Duration, changeDisks func()) {
		c.stopMembers(c.listRunning()...)
		changeDisks()
		c.runFor(outage)
		c.startStopped()
	}
	return map[string]func(c *termCluster, actor model.NodeID, previous, next []model.NodeID){
		"the actor and the origin die": func(c *termCluster, actor model.NodeID, previous, _ []model.NodeID) {
			c.stopMembers(slices.Compact([]model.NodeID{actor, previous[0]})...)
		},
		"two of each committee die": func(c *termCluster, _ model.NodeID, previous, next []model.NodeID) {
			c.stopMembers(slices.Concat(previous[:2], next[:2])...)
		},
		"all restart at once": func(c *termCluster, _ model.NodeID, _, _ []model.NodeID) { restartAll(c, 0, func() {}) },
		"all restart after the start slot, but for two of each committee": func(c *termCluster, _ model.NodeID, previous, next []model.NodeID) {
			restartAll(c, 12*time.Second, func() {})
			c.stopMembers(slices.Concat(previous[:2], next[:2])...)
		},
		"all restart with an old and an empty disk in each committee": func(c *termCluster, _ model.NodeID, previous, next []model.NodeID) {
			restartAll(c, 12*time.Second, func() {
				c.eraseDisks(model.DiskEmpty, previous[0], next[0])
				c.restoreOldDisk(previous[1])
				c.restoreOldDisk(next[1])
			})
		},
		"the committees are partitioned": func(c *termCluster, actor model.NodeID, previous, _ []model.NodeID) {
			isInside := func(id model.NodeID) bool { return id != actor && slices.Contains(previous, id) }
			c.isLost = func(from model.NodeID, datagram protocol.Datagram) bool {
				return isInside(from) != isInside(datagram.To)
			}
			c.runChecked(12 * time.Second)
			c.isLost = nil
		},
	}
}

func TestCommitteeIsReplacedDespiteAFaultAtAnyStep(t *testing.T) {
	t.Parallel()
	for stepName, isStep := range listChangeSteps() {
		for faultName, applyFault := range listChangeFaults() {
			t.Run(stepName+"/"+faultName, func(t *testing.T) {
				t.Parallel()
				c := startTermCluster(t)
				previous, next := c.getNewest().Cluster, c.getNewest().Cluster
				c.replaceCommittee(&next)
				_, err := c.submitChange(previous.Committee[0], c.replaceCommittee)
				testutil.RequireNoError(t, err)
				applyFault(c, c.runUntilSent(isStep), previous.Committee, next.Committee)
				repairedAt := c.elapsed
				c.runChecked(model.SlotDuration)
				c.runUntil("valid outputs", 6*time.Second, func() bool {
					return !slices.ContainsFunc(c.listStatuses(), func(status model.Status) bool { return !status.Output.Valid })
				})
				t.Logf("valid after %v", c.elapsed-repairedAt)
				c.runUntil("epoch 2", 15*time.Second, func() bool { return c.getNewest().Epoch == 2 })
				c.requireConvergence(15 * time.Second)
				c.startStopped()
				c.requireAllSlotsClosed()
			})
		}
	}
}

func TestOldCommitteeCanBeRemovedAndSwitchedOff(t *testing.T) {
	t.Parallel()
	c := startTermCluster(t)
	c.submitRemovalOfCommittee()
	// The outage leaves the handover and open slots to acceptors that are no members any more.
	c.runUntilSent(matchProposal(model.StageScheduled, -4))
	c.stopMembers(c.listRunning()...)
	c.runFor(5 * time.Second)
	c.startStopped()
	c.requireConvergence(15 * time.Second)
	c.requireAllSlotsClosed()
	c.stopMembers(c.listRunning()...)
	c.startMembers(c.getNewest().Cluster.ListMembers()...)
	c.requireConvergence(4 * time.Second)
}

// Without slack, the restarted acceptors need one with an empty disk, which lacks the previous configuration.
func TestAcceptorWithAnEmptyDiskCatchesUpBeforeTheHandover(t *testing.T) {
	t.Parallel()
	c := startTermCluster(t)
	_, err := c.submitChange(c.holder, setMaxFaults(7))
	testutil.RequireNoError(t, err)
	c.runUntilSent(matchProposal(model.StageScheduled, -4))
	c.stopMembers(c.listRunning()...)
	c.eraseDisks(model.DiskEmpty, c.getNewest().Cluster.Committee[8:]...)
	c.runFor(5 * time.Second)
	c.startStopped()
	c.runUntil("a decision", 6*time.Second, func() bool { return c.getStatus(0).NewestDecidedSlot > c.getNewest().StartSlot })
}

func TestResumeEndsTheWaitForACommitteeThatIsGone(t *testing.T) {
	t.Parallel()
	c := startTermCluster(t)
	previous := c.submitRemovalOfCommittee()
	c.runUntilSent(matchProposal(model.StageScheduled, -4))
	c.stopMembers(previous...)
	c.runChecked(5 * time.Second)
	acceptor := c.getNewest().Cluster.Committee[0]
	if status := c.getStatus(acceptor); status.NewestDecidedSlot >= c.getNewest().StartSlot || !strings.Contains(status.Reason, "too few acceptors of epoch 1") {
		t.Fatalf("status=%+v, expected a wait for the handover", status)
	}
	testutil.RequireNoError(t, c.submitCommand(acceptor, model.Command{Kind: model.CommandResume}))
	c.requireConvergence(10 * time.Second)
}

// Only the old committee and two further controllers learn of the order.
func TestNewCommitteeContinuesAnOrderThatItHasMissed(t *testing.T) {
	t.Parallel()
	c := startTermCluster(t)
	_, err := c.submitChange(c.holder, c.replaceCommittee)
	testutil.RequireNoError(t, err)
	c.runUntilSent(matchProposal(model.StageScheduled, -14))
	c.stopMembers(c.getNewest().Cluster.Committee...)
	c.runUntilSent(matchProposal(model.StageScheduled, -8))
	testutil.RequireNoError(t, c.submitCommand(c.holder, model.Command{Kind: model.CommandOrder, Kilowatts: 5000, SlotCount: 1000, Slot: c.getStatus(c.holder).Slot}))
	c.runUntilSent(matchProposal(model.StageScheduled, -2))
	c.stopMembers(c.listRunning()...)
	c.runFor(3 * time.Second)
	c.minKilowatts = 5000
	c.startMembers(c.getNewest().Cluster.Committee...)
	c.runChecked(5 * time.Second)
	c.startStopped()
	c.requireConvergence(10 * time.Second)
}

// The leader alone knows the choice, and tells the new committee while the old one is cut off from both, and cannot repeat the choice.
func TestSealedCommitteeDecidesNoSlotOfItsSuccessor(t *testing.T) {
	t.Parallel()
	c := startTermCluster(t)
	previous := c.getNewest().Cluster.Committee
	_, err := c.submitChange(c.holder, c.replaceCommittee)
	testutil.RequireNoError(t, err)
	leader := c.runUntilSent(matchSuccession(wire.StepRequest, 0))
	isInside := func(id model.NodeID) bool { return id != leader && slices.Contains(previous, id) }
	c.isLost = func(from model.NodeID, datagram protocol.Datagram) bool {
		messages, _ := wire.Decode(datagram.Payload, launchTime+c.elapsed)
		return c.getNewest().Epoch == 2 && (isInside(from) != isInside(datagram.To) || slices.ContainsFunc(messages, matchSuccession(wire.StepRequest, 0)))
	}
	c.runUntil("the choice", time.Second, func() bool { return c.getNewest().Epoch == 2 })
	// A majority loses its seals, one acceptor at a time, and finds those of the others in its horizon read.
	for _, id := range slices.DeleteFunc(slices.Clone(previous), func(id model.NodeID) bool { return id == leader })[:5] {
		c.stopMembers(id)
		c.restoreOldDisk(id)
		c.startMembers(id)
		c.runChecked(time.Second)
	}
	c.runChecked(12 * time.Second)
	for slot := range c.decided {
		if slot >= c.getNewest().StartSlot {
			t.Fatalf("slot=%d is decided, expected none from the start slot %d on", slot, c.getNewest().StartSlot)
		}
	}
	c.isLost = nil
	c.requireConvergence(4 * time.Second)
}

func TestRemovedAcceptorFollowsALaterTermToCloseItsSlots(t *testing.T) {
	t.Parallel()
	c := startTermCluster(t)
	previous := c.submitRemovalOfCommittee()
	c.runUntilSent(matchProposal(model.StageScheduled, -12))
	c.restartAllMembers()
	c.runUntilSent(matchProposal(model.StageStarting, 2))
	c.stopMembers(previous...)
	c.requireConvergence(8 * time.Second)
	c.applyChange(c.holder, setMaxFaults(1))
	c.startStopped()
	c.requireAllSlotsClosed()
}

func TestScheduledEpochIsInForceAtNoRunningControllerBeforeItsStart(t *testing.T) {
	t.Parallel()
	c := startTermCluster(t)
	c.applyChange(c.holder, changeDepth)
	_, err := c.submitChange(c.holder, c.replaceCommittee)
	testutil.RequireNoError(t, err)
	c.runUntilSent(matchProposal(model.StageScheduled, -16))
	// One controller learns the choice before it has any configuration. Another hears from a peer that the epoch is in force.
	erased, scheduled, now := c.holder, c.getNewest(), c.getInstant(0).Wall
	c.stopMembers(erased)
	c.eraseDisks(model.DiskEmpty, erased)
	c.startMembers(erased)
	c.isLost = func(_ model.NodeID, datagram protocol.Datagram) bool {
		return datagram.To == erased && !strings.HasPrefix(wire.Describe(datagram.Payload, launchTime+c.elapsed), "Chunk")
	}
	chosen := model.Successor{Epoch: scheduled.Epoch, Hash: scheduled.Hash, StartSlot: scheduled.StartSlot}
	c.deliverDatagram(erased, c.newEndpoint(1).Seal(erased, now, &wire.Succession{Step: wire.StepChosen, Request: succession.Request{Successor: chosen}}))
	c.deliverDatagram(0, c.newEndpoint(1).Seal(0, now, &wire.ProbeReply{Configuration: wire.ConfigurationID{Epoch: scheduled.Epoch, ShortHash: uint32(scheduled.Hash)}}))
	c.runUntil("the start slot", 5*time.Second, func() bool {
		for _, status := range c.listStatuses() {
			if status.Epoch == scheduled.Epoch && status.Slot < scheduled.StartSlot {
				t.Fatalf("controller=%d has epoch=%d in slot=%d, expected that from %d on", status.ID, status.Epoch, status.Slot, scheduled.StartSlot)
			}
		}
		return c.getStatus(0).Slot >= scheduled.StartSlot
	})
}

func TestDatagramOfAControllerThatHasMissedTheChangeIsDropped(t *testing.T) {
	t.Parallel()
	c := startTermCluster(t)
	isDropped := func() bool {
		forgedCount := c.getStatus(0).Counters.ForgedDatagrams
		c.deliverDatagram(0, c.newEndpoint(1).Seal(0, c.getInstant(1).Wall, &wire.Horizon{Slot: c.getStatus(1).Slot}))
		return c.getStatus(0).Counters.ForgedDatagrams > forgedCount
	}
	testutil.RequireEqual(t, "dropped before the change", isDropped(), false)
	c.applyChange(c.holder, c.replaceCommittee)
	testutil.RequireEqual(t, "dropped after the change", isDropped(), true)
}

func TestControllersReturnAfterSeveralCommittees(t *testing.T) {
	t.Parallel()
	c := startTermCluster(t)
	first := c.getNewest().Cluster.Committee
	absent, restoreCommittee := first[:2], func(next *model.Cluster) { next.Committee = first }
	c.stopMembers(absent...)
	c.eraseDisks(model.DiskEmpty, absent[0])
	for _, edit := range []func(*model.Cluster){c.replaceCommittee, changeDepth, setMaxFaults(3), setMaxFaults(2), restoreCommittee} {
		c.applyChange(c.holder, edit)
		c.requireConvergence(8 * time.Second)
	}
	c.startStopped()
	c.requireConvergence(8 * time.Second)
	// A quorum now needs both.
	c.stopMembers(first[2:5]...)
	c.runChecked(2 * time.Second)
	c.requireConvergence(4 * time.Second)
}

func setMaxFaults(maxFaults int) func(*model.Cluster) {
	return func(cluster *model.Cluster) { cluster.MaxFaults, cluster.Committee = maxFaults, nil }
}

func TestExactlyOneOfTwoRivalCommitteesComesIntoForce(t *testing.T) {
	t.Parallel()
	c := startTermCluster(t)
	c.requireOneOfTwoRivals(c.replaceCommittee, setMaxFaults(4), 12*time.Second)
}

func TestCommitteeThatCannotDecideIsRefusedOrAbandoned(t *testing.T) {
	t.Parallel()
	c := startTermCluster(t)
	author, err := c.submitChange(c.holder, c.replaceCommittee)
	testutil.RequireNoError(t, err)
	c.stopMembers(c.listPlainMembers()[:3]...)
	if err := c.awaitResult(author, 25*time.Second); !errors.Is(err, model.ErrCommandExpired) || !strings.Contains(err.Error(), "more than max_faults acceptors") {
		t.Fatalf("error=%v, expected that the change is abandoned", err)
	}
	c.requireConvergence(time.Second)
	if _, err := c.submitChange(c.holder, c.replaceCommittee); !errors.Is(err, model.ErrRefused) || !strings.Contains(err.Error(), "of the new committee are down") {
		t.Fatalf("error=%v, expected a refusal that names the acceptors that are down", err)
	}
}

func TestChangeIsAbandonedWhileAnAddedAcceptorIsNotRunning(t *testing.T) {
	t.Parallel()
	c := startTermCluster(t)
	author, err := c.submitChange(c.holder, func(next *model.Cluster) {
		addMembers(1)(next)
		next.Committee = slices.Concat(next.Committee[1:], []model.NodeID{16})
	})
	testutil.RequireNoError(t, err)
	if err := c.awaitResult(author, 25*time.Second); !errors.Is(err, model.ErrCommandExpired) || !strings.Contains(err.Error(), "new sites [16]") {
		t.Fatalf("error=%v, expected that the change is abandoned because of site 16", err)
	}
	c.requireConvergence(time.Second)
}

// runRandomTermStep loses one disk at most until all running members are valid again.
func (c *termCluster) runRandomTermStep(random *rand.Rand, hasLostDisk *bool) {
	running := c.listRunning()
	if len(running) == len(c.members) && !slices.ContainsFunc(c.listStatuses(), func(status model.Status) bool { return !status.Output.Valid && !status.Configuration.IsRemoved }) {
		*hasLostDisk = false
	}
	switch id, action := running[random.IntN(len(running))], random.IntN(16); {
	case action < 3:
		_, _ = c.submitChange(id, c.replaceCommittee) // A refusal is as valid as a result.
	case action < 5:
		_, _ = c.submitChange(id, setMaxFaults(1+random.IntN(7)))
	case action == 5 && id != c.holder && c.getNewest().Cluster.CountMembers() > 12:
		_, _ = c.submitChange(running[0], func(next *model.Cluster) { removeMembers(id)(next); next.Committee = nil })
	case action == 6 && !*hasLostDisk && int(id) < len(c.oldDisks):
		*hasLostDisk = true
		c.stopMembers(id)
		c.restoreOldDisk(id)
		c.startMembers(id)
	case action == 7:
		c.copyDisks()
	default:
		c.runRandomStep(random, c.holder, hasLostDisk)
	}
}

func TestRandomCommitteesAndFaults(t *testing.T) {
	t.Parallel()
	for seed := range *changeSeedCount {
		t.Run(fmt.Sprint("seed=", seed), func(t *testing.T) {
			t.Parallel()
			c, random, hasLostDisk := startTermCluster(t), rand.New(rand.NewPCG(seed, 1)), false
			for c.elapsed < 70*time.Second {
				c.runRandomTermStep(random, &hasLostDisk)
			}
			c.isLost = nil
			c.startStopped()
			c.requireConvergence(30 * time.Second)
			c.requireAllSlotsClosed()
			t.Logf("epoch=%d term=%d", c.getNewest().Epoch, c.getNewest().Term)
		})
	}
}

func TestChangeOfTheCommitteeEndsOnlyAfterRecoveryHasClosedItsSlots(t *testing.T) {
	t.Parallel()
	c := watchTerms(startClusterWithDefaultRetention(t, 16, 2))
	ids := c.listRunning()
	c.stopMembers(ids...)
	c.elapsed += 2 * time.Hour
	c.minKilowatts = 0
	c.startMembers(ids...)
	c.runFor(3 * time.Second)
	removed := c.submitRemovalOfCommittee()
	c.runUntil("the end of the change", 5*time.Minute, func() bool {
		status := c.getStatus(c.holder).Configuration
		return status.Current.Epoch == 2 && status.Stage == model.StageStable
	})
	c.stopMembers(removed...)
	c.requireAllSlotsClosed()
}
func TestBareMajorityChangesTheCommittee(t *testing.T) {
	t.Parallel()
	// Three of the seven acceptors are down, and max_faults is 2. The first committee replaces only a running one.
	for name, firstReplacedSeat := range map[string]int{"dead acceptors stay": 6, "all are replaced": 0} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			c := startTermCluster(t)
			committee, plainMembers := c.getNewest().Cluster.Committee, c.listPlainMembers()
			c.stopMembers(committee[:3]...)
			c.runChecked(3 * time.Second)
			c.applyChange(c.holder, func(next *model.Cluster) {
				next.Committee = slices.Concat(committee[:firstReplacedSeat], plainMembers)[:len(committee)]
			})
			c.requireConvergence(8 * time.Second)
			c.startStopped()
			c.requireConvergence(8 * time.Second)
		})
	}
}
