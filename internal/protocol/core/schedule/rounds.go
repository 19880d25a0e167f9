package schedule

import (
	"fmt"
	"slices"
	"time"

	"github.com/mistral-grid/gridpact/internal/protocol/model"
	"github.com/mistral-grid/gridpact/internal/protocol/model/timeconst"
	"github.com/mistral-grid/gridpact/internal/protocol/network/overlay"
	"github.com/mistral-grid/gridpact/internal/protocol/network/overload"
	"github.com/mistral-grid/gridpact/internal/protocol/rules/consensus"
	"github.com/mistral-grid/gridpact/internal/protocol/rules/roster"
)

// The rounds of a slot follow the configuration, the agreed roster and the backoff. No measurement enters them.

// getDueSlotOutcome classifies the slot that has just become due.
func (s *Schedule) getDueSlotOutcome() overload.Outcome {
	// A run queue delays the rounds as a slow link does. Its backlog would grow throughout the action delay.
	if s.hasHostBacklog() {
		return overload.SlotLateOnSlowLinks
	}
	if entry := s.Decisions.FindDecided(s.Decisions.GetPreviousInstance(s.ctx.Slot + 1 - s.Decisions.GetActionDelay())); entry != nil && entry.IsTimely && entry.Roster != nil {
		layout := s.GetLayout(entry.GetSlot())
		// The action delay that congestion has added must not hide the congestion from the backoff.
		dueAt := entry.GetDueBoundary() - max(0, s.GetAddedDelay()-timeconst.MinAddedDelay).GetStart()
		if entry.Record.DecidedAt-layout.GetPosition(s.ctx.ID).Arrival+layout.Timing.AckTime <= layout.Timing.GetVerdictEnd(dueAt) {
			return overload.SlotOnTime
		}
	}
	// A round is a hop and a datagram for each acceptor, in each direction. Propagation delay that the schedule knows builds no queue.
	// A slowdown of the own link can be one of all links, but the schedule allows for a link that is as declared.
	own, core := s.GetOwnPath(), s.timing.Core
	if s.measured == (roster.Slowdown{}) {
		own = core
	}
	roundTime := 2 * (own.GetHop(core) + time.Duration(len(s.Topology.Committee))*max(own.SerializationDelay, core.SerializationDelay))
	propagationTime := 2 * (max(own.Delay, core.Delay) + max(own.Jitter, core.Jitter))
	if roundTime > min(s.timing.Round, timeconst.MaxFastRound+propagationTime) {
		return overload.SlotLateOnSlowLinks
	}
	// Under tight budgets, the later rounds of open slots drop each other's datagrams, however fast the links are.
	if core.HasTightBudget() && s.GetAddedDelay() > 0 && s.Backoff.GetLevel() > 0 {
		return overload.SlotLateOnSlowLinks
	}
	return overload.SlotLate
}

// updateTiming follows the newest roster. In a stall it follows the configuration, because the controllers can hold different rosters, unless keepsNarrowTiming holds.
func (s *Schedule) updateTiming() {
	s.timing = &s.Topology.GetTree(s.ctx.Slot, s.newest).Timing
	if s.maxDecisionSlots, s.scheduledDelay = getMaxDecisionSlots(s.timing), s.timing.ActionDelay+s.newest.GetName().Stride.CountSlots()-1; s.IsStalled() {
		if initial := &s.Topology.GetTree(s.ctx.Slot, s.Topology.Initial).Timing; initial.Round >= s.timing.Round || !s.keepsNarrowTiming() {
			s.timing = initial
		}
	}
	if s.timing.Round <= 0 || s.timing.SecondRound < s.timing.Round || s.timing.ActiveSlots <= s.timing.ActionDelay {
		panic(fmt.Sprintf("schedule: round=%v secondRound=%v activeSlots=%d actionDelay=%d, expected 0 < round <= secondRound and activeSlots > actionDelay",
			s.timing.Round, s.timing.SecondRound, s.timing.ActiveSlots, s.timing.ActionDelay))
	}
}

// getRoundStretch returns how much longer the backoff makes each window.
func (s *Schedule) getRoundStretch() time.Duration {
	return s.Backoff.StretchRoundTimeout(s.timing.Round) - s.timing.Round
}

// GetRound returns the round of slot whose window contains unixTime.
func (s *Schedule) GetRound(slot model.Slot, unixTime time.Duration) int {
	if elapsed := unixTime - s.GetRoundEnd(slot, 1); elapsed >= 0 {
		return min(2+int(elapsed/(s.timing.Round+s.getRoundStretch())), consensus.MaxRound-2)
	}
	return 1
}

// GetRoundEnd returns the end of the window of round in slot. No timeout ends the round earlier.
func (s *Schedule) GetRoundEnd(slot model.Slot, round int) time.Duration {
	if round < 1 {
		panic(fmt.Sprintf("schedule: slot=%d round=%d, expected at least 1", slot, round))
	}
	firstRoundEnd := s.GetFirstRoundTiming(slot).GetRoundStart(slot, 2) + s.GetDecisionSizeDelay()
	return firstRoundEnd + time.Duration(round-1)*s.timing.Round + time.Duration(round)*s.getRoundStretch()
}

// GetFirstRoundTiming returns the slowest schedule that a participant of round 1 of slot can follow. After
// a change to a faster one, offers are under way on the old one, and some controllers still lack the new roster.
func (s *Schedule) GetFirstRoundTiming(slot model.Slot) *overlay.Timing {
	slowest := s.timing
	for earlier := slot - timeconst.ReactionSlots; earlier < slot && !s.IsStalled(); earlier++ {
		if members := s.Decisions.GetDecidedRoster(earlier); members != nil && members != s.newest {
			if timing := &s.Topology.GetLayout(earlier, members).Timing; timing.SecondRound > slowest.SecondRound {
				slowest = timing
			}
		}
	}
	return slowest
}

// GetUnscheduledDelay returns the measured delay of the own link and disk that the rounds of a stall do not allow for, even if
// the backoff stretches them. Only a decision can record that delay, so the rounds must outlast it.
// No roster records the duration of a sync, so the rounds under a stride allow for that too.
func (s *Schedule) GetUnscheduledDelay() (delay time.Duration) {
	if s.IsStalled() {
		delay = max(0, s.GetOwnPath().Delay-s.timing.Core.Delay-timeconst.MaxQueueDelay)
	} else if s.newest.GetName().Stride == model.Stride1 {
		return 0
	}
	if syncTime := s.GetSlowSync(); syncTime > model.SlotDuration {
		delay += min(syncTime, timeconst.MaxRetryDelay)
	}
	return delay
}

// IsAbandoned reports whether the backoff leaves an open slot to recovery. One that precedes a decided slot can no longer get an output.
func (s *Schedule) IsAbandoned(slot model.Slot) bool {
	return s.Backoff.IsCongested() && slot < s.Decisions.NewestDecided
}

// RunsRounds reports whether a slot gets further rounds. Open slots must not fill the
// links, so one that is followed by more than those of one attempt is left to recovery.
func (s *Schedule) RunsRounds(slot model.Slot) bool {
	if !s.IsActive(slot) || s.Decisions.FindDecided(slot) != nil || s.IsAbandoned(slot) || !s.Decisions.IsInstance(slot) {
		return false
	}
	if s.IsInGatherChain(slot) {
		return true
	}
	attemptSlots := 1 + model.GetSlot(s.timing.SecondRound+s.timing.Round)
	if s.IsStalled() {
		// After a horizon round trip, a gather, a proposal and the votes take four more hops.
		return slot >= s.ctx.Slot-attemptSlots-model.GetSlot(4*s.GetUnscheduledDelay())
	}
	openCount := model.Slot(0)
	for later := slot + 1; later < s.ctx.Slot-model.GetSlot(s.timing.Announce+s.timing.Spread); later++ {
		if s.Decisions.FindDecided(later) == nil && s.Decisions.IsInstance(later) {
			openCount++
		}
	}
	return s.hasRoomForRounds(slot, openCount, attemptSlots)
}

// maxMassCrashRound limits the rounds that get a draft which unlists more than max_faults. An open slot seldom runs more.
const maxMassCrashRound = 8

// GetLastDraftRound returns the last round of slot whose coordinators get draft, which is from the acknowledgements of anchor.
// If draft unlists most coordinators of a round, only a later round can decide it and so take the roles from them.
func (s *Schedule) GetLastDraftRound(slot, anchor model.Slot, draft *roster.Roster) int {
	roles, round := s.GetRoles(slot), 1
	for ; round < max(s.Topology.Cluster.MaxFaults/2+2, min(len(draft.Unlisted)/2+2, maxMassCrashRound)); round++ {
		coordinators := roles.GetCoordinators(round)
		if round == 1 && !s.timing.AlwaysGathers {
			coordinators = roles.Coordinators
		}
		if unlisted := slices.DeleteFunc(slices.Clone(coordinators), draft.Lists); 2*len(unlisted) < len(coordinators) {
			break
		}
	}
	return max(round, s.predictProposalRound(anchor))
}

// predictProposalRound returns the round whose proposal probably decides the slots after anchor. It exceeds 1 once round 1 has failed in two slots in a row.
func (s *Schedule) predictProposalRound(anchor model.Slot) int {
	if s.Overload.AreRolesFailing() {
		return min(4, s.Topology.Cluster.MaxFaults/2+2)
	}
	entry, previous := s.Decisions.FindDecided(anchor), s.Decisions.FindDecided(anchor-1)
	if entry == nil || entry.Record.Round <= 2 || previous != nil && previous.Record.Round <= 2 {
		return 1
	}
	// The first two rounds can share their coordinators, and it takes two further crashes to stop each later one.
	return min(int(entry.Record.Round)-1, s.Topology.Cluster.MaxFaults/2+2)
}
