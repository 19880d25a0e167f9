package clocksync

import "github.com/mistral-grid/gridpact/internal/protocol/model"

// findEarlierOrigin returns wire.Probe.Origin. Acceptors that have lost their histories learn from it what to fetch.
func (s *Synchronizer) findEarlierOrigin() model.Slot {
	if origin, _ := s.decisions.History.GetOldestSlot(); s.Origin == 0 || origin < s.Origin {
		return origin
	}
	return 0
}
