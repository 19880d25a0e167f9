package protocol_test

import (
	"errors"
	"slices"
	"testing"
	"time"

	"github.com/mistral-grid/gridpact/internal/protocol"
	"github.com/mistral-grid/gridpact/internal/protocol/model"
	"github.com/mistral-grid/gridpact/internal/protocol/network/overlay"
	"github.com/mistral-grid/gridpact/internal/testutil"
)

func TestProposalsAndWithdrawalsThatCannotActAreRefused(t *testing.T) {
	const id = 7
	for name, injectFault := range map[string]func(*cluster){
		"no uplink after a cut": func(c *cluster) {
			c.isolateMember(id)
			c.runFor(3 * time.Second)
			c.isLost = func(from model.NodeID, _ protocol.Datagram) bool { return from == id }
		},
		"restart without a quorum": func(c *cluster) {
			acceptors := slices.DeleteFunc(slices.Clone(c.members[id].topology.Committee), func(acceptor model.NodeID) bool { return acceptor == id })
			c.stopMembers(append(acceptors[:2], id)...)
			c.runFor(3 * time.Second)
			c.stopMembers(acceptors[3])
			c.startMembers(id, acceptors[3])
		},
		"restart while blocked": func(c *cluster) {
			testutil.RequireNoError(t, c.submitCommand(0, model.Command{Kind: model.CommandBlock, Target: id}))
			c.runFor(time.Second)
			c.stopMembers(id)
			c.startMembers(id)
		},
		"shutdown": func(c *cluster) { c.members[id].engine.BeginShutdown(c.getInstant(id), &c.output) },
		"start with the clock ahead": func(c *cluster) {
			c.stopMembers(id)
			c.isolateMember(id)
			c.members[id].clockStep = time.Hour
			c.startMembers(id)
		},
	} {
		t.Run(name, func(t *testing.T) {
			c := startCluster(t)
			injectFault(c)
			for end := c.elapsed + 2*time.Second; c.elapsed < end; c.runFor(stepDuration) {
				_, err := c.setProposal(id, model.ProposalRequest{Kilowatts: 900, SlotCount: 1})
				if _, withdrawalError := c.members[id].engine.WithdrawProposal(c.getInstant(id), master, &c.output); err == nil || withdrawalError == nil && !errors.Is(err, model.ErrRefused) {
					t.Fatalf("errors=%v,%v with %v left, expected two refusals", err, withdrawalError, end-c.elapsed)
				}
				c.applyOutput(id)
			}
		})
	}
}

func TestWriteOutlastsAPowerCutAndItsSiteFromTheInstantOfItsConfirmation(t *testing.T) {
	const id = 7
	c := startClusterWithZeroProposer(t)
	_, err := c.setProposal(6, model.ProposalRequest{Kilowatts: 80_000, SlotCount: 20})
	testutil.RequireNoError(t, err)
	c.runFor(time.Second)
	c.writeRegister(id, 60_000, 100)
	writeID, confirmedID := c.members[id].engine.GetWriteProgress(master).NewestID, uint64(0)
	c.onEvent = func(origin model.NodeID, event *model.Event) {
		if origin == id && event.Kind == model.EventWritesConfirmed {
			confirmedID = event.CommandID
		}
	}
	for deadline := c.elapsed + 2*model.SlotDuration; confirmedID < writeID; c.runFor(stepDuration) {
		if c.elapsed > deadline {
			t.Fatal("expected a confirmation within two slots:", c.members[id].engine.ExplainWrite(master))
		}
	}
	for index := range model.NodeID(clusterSize) {
		c.members[index].files.LosePower()
		c.startMembers(index)
	}
	c.stopMembers(id)
	c.runFor(6 * time.Second)
	c.requireOutputs(2*time.Second, 60_000)
}

func TestReleaseEndsAProposalFromAfterAnEarlyCutOff(t *testing.T) {
	const size, id = 14, 13
	parameters := model.NewCluster(size, 2, 4)
	parameters.Links = slices.Repeat([]model.Link{parameters.Link}, size)
	parameters.Links[id].Delay, parameters.RetentionSlots = 100*time.Millisecond, model.MinRetentionSlots
	c := newCluster(t, slices.Repeat([]*overlay.Topology{overlay.NewTopology(parameters)}, size), 1)
	c.runFor(6*time.Second + 200*time.Millisecond)
	c.writeRegister(id, 70_000, 1000)
	testutil.RequireNoError(t, c.submitCommand(0, model.Command{Kind: model.CommandRelease}))
	c.runFor(4 * time.Second)
	c.checkOutputs(0)
}

func TestUnchangedRewriteIsNotConfirmedAfterAMissedRelease(t *testing.T) {
	const id = 7
	c := startClusterWithZeroProposer(t)
	engine := c.members[id].engine
	c.writeRegister(id, 60_000, 100)
	c.runFor(2 * time.Second)
	c.isolateMember(id)
	testutil.RequireNoError(t, c.submitCommand(0, model.Command{Kind: model.CommandRelease}))
	c.runFor(3 * model.SlotDuration)
	c.writeRegister(id, 60_000, 100)
	c.runFor(model.SlotDuration)
	testutil.RequireEqual(t, "confirmed without a link", isConfirmed(engine, master), false)
	c.isLost = func(model.NodeID, protocol.Datagram) bool { return false }
	for deadline := c.elapsed + 3*time.Second; !isConfirmed(engine, master); c.runFor(stepDuration) {
		if c.elapsed > deadline {
			t.Fatal("expected a confirmation after the repair:", engine.ExplainWrite(master))
		}
	}
	c.stopMembers(id)
	c.runFor(3 * time.Second)
	c.requireOutputs(time.Second, 60_000)
}

func TestUnchangedRewriteWaitsOnlyForTheCurrentDecision(t *testing.T) {
	const id = 7
	c := startClusterWithZeroProposer(t)
	c.writeRegister(id, 60_000, 100)
	c.runFor(2 * time.Second)
	c.stopMembers(5, 6)
	c.runFor(3 * time.Second)
	for range 20 {
		c.writeRegister(id, 60_000, 100)
		c.runFor(110 * time.Millisecond)
		testutil.RequireEqual(t, "confirmed", isConfirmed(c.members[id].engine, master), true)
	}
}

func isConfirmed(engine *protocol.Engine, source model.Source) bool {
	progress := engine.GetWriteProgress(source)
	return progress.ConfirmedID == progress.NewestID
}
