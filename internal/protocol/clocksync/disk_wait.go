package clocksync

import (
	"time"

	"github.com/mistral-grid/gridpact/internal/protocol/consensus"
	"github.com/mistral-grid/gridpact/internal/protocol/model"
)

// observeDisks takes the answers so far of the acceptor's own read, which began at the monotonic time since.
func (s *Synchronizer) observeDisks(tally *consensus.DiskTally, since time.Duration) {
	quorums := s.schedule.Topology.Quorums
	if s.log.GetDiskStatus().State == model.DiskUnused && tally.ShowsFirstStart(quorums) {
		s.log.FinishCatchUp(consensus.Predecessor{}, model.DiskCurrent)
	}
	if s.log.IsHorizonReadComplete(quorums, tally) || tally.HasCurrentMajority(quorums) {
		s.isWaitingForDisks = false
	} else if s.ctx.Instant.Monotonic-since >= model.SlotDuration || tally.CountAnswers() == quorums.CommitteeSize {
		s.isWaitingForDisks = tally.CountAnswers() >= quorums.Majority
	}
}

// IsWaitingForDisks reports whether nothing is decided although a majority of the acceptors answers, because too few of their disks are known to be current.
func (s *Synchronizer) IsWaitingForDisks() bool { return s.isWaitingForDisks && s.schedule.IsStalled() }

// EndDiskWait records that a slot was decided.
func (s *Synchronizer) EndDiskWait() { s.isWaitingForDisks = false }
