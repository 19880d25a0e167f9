package protocol_test

import (
	"errors"
	"slices"
	"testing"
	"time"

	"github.com/mistral-grid/gridpact/internal/protocol"
	"github.com/mistral-grid/gridpact/internal/protocol/model"
	"github.com/mistral-grid/gridpact/internal/protocol/network/overlay"
	"github.com/mistral-grid/gridpact/internal/protocol/setpoint/shedding"
	"github.com/mistral-grid/gridpact/internal/testutil"
)

// These tests check that silence neither restores nor sheds load.

var master = model.Source{Interface: model.InterfaceModbus, Name: "10.0.1.7"}

func startClusterWithPolicy(t *testing.T, size int, policy model.Policy) *cluster {
	parameters := model.NewCluster(size, 2, 4)
	parameters.Policy, parameters.RetentionSlots = policy, model.MinRetentionSlots
	c := newCluster(t, slices.Repeat([]*overlay.Topology{overlay.NewTopology(parameters)}, size), 1)
	c.runFor(4 * time.Second)
	return c
}

// startClusterWithZeroProposer returns a cluster whose controller 0 proposes 0 kW for 24 hours.
func startClusterWithZeroProposer(t *testing.T) *cluster {
	c := startClusterWithPolicy(t, clusterSize, model.Policy{})
	c.writeRegister(0, 0, shedding.MaxStandingSlots)
	return c
}

func (c *cluster) writeRegister(id model.NodeID, kilowatts uint32, slotCount int64) {
	c.t.Helper()
	_, err := c.setProposal(id, model.ProposalRequest{Source: master, Kilowatts: kilowatts, SlotCount: slotCount, HoldsUntilLowered: true})
	testutil.RequireNoError(c.t, err)
}

func (c *cluster) submitCommand(id model.NodeID, command model.Command) error {
	defer c.applyOutput(id)
	_, err := c.members[id].engine.SubmitCommand(c.getInstant(id), command, &c.output)
	return err
}

func (c *cluster) isolateMember(id model.NodeID) {
	c.isLost = func(from model.NodeID, datagram protocol.Datagram) bool { return from == id || datagram.To == id }
}

func (c *cluster) restartAllMembers() {
	for id := range model.NodeID(len(c.members)) {
		c.stopMembers(id)
	}
	c.runFor(time.Second)
	for id := range model.NodeID(len(c.members)) {
		c.startMembers(id)
	}
}

// requireOutputs runs the cluster, and requires the successive outputs of controller 0, the last of which must be valid.
func (c *cluster) requireOutputs(duration time.Duration, expected ...uint32) {
	c.t.Helper()
	var outputs []uint32
	for end := c.elapsed + duration; c.elapsed < end; c.runFor(model.SlotDuration / 5) {
		outputs = append(outputs, c.getStatus(0).Output.Kilowatts)
	}
	if outputs = slices.Compact(outputs); !slices.Equal(outputs, expected) || !c.getStatus(0).Output.Valid {
		c.t.Fatalf("outputs=%v, expected %v and a valid last one; status=%+v", outputs, expected, c.getStatus(0))
	}
}

func TestLowerWriteDuringALostUplinkRestoresOnlyTheDifference(t *testing.T) {
	c := startClusterWithZeroProposer(t)
	c.writeRegister(7, 80_000, 8)
	c.requireOutputs(time.Second, 0, 80_000)
	c.isolateMember(7)
	c.writeRegister(7, 60_000, 8)
	c.requireOutputs(7*time.Second, 80_000)
	c.isLost = nil
	c.requireOutputs(5*time.Second, 80_000, 60_000)
}

func TestLostOfferOfAnEqualRequestRestoresNoLoad(t *testing.T) {
	for _, pair := range [][2]model.NodeID{{6, 7}, {7, 6}} {
		c, lowering, silent := startClusterWithZeroProposer(t), pair[0], pair[1]
		c.writeRegister(lowering, 60_000, 100)
		c.writeRegister(silent, 60_000, 100)
		c.requireOutputs(time.Second, 0, 60_000)
		c.writeRegister(lowering, 0, 100)
		c.isLost = func(from model.NodeID, _ protocol.Datagram) bool {
			return from == silent && c.elapsed%model.SlotDuration < model.SlotDuration/5
		}
		c.requireOutputs(3*time.Second, 60_000)
	}
}

func TestRequestOfADeadRunnerUpKeepsItsLoadShed(t *testing.T) {
	c := startClusterWithZeroProposer(t)
	c.writeRegister(6, 80_000, 100)
	c.writeRegister(7, 60_000, 100)
	c.requireOutputs(time.Second, 0, 80_000)
	c.stopMembers(7)
	c.writeRegister(6, 0, 100)
	c.requireOutputs(5*time.Second, 80_000, 60_000)
	testutil.RequireEqual(t, "holds", c.getStatus(0).Shedding.Holds,
		[]model.Hold{{Kilowatts: 60_000, Owner: 7, Interface: model.InterfaceUnknown, HasOwner: true, IsOwnerAbsent: true}})
}

// restartHolders returns a restarted cluster whose sites all inherit a Modbus hold. An HTTP hold has expired since.
func restartHolders(t *testing.T, size int) *cluster {
	c := startClusterWithPolicy(t, size, model.Policy{})
	for id := range model.NodeID(size) {
		c.writeRegister(id, 50_000-100*uint32(size-1-int(id)), 8)
		c.runFor(model.SlotDuration)
	}
	c.runFor(time.Second)
	_, err := c.setProposal(5, model.ProposalRequest{Kilowatts: 112_000, SlotCount: 40})
	testutil.RequireNoError(t, err)
	c.requireOutputs(time.Second, 50_000, 112_000)
	c.restartAllMembers()
	testutil.RequireEqual(t, "status after the restart", c.getStatus(0).Shedding, model.SheddingStatus{IsUnknown: true})
	c.requireOutputs(12*time.Second, 112_000, 50_000)
	return c
}

func TestHoldsOf130SitesSurviveARestartAndAllEnd(t *testing.T) {
	t.Parallel()
	c := restartHolders(t, 130)
	for id := range model.NodeID(130) {
		c.writeRegister(id, 0, 8)
	}
	c.requireOutputs(1500*time.Millisecond, 50_000, 0)
}

func TestPartialReleaseEndsTheInheritedHoldsOf130Sites(t *testing.T) {
	t.Parallel()
	c := restartHolders(t, 130)
	c.writeRegister(0, 0, 8)
	c.requireOutputs(time.Second, 50_000)
	testutil.RequireNoError(t, c.submitCommand(0, model.Command{Kind: model.CommandReleaseAbsent}))
	c.requireOutputs(1500*time.Millisecond, 50_000, 0)
}

func TestDeadSiteConfirmsNoLaterRequest(t *testing.T) {
	c := startClusterWithPolicy(t, clusterSize, model.Policy{ConfirmationCount: 2})
	c.writeRegister(0, 0, 1000)
	c.writeRegister(6, 90_000, 100)
	c.writeRegister(7, 90_000, 100)
	c.requireOutputs(time.Second, 0, 90_000)
	c.stopMembers(7)
	c.writeRegister(6, 0, 100)
	c.requireOutputs(3*time.Second, 90_000, 0)
	c.writeRegister(5, 90_000, 100)
	c.requireOutputs(3*time.Second, 0)
}

func TestRequestFromBeforeABlockStaysEndedAfterTheUnblock(t *testing.T) {
	c := startClusterWithZeroProposer(t)
	c.writeRegister(7, 900_000, 1000)
	c.requireOutputs(time.Second, 0, 900_000)
	c.isolateMember(7)
	testutil.RequireNoError(t, c.submitCommand(1, model.Command{Kind: model.CommandBlock, Target: 7}))
	c.requireOutputs(3*time.Second, 900_000, 0)
	testutil.RequireNoError(t, c.submitCommand(1, model.Command{Kind: model.CommandUnblock, Target: 7}))
	c.requireOutputs(time.Second, 0)
	c.isLost = nil
	c.requireOutputs(5*time.Second, 0)
}

func TestDelayedCommandOverridesNoLaterOne(t *testing.T) {
	c := startClusterWithZeroProposer(t)
	release := model.Command{Kind: model.CommandRelease, Slot: c.getStatus(7).Slot}
	c.isolateMember(7)
	testutil.RequireNoError(t, c.submitCommand(7, release))
	c.runFor(time.Second)
	testutil.RequireNoError(t, c.submitCommand(1, model.Command{Kind: model.CommandOrder, Kilowatts: 60_000}))
	c.requireOutputs(time.Second, 0, 60_000)
	c.isLost = nil
	c.requireOutputs(9*time.Second, 60_000)
	// A paused controller reads the client's request only now.
	if err := c.submitCommand(6, release); !errors.Is(err, model.ErrCommandExpired) {
		t.Errorf("error=%v for a release that is 11 s old, expected %v", err, model.ErrCommandExpired)
	}
	c.requireOutputs(time.Second, 60_000)
}

func TestOrderEndsOnTimeWithoutProposals(t *testing.T) {
	c := startClusterWithPolicy(t, clusterSize, model.Policy{})
	testutil.RequireNoError(t, c.submitCommand(1, model.Command{Kind: model.CommandOrder, Kilowatts: 60_000, SlotCount: 8}))
	c.requireOutputs(2300*time.Millisecond, 0, 60_000)
	c.requireOutputs(200*time.Millisecond, 60_000, 0)
}
