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
	// isOutdated is set while isOpen stems from a restored data directory.
	isOutdated bool
	// isOpeningUnreported is set from the end of a command to open that no position has confirmed until the next position.
	isOpeningUnreported bool
	lastCommand         model.FeederCommand
	// reopeningTime is the Unix time of the last command to open that followed one to close while isOpeningCommanded held,
	// or 0 once the breaker has closed since.
	reopeningTime time.Duration
	// commandEnd is the Unix time at which the last command to open ended, or model.Never while it stands.
	commandEnd time.Duration
}

// isOpeningCommanded reports whether an open position at the Unix time at is attributed to a command.
func (s *feederState) isOpeningCommanded(at time.Duration) bool {
	return s.action == client.AuditFeederOff || at-lateOpeningTimeout < s.commandEnd
}

// FeederScan finds the feeders that were commanded or off at one point of a log.
type FeederScan struct {
	// ShedEntries holds the last entry of each such feeder.
	ShedEntries []client.AuditEntry
	// NewestEntry is the last entry before that point, or zero.
	NewestEntry client.AuditEntry
	seenNames   map[string]bool
}

// AddEntry takes the entries of feeders from that point backwards, and reports whether it needs older ones.
func (s *FeederScan) AddEntry(entry client.AuditEntry) bool {
	if s.seenNames == nil {
		s.seenNames, s.NewestEntry = map[string]bool{}, entry
	}
	if !s.seenNames[entry.Feeder] && entry.Action != client.AuditFeederRestored && len(s.ShedEntries) < s.NewestEntry.ShedFeederCount {
		s.ShedEntries = append(s.ShedEntries, entry)
	}
	s.seenNames[entry.Feeder] = true
	return len(s.ShedEntries) < s.NewestEntry.ShedFeederCount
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
	l.feederStates, l.shedFeederCount, l.lastFeederEntry = map[string]*feederState{}, len(scan.ShedEntries), scan.NewestEntry
	for _, entry := range scan.ShedEntries {
		l.feederStates[entry.Feeder] = &feederState{
			action: entry.Action, loadKilowatts: entry.LoadKilowatts,
			isOpen: entry.Action != client.AuditFeederCommanded, isOutdated: entry.Action == client.AuditFeederUnknown,
		}
	}
	return err
}

func (l *Log) listFeederNames() []string {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	return slices.Sorted(maps.Keys(l.feederStates))
}

// EndFeederCommands records that the commands of the previous process have ended by the Unix time at.
func (l *Log) EndFeederCommands(at time.Duration) {
	for _, name := range l.listFeederNames() {
		l.updateFeeder(at, name, func(state *feederState) { state.commandEnd = at })
	}
}

// OutdateFeeders records that the log is a copy, which can lack any change after the Unix time recordEnd.
func (l *Log) OutdateFeeders(recordEnd time.Duration) {
	for _, name := range l.listFeederNames() {
		l.updateFeeder(recordEnd, name, func(state *feederState) { state.isOutdated = state.isOpen })
	}
}

// CorrectFeederTimes takes a Unix time that the committee has verified. If the last entry is later, as after
// a rewind, it repeats the present states under the next client.AuditEntry.ClockCorrectionCount.
func (l *Log) CorrectFeederTimes(at time.Duration) {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	last := &l.lastFeederEntry
	if !last.Time.After(time.Unix(0, int64(at))) {
		return
	}
	last.Time = time.Time{}
	last.ClockCorrectionCount++
	if l.shedFeederCount == 0 {
		l.addFeederEntry(at, last.Feeder, &feederState{action: client.AuditFeederRestored, loadKilowatts: last.LoadKilowatts})
	}
	for _, name := range slices.Sorted(maps.Keys(l.feederStates)) {
		if state := l.feederStates[name]; state.action != client.AuditFeederRestored {
			l.addFeederEntry(at, name, state)
		}
	}
}

// RecordFeederCommand takes a changed command of the feeder name at the Unix time at.
func (l *Log) RecordFeederCommand(at time.Duration, name string, change model.FeederChange) {
	l.updateFeeder(at, name, func(state *feederState) {
		if change.Command == model.FeederCommandOpen && state.lastCommand == model.FeederCommandClose && state.isOpeningCommanded(at) {
			state.reopeningTime = at
		}
		if state.lastCommand = change.Command; change.Command != model.FeederCommandOpen {
			state.isOpeningUnreported = state.isOpeningUnreported || state.commandEnd == model.Never && !state.isOpen
			state.commandEnd = min(state.commandEnd, at)
		} else if state.commandEnd = model.Never; state.action != client.AuditFeederOff {
			// The load of a feeder that is off was measured, whereas a restarted controller only estimates it.
			state.loadKilowatts = int64(change.Kilowatts)
		}
	})
}

// CorrectFeederLoad takes the measured pre-trip load of the feeder name. It does not change an outage that has begun.
func (l *Log) CorrectFeederLoad(name string, kilowatts int64) {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	if state := l.feederStates[name]; state != nil && !state.isOpen {
		state.loadKilowatts = kilowatts
	}
}

// RecordBreakerPosition takes each reading of the feeder name. It records only the changes that shedding has caused.
func (l *Log) RecordBreakerPosition(at time.Duration, name string, position model.BreakerPosition) {
	if position == model.BreakerUnknown {
		return
	}
	l.updateFeeder(at, name, func(state *feederState) {
		if (state.isOutdated || state.isOpeningUnreported) && position == model.BreakerOpen {
			state.commandEnd = max(state.commandEnd, at)
		}
		// The breaker has executed its command, so only a later one explains another opening.
		if state.isOpen && position != model.BreakerOpen {
			if state.commandEnd != model.Never {
				state.commandEnd = state.reopeningTime
			}
			state.reopeningTime = 0
		}
		state.isOpen, state.isOutdated, state.isOpeningUnreported = position == model.BreakerOpen, false, false
	})
}

// RetainFeeders ends the outages of the feeders that names lacks, because no further reading can end them.
// An outage continues under the result of findSuccessor, which is the same breaker's new name, or "".
func (l *Log) RetainFeeders(at time.Duration, names []string, findSuccessor func(name string) string) {
	for _, name := range l.listFeederNames() {
		if slices.Contains(names, name) {
			continue
		}
		var ended feederState
		l.updateFeeder(at, name, func(state *feederState) {
			ended, *state = *state, feederState{action: state.action, loadKilowatts: state.loadKilowatts}
		})
		if ended.action == client.AuditFeederRestored {
			continue
		}
		if successor := findSuccessor(name); successor != "" {
			l.updateFeeder(at, successor, func(state *feederState) {
				state.isOpen, state.loadKilowatts, state.commandEnd = ended.isOpen, ended.loadKilowatts, max(ended.commandEnd, at)
				state.isOutdated = ended.isOutdated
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
	case state.isOutdated:
		action = client.AuditFeederUnknown
	case state.isOpen && state.isOpeningCommanded(at):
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
	l.addFeederEntry(at, name, state)
}

// addFeederEntry requires the mutex. An unverified clock dates no entry before its predecessor.
func (l *Log) addFeederEntry(at time.Duration, name string, state *feederState) {
	entry := newEntry(at, model.Source{}, state.action, nil)
	if entry.Time.Before(l.lastFeederEntry.Time) {
		entry.Time = l.lastFeederEntry.Time
	}
	entry.ClockCorrectionCount = l.lastFeederEntry.ClockCorrectionCount
	entry.Interface, entry.Feeder = "", name
	entry.LoadKilowatts, entry.ShedFeederCount = state.loadKilowatts, l.shedFeederCount
	l.lastFeederEntry = entry
	l.enqueueEntry(&l.feeders, entry)
}
