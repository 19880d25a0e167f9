package clocksync

import (
	"github.com/mistral-grid/gridpact/internal/protocol/model"
	"github.com/mistral-grid/gridpact/internal/protocol/model/timeconst"
	"github.com/mistral-grid/gridpact/internal/protocol/network/budget"
	"github.com/mistral-grid/gridpact/internal/protocol/network/wire"
)

// Probes state the term whose committee they read, and their tags do not bind it. So they are how a controller learns that it has missed a
// change of the committee. No acceptor answers for a term that it has left, so no horizon read completes in a term after the next one has begun.

// AdoptCurrentTerm must follow each change of the log's terms. A frame from the previous committee lasts until its renewal.
func (s *Synchronizer) AdoptCurrentTerm() {
	s.log.Terms.EnterSlot(model.GetSlot(s.ctx.Now))
	previous := s.term
	if s.term = s.log.Terms.GetCurrent(); !s.term.HasSameCommittee(previous) {
		s.isAcceptor, s.targets, s.retryCount, s.unansweredCount = s.log.IsAcceptor(), nil, 0, 0
		s.resetRead()
		s.renewalMargin = s.drawRenewalMargin()
	}
}

// matchTerm enters a term that a peer has entered, and reports whether that is the current one.
func (s *Synchronizer) matchTerm(stated model.TermID) bool {
	if stated > s.term.ID {
		s.log.Terms.EnterTerm(stated)
		s.AdoptCurrentTerm()
	}
	return stated == s.term.ID
}

// answerOtherTerm makes whichever of the two controllers is behind receive a reply, which names the other's configuration.
func (s *Synchronizer) answerOtherTerm(from model.NodeID, probe *wire.Probe) {
	// The higher term can be that of a lost epoch, so either controller can be the one that is behind.
	if probe.Term < s.term.ID || probe.IsTermQuery {
		s.answerTermQuery(from)
	}
	if probe.Term > s.term.ID {
		s.ctx.Reply(from, budget.Reply, &wire.Probe{Term: s.term.ID, IsTermQuery: true})
	}
}

func (s *Synchronizer) answerTermQuery(from model.NodeID) {
	s.sendReply(from, &wire.ProbeReply{Horizon: s.decisions.NewestDecided})
}

// QueryTerm compares terms with a peer whose datagram has failed the tag. A later epoch can have added that peer, and removed all others.
func (s *Synchronizer) QueryTerm(peer model.NodeID) {
	mayBeMember := s.term.Cluster.IsMember(peer) || int(peer) >= s.term.Cluster.GetSize()
	if (s.ctx.Slot >= s.termQuerySlot+timeconst.MinClockCheckPeriod || s.ctx.Slot < s.termQuerySlot) && peer != s.ctx.ID && mayBeMember {
		s.termQuerySlot = s.ctx.Slot
		s.ctx.Send(peer, budget.Probe, &wire.Probe{Term: s.term.ID, IsTermQuery: true})
	}
}
