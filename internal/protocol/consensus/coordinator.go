package consensus

import (
	"slices"

	"github.com/mistral-grid/gridpact/internal/protocol/model"
)

// Report is an acceptor's message to the coordinators of Round.
type Report struct {
	Round int
	// Binding makes the report a promise for Round. Any report states that the
	// sender has synced a horizon that includes the slot.
	Binding bool
	// Roster names the coordinator set, which is a function of slot, round and roster.
	Roster   model.RosterID
	Accepted model.Ballot
	Value    model.Value
}

// Coordinator collects the reports of one slot and chooses what to broadcast.
// The caller checks Guard.Permits before ProposePrepared and Propose.
type Coordinator struct {
	quorum    int
	reporters []model.NodeID
	promises  []promiseGroup
	votes     []voteGroup
	proposed  []model.Ballot
}

type promiseGroup struct {
	round     int
	roster    model.RosterID
	acceptors []model.NodeID
	accepted  model.Ballot
	value     model.Value
}

type voteGroup struct {
	ballot    model.Ballot
	value     model.Value
	acceptors []model.NodeID
}

// NewCoordinator returns a coordinator without reports.
func NewCoordinator(quorum int) *Coordinator { return &Coordinator{quorum: quorum} }

func appendUnique[T comparable](list []T, item T) []T {
	if slices.Contains(list, item) {
		return list
	}
	return append(list, item)
}

// HandleReport records a report. Duplicates have no effect.
func (c *Coordinator) HandleReport(acceptor model.NodeID, report Report) {
	c.reporters = appendUnique(c.reporters, acceptor)
	if report.Accepted != 0 {
		index := slices.IndexFunc(c.votes, func(group voteGroup) bool { return group.ballot == report.Accepted })
		if index < 0 {
			index, c.votes = len(c.votes), append(c.votes, voteGroup{ballot: report.Accepted, value: report.Value})
		}
		c.votes[index].acceptors = appendUnique(c.votes[index].acceptors, acceptor)
	}
	if !report.Binding {
		return
	}
	index := slices.IndexFunc(c.promises, func(group promiseGroup) bool {
		return group.round == report.Round && group.roster == report.Roster
	})
	if index < 0 {
		index, c.promises = len(c.promises), append(c.promises, promiseGroup{round: report.Round, roster: report.Roster})
	}
	group := &c.promises[index]
	group.acceptors = appendUnique(group.acceptors, acceptor)
	if report.Accepted > group.accepted {
		group.accepted, group.value = report.Accepted, report.Value
	}
}

// HasReported reports whether acceptor has sent any report for the slot.
func (c *Coordinator) HasReported(acceptor model.NodeID) bool {
	return slices.Contains(c.reporters, acceptor)
}

// HasHorizon reports whether a quorum has stored a horizon that includes the slot.
func (c *Coordinator) HasHorizon() bool { return len(c.reporters) >= c.quorum }

// GetChosen returns the value that a quorum accepted in one ballot.
func (c *Coordinator) GetChosen() (model.Value, bool) {
	for _, group := range c.votes {
		if len(group.acceptors) >= c.quorum {
			return group.value, true
		}
	}
	return model.Value{}, false
}

// IsVoteLeading reports whether most reporters have accepted in one ballot, so
// that a few more reports are likely to show a chosen value.
func (c *Coordinator) IsVoteLeading() bool {
	return slices.ContainsFunc(c.votes, func(group voteGroup) bool { return 2*len(group.acceptors) > len(c.reporters) })
}

// ProposePrepared reports whether the caller may now send its one proposal of
// PreparedBallot. The caller must be a coordinator of round 1 under the roster
// decided in the previous slot.
func (c *Coordinator) ProposePrepared() bool { return c.claimBallot(PreparedBallot) }

// Propose returns the round's one proposal once a quorum has promised the round
// to the same coordinator set: the value of the highest reported ballot, or else
// freeValue. With a nil freeValue it waits unless the reports force a value.
func (c *Coordinator) Propose(round int, freeValue *model.Value) (model.Value, bool) {
	for _, group := range c.promises {
		if group.round != round || len(group.acceptors) < c.quorum {
			continue
		}
		if group.accepted != 0 {
			return group.value, c.claimBallot(GetGatheredBallot(round))
		}
		if freeValue != nil {
			return *freeValue, c.claimBallot(GetGatheredBallot(round))
		}
	}
	return model.Value{}, false
}

func (c *Coordinator) claimBallot(ballot model.Ballot) bool {
	if slices.Contains(c.proposed, ballot) {
		return false
	}
	c.proposed = append(c.proposed, ballot)
	return true
}
