// Package replacement decides when the cluster replaces dead acceptors, and gives returned ones their seats back.
// It only asks the driver for an ordinary change of the configuration, so no safety property rests on it, and it has no
// messages and no durable state. See journal/committee-survival.md.
package replacement

import (
	"slices"
	"time"

	"github.com/mistral-grid/gridpact/internal/protocol/model"
	"github.com/mistral-grid/gridpact/internal/protocol/rules/roster"
)

const (
	// urgentTimeout replaces a longer Cluster.AcceptorTimeout while many acceptors are dead. It outlasts a restart of
	// the process, and the short outages of a link.
	urgentTimeout = 15 * time.Second
	// turnSlots is the length of one acceptor's turn to ask. It covers the time until a decision names the change.
	turnSlots = 8
	// minBackoff follows every change, so that an operator who has waited for its end comes first.
	// It doubles with each change that is abandoned, up to maxBackoffDoublings times.
	minBackoff          = 4 * time.Second
	maxBackoffDoublings = 6
)

// View is what an acceptor knows at the start of a slot.
type View struct {
	Slot    model.Slot
	Current *model.Configuration
	Stage   model.EpochStage
	Members *roster.Roster
}

// Monitor belongs to one acceptor. Its times are those of clock.
type Monitor struct {
	id model.NodeID
	// clock advances only in slots in which the cluster decides and may act. So neither an outage nor a step of the
	// wall clock makes an absence look long.
	clock time.Duration
	// members is the last roster, and absent holds the controllers that cannot vote by it.
	members *roster.Roster
	absent  roster.Set
	// absentSince has an entry for each of absent. returnedAt holds the end of each controller's last long absence.
	absentSince, returnedAt map[model.NodeID]time.Duration

	// epoch came into force at epochSince. A change was last in progress at changingAt.
	epoch                  uint32
	epochSince, changingAt time.Duration
	stage                  model.EpochStage
	abandonedCount         int
	lastTurn               model.Slot
}

// NewMonitor returns a monitor that has seen no absence.
func NewMonitor(id model.NodeID) *Monitor {
	return &Monitor{id: id, absentSince: map[model.NodeID]time.Duration{}, returnedAt: map[model.NodeID]time.Duration{}}
}

// ObserveSlot takes a slot in which the cluster decides, and returns the request that is due, or nil.
// view.Current must have an AcceptorTimeout.
func (m *Monitor) ObserveSlot(view View) *model.ReplacementRequest {
	cluster := &view.Current.Cluster
	m.observeRoster(view.Members, cluster)
	m.observeStage(view)
	// The missing sites can be the other side of a partition. They would have to fetch the change before the outputs
	// follow again.
	missingCount := len(view.Members.OmitInTransition(view.Members.Unlisted))
	if missingCount > min(cluster.MaxExcluded, model.GetLargestMinority(cluster.CountMembers())) {
		return nil
	}
	m.clock += model.SlotDuration
	if m.clock <= m.changingAt+minBackoff<<min(m.abandonedCount, maxBackoffDoublings) || !m.takeTurn(view) {
		return nil
	}
	return m.buildRequest(view)
}

func getUrgentTimeout(cluster *model.Cluster) time.Duration {
	return min(urgentTimeout, cluster.AcceptorTimeout)
}

func (m *Monitor) observeRoster(members *roster.Roster, cluster *model.Cluster) {
	if members == m.members {
		return
	}
	absent := members.Unlisted.Union(members.ListAbsent(roster.DefectFailedDisk))
	for _, id := range absent.Toggle(m.absent) {
		since, wasAbsent := m.absentSince[id]
		if !wasAbsent {
			m.absentSince[id] = m.clock
			continue
		}
		delete(m.absentSince, id)
		if m.clock-since >= getUrgentTimeout(cluster) {
			m.returnedAt[id] = m.clock
		}
	}
	m.members, m.absent = members, absent
}

func (m *Monitor) observeStage(view View) {
	if view.Current.Epoch != m.epoch {
		m.epoch, m.epochSince, m.abandonedCount = view.Current.Epoch, m.clock, 0
	} else if m.stage.IsPending() && view.Stage == model.StageStable {
		m.abandonedCount++
	}
	if view.Stage != model.StageStable {
		m.changingAt = m.clock
	}
	m.stage = view.Stage
}

// takeTurn reports true once in each turn of this acceptor. One that has restarted finds nothing due, so another
// follows.
func (m *Monitor) takeTurn(view View) bool {
	turn := view.Slot / turnSlots
	if turn == m.lastTurn {
		return false
	}
	m.lastTurn = turn
	running := slices.DeleteFunc(slices.Clone(view.Current.Cluster.Committee), m.absent.Contains)
	return len(running) > 0 && running[turn%model.Slot(len(running))] == m.id
}

// listDead returns the acceptors that have been absent for timeout. Maintenance is planned, so it is never urgent.
func (m *Monitor) listDead(cluster *model.Cluster, timeout time.Duration) []model.NodeID {
	return slices.DeleteFunc(slices.Clone(cluster.Committee), func(id model.NodeID) bool {
		since, isAbsent := m.absentSince[id]
		if m.members.GetAbsence(id)&roster.DefectMaintenance != 0 {
			return m.clock-since < cluster.AcceptorTimeout
		}
		return !isAbsent || m.clock-since < timeout
	})
}

func (m *Monitor) buildRequest(view View) *model.ReplacementRequest {
	cluster := &view.Current.Cluster
	request := &model.ReplacementRequest{Base: view.Current, Dead: m.listDead(cluster, getUrgentTimeout(cluster))}
	// It is urgent if a second loss of this size would exceed max_faults. One acceptor that reboots never is.
	if len(request.Dead) < max(2, cluster.MaxFaults/2+1) {
		// Every controller keeps each epoch for the whole retention, so routine changes are rare.
		if view.Current.IsReplacement() && m.clock-m.epochSince < cluster.AcceptorTimeout {
			return nil
		}
		request.Dead = m.listDead(cluster, cluster.AcceptorTimeout)
	}
	for _, entry := range cluster.Substitutions {
		if !m.absent.Contains(entry.Acceptor) && m.clock-m.returnedAt[entry.Acceptor] >= cluster.AcceptorTimeout {
			request.Returned = append(request.Returned, entry.Acceptor)
		}
	}
	if len(request.Dead)+len(request.Returned) == 0 {
		return nil
	}
	request.Unavailable = m.absent.Union(m.listReturnedWithin(getUrgentTimeout(cluster)))
	request.Unreliable = view.Members.ListWeak().Union(m.listReturnedWithin(cluster.AcceptorTimeout))
	return request
}

func (m *Monitor) listReturnedWithin(period time.Duration) (ids roster.Set) {
	for id, returnedAt := range m.returnedAt {
		if m.clock-returnedAt < period {
			ids = append(ids, id)
		}
	}
	slices.Sort(ids)
	return ids
}
