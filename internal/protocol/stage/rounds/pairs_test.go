package rounds_test

import (
	"slices"
	"testing"

	"github.com/mistral-grid/gridpact/internal/protocol/core/componenttest"
	"github.com/mistral-grid/gridpact/internal/protocol/model"
	"github.com/mistral-grid/gridpact/internal/protocol/network/overlay"
	"github.com/mistral-grid/gridpact/internal/protocol/network/wire"
	"github.com/mistral-grid/gridpact/internal/protocol/rules/consensus"
)

func newPair() (addressee, partner *acceptorFixture) {
	topology := overlay.NewTopology(model.NewCluster(200, 30, 5))
	roles := componenttest.GetRoles(topology, slot)
	partnerID, _ := roles.FindPartner(roles.GetAcceptors()[0])
	return newAcceptorOf(topology, roles.GetAcceptors()[0], true), newAcceptorOf(topology, partnerID, true)
}

func (f *acceptorFixture) receiveMajorityOfProposals() {
	for index, id := range f.roles.Coordinators[:3] {
		f.receiveProposal(id, index, 200)
	}
}

// deliverPairVotes hands the messages of the addressee to partner, and returns their stages.
func (f *acceptorFixture) deliverPairVotes(partner *acceptorFixture) (stages []wire.PairStage) {
	for _, message := range componenttest.TakeSent[*wire.PairVote](f.Fixture).Messages {
		partner.HandlePairVote(f.ID, message)
		stages = append(stages, message.Stage)
	}
	return stages
}

func TestPartnerReportsBothVotesOnlyAfterBothSyncs(t *testing.T) {
	for _, partnerSyncsFirst := range []bool{false, true} {
		addressee, partner := newPair()
		addressee.receiveMajorityOfProposals()
		order := []*acceptorFixture{addressee, partner}
		if partnerSyncsFirst {
			slices.Reverse(order)
		}
		for _, next := range order {
			if addressee.deliverPairVotes(partner); len(partner.Outbox) > 0 || len(next.Effects.Votes) != 1 {
				t.Fatalf("partnerSyncsFirst=%t: %d datagrams and votes=%v before the sync of %d, expected only one vote", partnerSyncsFirst, len(partner.Outbox), next.Effects.Votes, next.ID)
			}
			next.log.HandleSync(next.Effects.SyncSequence)
		}
		addressee.deliverPairVotes(partner)
		if sent := partner.takeReports(partner.Now); !slices.Equal(sent.To, partner.roles.Heads) || partner.Topology.Committee[sent.Messages[0].Addressee-1] != addressee.ID {
			t.Errorf("partnerSyncsFirst=%t: reports=%+v to %v, expected one to each head that names %d", partnerSyncsFirst, sent.Messages, sent.To, addressee.ID)
		}
	}
}

func TestLateVoteOfAnAddresseeIsReportedAlone(t *testing.T) {
	addressee, partner := newPair()
	addressee.Decide(slot+1, 300)
	addressee.receiveMajorityOfProposals()
	addressee.deliverPairVotes(partner)
	if sent := addressee.takeReports(addressee.Now); len(sent.To) == 0 || !sent.Messages[0].IsLate || len(partner.takeReports(partner.Now).To) > 0 {
		t.Errorf("reports=%+v, expected a late vote, and none from the partner", sent.Messages)
	}
}

func TestVoteOfABrokenPairIsReportedAfterAReproposalOrInRound2(t *testing.T) {
	for _, isReproposal := range []bool{false, true} {
		addressee, partner := newPair()
		addressee.receiveMajorityOfProposals()
		addressee.deliverPairVotes(partner)
		for _, f := range []*acceptorFixture{addressee, partner} {
			end := f.Schedule.GetTiming().GetRoundStart(slot, 2)
			if f.takeReports(f.Now); isReproposal {
				end = f.Now
				f.HandlePropose(f.roles.Heads[0], &wire.Propose{Slot: slot, Ballot: consensus.PreparedBallot, Value: f.Effects.Votes[0].Value, IsReproposal: true})
			}
			if sent := f.takeReports(end); len(sent.To) < len(f.roles.Heads) || sent.Messages[0].Accepted != consensus.PreparedBallot || sent.Messages[0].Addressee != 0 {
				t.Errorf("isReproposal=%t acceptor=%d: reports=%+v, expected its own vote to each head", isReproposal, f.ID, sent.Messages)
			}
		}
	}
}

func TestUnmatchedProposalOpensRound2AtThePartnerToo(t *testing.T) {
	addressee, partner := newPair()
	addressee.receiveProposal(addressee.roles.Coordinators[0], 0, 200)
	addressee.RunUntil(addressee.Schedule.GetTiming().GetRoundStart(slot, 2)-1, addressee)
	stages := addressee.deliverPairVotes(partner)
	if sent := partner.takeReports(partner.Now); len(sent.To) == 0 || sent.Messages[0].Accepted != 0 || sent.Messages[0].Predecessor.Slot != slot {
		t.Errorf("stages=%v reports=%+v, expected a promise that holds the proposal, and no vote", stages, sent.Messages)
	}
}

func TestForwardedVoteCountsOnceTowardTheQuorum(t *testing.T) {
	f := newCoordinator(2)
	quorum := f.getQuorum()
	for _, id := range quorum[2:] {
		f.HandleReport(id, &wire.Report{Slot: slot, Report: f.newVote(2, 200), Addressee: 1})
	}
	if len(f.Announcements) > 0 {
		t.Fatal("the coordinator has announced a decision that is one vote short of a quorum")
	}
	if f.HandleReport(quorum[2], &wire.Report{Slot: slot, Report: f.newVote(2, 200), Addressee: 2}); len(f.Announcements) != 1 {
		t.Errorf("announcements=%v, expected one", f.Announcements)
	}
}
