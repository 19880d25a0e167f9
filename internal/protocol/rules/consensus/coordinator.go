package consensus

import (
	"slices"

	"github.com/mistral-grid/gridpact/internal/protocol/model"
)

// Report is an acceptor's message to a coordinator or an announcer of Round.
type Report struct {
	Round int
	// Index is the receiver's index among them. A coordinator needs a quorum that gives it one
	// index, so a ballot has one coordinator per index even if the acceptors' schedules differ.
	Index int
	// Binding makes the report a promise for Round. Any report states that the
	// sender has synced a horizon that includes the slot.
	Binding  bool
	Accepted model.Ballot
	Value    model.Value
	// IsLate is Acceptor.IsLate at the time of the vote.
	IsLate bool
	// PrecedesImplied is Acceptor.PrecedesSlotsUntil for the slots that Value's stride refuses. Only a late vote states it.
	PrecedesImplied bool
	// SkippedCount is Acceptor.CountSkippedSlots at the time of a vote in a gathered ballot.
	SkippedCount model.Slot
	// Predecessor is set in a promise without a vote.
	Predecessor Predecessor
	// Holding is set with a Predecessor that is not known to be decided.
	Holding Holding
	// IsUninformed states that Predecessor is older than the acceptor's start, so that an old disk may lack a newer one.
	IsUninformed bool
}

// Coordinator collects the reports of one slot and chooses what to broadcast.
// The caller checks Guard.Permits before ProposePrepared and Propose.
type Coordinator struct {
	// OldDiskLimit is how many old disks the choice of a predecessor tolerates. Each uninformed promise raises its quorum, up to that.
	OldDiskLimit int

	uninformed  []model.NodeID
	quorum      int
	reporters   []model.NodeID
	promises    []promiseGroup
	votes       []voteGroup
	proposed    []model.Ballot
	predecessor Predecessor
	// holders are the acceptors that have reported predecessor.
	holders []holder
	// skippedCounts holds the highest Report.SkippedCount of each acceptor, unless that is 0.
	skippedCounts map[model.NodeID]model.Slot
}

type promiseGroup struct {
	round, index int
	acceptors    []model.NodeID
	accepted     model.Ballot
	value        model.Value
}

type voteGroup struct {
	ballot model.Ballot
	value  model.Value
	// timely are the acceptors whose votes are not late. implying adds those with Report.PrecedesImplied.
	acceptors, timely, implying []model.NodeID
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
	c.recordSkippedCount(acceptor, report.SkippedCount)
	if report.Accepted != 0 {
		index := slices.IndexFunc(c.votes, func(group voteGroup) bool { return group.ballot == report.Accepted && group.value == report.Value })
		if index < 0 {
			index, c.votes = len(c.votes), append(c.votes, voteGroup{ballot: report.Accepted, value: report.Value})
		}
		group := &c.votes[index]
		if group.acceptors = appendUnique(group.acceptors, acceptor); !report.IsLate {
			group.timely = appendUnique(group.timely, acceptor)
		}
		if !report.IsLate || report.PrecedesImplied {
			group.implying = appendUnique(group.implying, acceptor)
		}
	}
	if !report.Binding || report.Index >= CoordinatorsPerRound {
		return
	}
	if c.mergePredecessor(acceptor, &report); report.IsUninformed {
		c.uninformed = appendUnique(c.uninformed, acceptor)
	}
	index := slices.IndexFunc(c.promises, func(group promiseGroup) bool {
		return group.round == report.Round && group.index == report.Index
	})
	if index < 0 {
		index, c.promises = len(c.promises), append(c.promises, promiseGroup{round: report.Round, index: report.Index})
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

// GetChosen returns the value that a quorum accepted in one ballot. It is
// timely if every later slot's output state derives from it, so that it may be applied.
func (c *Coordinator) GetChosen() (value model.Value, isTimely, isChosen bool) {
	for _, group := range c.votes {
		if len(group.acceptors) >= c.quorum {
			return group.value, len(group.timely) >= c.quorum && group.value.Output.Present, true
		}
	}
	return model.Value{}, false, false
}

// ImpliesSlots reports whether a quorum has accepted the chosen value before any slot that its stride refuses.
func (c *Coordinator) ImpliesSlots() bool {
	return slices.ContainsFunc(c.votes, func(group voteGroup) bool { return len(group.implying) >= c.quorum })
}

// FindAccepted returns the value that an acceptor has accepted in ballot. It is the ballot's only one.
func (c *Coordinator) FindAccepted(ballot model.Ballot) (model.Value, bool) {
	for _, group := range c.votes {
		if group.ballot == ballot {
			return group.value, true
		}
	}
	return model.Value{}, false
}

// HasUninformed reports whether a promise may lack its predecessor.
func (c *Coordinator) HasUninformed() bool { return len(c.uninformed) > 0 }

// GetPredecessor returns the newest predecessor of all promises.
func (c *Coordinator) GetPredecessor() Predecessor { return c.predecessor }

// IsVoteLeading reports whether most reporters have accepted in one ballot, so
// that a few more reports are likely to show a chosen value.
func (c *Coordinator) IsVoteLeading() bool {
	return slices.ContainsFunc(c.votes, func(group voteGroup) bool { return 2*len(group.acceptors) > len(c.reporters) })
}

// ProposePrepared reports whether the caller may now send its one proposal of
// PreparedBallot. The caller must be a coordinator of round 1 under the roster
// decided in the previous slot.
func (c *Coordinator) ProposePrepared() bool { return c.claimBallot(PreparedBallot) }

// Propose returns the round's one proposal once a quorum has promised the round to
// this coordinator under one index: the value of the highest reported ballot, or else that of
// chooseValue. If chooseValue returns false, it waits unless the reports force a value.
func (c *Coordinator) Propose(round int, chooseValue func() (model.Value, bool)) (value model.Value, index int, isReady bool) {
	for _, group := range c.promises {
		if group.round != round || len(group.acceptors) < c.quorum {
			continue
		}
		if value, isReady = group.value, group.accepted != 0; !isReady && len(group.acceptors) >= c.quorum+min(len(c.uninformed), c.OldDiskLimit) {
			value, isReady = chooseValue()
		}
		return value, group.index, isReady && c.claimBallot(GetGatheredBallot(round))
	}
	return model.Value{}, 0, false
}

func (c *Coordinator) claimBallot(ballot model.Ballot) bool {
	if slices.Contains(c.proposed, ballot) {
		return false
	}
	c.proposed = append(c.proposed, ballot)
	return true
}
