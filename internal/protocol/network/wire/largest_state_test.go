package wire

import (
	"math"
	"math/rand/v2"
	"testing"

	"github.com/mistral-grid/gridpact/internal/protocol/model"
	"github.com/mistral-grid/gridpact/internal/protocol/rules/consensus"
	"github.com/mistral-grid/gridpact/internal/protocol/rules/roster"
)

// A message that exceeds a datagram is never delivered, so one state that is too long would stop the cluster.
func TestEachMessageWithTheLargestStateFitsADatagram(t *testing.T) {
	const oldSlot = model.Slot(1000)
	encoded := make([]byte, model.MaxOutputStateBytes)
	_, _ = rand.NewChaCha8([32]byte{}).Read(encoded)
	value := model.Value{
		Proposal: model.Proposal{Kilowatts: model.MaxKilowatts, Proposer: testClusterSize - 1, Present: true},
		Roster:   roster.NewInitial(math.MaxUint32, roster.Slowdown{}, 1, roster.MaxActionDelay).ID,
		Output:   model.OutputState{Present: true, Kilowatts: 1 << 31, Encoded: string(encoded)},
		Epoch: model.EpochState{
			ChangeCount: 1 << 28, Stage: model.StagePreparing, Origin: testClusterSize - 1, Hash: math.MaxUint64, Since: oldSlot,
		},
	}
	ballot := consensus.GetRecoveryBallot(testSlot, testClusterSize-1)
	vote := consensus.Predecessor{Slot: oldSlot, Ballot: ballot, Value: value}
	predecessor := vote
	predecessor.Applied = consensus.AppliedOutput{Slot: oldSlot + 1, Kilowatts: model.MaxKilowatts}
	promise := &Report{Slot: testSlot, Slowdown: roster.Slowdown{Delay: 1000, Serialization: 1000}, TotalSkippedSlots: testSlot - 1}
	promise.Round, promise.Predecessor, promise.SkippedCount = consensus.MaxRound, predecessor, roster.MaxActionDelay
	reply := &StateReply{
		Token: math.MaxUint64, Newest: predecessor, Origin: oldSlot, NewestStored: oldSlot, ConfirmedSlot: oldSlot,
		Configuration: ConfigurationID{Epoch: math.MaxUint32, ShortHash: math.MaxUint32},
	}
	reply.Disk.NewerPeer.ID, reply.Disk.NewerPeer.AgeSlots = testClusterSize-1, model.MaxNewerPeerAgeSlots
	reply.Disk.NewerPeer.DataVersion = model.DataVersion{Epoch: math.MaxUint32, Slot: oldSlot}
	for _, message := range []Message{
		promise, reply, &Adopt{Vote: vote},
		&Propose{Slot: testSlot, Ballot: ballot, Value: value},
		&Decide{Slot: oldSlot, Value: value, Round: 3, SkippedCount: roster.MaxActionDelay},
		&StateRequest{Token: math.MaxUint64, Floor: oldSlot, IsHandover: true, WriteBack: vote},
		&Reference{StateReference: StateReference{Slot: oldSlot, Value: value}, IsReply: true},
	} {
		size := MeasureBody(testSlot, message)
		t.Logf("%T: %d of %d bytes", message, size, maxBodyBytes)
		if size <= model.MaxOutputStateBytes || size > maxBodyBytes {
			t.Errorf("%T has %d bytes, expected %d to %d", message, size, model.MaxOutputStateBytes+1, maxBodyBytes)
		}
	}
}
