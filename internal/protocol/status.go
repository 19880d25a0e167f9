package protocol

import (
	"fmt"
	"slices"

	"github.com/mistral-grid/gridpact/internal/protocol/model"
	"github.com/mistral-grid/gridpact/internal/protocol/overlay"
)

// GetStatus computes the controller's state at now. It changes no state,
// so the caller first calls ObserveClock.
func (e *Engine) GetStatus(now model.Instant) model.Status {
	frame, members := &e.survey.frame, e.rosters.newest
	status := model.Status{
		ID:                e.id,
		Slot:              model.GetSlot(e.getProtocolTime(now)),
		Live:              e.lease.wasLive && e.isLiveAt(now),
		ClockVerified:     frame.Verifies(now, e.timing.ClockError),
		NewestDecidedSlot: e.slots.newestDecided,
		Unlisted:          members.Unlisted,
		Weak:              members.Weak.Union(members.Suspect),
		PeerProblems:      e.listProblems(now.Monotonic),
		Counters:          e.transport.counters,
	}
	if !status.Live {
		status.Reason = e.explainFence(now)
	}
	if frame.Measured {
		status.ClockOffset = now.Wall - frame.EstimateTime(now)
	}
	status.VotingProblem = e.explainAbstention(now, status.Slot)
	rounds := e.getRoundLayout(status.Slot)
	status.Coordinators = slices.Concat(rounds.GetCoordinators(1), rounds.GetCoordinators(2))
	status.Roles = e.listRoles(status.Coordinators, e.getSpreadLayout(status.Slot))
	status.Output = e.getActuation(now, status.Live)
	return status
}

func (e *Engine) listRoles(coordinators []model.NodeID, wave *overlay.Layout) []model.Role {
	var roles []model.Role
	if slices.Contains(coordinators, e.id) {
		roles = append(roles, model.RoleCoordinator)
	}
	if e.acceptor != nil {
		roles = append(roles, model.RoleAcceptor)
	}
	if !e.topology.Tree.IsLeaf(wave.GetPosition(e.id)) || slices.Contains(wave.Certifiers, e.id) {
		roles = append(roles, model.RoleRelay)
	}
	return roles
}

func (e *Engine) explainAbstention(now model.Instant, slot model.Slot) string {
	switch {
	case e.disk.failure != nil:
		return fmt.Sprintf("the disk failed, and this controller does not vote until it is restarted: %v", e.disk.failure)
	case e.disk.isStalled(now.Monotonic):
		return fmt.Sprintf("the disk has not confirmed a sync for over %v", stalledSync)
	case e.acceptor == nil:
		return ""
	case !e.guard.HasFloor():
		return fmt.Sprintf("after a start, %d of the %d acceptors must answer before this one votes", e.topology.Quorums.GetHorizonQuorum(), len(e.topology.Committee))
	case !e.guard.IsAboveFloor(slot):
		return "this controller may have voted in the current slot before its start, and waits for a later one"
	default:
		return ""
	}
}
