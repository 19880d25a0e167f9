package protocol_test

import (
	"errors"
	"flag"
	"fmt"
	"math/rand/v2"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/mistral-grid/gridpact/internal/protocol"
	"github.com/mistral-grid/gridpact/internal/protocol/model"
	"github.com/mistral-grid/gridpact/internal/protocol/network/overlay"
	"github.com/mistral-grid/gridpact/internal/testutil"
)

var changeSeedCount = flag.Uint64("change-seeds", 12, "number of seeds of TestRandomChangesAndFaults")

func TestImpossibleChangesAreRefusedWithTheReason(t *testing.T) {
	t.Parallel()
	c := startChangingCluster(t)
	plain := c.listPlainMembers()
	c.applyChange(0, removeMembers(plain[0]))
	c.stopMembers(plain[1], plain[2])
	c.runChecked(2 * time.Second)
	for reason, edit := range map[string]func(*model.Cluster){
		"keeps its id":                    func(next *model.Cluster) { next.Zones = next.Zones[:11] },
		"never reused":                    func(next *model.Cluster) { next.Removed = nil },
		"depth=9":                         func(next *model.Cluster) { next.Depth = 9 },
		"committee has id=0":              removeMembers(0),
		"budget_per_slot of at least":     func(next *model.Cluster) { next.Link.BudgetPerSlot = 16 },
		"the 2 controllers that are down": func(next *model.Cluster) { next.MaxExcluded = 1 },
		"6 sites that are new or down": func(next *model.Cluster) {
			addMembers(4)(next)
			next.Policy.SheddableKilowatts = slices.Repeat([]uint32{100}, next.GetSize())
			next.Policy.SheddableKilowatts[plain[0]] = 0
		},
	} {
		if _, err := c.submitChange(0, edit); !errors.Is(err, model.ErrRefused) || !strings.Contains(err.Error(), reason) {
			t.Errorf("error=%v, expected a refusal with %q", err, reason)
		}
	}
	stale := &model.ConfigurationChange{BaseEpoch: 1, ConfigurationContent: c.getNewest().ConfigurationContent}
	if _, err := c.members[0].engine.GetConfigurationBuilder(stale.BaseEpoch); !errors.Is(err, model.ErrCommandSuperseded) {
		t.Errorf("error=%v, expected that a change of epoch 1 is superseded", err)
	}
}

func TestExactlyOneOfTwoRivalChangesComesIntoForce(t *testing.T) {
	t.Parallel()
	startChangingCluster(t).requireOneOfTwoRivals(changeDepth, addMembers(1), 8*time.Second)
}

func (c *changingCluster) requireOneOfTwoRivals(firstEdit, secondEdit func(*model.Cluster), timeout time.Duration) {
	t := c.t
	first, firstErr := c.submitChange(1, firstEdit)
	second, secondErr := c.submitChange(8, secondEdit)
	testutil.RequireNoError(t, errors.Join(firstErr, secondErr))
	firstErr, secondErr = c.awaitResult(first, timeout), c.awaitResult(second, timeout)
	if (firstErr == nil) == (secondErr == nil) || !errors.Is(errors.Join(firstErr, secondErr), model.ErrCommandSuperseded) {
		t.Fatalf("results are %v and %v, expected one success and one superseded change", firstErr, secondErr)
	}
	c.requireConvergence(8 * time.Second)
	testutil.RequireEqual(t, "epoch", c.getNewest().Epoch, 2)
}

func TestChangeIsAbandonedIfItsOriginDiesWithTheOnlyCopy(t *testing.T) {
	t.Parallel()
	c := startChangingCluster(t)
	_, err := c.submitChange(8, changeDepth)
	testutil.RequireNoError(t, err)
	c.runUntil("the announcement", time.Second, func() bool { return c.getStatus(0).Configuration.Stage == model.StagePreparing })
	c.stopMembers(8)
	c.requireConvergence(6 * time.Second)
	testutil.RequireEqual(t, "epoch", c.getNewest().Epoch, 1)
	c.applyChange(0, changeDepth)
}

func TestControllersCatchUpThroughSeveralEpochs(t *testing.T) {
	t.Parallel()
	c := startChangingCluster(t)
	plain, acceptor := c.listPlainMembers(), c.getNewest().Cluster.Committee[1]
	c.stopMembers(plain[0], plain[1], acceptor)
	c.eraseDisks(model.DiskEmpty, acceptor)
	for _, edit := range []func(*model.Cluster){addMembers(6), changeDepth, removeMembers(plain[1], plain[2], 13)} {
		c.applyChange(0, edit)
		c.startJoiners()
	}
	c.startMembers(plain[0], plain[1], acceptor)
	c.requireConvergence(6 * time.Second)

	c.stopMembers(plain[1])
	c.startMembers(plain[1])
	c.runChecked(2 * time.Second)
	_, err := c.setProposal(plain[1], model.ProposalRequest{Kilowatts: 5, SlotCount: 1})
	if status := c.getStatus(plain[1]); !strings.Contains(status.Reason, "removed") || status.Counters.SentDatagrams != 0 || !errors.Is(err, model.ErrUndeliverable) {
		t.Errorf("status=%+v error=%v, expected a silent controller that says that it was removed, and takes no proposal", status, err)
	}
}

func TestHoldOfAStoppedSiteSurvivesTheRemovalOfOtherSites(t *testing.T) {
	t.Parallel()
	c := startChangingCluster(t)
	c.applyChange(0, addMembers(4))
	c.requireConvergence(8 * time.Second)
	c.applyChange(0, addMembers(1))
	c.requireConvergence(8 * time.Second)
	const site = 16
	c.writeRegister(site, 700, 4)
	c.runChecked(3 * time.Second)
	c.stopMembers(site)
	c.minKilowatts = 700
	c.runChecked(2 * time.Second)

	c.applyChange(0, removeMembers(site-3, site-2, site-1))
	c.requireConvergence(8 * time.Second)
	if holds := c.getStatus(0).Shedding.Holds; len(holds) != 1 || holds[0].Owner != site {
		t.Errorf("holds=%+v, expected that of controller %d", holds, site)
	}

	c.minKilowatts = 0
	c.applyChange(0, removeMembers(site))
	c.runUntil("the end of the removed site's hold", 3*time.Second, func() bool { return c.getStatus(0).Output.Kilowatts == 0 })
}

func TestRemovingStoppedControllersArmsTheClusterAgain(t *testing.T) {
	t.Parallel()
	c := startChangingCluster(t)
	stopped := c.listPlainMembers()
	c.stopMembers(stopped...)
	c.runUntil("disarming", 4*time.Second, func() bool { return strings.Contains(c.getStatus(0).Reason, "max_excluded") })
	c.applyChange(0, removeMembers(stopped...))
	c.requireConvergence(6 * time.Second)
}

func TestOnlyTheClusterFileOfAMajorityBecomesTheFirstEpoch(t *testing.T) {
	t.Parallel()
	parameters, edited := model.NewCluster(12, 2, 4), model.NewCluster(12, 2, 4)
	edited.Policy.IsShadow = true
	topologies := slices.Repeat([]*overlay.Topology{overlay.NewTopology(parameters)}, 12)
	for _, id := range []int{0, 1, 2, 5, 8} {
		topologies[id] = overlay.NewTopology(edited)
	}
	c := newCluster(t, topologies, 1)
	c.runFor(6 * time.Second)
	for id := range model.NodeID(12) {
		if status := c.getStatus(id); !status.Live || !status.Configuration.Current.IsCommitted || status.Configuration.Current.Cluster.Policy.IsShadow {
			t.Errorf("status=%+v, expected a live controller with the majority's configuration", status)
		}
	}
}

func (c *changingCluster) drawEdit(random *rand.Rand, holder model.NodeID) func(*model.Cluster) {
	removable := slices.DeleteFunc(c.listPlainMembers(), func(id model.NodeID) bool { return id == holder })
	random.Shuffle(len(removable), func(a, b int) { removable[a], removable[b] = removable[b], removable[a] })
	edits := []func(*model.Cluster){
		changeDepth, addMembers(1 + random.IntN(5)), removeMembers(removable[:min(len(removable), 1+random.IntN(3))]...),
		func(next *model.Cluster) { next.Link.Delay = time.Duration(5+20*random.IntN(3)) * time.Millisecond },
		func(next *model.Cluster) {
			next.Zones = slices.Clone(next.Zones)
			random.Shuffle(len(next.Zones), func(a, b int) { next.Zones[a], next.Zones[b] = next.Zones[b], next.Zones[a] })
		},
	}
	return edits[random.IntN(len(edits))]
}

// startStopped starts every stopped controller.
func (c *changingCluster) startStopped() {
	for id := range model.NodeID(len(c.members)) {
		if c.members[id].engine == nil {
			c.startMembers(id)
		}
	}
}

func (c *changingCluster) runRandomStep(random *rand.Rand, holder model.NodeID, hasLostDisk *bool) {
	running := c.listRunning()
	switch id, action := running[random.IntN(len(running))], random.IntN(20); {
	case action < 7:
		_, _ = c.submitChange(id, c.drawEdit(random, holder)) // A refusal is as valid as a result.
	case action < 10 && len(running) > len(c.members)-2:
		if c.stopMembers(id); action == 7 && !*hasLostDisk {
			*hasLostDisk = true
			c.eraseDisks(model.DiskEmpty, id)
		}
	case action < 13:
		c.startStopped()
		c.startJoiners()
	case action == 13:
		c.stopMembers(running...)
		c.startStopped()
	case action == 14:
		sides := random.Uint64()
		c.isLost = func(from model.NodeID, datagram protocol.Datagram) bool { return sides>>from&1 != sides>>datagram.To&1 }
	case action == 15:
		c.isLost = func(model.NodeID, protocol.Datagram) bool { return random.IntN(4) == 0 }
	default:
		c.isLost = nil
	}
	c.runChecked(time.Duration(random.IntN(1500)) * time.Millisecond)
}

func TestRandomChangesAndFaults(t *testing.T) {
	t.Parallel()
	for seed := range *changeSeedCount {
		t.Run(fmt.Sprint("seed=", seed), func(t *testing.T) {
			t.Parallel()
			c, random, hasLostDisk := startChangingCluster(t), rand.New(rand.NewPCG(seed, 0)), false
			holder := c.listPlainMembers()[0]
			c.writeRegister(holder, 700, 4)
			c.runChecked(3 * time.Second)
			c.minKilowatts = 700
			for range 80 {
				c.runRandomStep(random, holder, &hasLostDisk)
			}
			c.isLost = nil
			c.startStopped()
			// An origin asks for its change for 20 s.
			c.runChecked(20 * time.Second)
			c.requireConvergence(8 * time.Second)
			c.applyChange(holder, changeDepth)
			c.requireConvergence(8 * time.Second)
			t.Logf("%d epochs", c.getNewest().Epoch)
		})
	}
}
