package health

import (
	"cmp"
	"fmt"
	"slices"
	"strings"
	"time"

	"github.com/mistral-grid/gridpact/internal/protocol/core/decisions"
	"github.com/mistral-grid/gridpact/internal/protocol/core/schedule"
	"github.com/mistral-grid/gridpact/internal/protocol/core/step"
	"github.com/mistral-grid/gridpact/internal/protocol/model"
	"github.com/mistral-grid/gridpact/internal/protocol/model/timeconst"
	"github.com/mistral-grid/gridpact/internal/protocol/network/overlay"
	"github.com/mistral-grid/gridpact/internal/protocol/rules/roster"
)

// What can be wrong with a peer.
const (
	ProblemAuthentication = "its datagrams fail authentication: it has a different key or configuration, its clock is over 32 s off, or they are forged"
	ProblemConfiguration  = "it has another configuration for the same epoch"
	ProblemClock          = "its clock disagrees with the acceptors' clocks"
	ProblemFlapping       = "it leaves and rejoins the roster too often, and is kept out for 20 s"
	ProblemUnreachableHub = "it is a hub of this edge site, and answers no keepalive: it is down, or a firewall blocks the path"
	problemAbsent         = "it does not acknowledge in time: it is down, or cut off in one or both directions"
)

const (
	// ProblemRetention is how long a problem stays in the status, and the least time between two events about a peer.
	ProblemRetention = time.Minute
	// maxCurrentAge is how long an observed problem explains the absence of a peer, which can have stopped since.
	maxCurrentAge = 5 * time.Second
	// maxAbsenceEvents bounds the events for controllers that become absent together. The log takes fewer, and the status lists all.
	maxAbsenceEvents = 64
)

const timerReport step.TimerKind = 0

type problem struct {
	reason             string
	seenAt, reportedAt time.Duration
}

// Peers keeps the problems of a controller's peers.
type Peers struct {
	step.Timers
	ctx       *step.Context
	decisions *decisions.Table
	schedule  *schedule.Schedule
	// listRejected returns the peers whose last datagram, at a monotonic time or later, failed authentication.
	listRejected func(since time.Duration) []model.NodeID
	// observed has at most one entry per controller.
	observed map[model.NodeID]problem
	// absent and conditions are what events have reported.
	absent     roster.Set
	conditions roster.Entries
	// prefetchedRotation is the last rotation whose tree was prefetched, for the topology with prefetchedHash.
	prefetchedRotation model.Slot
	prefetchedHash     uint32
}

// NewPeers returns a list without problems.
func NewPeers(ctx *step.Context, slotSchedule *schedule.Schedule, listRejected func(since time.Duration) []model.NodeID) *Peers {
	return &Peers{ctx: ctx, decisions: slotSchedule.Decisions, schedule: slotSchedule, listRejected: listRejected, observed: map[model.NodeID]problem{}}
}

// Report records a problem that this controller has seen itself.
func (p *Peers) Report(peer model.NodeID, reason string) {
	monotonic, entry := p.ctx.Instant.Monotonic, p.observed[peer]
	if entry.reason == "" || monotonic-entry.reportedAt >= ProblemRetention {
		entry.reportedAt = monotonic
		p.emitProblem(peer, reason)
	}
	p.observed[peer] = problem{reason, monotonic, entry.reportedAt}
}

func (p *Peers) emitProblem(peer model.NodeID, reason string) {
	if peer != p.ctx.ID {
		p.ctx.Emit(model.Event{Kind: model.EventPeerProblem, Peer: peer, Reason: reason})
	}
}

// StartSlot keeps the log entries, which every controller writes, out of the decision's part of the slot.
func (p *Peers) StartSlot() {
	if (p.ctx.Slot+model.Slot(p.ctx.ID))%timeconst.ReactionSlots != 0 {
		return
	}
	if at := p.schedule.DrawQuietTime(); p.hasWork() {
		p.SetTimer(timerReport, 0, at)
	}
}

// hasWork reports whether HandleTimer has anything to do. An idle wake-up takes a tenth of a steady slot's CPU time.
func (p *Peers) hasWork() bool {
	newest, _ := p.decisions.GetNewestRoster()
	return !slices.Equal(newest.Unlisted, p.absent) || !slices.Equal(newest.Conditions, p.conditions) ||
		len(p.listRecentlyRejected()) > 0 || p.findPrefetchSlot(newest) != 0
}

func (p *Peers) listRecentlyRejected() []model.NodeID {
	return p.listRejected(p.ctx.Instant.Monotonic - timeconst.ReactionSlots*model.SlotDuration)
}

// describeCondition says which crew a controller needs.
func describeCondition(condition roster.Condition) string {
	var causes []string
	if delay := condition.Slowdown.Delay; delay > 0 {
		causes = append(causes, fmt.Sprintf("its link has up to %v more delay than declared", time.Duration(delay)*roster.DelayUnit))
	}
	if serialization := condition.Slowdown.Serialization; serialization > 0 {
		causes = append(causes, fmt.Sprintf("its link takes %v longer per datagram than declared", time.Duration(serialization)*roster.SerializationUnit))
	}
	for index, cause := range []string{"its link loses more datagrams than declared", "its disk is slow", "its disk has failed", "its clock is wrong", "it is joining or leaving the cluster", "it is in maintenance", "it was shut down", "it is fenced, and its own status says why"} {
		if condition.Defects&(1<<index) != 0 {
			causes = append(causes, cause)
		}
	}
	return strings.Join(causes, ", and ")
}

// isAbsencePlanned reports whether id is in maintenance, shut down, joining or being removed.
func isAbsencePlanned(members *roster.Roster, id model.NodeID) bool {
	return members.Conditions.Find(id).Defects&(roster.PlannedAbsences|roster.DefectInTransition) != 0
}

// HandleTimer emits one event when a controller fails authentication, becomes absent, or reports a condition.
func (p *Peers) HandleTimer(step.Timer) {
	for _, id := range roster.NewSet(p.listRecentlyRejected()) {
		p.Report(id, ProblemAuthentication)
	}
	newest, newestSlot := p.decisions.GetNewestRoster()
	p.prefetchTree(newest)
	earlier := p.decisions.GetDecidedRoster(newestSlot - timeconst.ReactionSlots)
	if earlier == nil {
		return
	}
	absent := newest.Unlisted.Intersect(earlier.Unlisted)
	unplanned := slices.DeleteFunc(absent.Subtract(p.absent), func(id model.NodeID) bool {
		return isAbsencePlanned(newest, id) || isAbsencePlanned(earlier, id)
	})
	for _, id := range unplanned[:min(len(unplanned), maxAbsenceEvents)] {
		p.emitProblem(id, problemAbsent)
	}
	for _, entry := range newest.Conditions {
		if p.conditions.Find(entry.ID) == (roster.Condition{}) && !isAbsencePlanned(newest, entry.ID) {
			p.emitProblem(entry.ID, describeCondition(entry.Condition))
		}
	}
	p.absent, p.conditions = absent, newest.Conditions
}

// listObserved returns the problems that this controller has seen itself within maxAge. Flapping lasts while the peer is kept out.
func (p *Peers) listObserved(monotonic, maxAge time.Duration) (problems []model.PeerProblem) {
	for _, id := range p.listRejected(monotonic - maxAge) {
		problems = append(problems, model.PeerProblem{ID: id, Reason: ProblemAuthentication})
	}
	for id, entry := range p.observed {
		age := monotonic - entry.seenAt
		// That problem is reported in every slot while it lasts.
		if entry.reason == ProblemUnreachableHub && age > 2*model.SlotDuration {
			continue
		}
		if age < maxAge && entry.reason != ProblemAuthentication || age < timeconst.DampingSlots*model.SlotDuration && entry.reason == ProblemFlapping {
			problems = append(problems, model.PeerProblem{ID: id, Reason: entry.reason})
		}
	}
	return problems
}

func comparePeers(a, b model.PeerProblem) int { return cmp.Compare(a.ID, b.ID) }

// keepFirstPerPeer sorts problems by ID.
func keepFirstPerPeer(problems []model.PeerProblem) []model.PeerProblem {
	slices.SortStableFunc(problems, comparePeers)
	return slices.CompactFunc(problems, func(a, b model.PeerProblem) bool { return a.ID == b.ID })
}

// ListProblems returns the most specific current problem of each peer, followed by one that is no longer seen. Maintenance is none.
func (p *Peers) ListProblems(monotonic time.Duration) []model.PeerProblem {
	agreed, earlier := p.listAgreed(), keepFirstPerPeer(p.listObserved(monotonic, ProblemRetention))
	for index := range agreed {
		if earlierIndex, found := slices.BinarySearchFunc(earlier, agreed[index], comparePeers); found {
			agreed[index].Reason += "; seen earlier: " + earlier[earlierIndex].Reason
		}
	}
	return keepFirstPerPeer(slices.Concat(p.listObserved(monotonic, maxCurrentAge), agreed, earlier))
}

// listAgreed returns the problems that the recent rosters show, the most specific first.
func (p *Peers) listAgreed() (problems []model.PeerProblem) {
	newest, newestSlot := p.decisions.GetNewestRoster()
	for _, id := range newest.Unlisted {
		if newest.GetAbsence(id) == 0 {
			problems = append(problems, model.PeerProblem{ID: id, Reason: problemAbsent})
		}
	}
	for _, entry := range newest.Conditions {
		if entry.Defects&roster.DefectMaintenance == 0 {
			problems = append(problems, model.PeerProblem{ID: entry.ID, Reason: describeCondition(entry.Condition)})
		}
	}
	// A peer that only sometimes acknowledges in time is listed in some slots.
	for slot := newestSlot - timeconst.ReactionSlots; slot < newestSlot; slot++ {
		if earlier := p.decisions.GetDecidedRoster(slot); earlier != nil && earlier != newest {
			for _, id := range earlier.Unlisted.Subtract(newest.Unlisted) {
				if !isAbsencePlanned(earlier, id) {
					problems = append(problems, model.PeerProblem{ID: id, Reason: problemAbsent})
				}
			}
		}
	}
	return problems
}

// findPrefetchSlot returns a slot of the next rotation if it is time to build its tree, and else 0.
func (p *Peers) findPrefetchSlot(newest *roster.Roster) model.Slot {
	topology := p.schedule.Topology.GetTopologyOf(newest)
	leadSlots := max(timeconst.RotationLeadSlots, topology.Cluster.GetSize()/timeconst.MaxTreeBuildsPerSlot)
	next := p.ctx.Slot + 2*timeconst.ReactionSlots + model.Slot(int(p.ctx.ID)%leadSlots)
	rotation := next / overlay.RotationSlots
	isPrefetched := rotation == p.prefetchedRotation && topology.GetShortHash() == p.prefetchedHash
	if rotation == p.ctx.Slot/overlay.RotationSlots || isPrefetched {
		return 0
	}
	return next
}

// prefetchTree builds the tree of the next rotation once. That takes milliseconds, which its first slot cannot spare.
func (p *Peers) prefetchTree(newest *roster.Roster) {
	if slot := p.findPrefetchSlot(newest); slot != 0 {
		topology := p.schedule.Topology.GetTopologyOf(newest)
		p.prefetchedRotation, p.prefetchedHash = slot/overlay.RotationSlots, topology.GetShortHash()
		prefetch := topology.PrefetchTree(slot, newest)
		p.ctx.StartTask(step.TaskTree, prefetch.Build, prefetch.Finish)
	}
}
