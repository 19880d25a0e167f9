package auditlog

import (
	"errors"
	"fmt"
	"time"

	"github.com/mistral-grid/gridpact/client"
	"github.com/mistral-grid/gridpact/internal/protocol/model"
)

const (
	// RefreshInterval is how often an unchanged proposal above 0 kW is recorded again. That shows for how long it stood.
	RefreshInterval = time.Minute
	// maxTrackedSources bounds the refreshFilter. Beyond it, refreshes are recorded.
	maxTrackedSources = 1024
	maxErrorLength    = 300
)

var actionsByCommandKind = map[model.CommandKind]client.AuditAction{
	model.CommandRelease: client.AuditRelease, model.CommandOrder: client.AuditOrder, model.CommandReleaseAbsent: client.AuditReleaseAbsent,
	model.CommandBlock: client.AuditBlock, model.CommandUnblock: client.AuditUnblock, model.CommandResume: client.AuditResume,
	model.CommandTest: client.AuditTestOrder, model.CommandGroupOrder: client.AuditGroupOrder,
	model.CommandGroupRaise: client.AuditGroupRaise, model.CommandGroupRelease: client.AuditGroupRelease,
}

// newEntry has the outcome AuditAccepted, or AuditRefused if err is not nil. at is a Unix time.
func newEntry(at time.Duration, source model.Source, action client.AuditAction, err error) client.AuditEntry {
	entry := client.AuditEntry{
		Time: time.UnixMicro(at.Microseconds()).UTC(), Interface: source.Interface.String(), Source: source.Name, Action: action, Outcome: client.AuditAccepted,
		SourceName: source.DeclaredName,
	}
	if err != nil {
		entry.Outcome, entry.Error = client.AuditRefused, fmt.Sprintf("%.*s", maxErrorLength, err)
	}
	return entry
}

func newProposalEntry(at time.Duration, request model.ProposalRequest, err error) client.AuditEntry {
	entry := newEntry(at, request.Source, client.AuditPropose, err)
	entry.SetpointKilowatts, entry.SlotCount, entry.HoldsUntilLowered = new(int64(request.Kilowatts)), request.SlotCount, request.HoldsUntilLowered
	return entry
}

// RecordProposal takes the arguments and results of a SetProposal call at the Unix time at. The lab's own workload is not recorded,
// and nor is a repetition.
func (l *Log) RecordProposal(at time.Duration, request model.ProposalRequest, first model.Slot, err error) (isRecorded bool) {
	if request.Source.Interface == model.InterfaceLab {
		return false
	}
	entry := newProposalEntry(at, request, err)
	if err == nil {
		entry.Slot = int64(first)
	}
	return l.addProposalEntry(request, entry)
}

// ForgetEndedRequest makes the next request of source a change if hasEnded is true for the first slot of its last entry.
func (l *Log) ForgetEndedRequest(source model.Source, hasEnded func(first model.Slot) bool) {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	if last := l.refreshes[getRefreshKey(source)]; last.outcome == client.AuditAccepted && last.request.Kilowatts > 0 && hasEnded(model.Slot(last.recordedSlot)) {
		delete(l.refreshes, getRefreshKey(source))
	}
}

// RecordWithdrawal takes the argument and result of a WithdrawProposal call at the Unix time at.
func (l *Log) RecordWithdrawal(at time.Duration, source model.Source, last model.Slot) (isRecorded bool) {
	entry := newEntry(at, source, client.AuditWithdraw, nil)
	entry.Slot = int64(last) + 1
	return l.addProposalEntry(model.ProposalRequest{Source: source}, entry)
}

// RecordRefusedWithdrawal records that the controller refused a withdrawal with err at the Unix time at.
func (l *Log) RecordRefusedWithdrawal(at time.Duration, source model.Source, err error) {
	l.addProposalEntry(model.ProposalRequest{Source: source}, newEntry(at, source, client.AuditWithdraw, err))
}

// RecordUnconfirmedWrite records that the confirmation of an accepted request failed with err at the Unix time at.
// The request of a withdrawal has only its Source.
func (l *Log) RecordUnconfirmedWrite(at time.Duration, request model.ProposalRequest, err error) {
	if request.Source.Interface == model.InterfaceLab {
		return
	}
	entry := newProposalEntry(at, request, err)
	if request.SlotCount == 0 {
		entry = newEntry(at, request.Source, client.AuditWithdraw, err)
	}
	entry.Outcome = client.AuditUnknown
	l.addProposalEntry(request, entry)
}

// RecordMaintenance records that the controller entered or left maintenance at the Unix time at, or refused that with err.
func (l *Log) RecordMaintenance(at time.Duration, source model.Source, isOn bool, err error) {
	action := client.AuditLeaveMaintenance
	if isOn {
		action = client.AuditEnterMaintenance
	}
	l.addCommandEntry(newEntry(at, source, action, err))
}

// RecordInhibit records a change of the inhibit of feederName, or of the site if that is empty, at the Unix time at.
// The change is in force despite saveError.
func (l *Log) RecordInhibit(at time.Duration, source model.Source, feederName string, isOn bool, saveError error) {
	action := client.AuditClearInhibit
	if isOn {
		action = client.AuditSetInhibit
	}
	entry := newEntry(at, source, action, saveError)
	if entry.Feeder = feederName; saveError != nil {
		entry.Outcome = client.AuditUnknown
	}
	l.addCommandEntry(entry)
}

func (l *Log) addProposalEntry(request model.ProposalRequest, entry client.AuditEntry) (isRecorded bool) {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	if l.refreshes.observeRequest(request, entry) {
		return false
	}
	// Only a source's last request before a cut-off has an effect, so it replaces the entries of the others.
	mutable, slot := l.proposals.queue[l.proposals.frozenCount:], getSlot(entry)
	for index := len(mutable) - 1; index >= 0 && getSlot(mutable[index]) == slot; index-- {
		if earlier := &mutable[index]; earlier.Interface == entry.Interface && earlier.Source == entry.Source && earlier.Slot == entry.Slot && earlier.Outcome == entry.Outcome {
			entry.Sequence, entry.SupersededCount = earlier.Sequence, earlier.SupersededCount+1
			*earlier = entry
			return true
		}
	}
	l.enqueueEntry(&l.proposals, entry)
	return true
}

// getSlot returns the slot in which the request arrived.
func getSlot(entry client.AuditEntry) model.Slot {
	return model.GetSlot(time.Duration(entry.Time.UnixNano()))
}

// Command is an operator's command with the name of its target.
type Command struct {
	model.Command
	// DecidedSlot is the slot that has decided the command, or 0.
	DecidedSlot model.Slot
	TargetName  string
	// GroupNames has the names of Group.Groups.
	GroupNames []string
	// Epoch, unless 0, makes this the change of the configuration to that epoch. Only Source is set then.
	Epoch uint32
	// IsReplacement marks a change that the controller has made by itself, to replace acceptors.
	IsReplacement bool
}

// RecordSubmission records that the controller accepted command at the Unix time at, or refused it with err.
func (l *Log) RecordSubmission(at time.Duration, command Command, err error) {
	l.addCommandEntry(command.newEntry(at, err))
}

// RecordCompletion records that slot reflects an accepted command or, with err, that it failed or that its outcome is unknown.
func (l *Log) RecordCompletion(at time.Duration, command Command, slot model.Slot, err error) {
	entry := command.newEntry(at, err)
	entry.Outcome, entry.Slot = client.AuditDecided, int64(slot)
	if command.DecidedSlot != slot {
		entry.DecidedSlot = int64(command.DecidedSlot)
	}
	if errors.Is(err, model.ErrRefused) || errors.Is(err, model.ErrCommandExpired) || errors.Is(err, model.ErrCommandSuperseded) {
		entry.Outcome = client.AuditRefused
	} else if err != nil {
		entry.Outcome = client.AuditUnknown
	}
	l.addCommandEntry(entry)
}

func (c Command) newEntry(at time.Duration, err error) client.AuditEntry {
	entry := newEntry(at, c.Source, actionsByCommandKind[c.Kind], err)
	if c.Epoch != 0 {
		entry.Action, entry.Epoch = client.AuditConfigure, int64(c.Epoch)
		if c.IsReplacement {
			entry.Interface = "automatic"
		}
		return entry
	}
	if len(c.GroupNames) > 0 {
		c.addGroupTerms(&entry)
		return entry
	}
	switch c.Kind {
	case model.CommandOrder, model.CommandTest:
		entry.SetpointKilowatts, entry.SlotCount = new(int64(c.Kilowatts)), c.SlotCount
	case model.CommandBlock, model.CommandUnblock:
		entry.Controller = &client.Site{ID: int(c.Target), Name: c.TargetName}
	}
	return entry
}

func (l *Log) addCommandEntry(entry client.AuditEntry) {
	// A collector would otherwise get one copy from every site.
	if entry.Origin == nil {
		logCommand(l.logger, entry)
	}
	l.mutex.Lock()
	defer l.mutex.Unlock()
	// A command can end proposals. The same request is then a change, and must not replace an entry before the command's.
	clear(l.refreshes)
	l.proposals.frozenCount = len(l.proposals.queue)
	l.enqueueEntry(&l.commands, entry)
}

// refreshFilter holds the last request of each source.
type refreshFilter map[model.Source]lastRequest

// getRefreshKey is equal for the clients that a setting maps to one source, because each replaces the others' request.
func getRefreshKey(source model.Source) model.Source {
	if source.DeclaredName != "" {
		source.Name = ""
	}
	return source
}

type lastRequest struct {
	request    model.ProposalRequest
	outcome    client.AuditOutcome
	firstSlot  int64
	recordedAt time.Time
	// recordedSlot is the first slot of the entry of recordedAt.
	recordedSlot int64
	// isUnconfirmed is set once an entry with AuditUnknown follows the one of recordedAt.
	isUnconfirmed bool
}

// observeRequest reports whether entry only repeats the source's last request, and so needs no record.
func (f refreshFilter) observeRequest(request model.ProposalRequest, entry client.AuditEntry) (isRefresh bool) {
	last, found := f[getRefreshKey(request.Source)]
	if entry.Outcome == client.AuditUnknown {
		if last.request == request {
			isRefresh, last.isUnconfirmed = last.isUnconfirmed, true
			f[getRefreshKey(request.Source)] = last
		}
		return isRefresh
	}
	hasLapsed := !request.HoldsUntilLowered && entry.Slot > last.firstSlot+request.SlotCount
	isRecent := entry.Time.Sub(last.recordedAt).Abs() < RefreshInterval
	isRefresh = found && last.request == request && last.outcome == entry.Outcome && (request.Kilowatts == 0 || isRecent && !hasLapsed)
	if !isRefresh {
		last = lastRequest{request: request, outcome: entry.Outcome, recordedAt: entry.Time, recordedSlot: entry.Slot}
	}
	if !found && len(f) == maxTrackedSources {
		clear(f)
	}
	last.firstSlot = entry.Slot
	f[getRefreshKey(request.Source)] = last
	return isRefresh
}
