package protocol_test

import (
	"errors"
	"fmt"
	"testing"
	"time"

	"github.com/mistral-grid/gridpact/internal/protocol/model"
	"github.com/mistral-grid/gridpact/internal/protocol/network/wire"
	"github.com/mistral-grid/gridpact/internal/protocol/rules/consensus"
	"github.com/mistral-grid/gridpact/internal/testutil"
)

func TestOutputThatIsNewerThanEveryVoteContinuesWithTheBlocksOfTheNewestVote(t *testing.T) {
	const blockedSite = 2
	c := startZoneCluster(t, 3, 1)
	// Controller 0 applies the following slots, but votes in none.
	c.members[0].engine.HandleDiskFailure(c.getInstant(0), errors.New("injected failure"), &c.output)
	c.applyOutput(0)
	_, err := c.members[1].engine.SubmitCommand(c.getInstant(1), model.Command{Kind: model.CommandBlock, Target: blockedSite}, &c.output)
	testutil.RequireNoError(t, err)
	c.applyOutput(1)
	c.runFor(2 * time.Second)
	oldFiles1, oldFiles2 := c.members[1].files.Clone(), c.members[2].files.Clone()
	c.proposeOnce(shedKilowatts)
	c.runFor(2 * time.Second)
	c.stopMembers(0, 1, 2)
	c.members[1].files, c.members[2].files = oldFiles1, oldFiles2
	c.startMembers(0, 1, 2)
	c.waitForOutputs(shedKilowatts)
	testutil.RequireEqual(t, "blocked sites", c.getStatus(1).Shedding.Blocked, []model.NodeID{blockedSite})
}

// deliverMessage hands message to each of receivers, as a datagram from another controller.
func (c *cluster) deliverMessage(message wire.Message, receivers ...model.NodeID) {
	for _, id := range receivers {
		sender := (id + 1) % model.NodeID(len(c.members))
		c.deliverDatagram(id, c.newEndpoint(sender).Seal(id, c.getInstant(sender).Wall, message))
	}
}

// cutAllLinks returns a slot without votes whose rounds are running.
func (c *cluster) cutAllLinks() model.Slot {
	slot := model.GetSlot(launchTime + c.elapsed)
	c.loseMessages(func(model.NodeID, model.NodeID, wire.Message) bool { return true })
	c.runFor(model.SlotDuration)
	return slot
}

func (c *cluster) newVoteValue(kilowatts uint32) model.Value {
	return model.Value{
		Proposal: model.Proposal{Kilowatts: kilowatts, Present: true}, Roster: c.members[0].topology.Initial.ID,
		Output: model.OutputState{Present: true, Kilowatts: kilowatts},
	}
}

func (c *cluster) injectVotes(slot model.Slot, round int, kilowatts uint32, voters ...model.NodeID) {
	value := c.newVoteValue(kilowatts)
	c.deliverMessage(&wire.Propose{Slot: slot, Ballot: consensus.GetGatheredBallot(round), IsReproposal: true, Value: value}, voters...)
}

func TestRecoveryDecidesTheContinuedSetpointAlthoughAbsentAcceptorsHaveAHigherBallot(t *testing.T) {
	for startSlot := range model.Slot(5) {
		t.Run(fmt.Sprint("startSlot=", startSlot), func(t *testing.T) {
			c := startZoneCluster(t, 5, 1)
			c.runFor(startSlot.GetStart())
			slot := c.cutAllLinks()
			c.injectVotes(slot, 100, shedKilowatts, 0)
			c.injectVotes(slot, 101, 70, 3, 4)
			c.runFor(13 * time.Second)
			// Controllers 3 and 4 take part in recovery only, and every quorum of it needs them.
			c.loseMessages(func(from, to model.NodeID, message wire.Message) bool {
				switch message.(type) {
				case *wire.Recover, *wire.RecoverReply:
					return max(from, to) < 3
				default:
					return max(from, to) >= 3
				}
			})
			c.runFor(20 * time.Second)
			testutil.RequireEqual(t, "output", c.getStatus(0).Output.Kilowatts, uint32(shedKilowatts))
			decision, _ := c.members[0].store.GetDecision(slot)
			testutil.RequireEqual(t, "decided setpoint", decision.Kilowatts, uint32(shedKilowatts))
		})
	}
}

func TestMinorityVoteIsNotContinuedAfterItsSlotHasDecidedWithoutAnOutputState(t *testing.T) {
	c := startZoneCluster(t, 3, 1)
	c.stopMembers(2)
	c.runFor(2 * time.Second)
	slot := c.cutAllLinks()
	c.injectVotes(slot, 100, shedKilowatts, 0)
	c.deliverMessage(&wire.Decide{Slot: slot, Round: 102, Value: model.Value{Roster: c.members[0].topology.Initial.ID}}, 1)
	c.runFor(13 * time.Second)
	c.isLost = nil
	c.waitForOutputs(0)
}
