package succession_test

import (
	"fmt"
	"math/rand/v2"
	"testing"

	"github.com/mistral-grid/gridpact/internal/protocol/model"
	"github.com/mistral-grid/gridpact/internal/protocol/rules/consensus"
	"github.com/mistral-grid/gridpact/internal/protocol/rules/succession"
)

// The search runs the real Acceptor and Leader under seeded schedules. Messages are lost, duplicated and reordered, rival leaders
// start at any time, and acceptors restart with kept or older disks. A defect changes what the harness passes to the real code.

type defect string

const (
	noDefect            defect = ""
	majorityOfSeals     defect = "a majority of seals suffices"
	restartsNotReported defect = "a restart is not reported"
	readWithoutSeals    defect = "the horizon read has no seals"
	sealNotStored       defect = "the seal is not stored"
	votesIgnored        defect = "a seal ignores earlier votes"
	sealSlotsIgnored    defect = "the start slot ignores the seals"
	acceptedIgnored     defect = "an accepted successor is ignored"
	refusalIgnored      defect = "a refusal counts"
)

const searchSteps, searchSlots = 400, 12

type searchSize struct{ acceptorCount, maxFaults, lostDiskCount int }

type searchedAcceptor struct {
	succession.Acceptor
	// storedSeals holds every state that the disk has had.
	storedSeals []model.Seal
	lastVoted   model.Slot
	// readRepliers is nil unless a horizon read is in progress.
	readRepliers map[int]bool
}

type pendingReply struct {
	from  model.NodeID
	reply succession.Reply
}

type search struct {
	searchSize
	defect     defect
	random     *rand.Rand
	quorums    consensus.Quorums
	acceptors  []searchedAcceptor
	leaders    []*succession.Leader
	requests   []succession.Request
	replies    []pendingReply
	voteCounts [searchSlots + 1]int
	chosen     model.Successor
	// mayLackAcceptors is set within the guarantees' limit on lost disks. The other sizes check the margin beyond it.
	mayLackAcceptors bool
}

// drawRecent prefers the end of a list of length.
func (s *search) drawRecent(length int) int {
	return length - 1 - s.random.IntN(min(length, 1<<s.random.IntN(5)))
}

func (s *search) startLeader() {
	candidate := model.Successor{Epoch: 2, Hash: model.ConfigurationHash(1 + len(s.leaders)), StartSlot: model.Slot(1 + s.random.IntN(searchSlots))}
	leader := succession.NewLeader(s.quorums, succession.GetNextBallot(0, s.random.Uint64()), candidate)
	leader.IsQuorumWaived = s.defect == majorityOfSeals
	leader.MayLackAcceptors = s.mayLackAcceptors
	s.leaders, s.requests = append(s.leaders, leader), append(s.requests, leader.GetRequest())
}

func (s *search) deliverRequest(index int) {
	acceptor := &s.acceptors[index]
	lastActed := acceptor.lastVoted
	if s.defect == votesIgnored {
		lastActed = 0
	}
	reply := acceptor.HandleRequest(0, s.requests[s.drawRecent(len(s.requests))], lastActed)
	if s.defect != sealNotStored {
		acceptor.storedSeals = append(acceptor.storedSeals, acceptor.GetSeal())
	}
	switch s.defect {
	case restartsNotReported:
		reply.IsRestarted = false
	case sealSlotsIgnored:
		reply.SealedFrom = lastActed + 1
	case acceptedIgnored:
		reply.Seal.Accepted = 0
	case refusalIgnored:
		reply.Seal.Promised = 0
	default:
	}
	s.replies = append(s.replies, pendingReply{model.NodeID(index), reply})
}

func (s *search) deliverReply() error {
	pending := &s.replies[s.drawRecent(len(s.replies))]
	for _, leader := range s.leaders {
		if !leader.HandleReply(pending.from, &pending.reply, 0) {
			continue
		}
		switch request := leader.GetRequest(); {
		case request.Phase != succession.PhaseChosen:
			s.requests = append(s.requests, request)
		case s.chosen.Hash != 0 && s.chosen != request.Successor:
			return fmt.Errorf("successors %+v and %+v are both chosen", s.chosen, request.Successor)
		default:
			s.chosen = request.Successor
		}
	}
	return nil
}

func (s *search) restartAcceptor(index int) {
	acceptor := &s.acceptors[index]
	if s.lostDiskCount > 0 && s.random.IntN(2) == 0 {
		s.lostDiskCount--
		acceptor.storedSeals = acceptor.storedSeals[:1+s.random.IntN(2)*s.random.IntN(len(acceptor.storedSeals))]
	}
	acceptor.Acceptor, acceptor.readRepliers = succession.Acceptor{}, map[int]bool{index: true}
	acceptor.RestoreSeal(acceptor.storedSeals[len(acceptor.storedSeals)-1])
}

func (s *search) continueHorizonRead(reader *searchedAcceptor) {
	replier := s.random.IntN(s.acceptorCount)
	if reader.readRepliers[replier] = true; s.defect != readWithoutSeals {
		reader.RestoreSeal(s.acceptors[replier].GetSeal())
	}
	if len(reader.readRepliers) >= s.quorums.Majority+s.quorums.GetOldDiskLimit() {
		reader.readRepliers = nil
	}
}

func (s *search) takeStep() error {
	index := s.random.IntN(s.acceptorCount)
	switch acceptor, draw := &s.acceptors[index], s.random.IntN(100); {
	case len(s.leaders) == 0 || draw < 3:
		s.startLeader()
	case draw < 45 && len(s.replies) > 0:
		return s.deliverReply()
	case acceptor.readRepliers != nil:
		s.continueHorizonRead(acceptor)
	case draw < 80:
		s.deliverRequest(index)
	case draw < 83:
		s.restartAcceptor(index)
	case acceptor.lastVoted < searchSlots && !acceptor.IsSealed(0, acceptor.lastVoted+1):
		acceptor.lastVoted++
		s.voteCounts[acceptor.lastVoted]++
	}
	return nil
}

// runSearch returns the first violation, and in how many of the runs before it a successor was chosen.
func runSearch(size searchSize, injected defect, seedCount uint64) (chosenCount int, err error) {
	for seed := range seedCount {
		s := search{searchSize: size, defect: injected, random: rand.New(rand.NewPCG(seed, 0)), acceptors: make([]searchedAcceptor, size.acceptorCount),
			quorums: consensus.Quorums{CommitteeSize: size.acceptorCount, Majority: size.acceptorCount/2 + 1, MaxFaults: size.maxFaults}}
		s.mayLackAcceptors = size.lostDiskCount <= s.quorums.GetSlack()
		for index := range s.acceptors {
			s.acceptors[index].storedSeals = []model.Seal{{}}
		}
		for range searchSteps {
			if err := s.takeStep(); err != nil {
				return chosenCount, fmt.Errorf("seed=%d: %w", seed, err)
			}
		}
		if s.chosen.Hash == 0 {
			continue
		}
		chosenCount++
		for slot := s.chosen.StartSlot; slot <= searchSlots; slot++ {
			if s.voteCounts[slot] >= s.quorums.Majority {
				return chosenCount, fmt.Errorf("seed=%d: acceptors that do not know successor %+v have decided slot %d", seed, s.chosen, slot)
			}
		}
	}
	return chosenCount, nil
}

func TestOneSuccessorIsChosenAndEndsTheTerm(t *testing.T) {
	const seedCount = 10_000
	for _, size := range []searchSize{{3, 1, 1}, {5, 2, 1}, {5, 1, 2}, {7, 2, 2}, {3, 0, 1}, {5, 1, 1}, {7, 1, 2}} {
		t.Run(fmt.Sprint(size), func(t *testing.T) {
			t.Parallel()
			if chosenCount, err := runSearch(size, noDefect, seedCount); err != nil || chosenCount < seedCount/20 {
				t.Fatalf("err=%v chosenCount=%d, expected no violation and a choice in at least %d runs", err, chosenCount, seedCount/20)
			}
		})
	}
}

func TestSearchFindsEachDefect(t *testing.T) {
	for _, injected := range []defect{majorityOfSeals, restartsNotReported, readWithoutSeals, sealNotStored, votesIgnored, sealSlotsIgnored, acceptedIgnored, refusalIgnored} {
		t.Run(string(injected), func(t *testing.T) {
			t.Parallel()
			_, err := runSearch(searchSize{3, 1, 1}, injected, 200_000)
			if err == nil {
				t.Fatal("no violation, expected one")
			}
			t.Log(err)
		})
	}
}
