package protocol_test

import (
	"fmt"
	"math/rand/v2"
	"testing"

	"github.com/mistral-grid/gridpact/internal/protocol"
	"github.com/mistral-grid/gridpact/internal/protocol/model"
	"github.com/mistral-grid/gridpact/internal/protocol/network/overlay"
)

// startMixedCluster returns 30 controllers, of which a random half are of a build with another schedule.
func startMixedCluster(t *testing.T, random *rand.Rand) *cluster {
	parameters := model.NewCluster(30, 3, 3)
	parameters.RetentionSlots = model.MinRetentionSlots
	builds := []*overlay.Topology{overlay.NewTopology(parameters), overlay.NewTopologyWithStride(parameters, 11)}
	topologies := make([]*overlay.Topology, parameters.GetSize())
	for rank, id := range random.Perm(len(topologies)) {
		topologies[id] = builds[rank%len(builds)]
	}
	return newCluster(t, topologies, random.Uint64())
}

// checkSlot fails the test if two controllers contradict each other about slot, and reports whether one has a setpoint for it.
func (c *cluster) checkSlot(slot model.Slot) (hasSetpoint bool) {
	decisions := map[model.Decision]int{}
	for id := range c.members {
		if decision, found := c.members[id].store.GetDecision(slot); found {
			for other, otherID := range decisions {
				if decision.ConflictsWith(other) {
					c.t.Fatalf("slot=%d: controller=%d has %+v, but controller=%d has %+v", slot, id, decision, otherID, other)
				}
			}
			decisions[decision], hasSetpoint = id, hasSetpoint || decision.Present
		}
	}
	return hasSetpoint
}

func TestControllersWithDifferentSchedulesNeverSplitASlot(t *testing.T) {
	const slotCount = 200
	for seed := range uint64(10) {
		t.Run(fmt.Sprint("seed=", seed), func(t *testing.T) {
			t.Parallel()
			random := rand.New(rand.NewPCG(seed, 0))
			c := startMixedCluster(t, random)
			c.runFor(16 * model.SlotDuration)
			first, lossPercent := model.GetSlot(launchTime+c.elapsed)+1, 3*int(seed)
			c.isLost = func(model.NodeID, protocol.Datagram) bool { return random.IntN(100) < lossPercent }
			for range slotCount {
				for id := range model.NodeID(len(c.members)) {
					// A controller that the roster does not list refuses the proposal.
					_, _, _ = c.members[id].engine.SetProposal(c.getInstant(id), model.ProposalRequest{Kilowatts: random.Uint32N(100_000), SlotCount: 1}, &c.output)
					c.applyOutput(id)
				}
				c.runFor(model.SlotDuration)
			}
			c.isLost = nil
			c.runFor(40 * model.SlotDuration)
			setpointCount := 0
			for slot := first; slot < first+slotCount; slot++ {
				if c.checkSlot(slot) {
					setpointCount++
				}
			}
			for id := range model.NodeID(len(c.members)) {
				if count := c.getStatus(id).Counters.ConflictingDecisions; count != 0 {
					t.Errorf("controller=%d: conflictingDecisions=%d, expected 0", id, count)
				}
			}
			if t.Logf("lossPercent=%d setpointCount=%d", lossPercent, setpointCount); setpointCount < slotCount/4 {
				t.Errorf("setpointCount=%d, expected at least %d", setpointCount, slotCount/4)
			}
		})
	}
}

// Strides that differ by the length of the ring name the same coordinators, but only until a roster changes that length.
func TestEachStrideHasItsOwnDigest(t *testing.T) {
	parameters, strides := model.NewCluster(30, 3, 3), map[uint32]int{}
	for stride := 1; stride < 100; stride++ {
		digest := overlay.NewTopologyWithStride(parameters, stride).Initial.Digest
		if other, found := strides[digest]; found {
			t.Fatalf("stride=%d has the digest of stride=%d", stride, other)
		}
		strides[digest] = stride
	}
}
