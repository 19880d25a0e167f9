// Package overload decides how a controller responds to late slots. Machine holds its state, Backoff
// paces its retries, and ChooseStride selects the rate of consensus instances that it proposes to the cluster.
package overload

import (
	"slices"
	"time"

	"github.com/mistral-grid/gridpact/internal/protocol/model"
	"github.com/mistral-grid/gridpact/internal/protocol/model/timeconst"
)

// State is a controller's view of the cluster's progress. Each state is worse than the one before.
type State uint8

const (
	// StateNormal has the slots on time. A few late slots, as after a crash, do not end it.
	StateNormal State = iota
	// StateLate has a backoff level above 0, so retries are spaced out.
	StateLate
	// StateCongested has the highest level because of slow links. Rounds are longest, and overtaken slots get none.
	StateCongested
	// StateStalled lacks a recent decision. Controllers can hold different rosters, so the acceptors take the roles.
	StateStalled
	// StateCollapsed is a stall in which decisions keep arriving, each too late to end it. The cluster takes model.MaxStride.
	StateCollapsed
)

func (s State) String() string {
	return [...]string{"normal", "late", "congested", "stalled", "collapsed"}[s]
}

const (
	// startupSlots is for how long a controller without any decision leaves the roles to the ring.
	// The clock probes of a mass restart fill the budgets of the acceptors.
	startupSlots = 16
	// graceSlots covers the horizon read of a restarted acceptor, its catch-up, and the rounds of an adoption.
	graceSlots = 12
	// minStaleDecisionCount exceeds the one burst of stale decisions that follows an outage.
	minStaleDecisionCount = 2
	// staleDecisionLifetime covers one period of presumesSlowLinks, because only half of that may decide anything.
	staleDecisionLifetime = 2 * maxLateCount
	// A stride that rises within probeSlots of its fall is a failed probe. Each one doubles the delay of the next.
	probeSlots, maxProbeDelaySlots = 128, 1024
)

// Progress is what a Machine reads of its controller.
type Progress interface {
	// IsStalled reports whether no recent slot is known to be decided.
	IsStalled() bool
	// HasRecentMark reports whether any recent slot is marked.
	HasRecentMark() bool
	// CanCertify reports whether the newest roster lists enough controllers for a certificate.
	CanCertify() bool
	// GetStartTime returns the protocol time at which the controller started.
	GetStartTime() time.Duration
}

// stall holds the events of the current stall. Each slot is 0 without such an event.
type stall struct {
	// restartedAcceptors have restarted, the last one in restartSlot.
	restartedAcceptors []model.NodeID
	restartSlot        model.Slot
	// quorumSlot is the first slot in which a quorum has reported.
	quorumSlot model.Slot
	// staleDecisionCount counts at most one decision in timeconst.StaleSlots. The last one arrived before staleDecisionSlot.
	staleDecisionCount int
	staleDecisionSlot  model.Slot
}

// Machine belongs to one controller.
type Machine struct {
	backoff  *Backoff
	progress Progress
	// slot and newestDecided are the last arguments of StartSlot.
	slot, newestDecided model.Slot
	// unmarkedLateCount counts the late slots for which a mark was overdue, since the last mark or new roster.
	unmarkedLateCount int
	// repairSlot is when the roster last changed while the roles were failing.
	repairSlot model.Slot
	stall
	// stride is that of the newest roster. strideFallSlot is when it last fell, or 0 once that probe has failed.
	stride                                         model.Stride
	strideFallSlot, nextProbeSlot, probeDelaySlots model.Slot
}

// NewMachine returns a machine that drives backoff.
func NewMachine(backoff *Backoff, progress Progress) *Machine {
	return &Machine{backoff: backoff, progress: progress}
}

// GetState returns the current state. A recent decision ends a stall at once. All other transitions happen in StartSlot.
func (m *Machine) GetState() State {
	switch isStalled := m.progress.IsStalled(); {
	case isStalled && m.staleDecisionCount >= minStaleDecisionCount && m.slot < m.staleDecisionSlot+staleDecisionLifetime:
		return StateCollapsed
	case isStalled:
		return StateStalled
	case m.backoff.IsCongested():
		return StateCongested
	case m.backoff.GetLevel() > 0:
		return StateLate
	default:
		return StateNormal
	}
}

// StartSlot takes the outcome of the slot that is due at the start of slot, and the newest slot whose value is known.
func (m *Machine) StartSlot(slot, newestDecided model.Slot, outcome Outcome) {
	if m.slot = slot; outcome == SlotLate && m.presumesSlowLinks() {
		outcome = SlotLateOnSlowLinks
	}
	m.backoff.ObserveSlot(outcome)
	if m.progress.HasRecentMark() || !m.progress.CanCertify() {
		m.unmarkedLateCount = 0
	} else if outcome != SlotOnTime {
		m.unmarkedLateCount++
	}
	if !m.progress.IsStalled() {
		m.stall = stall{}
	} else if newestDecided != m.newestDecided && slot >= m.staleDecisionSlot+timeconst.StaleSlots {
		m.staleDecisionCount, m.staleDecisionSlot = m.staleDecisionCount+1, slot
	}
	m.newestDecided = newestDecided
}

// ObserveRestart takes a probe of an acceptor's first horizon read. That acceptor neither takes the roles nor presumes slow
// links, so it would share no round with the others. In a stall, these therefore suspend both for graceSlots.
// Each acceptor counts once, because its read can last, or it can keep crashing.
func (m *Machine) ObserveRestart(acceptor model.NodeID) {
	if m.progress.IsStalled() && !slices.Contains(m.restartedAcceptors, acceptor) {
		m.restartedAcceptors, m.restartSlot = append(m.restartedAcceptors, acceptor), m.slot
	}
}

// ObserveNewRoster takes a change of the roster, which gives the roles to other controllers.
func (m *Machine) ObserveNewRoster(stride model.Stride) {
	switch {
	case stride < m.stride && m.GetState() == StateNormal:
		m.strideFallSlot = m.slot
	case stride <= m.stride:
		// While slots are late, a shorter stride comes from an outdated draft, and is no probe.
	case m.slot < m.strideFallSlot+probeSlots:
		m.probeDelaySlots = min(max(probeSlots, 2*m.probeDelaySlots), maxProbeDelaySlots)
		m.strideFallSlot, m.nextProbeSlot = 0, m.slot+m.probeDelaySlots
	case m.IsProbeDue():
		m.probeDelaySlots = 0
	}
	if m.AreRolesFailing() {
		m.repairSlot = m.slot
	}
	m.stride, m.unmarkedLateCount = stride, 0
}

// IsProbeDue reports whether the cluster may try a shorter stride that leaves little headroom.
func (m *Machine) IsProbeDue() bool { return m.slot >= m.nextProbeSlot }

// ObserveQuorum takes proof that a quorum has reported. The earlier slots of the stall can have lacked one, and so say nothing about the links.
func (m *Machine) ObserveQuorum() {
	if m.progress.IsStalled() && m.quorumSlot == 0 {
		m.quorumSlot = m.slot
	}
}

// isInGrace reports whether slot is one of the graceSlots after eventSlot.
func isInGrace(slot, eventSlot model.Slot) bool {
	return slot > eventSlot && slot <= eventSlot+graceSlots
}

// presumesSlowLinks reports whether a late slot counts as SlotLateOnSlowLinks without evidence. Links, disks or hosts can be
// slow unknown to some controllers, so in a long stall all of them presume that in the same half of the time.
func (m *Machine) presumesSlowLinks() bool {
	return m.progress.IsStalled() && m.backoff.lateCount == maxLateCount && m.slot/maxLateCount%2 == 1 &&
		!isInGrace(m.slot, m.restartSlot) && !isInGrace(m.slot, m.quorumSlot)
}

// HasStartedBy reports whether the controller will have run for startupSlots in slot. A pause counts as running.
func (m *Machine) HasStartedBy(slot model.Slot) bool {
	return slot-model.GetSlot(m.progress.GetStartTime()) >= startupSlots
}

// HasCommitteeRoles reports whether the acceptors take the roles of slot, if no recent roster is known.
// A majority of them runs if anything can be decided.
func (m *Machine) HasCommitteeRoles(slot model.Slot) bool {
	return (m.newestDecided != 0 || m.HasStartedBy(slot)) && !isInGrace(slot, m.restartSlot)
}

// GetMinStride returns the shortest stride that a new roster may have in the current state.
func (m *Machine) GetMinStride() model.Stride {
	if m.GetState() == StateCollapsed {
		return model.MaxStride
	}
	return model.Stride1
}

// AreRolesFailing reports whether the recent slots are late and none is marked. The acknowledgement
// rounds and the coordinators of the next slots will then probably fail too.
func (m *Machine) AreRolesFailing() bool {
	return m.GetState() > StateNormal && !m.progress.HasRecentMark()
}

// HasRingFailed reports whether the newest roster probably gives all rotating roles to controllers that are down.
// No certifier is then left to correct it. The survivors of a mass crash can decide enough slots to prevent a stall.
// A roster that has just repaired a failure gets maxLateCount slots, because the backlog of that failure can stall its first ones.
func (m *Machine) HasRingFailed() bool {
	isFailing := m.GetState() >= StateStalled && m.slot > m.repairSlot+maxLateCount || m.unmarkedLateCount >= maxLateCount
	return isFailing && m.HasStartedBy(m.slot) && !m.progress.HasRecentMark()
}
