package register

import (
	"cmp"
	"slices"

	"github.com/mistral-grid/gridpact/internal/protocol/model"
)

const (
	// logLength is how many decided snapshots stay in memory,
	// so that a download can end while further ones are decided.
	logLength = 32
	// maxLeadSlots exceeds the age of any decision that a controller observes. A later version precedes a rewind.
	maxLeadSlots = 1024
)

// heldSnapshot is a decided snapshot, or a draft.
type heldSnapshot struct {
	snapshot *Snapshot
	// update has derived snapshot. It is nil for one that was loaded or fetched whole.
	update *Update
	// fileVersion is the first that has snapshot.
	fileVersion uint64
}

// Replica holds an acceptor's snapshots. Its caller stores EncodeFile after each change of GetFileVersion.
type Replica struct {
	// held has every snapshot that is or can become the decided one. log has the newest decided ones,
	// in ascending order.
	held, log   []heldSnapshot
	fileVersion uint64
	// decided is the reference of decidedSlot, the newest observed one.
	decided     Reference
	decidedSlot model.Slot
	// derived caches the last result of deriveSnapshot.
	derived *Snapshot
}

// NewReplica takes the stored result of EncodeFile, or nil. A snapshot that it cannot read is fetched again.
func NewReplica(stored []byte) *Replica {
	r := &Replica{}
	for _, snapshot := range parseReplicaFile(stored) {
		r.addSnapshot(snapshot, nil)
	}
	return r
}

// GetFileVersion rises with each change of EncodeFile that must be stored.
func (r *Replica) GetFileVersion() uint64 { return r.fileVersion }

func findHeld(list []heldSnapshot, reference Reference) *heldSnapshot {
	index := slices.IndexFunc(list, func(held heldSnapshot) bool { return held.snapshot.reference == reference })
	if index < 0 {
		return nil
	}
	return &list[index]
}

func (r *Replica) addSnapshot(snapshot *Snapshot, update *Update) {
	if findHeld(r.held, snapshot.reference) == nil {
		r.fileVersion++
		r.held = append(r.held, heldSnapshot{snapshot, update, r.fileVersion})
	}
}

// IsSynced reports whether the file with syncedVersion has the snapshot of reference, or none is needed.
func (r *Replica) IsSynced(reference Reference, syncedVersion uint64) bool {
	held := findHeld(r.held, reference)
	return !reference.IsStored() || held != nil && held.fileVersion <= syncedVersion
}

// FindStored returns nil unless the replica has the stored snapshot of reference, or has had it recently.
func (r *Replica) FindStored(reference Reference) *Snapshot {
	if held := findHeld(slices.Concat(r.held, r.log), reference); held != nil {
		return held.snapshot
	}
	return nil
}

// FindSnapshot is FindStored for any kind of reference. table is that in force.
func (r *Replica) FindSnapshot(reference Reference, table *Table) *Snapshot {
	if reference.IsStored() || reference.Kind == KindAbsent {
		return r.FindStored(reference)
	}
	if r.derived == nil || r.derived.reference != reference || r.derived.tableDigest != table.Digest {
		r.derived = deriveSnapshot(reference, table)
	}
	return r.derived
}

// ObserveDecision takes the references of the timely slots in ascending order.
func (r *Replica) ObserveDecision(slot model.Slot, reference Reference) {
	r.decided, r.decidedSlot = reference, slot
	r.markDecided(reference)
}

// markDecided drops the snapshots that no slot can decide after the decided one with reference,
// if the replica has that. The file keeps them until its next change.
func (r *Replica) markDecided(reference Reference) {
	version := model.Slot(reference.Hash)
	if reference.IsStored() {
		held := findHeld(r.held, reference)
		if held == nil {
			return
		}
		version = held.snapshot.version
		if findHeld(r.log, reference) == nil {
			r.log = append(r.log[max(0, len(r.log)+1-logLength):], *held)
			// A delayed chunk can bring an older snapshot, which must not become the base of the next fetch.
			slices.SortFunc(r.log, func(a, b heldSnapshot) int {
				return cmp.Compare(a.snapshot.version, b.snapshot.version)
			})
		}
	}
	r.held = slices.DeleteFunc(r.held, func(held heldSnapshot) bool {
		other := held.snapshot
		isExpired := other.version+DraftLifetimeSlots <= r.decidedSlot || other.version > r.decidedSlot+maxLeadSlots
		return other.reference != reference && (other.version <= version || isExpired && reference == r.decided)
	})
}

// AddDraft applies update, and keeps the result. It returns nil if the replica lacks the base or a table.
func (r *Replica) AddDraft(update *Update, findTable TableFinder) *Snapshot {
	table := findTable(update.TableDigest)
	if table == nil {
		return nil
	}
	base := r.FindSnapshot(update.Base, table)
	isLate := func(write Write) bool { return write.Slot > update.Version }
	if base == nil || update.Version <= base.version || slices.ContainsFunc(update.Writes, isLate) {
		return nil
	}
	next := base.applyUpdate(update, table, findTable)
	if next != nil {
		r.addSnapshot(next, update)
	}
	return next
}

// AddDecided keeps a snapshot that is known to have been decided.
func (r *Replica) AddDecided(snapshot *Snapshot) {
	r.addSnapshot(snapshot, nil)
	r.markDecided(snapshot.reference)
	r.markDecided(r.decided)
}

// GetFetchBase returns the newest snapshot that is known to be decided,
// or else the oldest that an earlier process has held.
func (r *Replica) GetFetchBase() Reference {
	switch {
	case len(r.log) > 0:
		return r.log[len(r.log)-1].snapshot.reference
	case len(r.held) > 0:
		return r.held[0].snapshot.reference
	default:
		return Reference{}
	}
}

// FindDecidedUpdate returns the update that has followed base, or nil if that is not known.
func (r *Replica) FindDecidedUpdate(base Reference) *Update {
	for _, held := range r.log {
		if held.update != nil && held.update.Base == base {
			return held.update
		}
	}
	return nil
}

// DropSnapshots is for a controller outside the committee, once the change of the committee has ended.
func (r *Replica) DropSnapshots() {
	if len(r.held) > 0 {
		r.fileVersion++
	}
	r.held, r.log, r.derived = nil, nil, nil
}
