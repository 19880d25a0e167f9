package clocksync

import (
	"time"

	"github.com/mistral-grid/gridpact/internal/protocol/model"
	"github.com/mistral-grid/gridpact/internal/protocol/model/timeconst"
	"github.com/mistral-grid/gridpact/internal/protocol/rules/consensus"
)

// An acceptor whose disk is not current sees in its reads whether the cluster waits for disks.
// Its probes tell the other acceptors, and their replies tell the remaining controllers.

// observeDisks takes the answers so far of the acceptor's own read, which began at the monotonic time since.
func (s *Synchronizer) observeDisks(tally *consensus.DiskTally, since time.Duration) {
	quorums, monotonic := s.term.Quorums, s.ctx.Instant.Monotonic
	if s.log.GetDiskStatus().State == model.DiskUnused && tally.ShowsFirstStart(quorums) {
		s.log.ObserveTokenQuorum()
	}
	switch answerCount := tally.CountAnswers(); {
	case s.log.IsHorizonReadComplete(quorums, tally) || tally.HasCurrentMajority(quorums):
		s.EndDiskWait()
	case answerCount == quorums.CommitteeSize || tally.HasLostMajority(quorums) || answerCount >= quorums.Majority && monotonic-since >= model.SlotDuration:
		s.observedDiskWaitUntil = monotonic + timeconst.DiskWaitValidity
	}
}

func (s *Synchronizer) isDiskReadDue() bool {
	return s.isAcceptor && s.log.GetDiskStatus().State != model.DiskCurrent && s.schedule.IsStalled() && s.ctx.Instant.Monotonic-s.attemptedAt >= timeconst.ProbeTimeout
}

func (s *Synchronizer) hasObservedDiskWait() bool {
	return s.ctx.Instant.Monotonic < s.observedDiskWaitUntil || s.log.AwaitsNewerPeer()
}

// adoptDiskWait takes over what an acceptor's reply states, until the next reply.
func (s *Synchronizer) adoptDiskWait(isWaiting bool) {
	if s.reportedDiskWaitUntil = 0; isWaiting {
		s.reportedDiskWaitUntil = model.Never
	}
}

// IsWaitingForDisks reports whether nothing is decided although a majority of the acceptors answers, because too few of their disks are known to be current.
func (s *Synchronizer) IsWaitingForDisks() bool {
	return s.schedule.IsStalled() && (s.hasObservedDiskWait() || s.ctx.Instant.Monotonic < s.reportedDiskWaitUntil)
}

// HasLastingDiskWait is IsWaitingForDisks, once no decision from before the start is recent enough to interrupt that.
func (s *Synchronizer) HasLastingDiskWait() bool {
	return s.IsWaitingForDisks() && s.ctx.Instant.Monotonic-s.startedAt >= (s.schedule.GetStaleAge()+1).GetStart()
}

// EndDiskWait records that enough disks are current, as any decision shows.
func (s *Synchronizer) EndDiskWait() { s.observedDiskWaitUntil, s.reportedDiskWaitUntil = 0, 0 }
