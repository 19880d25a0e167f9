package epochs

import "github.com/mistral-grid/gridpact/internal/protocol/network/wire"

// Controllers state an epoch that they have only heard of, and its last holder can stop. So an epoch that no decision
// names and no peer serves is forgotten, as at a restart. The controller still asks for it while nothing is decided.

const (
	fetchTimeoutSlots = 120
	// ignoredStatementSlots outlasts the timeouts of the peers, which would otherwise state the epoch to each other for ever.
	ignoredStatementSlots = 2 * fetchTimeoutSlots
)

// fetchState counts slots, because the time can go back.
type fetchState struct {
	// idleSlots counts the slots in a row in which a fetch has received nothing.
	idleSlots int
	// unavailable is the forgotten configuration, until the next timely slot. Statements of it are ignored for ignoredSlots more.
	unavailable  wire.ConfigurationID
	ignoredSlots int
}

// GetUnavailableEpoch returns the epoch that the controller has failed to fetch since the last timely slot, or 0.
func (t *Tracker) GetUnavailableEpoch() uint32 {
	if t.fetch.unavailable.Epoch <= t.getCommittedEpoch() {
		return 0
	}
	return t.fetch.unavailable.Epoch
}

// UpdateFetchTimeout runs once per slot, and reports whether the fetch has timed out. hasNewChunk is set if a chunk has
// arrived since the last call.
func (t *Tracker) UpdateFetchTimeout(hasNewChunk bool) (hasTimedOut bool) {
	fetch := &t.fetch
	lacksEpoch := t.known.Epoch > t.getCommittedEpoch() && (t.newestSlot == 0 || t.newest.GetEpoch() < t.known.Epoch)
	if fetch.ignoredSlots = max(fetch.ignoredSlots-1, 0); hasNewChunk && t.GetUnavailableEpoch() != 0 {
		fetch.ignoredSlots = 0
	}
	if fetch.idleSlots++; hasNewChunk || !lacksEpoch {
		fetch.idleSlots = 0
	}
	if fetch.idleSlots < fetchTimeoutSlots {
		return false
	}
	*fetch = fetchState{unavailable: t.known, ignoredSlots: ignoredStatementSlots}
	t.known, t.HasUnhandledChange = t.getCommittedID(), true
	return true
}

func (t *Tracker) getCommittedID() wire.ConfigurationID {
	if committed := t.Catalog.GetNewestCommitted(); committed != nil {
		return getID(committed)
	}
	return wire.ConfigurationID{}
}
