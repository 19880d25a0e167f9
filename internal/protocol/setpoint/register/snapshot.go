package register

import (
	"cmp"
	"crypto/sha256"
	"encoding/binary"
	"maps"
	"slices"

	"github.com/mistral-grid/gridpact/internal/protocol/model"
)

// State is that of a site's or a feeder's inhibit. A feeder gets commands only if both are Clear.
// The values are part of the wire and disk formats.
type State uint8

const (
	// Clear has no inhibit.
	Clear State = iota
	// Inhibited has one.
	Inhibited
	// Unknown can have had an inhibit that is lost.
	Unknown
)

// States holds those of one site.
type States struct {
	Site State
	// Feeders is in the order of the site's rows. It omits the trailing Clear states.
	Feeders []State
}

func newStates(site State, rows model.FeederTable, getState func(model.Feeder) State) States {
	states := States{Site: site}
	for index, row := range rows {
		if state := getState(row); state != Clear {
			states.Feeders = append(append(states.Feeders, make([]State, index-len(states.Feeders))...), state)
		}
	}
	return states
}

// GetFeeder returns the state of the site's row with index.
func (s States) GetFeeder(index int) State {
	if index < len(s.Feeders) {
		return s.Feeders[index]
	}
	return Clear
}

// Write replaces all states of Site. Slot is the newest that the site had observed, and orders its writes.
type Write struct {
	Site   model.NodeID
	Slot   model.Slot
	States States
	// Tag is File.Tag. 0 keeps that of the site's previous write.
	Tag uint32
}

// Table is a feeder table, with a digest of what the register depends on.
type Table struct {
	Rows   model.FeederTable
	Digest uint64
}

// NewTable takes the rows of a configuration, including those of removed sites.
func NewTable(rows model.FeederTable) *Table {
	var encoded []byte
	for _, row := range rows {
		encoded = binary.BigEndian.AppendUint16(encoded, uint16(row.Site))
		encoded = binary.BigEndian.AppendUint64(encoded, uint64(row.GetID()))
	}
	return &Table{Rows: rows, Digest: computeHash(encoded)}
}

func computeHash(encoded []byte) uint64 {
	digest := sha256.Sum256(encoded)
	return binary.BigEndian.Uint64(digest[:])
}

// SelectSiteRows returns the rows of site in table.
func SelectSiteRows(table model.FeederTable, site model.NodeID) model.FeederTable {
	start, end := table.FindSite(site)
	return table[start:end]
}

// TableFinder returns the table with digest, or nil if the controller holds no configuration with it.
type TableFinder func(digest uint64) *Table

// siteRecord is the zero value for a site that has not written, and is not Unknown.
type siteRecord struct {
	state     State
	writeSlot model.Slot
	tag       uint32
}

// getFeederDefault returns the state of the site's feeders that have no entry.
func (r siteRecord) getFeederDefault() State {
	if r.state == Unknown {
		return Unknown
	}
	return Clear
}

// Snapshot is one version of the register. It is immutable.
type Snapshot struct {
	// version is the first slot that could decide the snapshot, and resetSlot that of the last reset, or 0.
	version, resetSlot model.Slot
	tableDigest        uint64
	sites              map[model.NodeID]siteRecord
	// feeders has an entry for each feeder whose state is not the default of its site.
	feeders map[model.FeederID]State
	// absentRows is in the order of model.CompareAbsentRows.
	absentRows []model.AbsentRow

	reference Reference
	encoded   string
}

// deriveSnapshot returns the snapshot of a reference of KindInitial or KindReset, under table.
func deriveSnapshot(reference Reference, table *Table) *Snapshot {
	s := &Snapshot{
		version: model.Slot(reference.Hash), resetSlot: model.Slot(reference.Hash), tableDigest: table.Digest,
		sites: map[model.NodeID]siteRecord{}, feeders: map[model.FeederID]State{}, reference: reference,
	}
	if reference.Kind == KindReset {
		for _, row := range table.Rows {
			s.sites[row.Site] = siteRecord{state: Unknown}
		}
	}
	return s
}

// GetReference returns the name of s.
func (s *Snapshot) GetReference() Reference { return s.reference }

// GetEncoding returns the argument for ParseSnapshot.
func (s *Snapshot) GetEncoding() string { return s.encoded }

// AppliesTo reports whether s can be read under table. Otherwise an Update must first convert it.
func (s *Snapshot) AppliesTo(table *Table) bool {
	return s.tableDigest == table.Digest || s.reference.IsAllClear()
}

func (s *Snapshot) getFeederState(row model.Feeder) State {
	if state, hasEntry := s.feeders[row.GetID()]; hasEntry {
		return state
	}
	return s.sites[row.Site].getFeederDefault()
}

// getInheritedState returns the state that the feeder of row has after it has left its site.
func (s *Snapshot) getInheritedState(row model.Feeder) State {
	own, site := s.getFeederState(row), s.sites[row.Site].state
	if own == Inhibited || site == Clear {
		return own
	}
	return site
}

func (s *Snapshot) setFeederState(row model.Feeder, state State) {
	if state == s.sites[row.Site].getFeederDefault() {
		delete(s.feeders, row.GetID())
	} else {
		s.feeders[row.GetID()] = state
	}
}

// IsProtected reports whether the feeder of row, or its site, is not Clear. s must apply to the table of row.
func (s *Snapshot) IsProtected(row model.Feeder) bool { return s.getInheritedState(row) != Clear }

// Answer is what a decided snapshot has of one site.
type Answer struct {
	// Slot has decided the snapshot or kept it, in Epoch.
	Slot  model.Slot
	Epoch uint32
	// WriteSlot is that of the site's last write since the last reset, or 0.
	WriteSlot model.Slot
	States    States
	// Tag is the last Write.Tag of the site.
	Tag uint32
}

// ReadSite returns the Answer for site, without Slot and Epoch. s must apply to table.
func (s *Snapshot) ReadSite(table *Table, site model.NodeID) Answer {
	record := s.sites[site]
	states := newStates(record.state, SelectSiteRows(table.Rows, site), s.getFeederState)
	return Answer{WriteSlot: record.writeSlot, States: states, Tag: record.tag}
}

// AcceptsWrite reports whether write follows the last reset, and the last write of its site.
func (s *Snapshot) AcceptsWrite(write Write) bool {
	return write.Slot >= s.resetSlot && write.Slot > s.sites[write.Site].writeSlot
}

// Update derives a snapshot from Base: it converts that to the table with TableDigest, and then applies Writes and
// Rows. The sites must have made those in the epoch of that table.
type Update struct {
	Base        Reference
	Version     model.Slot
	TableDigest uint64
	Writes      []Write
	Rows        RowChanges
}

// applyUpdate returns the successor of s under table, or nil if the conversion needs a table that findTable lacks.
func (s *Snapshot) applyUpdate(update *Update, table *Table, findTable TableFinder) *Snapshot {
	next := &Snapshot{
		version: update.Version, resetSlot: s.resetSlot, tableDigest: table.Digest,
		sites: maps.Clone(s.sites), feeders: maps.Clone(s.feeders),
		absentRows: applyRowChanges(s.absentRows, update.Rows),
	}
	if !s.AppliesTo(table) {
		previous := findTable(s.tableDigest)
		if previous == nil {
			return nil
		}
		next.convertStates(s, previous, table)
	}
	for _, write := range update.Writes {
		rows := SelectSiteRows(table.Rows, write.Site)
		if len(rows) == 0 || !next.AcceptsWrite(write) {
			continue
		}
		next.sites[write.Site] = siteRecord{write.States.Site, write.Slot, cmp.Or(write.Tag, next.sites[write.Site].tag)}
		for index, row := range rows {
			next.setFeederState(row, write.States.GetFeeder(index))
		}
	}
	next.sealContents()
	return next
}

// convertStates replaces the states of s with those that base has under the table previous. It drops the feeders that
// table lacks, and the Clear sites without rows. A new feeder has the default of its site.
func (s *Snapshot) convertStates(base *Snapshot, previous, table *Table) {
	maps.DeleteFunc(s.sites, func(site model.NodeID, record siteRecord) bool {
		return record.state == Clear && len(SelectSiteRows(table.Rows, site)) == 0
	})
	clear(s.feeders)
	previousRows := make(map[model.FeederID]model.Feeder, len(previous.Rows))
	for _, row := range previous.Rows {
		previousRows[row.GetID()] = row
	}
	for _, row := range table.Rows {
		previousRow, isKept := previousRows[row.GetID()]
		if isKept && previousRow.Site == row.Site {
			s.setFeederState(row, base.getFeederState(previousRow))
		} else if isKept {
			s.setFeederState(row, base.getInheritedState(previousRow))
		}
	}
}

// ListDroppedRows returns the rows of current whose IDs next lacks.
func ListDroppedRows(current, next model.FeederTable) model.FeederTable {
	isKept := make(map[model.FeederID]bool, len(next))
	for _, row := range next {
		isKept[row.GetID()] = true
	}
	return slices.DeleteFunc(slices.Clone(current), func(row model.Feeder) bool { return isKept[row.GetID()] })
}

// ProtectsAny reports whether w makes Snapshot.IsProtected hold for any of rows, which are an ordered subset of table.
func (w Write) ProtectsAny(table *Table, rows model.FeederTable) bool {
	selected := SelectSiteRows(rows, w.Site)
	for index, row := range SelectSiteRows(table.Rows, w.Site) {
		if (w.States.Site != Clear || w.States.GetFeeder(index) != Clear) && slices.Contains(selected, row) {
			return true
		}
	}
	return false
}
