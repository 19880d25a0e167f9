package auditlog

import (
	"maps"
	"slices"
	"time"

	"github.com/mistral-grid/gridpact/client"
	"github.com/mistral-grid/gridpact/internal/protocol/model"
)

// lateOpeningTimeout is for how long after the end of a command to open an opening is still attributed to it.
const lateOpeningTimeout = 10 * time.Second

// feederState is what the log knows of one feeder.
type feederState struct {
	// action and loadKilowatts are those of the feeder's last entry.
	action        client.AuditAction
	loadKilowatts int64
	isOpen        bool
	// commandEnd is the Unix time at which the last command to open ended, or model.Never while it stands.
	commandEnd time.Duration
}

// FeederScan finds the feeders that were commanded or off at one point of a log.
type FeederScan struct {
	// ShedEntries holds the last entry of each such feeder.
	ShedEntries   []client.AuditEntry
	expectedCount int
	seenNames     map[string]bool
}

// AddEntry takes the entries of feeders from that point backwards, and reports whether it needs older ones.
func (s *FeederScan) AddEntry(entry client.AuditEntry) bool {
	if s.seenNames == nil {
		s.seenNames, s.expectedCount = map[string]bool{}, entry.ShedFeederCount
	}
	if !s.seenNames[entry.Feeder] && entry.Action != client.AuditFeederRestored && len(s.ShedEntries) < s.expectedCount {
		s.ShedEntries = append(s.ShedEntries, entry)
	}
	s.seenNames[entry.Feeder] = true
	return len(s.ShedEntries) < s.expectedCount
}

// restoreFeederStates continues the outages that the previous process has recorded.
func (l *Log) restoreFeederStates() error {
	segments, err := l.feeders.files.listSegments()
	scan, needsOlder := FeederScan{}, true
	for index := len(segments) - 1; index >= 0 && needsOlder; index-- {
		// An unreadable segment must not prevent the start. Queries report it.
		content, _ := l.feeders.files.readSegment(segments[index])
		entries, _ := parseSegment(content)
		for _, entry := range slices.Backward(entries) {
			needsOlder = scan.AddEntry(entry)
		}
	}
	l.feederStates, l.shedFeederCount = map[string]*feederState{}, len(scan.ShedEntries)
	for _, entry := range scan.ShedEntries {
		l.feederStates[entry.Feeder] = &feederState{
			action: entry.Action, loadKilowatts: entry.LoadKilowatts,
			isOpen: entry.Action == client.AuditFeederOff, commandEnd: model.Never,
		}
	}
	return err
}

// RecordFeederCommand takes a changed command of the feeder name at the Unix time at.
func (l *Log) RecordFeederCommand(at time.Duration, name string, change model.FeederChange) {
	l.updateFeeder(at, name, func(state *feederState) {
		if change.Command != model.FeederCommandOpen {
			state.commandEnd = min(state.commandEnd, at)
		} else if state.commandEnd = model.Never; state.action != client.AuditFeederOff {
			// The load of a feeder that is off was measured, whereas a restarted controller only estimates it.
			state.loadKilowatts = int64(change.Kilowatts)
		}
	})
}

// RecordBreakerPosition takes each reading of the feeder name. It records only the changes that shedding has caused.
func (l *Log) RecordBreakerPosition(at time.Duration, name string, position model.BreakerPosition) {
	if position != model.BreakerUnknown {
		l.updateFeeder(at, name, func(state *feederState) { state.isOpen = position == model.BreakerOpen })
	}
}

// RetainFeeders ends the outages of the feeders that names lacks, because no further reading can end them.
// An outage continues under the result of findSuccessor, which is the same breaker's new name, or "".
func (l *Log) RetainFeeders(at time.Duration, names []string, findSuccessor func(name string) string) {
	l.mutex.Lock()
	knownNames := slices.Sorted(maps.Keys(l.feederStates))
	l.mutex.Unlock()
	for _, name := range knownNames {
		if slices.Contains(names, name) {
			continue
		}
		var ended feederState
		l.updateFeeder(at, name, func(state *feederState) { ended, state.isOpen, state.commandEnd = *state, false, 0 })
		if ended.action == client.AuditFeederRestored {
			continue
		}
		if successor := findSuccessor(name); successor != "" {
			l.updateFeeder(at, successor, func(state *feederState) {
				state.isOpen, state.loadKilowatts, state.commandEnd = ended.isOpen, ended.loadKilowatts, max(ended.commandEnd, at)
			})
		}
	}
}

// updateFeeder adds an entry if editState changes the feeder's action.
func (l *Log) updateFeeder(at time.Duration, name string, editState func(*feederState)) {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	if l.feederStates[name] == nil {
		l.feederStates[name] = &feederState{action: client.AuditFeederRestored}
	}
	state, action := l.feederStates[name], client.AuditFeederRestored
	switch editState(state); {
	case state.isOpen && (state.action == client.AuditFeederOff || at-lateOpeningTimeout < state.commandEnd):
		action = client.AuditFeederOff
	case state.commandEnd == model.Never:
		action = client.AuditFeederCommanded
	}
	switch {
	case action == state.action:
		return
	case action == client.AuditFeederRestored:
		l.shedFeederCount--
	case state.action == client.AuditFeederRestored:
		l.shedFeederCount++
	}
	state.action = action
	entry := newEntry(at, model.Source{}, action, nil)
	entry.Interface, entry.Feeder = "", name
	entry.LoadKilowatts, entry.ShedFeederCount = state.loadKilowatts, l.shedFeederCount
	l.enqueueEntry(&l.feeders, entry)
}
