package sim

import (
	"github.com/mistral-grid/gridpact/internal/protocol/model"
)

// isUnreadableWithoutDead reports whether a reported slot must stay pending until a permanently killed controller
// returns. No running controller stores it, the running acceptors are fewer than a recovery quorum, and their own votes
// for it are no majority. Any other answer could split another run; see journal/bugs/d4-reported-decisions-unreadable.md.
func (s *simulation) isUnreadableWithoutDead(slot model.Slot) bool {
	var acceptorCount, restartedCount, voterCount int
	for id := range s.controllers {
		host := &s.controllers[id]
		if host.process == nil {
			continue
		}
		if _, isStored := host.process.writer.store.GetDecision(slot); isStored {
			return false
		}
		if !s.mainShard.topology.IsAcceptor(host.id) {
			continue
		}
		acceptorCount++
		if host.process.startedAt > slot.GetStart() {
			restartedCount++
		}
		if host.shard.votes.hasVotedInRound(host.id, slot, s.recovery.reported[slot]) {
			voterCount++
		}
	}
	majority := len(s.mainShard.topology.Committee)/2 + 1
	// The topology has the committee of the first cluster file only.
	return len(s.files) == 1 && acceptorCount < majority+min(restartedCount, s.cluster.MaxFaults) && voterCount < majority
}

// restartDeadControllers starts the permanently killed controllers with their disks, and reports whether there are any.
func (s *simulation) restartDeadControllers() (hasRestarted bool) {
	for id := range s.controllers {
		if host := &s.controllers[id]; host.process == nil && s.schedule.IsKilledPermanently(host.id) {
			host.shard.scheduleLaunch(host)
			hasRestarted = true
		}
	}
	return hasRestarted
}
