package protocol

import (
	"cmp"
	"slices"
	"time"

	"github.com/mistral-grid/gridpact/internal/protocol/model"
	"github.com/mistral-grid/gridpact/internal/protocol/roster"
)

// What can be wrong with a peer.
const (
	problemAuthentication = "its datagrams fail authentication: it has a different key or configuration, or they are forged"
	problemClock          = "its clock disagrees with the acceptors' clocks"
	problemFlapping       = "it leaves and rejoins the roster too often, and is kept out for 20 s"
	problemAbsent         = "it does not acknowledge in time: it is down, cut off in one or both directions, or far too slow"
	problemWeak           = "it reports a slow or lossy link, a slow or failed disk, or a wrong clock"
)

const (
	// problemRetention is how long a problem stays in the status, and the least time between two events about a peer.
	problemRetention = time.Minute
	// absentSlots is how long a controller is unlisted before that is a problem.
	absentSlots = 4
)

type problem struct {
	reason             string
	seenAt, reportedAt time.Duration
}

type problemState struct {
	// observed has at most one entry per controller.
	observed map[model.NodeID]problem
	// absent and weak are the sets that events have reported.
	absent, weak roster.Set
}

func (e *Engine) reportProblem(peer model.NodeID, reason string) {
	monotonic := e.instant.Monotonic
	entry := e.problems.observed[peer]
	if entry.reason == "" || monotonic-entry.reportedAt >= problemRetention {
		entry.reportedAt = monotonic
		e.emit(model.Event{Kind: model.EventPeerProblem, Peer: peer, Reason: reason})
	}
	if e.problems.observed == nil {
		e.problems.observed = map[model.NodeID]problem{}
	}
	e.problems.observed[peer] = problem{reason, monotonic, entry.reportedAt}
}

// scheduleProblemReport keeps the log entries, which every controller writes, out of the decision's part of the slot.
func (e *Engine) scheduleProblemReport() {
	if e.slot%absentSlots == 0 {
		e.setTimer(timerProblemReport, 0, e.drawQuietTime())
	}
}

// reportRosterProblems emits one event when a controller becomes absent or weak.
func (e *Engine) reportRosterProblems() {
	newest, earlier := e.rosters.newest, e.getDecidedRoster(e.rosters.newestSlot-absentSlots)
	if earlier == nil {
		return
	}
	absent := slices.DeleteFunc(slices.Clone(newest.Unlisted), earlier.Lists)
	report := func(current, reported roster.Set, reason string) {
		for _, id := range current {
			if !reported.Contains(id) {
				e.emit(model.Event{Kind: model.EventPeerProblem, Peer: id, Reason: reason})
			}
		}
	}
	report(absent, e.problems.absent, problemAbsent)
	report(newest.Weak, e.problems.weak, problemWeak)
	e.problems.absent, e.problems.weak = absent, newest.Weak
}

// listProblems returns the most specific problem of each peer.
func (e *Engine) listProblems(monotonic time.Duration) []model.PeerProblem {
	var problems []model.PeerProblem
	for id, entry := range e.problems.observed {
		if monotonic-entry.seenAt < problemRetention {
			problems = append(problems, model.PeerProblem{ID: id, Reason: entry.reason})
		}
	}
	for _, id := range e.rosters.newest.Unlisted {
		problems = append(problems, model.PeerProblem{ID: id, Reason: problemAbsent})
	}
	for _, id := range e.rosters.newest.Weak {
		problems = append(problems, model.PeerProblem{ID: id, Reason: problemWeak})
	}
	slices.SortStableFunc(problems, func(a, b model.PeerProblem) int { return cmp.Compare(a.ID, b.ID) })
	return slices.CompactFunc(problems, func(a, b model.PeerProblem) bool { return a.ID == b.ID })
}
