package register

import (
	"fmt"
	"maps"
	"math"
	"slices"

	"github.com/mistral-grid/gridpact/internal/protocol/model"
)

// unwrittenSlot is the Entry.Slot of an inhibit that was set before the site had read the register.
const unwrittenSlot = math.MaxInt64

// maxWriteAgeSlots is the age from which a site repeats a write under a new slot. Relays drop one of twice that age.
const maxWriteAgeSlots = DraftLifetimeSlots / 2

var (
	errUnread = fmt.Errorf("%w: the site has not read the cluster's register of inhibits yet, so it can end none; "+
		"repeat the command", model.ErrUndeliverable)
	errUnknown = fmt.Errorf("%w: the site can have lost inhibits of its feeders. "+
		"Inhibit those feeders again, and then run `gridpact inhibit off --confirm-lost`", model.ErrRefused)
)

// Entry is one state in a File.
type Entry struct {
	State State
	// Slot is 0 unless State is Inhibited. Every write of the site from that slot on includes the inhibit, or its end.
	Slot model.Slot
}

// File is what a site stores.
type File struct {
	// Epoch is the last one in which the site is known to have had all of Feeders.
	Epoch uint32
	// Tag identifies the last inhibit that was set before a read, or is 0. No slot orders that among the site's writes,
	// so each later write has the tag. A register with it has had every inhibit of this file with unwrittenSlot.
	Tag  uint32
	Site Entry
	// Feeders lacks those that are Unknown.
	Feeders map[model.FeederID]Entry
}

func (f *File) getFeeder(id model.FeederID) Entry {
	if entry, hasEntry := f.Feeders[id]; hasEntry {
		return entry
	}
	return Entry{State: Unknown}
}

func (f *File) forgetClearFeeders() {
	maps.DeleteFunc(f.Feeders, func(_ model.FeederID, entry Entry) bool { return entry.State != Inhibited })
}

// Change is an operator's command for the site, or else for the feeder with ID. See model.InhibitChange.
type Change struct {
	IsForSite          bool
	ID                 model.FeederID
	IsOn, ConfirmsLoss bool
	// Tag is a random number other than 0. It becomes File.Tag if the site has not read the register.
	Tag uint32
}

// Observation is what a site takes from a timely decision.
type Observation struct {
	Slot      model.Slot
	Epoch     uint32
	Reference Reference
	// Rows are those of the site in Epoch.
	Rows model.FeederTable
}

// sentWrite covers the changes up to sequence.
type sentWrite struct {
	Write
	epoch    uint32
	sequence uint64
}

// Site holds the inhibits of one site. Its caller stores EncodeFile after each change of GetFileVersion.
type Site struct {
	id          model.NodeID
	file        File
	fileVersion uint64
	observed    Observation
	// hasRead is set once file includes every confirmed inhibit. Until then,
	// only an answer from minAnswerSlot on counts.
	hasRead       bool
	minAnswerSlot model.Slot

	// sequence counts the changes that need a write. A decided snapshot has had those up to confirmedSequence.
	// Those up to voidedSequence can have been lost in a change of the table.
	sequence, confirmedSequence, voidedSequence uint64
	// sent holds the unconfirmed writes in ascending order. lastWriteSlot is that of the newest write of this process.
	sent          []sentWrite
	lastWriteSlot model.Slot
}

// NewSite takes the stored result of EncodeFile, or nil. isCopied is set if that is known to be a copy,
// such as a backup.
func NewSite(id model.NodeID, stored []byte, isCopied bool) *Site {
	// A missing or unreadable file has only Unknown states.
	file, err := ParseFile(stored)
	s := &Site{id: id, file: file}
	if err != nil {
		return s
	}
	// stored can be a conversion in memory, or an unsynced write of the previous process.
	s.fileVersion++
	if isCopied {
		s.file.forgetClearFeeders()
	}
	if isCopied && s.file.Site.State == Clear {
		s.file.Site.State = Unknown
	}
	return s
}

// EncodeFile returns the argument for the next NewSite.
func (s *Site) EncodeFile() []byte { return s.file.Encode() }

// GetFileVersion rises with each change of EncodeFile.
func (s *Site) GetFileVersion() uint64 { return s.fileVersion }

// HasRead reports whether the site may command its Clear feeders in epoch.
func (s *Site) HasRead(epoch uint32) bool { return s.hasRead && s.observed.Epoch == epoch }

// GetStates returns those of the site with rows.
func (s *Site) GetStates(rows model.FeederTable) States {
	return newStates(s.file.Site.State, rows, func(row model.Feeder) State {
		return s.file.getFeeder(row.GetID()).State
	})
}

// ObserveDecision takes the timely slots in ascending order.
// No earlier process of the site may have observed any of them.
func (s *Site) ObserveDecision(next Observation) {
	previous := s.observed
	s.observed = next
	if next.Epoch != previous.Epoch {
		s.adoptEpoch(previous.Rows)
	}
	if previous.Slot == 0 || next.Reference.ResetTag != previous.Reference.ResetTag {
		s.minAnswerSlot, s.sent = next.Slot, nil
		if s.hasRead {
			s.sequence++
		}
	}
	if s.hasRead || len(next.Rows) == 0 {
		return
	}
	switch {
	case next.Reference.Kind == KindReset:
		s.mergeAnswer(Answer{States: newStates(Unknown, next.Rows, func(model.Feeder) State { return Unknown })})
	// Only the slot of the site's last write shows whether an operator has ended an inhibit that the file has.
	case next.Reference.Kind == KindInitial, next.Reference.Kind == KindClear && !s.hasInhibit():
		s.mergeAnswer(Answer{})
	}
}

func (s *Site) hasInhibit() bool {
	states := s.GetStates(s.observed.Rows)
	return states.Site == Inhibited || slices.Contains(states.Feeders, Inhibited)
}

// adoptEpoch keeps the states of the feeders that have stayed with the site.
// previousRows are those of the last observation.
func (s *Site) adoptEpoch(previousRows model.FeederTable) {
	epoch, rows := s.observed.Epoch, s.observed.Rows
	containsID := func(rows model.FeederTable, id model.FeederID) bool {
		return slices.ContainsFunc(rows, func(row model.Feeder) bool { return row.GetID() == id })
	}
	entryCount := len(s.file.Feeders)
	maps.DeleteFunc(s.file.Feeders, func(id model.FeederID, _ Entry) bool { return !containsID(rows, id) })
	hasLostFeeder := len(s.file.Feeders) < entryCount
	hasNewFeeder := slices.ContainsFunc(rows, func(row model.Feeder) bool {
		return !containsID(previousRows, row.GetID())
	})
	// In the epochs between, a feeder can have moved to another site, got an inhibit there, and returned.
	hasSkippedEpoch := epoch != s.file.Epoch && epoch != s.file.Epoch+1
	if hasSkippedEpoch {
		s.file.forgetClearFeeders()
	}
	mustRead := hasSkippedEpoch || hasNewFeeder || len(rows) == 0
	if hasLostFeeder || len(rows) == 0 || s.hasRead && mustRead {
		s.voidedSequence = s.sequence
	}
	if mustRead {
		s.hasRead, s.sent = false, nil
	}
	if entryCount > 0 && (hasLostFeeder || epoch != s.file.Epoch) {
		s.fileVersion++
	}
	s.file.Epoch = epoch
}

// HandleAnswer takes an acceptor's answer to any request of the site.
func (s *Site) HandleAnswer(answer Answer) {
	if s.observed.Slot == 0 || answer.Slot < s.minAnswerSlot {
		return
	}
	if !s.hasRead && answer.Epoch == s.observed.Epoch && len(s.observed.Rows) > 0 {
		s.mergeAnswer(answer)
	}
	for len(s.sent) > 0 && s.sent[0].Slot <= answer.WriteSlot {
		s.confirmedSequence, s.sent = s.sent[0].sequence, s.sent[1:]
	}
}

func (s *Site) getNextWriteSlot() model.Slot { return max(s.observed.Slot, s.lastWriteSlot+1) }

// mergeAnswer ends the read. The site then writes if the result differs from the register.
func (s *Site) mergeAnswer(answer Answer) {
	needsWrite := false
	merge := func(stored Entry, registered State) Entry {
		// The register has not had this inhibit, or has lost it.
		isNewer := stored.State == Inhibited && stored.Slot > answer.WriteSlot
		if stored.Slot == unwrittenSlot && answer.Tag != 0 && answer.Tag == s.file.Tag {
			isNewer = false
		}
		merged := Entry{State: registered}
		if isNewer || registered == Unknown {
			merged.State = stored.State
		}
		if merged.State == Inhibited && registered == Inhibited {
			merged.Slot = max(answer.WriteSlot, 1)
		} else if merged.State == Inhibited {
			merged.Slot = s.getNextWriteSlot()
		}
		needsWrite = needsWrite || merged.State != registered
		return merged
	}
	previous := s.file.Encode()
	s.file.Site = merge(s.file.Site, answer.States.Site)
	for index, row := range s.observed.Rows {
		if merged := merge(s.file.getFeeder(row.GetID()), answer.States.GetFeeder(index)); merged.State != Unknown {
			s.file.Feeders[row.GetID()] = merged
		}
	}
	if !slices.Equal(previous, s.file.Encode()) {
		s.fileVersion++
	}
	if needsWrite {
		s.sequence++
	}
	s.hasRead = true
}

// ApplyChange puts change into force. epoch is that of the table in which the operator has named the feeder.
func (s *Site) ApplyChange(epoch uint32, change Change) (model.InhibitTicket, error) {
	if !change.IsOn && !s.HasRead(epoch) {
		return model.InhibitTicket{}, errUnread
	}
	isUnknown := func(row model.Feeder) bool { return s.file.getFeeder(row.GetID()).State == Unknown }
	if change.IsForSite && !change.IsOn && !change.ConfirmsLoss && slices.ContainsFunc(s.observed.Rows, isUnknown) {
		return model.InhibitTicket{}, errUnknown
	}
	previous := s.file.Encode()
	if !s.HasRead(epoch) {
		s.file.Tag = change.Tag
	}
	switch {
	case change.ConfirmsLoss && !change.IsOn:
		s.clearUnknownStates()
	case change.IsForSite:
		s.file.Site = s.updateEntry(epoch, s.file.Site, change.IsOn)
	default:
		s.file.Feeders[change.ID] = s.updateEntry(epoch, s.file.getFeeder(change.ID), change.IsOn)
	}
	// The first command needs a write even if it changes nothing,
	// because a write of an earlier process can be under way.
	if !slices.Equal(previous, s.file.Encode()) || s.sequence == s.voidedSequence {
		s.sequence++
		s.fileVersion++
	}
	return model.InhibitTicket{Sequence: s.sequence, FileVersion: s.fileVersion}, nil
}

// clearUnknownStates keeps the inhibits that the operator has set again, also that of the site.
func (s *Site) clearUnknownStates() {
	if s.file.Site.State == Unknown {
		s.file.Site = Entry{State: Clear}
	}
	for _, row := range s.observed.Rows {
		if s.file.getFeeder(row.GetID()).State == Unknown {
			s.file.Feeders[row.GetID()] = Entry{State: Clear}
		}
	}
}

func (s *Site) updateEntry(epoch uint32, entry Entry, isOn bool) Entry {
	switch {
	case !isOn:
		return Entry{State: Clear}
	case !s.HasRead(epoch):
		return Entry{State: Inhibited, Slot: unwrittenSlot}
	case entry.State == Inhibited:
		return entry
	default:
		return Entry{State: Inhibited, Slot: s.getNextWriteSlot()}
	}
}

// GetOutcome returns that of the change with ticket, if the file with syncedVersion is durable.
func (s *Site) GetOutcome(ticket model.InhibitTicket, syncedVersion uint64) model.InhibitOutcome {
	switch {
	case ticket.Sequence <= s.voidedSequence:
		return model.InhibitVoided
	case ticket.FileVersion > syncedVersion:
		return model.InhibitUnstored
	case ticket.Sequence > s.confirmedSequence:
		return model.InhibitUnregistered
	default:
		return model.InhibitConfirmed
	}
}

// Request asks an acceptor for an Answer in Epoch, from MinSlot on, whose snapshot no longer accepts Write.
type Request struct {
	Epoch   uint32
	MinSlot model.Slot
	// Write has the Slot 0 in a read.
	Write Write
}

// NeedsAnswer reports whether the site has a read or a write to complete.
func (s *Site) NeedsAnswer() bool {
	return len(s.observed.Rows) > 0 && (!s.hasRead || s.confirmedSequence < s.sequence)
}

// HasUnsentChange reports whether NewRequest would return a write with changes that no earlier one has had.
func (s *Site) HasUnsentChange() bool {
	isSent := len(s.sent) > 0 && s.sent[len(s.sent)-1].sequence == s.sequence
	return s.NeedsAnswer() && s.hasRead && !isSent && s.observed.Slot > s.lastWriteSlot
}

// NewRequest requires NeedsAnswer. A process makes at most one write for each slot, because the slot orders them.
func (s *Site) NewRequest() Request {
	request := Request{Epoch: s.observed.Epoch, MinSlot: s.minAnswerSlot}
	if !s.hasRead {
		return request
	}
	var last sentWrite
	if len(s.sent) > 0 {
		last = s.sent[len(s.sent)-1]
	}
	isOutdated := last.sequence != s.sequence || last.epoch != request.Epoch ||
		last.Slot+maxWriteAgeSlots <= s.observed.Slot
	if isOutdated && s.observed.Slot > s.lastWriteSlot {
		write := Write{Site: s.id, Slot: s.observed.Slot, States: s.GetStates(s.observed.Rows), Tag: s.file.Tag}
		last, s.lastWriteSlot = sentWrite{write, request.Epoch, s.sequence}, write.Slot
		// The confirmation of a later write covers a dropped one.
		s.sent = append(s.sent[max(0, len(s.sent)+1-maxWriteAgeSlots):], last)
	}
	if last.epoch == request.Epoch {
		request.Write = last.Write
	}
	return request
}
