// Package decisions holds what a controller knows about the recent slots: their decisions,
// rosters and marks. The other components read it.
package decisions

import (
	"slices"
	"time"

	"github.com/mistral-grid/gridpact/internal/protocol/core/step"
	"github.com/mistral-grid/gridpact/internal/protocol/model"
	"github.com/mistral-grid/gridpact/internal/protocol/network/overlay"
	"github.com/mistral-grid/gridpact/internal/protocol/rules/consensus"
	"github.com/mistral-grid/gridpact/internal/protocol/rules/knowledge"
	"github.com/mistral-grid/gridpact/internal/protocol/rules/roster"
	"github.com/mistral-grid/gridpact/internal/protocol/setpoint/shedding"
)

const (
	// windowSlots is how many slots are kept in memory. It holds the window of any active anchor.
	windowSlots = 2 * knowledge.WindowSlots
	// finalAgeSlots is the age at which a slot's marks and counts are normally final.
	finalAgeSlots = 2
)

// Entry is what the controller knows about one slot. Only the Writer changes it.
type Entry struct {
	Record model.SlotRecord
	// Value has the Roster roster.UnknownID if the decision came from a history.
	Value model.Value
	// Roster is nil until the list that Value names is known.
	Roster *roster.Roster
	// SkippedCount is how many slots directly before this one can never be timely.
	SkippedCount model.Slot
	// StateBytes is how many bytes the output state of Value took in a typical message.
	StateBytes int
	// ActAt is the boundary from which the named marks let the slot be applied.
	ActAt time.Duration
	// ActionAt is the time from which an action certificate lets the slot be applied, or 0 without one.
	ActionAt time.Duration
	// Lateness is what the slot's own named certificate states, if HasLateness.
	Lateness time.Duration

	// The fields of one byte are adjacent, so that they need no padding.
	HasLateness, IsDecided bool
	// IsTimely states that every later slot derives from Value. IsSteady states that nobody waits for the slot's certificate.
	IsTimely, IsSteady bool
	// ImpliesSlots states that no slot before the next instance of Value's stride gets a vote. Every timely decision has it.
	ImpliesSlots bool
	// IsDerived is set if CloseImpliedSlot has derived Value. No round has decided it, so no message carries it.
	IsDerived bool
	// Level is the depth to which named marks of this run have made the slot known. Record.KnownDepth includes earlier runs.
	Level uint8
	// Hops is the longest causal chain of the slot's datagrams seen before the decision.
	Hops uint8
	// isDirty is set while the history lacks a change of Record.
	isDirty bool
	// isSkipped is set if the SkippedCount of a later slot includes this one.
	isSkipped     bool
	skipsAckRound bool
}

// GetSlot returns the entry's slot.
func (e *Entry) GetSlot() model.Slot { return e.Record.Slot }

// HasValue reports whether the whole decided value is known.
func (e *Entry) HasValue() bool { return e.Value.Roster != roster.UnknownID }

// GetDueTime returns the time from which the entry is due. Without the value it is the earliest possible.
func (e *Entry) GetDueTime() time.Duration {
	return e.GetSlot().GetStart() + roster.ParseID(e.Value.Roster).GetActionTime()
}

// GetDueSlot returns the first later slot at whose start the entry is due.
func (e *Entry) GetDueSlot() model.Slot {
	return e.GetSlot() + max(1, roster.ParseActionDelay(e.Value.Roster))
}

// GetNextHops returns the Hops of a message that the controller sends now.
func (e *Entry) GetNextHops() uint8 { return min(e.Hops, 254) + 1 }

// TopologyFinder finds the topologies of the configurations that the controller holds.
type TopologyFinder interface {
	// FindTopology returns the topology of a value, or nil unless the controller holds its configuration and is a member in it.
	FindTopology(model.EpochState) *overlay.Topology
	// FindTopologyByHash is FindTopology for a wire.Roster.Conversion.
	FindTopologyByHash(shortHash uint32) *overlay.Topology
}

// Table belongs to one controller.
type Table struct {
	// Topology is that of the configuration in force. A decided roster has that of its own epoch; see overlay.Topology.GetTopologyOf.
	Topology *overlay.Topology
	TopologyFinder
	History model.History
	// NewestDecided is the newest slot that this run has learned.
	NewestDecided model.Slot
	// NewestTimely is the newest slot that this run has learned to be timely.
	NewestTimely model.Slot
	// ConflictCount counts the decisions that contradicted a known one.
	ConflictCount uint64
	// States decodes the values of recent slots.
	States shedding.StateCache

	ctx     *step.Context
	entries [windowSlots]Entry
	// depths repeats what the acknowledgements state of each entry, in few cache lines. Slots from loadedFrom to loadedThrough are loaded.
	depths                    [windowSlots]uint8
	loadedFrom, loadedThrough model.Slot
	// dirty holds the slots whose entries the history lacks a change of.
	dirty []model.Slot
	// newestValue outlasts the window, so that holds survive an outage of any length.
	newestValue consensus.Predecessor
	checkpoint  checkpointTracker
	rosters
	references
}

// Writer is the only write access to a table. The engine owns it. A component
// has only the Table, and hands its results to the methods of the Writer that the engine has given it.
type Writer struct{ *Table }

// New returns the writer of an empty table.
func New(ctx *step.Context, topology *overlay.Topology, history model.History, finder TopologyFinder) *Writer {
	t := &Table{Topology: topology, TopologyFinder: finder, History: history, ctx: ctx}
	t.newest = topology.Initial
	return &Writer{t}
}

// SetLastOutput adds the output from before the start, or an adopted one, to the predecessor. It is newer than
// every vote only after an upgrade from data format 1, or if the votes of its slot are lost or unreachable.
func (w *Writer) SetLastOutput(output model.Actuation) {
	w.newestValue.Merge(consensus.Predecessor{Applied: consensus.AppliedOutput{Slot: output.Slot, Kilowatts: output.Kilowatts}})
}

// IsInWindow reports whether Load may be called for slot.
func (t *Table) IsInWindow(slot model.Slot) bool {
	return slot <= t.ctx.Slot+1 && slot > t.ctx.Slot+1-windowSlots
}

// GetRetentionStart returns the oldest slot that the history keeps.
func (t *Table) GetRetentionStart() model.Slot {
	return t.ctx.Slot - model.Slot(t.Topology.Cluster.RetentionSlots)
}

// FindDecided returns nil unless slot is decided and in memory.
func (t *Table) FindDecided(slot model.Slot) *Entry {
	if entry := &t.entries[uint64(slot)%windowSlots]; entry.GetSlot() == slot && entry.IsDecided {
		return entry
	}
	return nil
}

// IsSkipped reports whether slot is known never to be timely. It need not be decided.
func (t *Table) IsSkipped(slot model.Slot) bool {
	entry := &t.entries[uint64(slot)%windowSlots]
	return entry.GetSlot() == slot && (entry.isSkipped || entry.Record.IsImplied())
}

// GetPreviousUnskipped returns the last slot before slot that is not skipped.
func (t *Table) GetPreviousUnskipped(slot model.Slot) model.Slot {
	previous := slot - 1
	for t.IsSkipped(previous) {
		previous--
	}
	return previous
}

// Load returns the entry of a slot in the window, and reads it from the history on first use.
func (t *Table) Load(slot model.Slot) *Entry {
	entry := &t.entries[uint64(slot)%windowSlots]
	if entry.GetSlot() != slot {
		t.flushRecord(entry)
		if replaced := entry.GetSlot(); replaced > slot {
			t.loadedThrough = 0
		} else {
			t.loadedFrom = max(t.loadedFrom, replaced+1)
		}
		*entry = Entry{Record: model.SlotRecord{Slot: slot}}
		t.depths[uint64(slot)%windowSlots] = 0
		if record, found := t.History.GetRecord(slot); found {
			entry.Record, entry.IsDecided, t.depths[uint64(slot)%windowSlots] = record, true, 1
			t.ctx.Emit(model.Event{Kind: model.EventDecided, Slot: slot, Decision: record.Decision})
		}
	}
	return entry
}

// HasStoredDecision reports whether the history holds slot.
func (t *Table) HasStoredDecision(slot model.Slot) bool {
	_, found := t.History.GetDecision(slot)
	return found
}

// GetPredecessor returns the newest decided value before slot that has an output state.
func (t *Table) GetPredecessor(slot model.Slot) consensus.Predecessor {
	if max(t.newestValue.Slot, t.newestValue.Applied.Slot) < slot {
		return t.newestValue
	}
	for earlier := slot - 1; t.IsInWindow(earlier); earlier-- {
		if entry := t.FindDecided(earlier); entry != nil && entry.Value.Output.Present {
			return consensus.Predecessor{Slot: earlier, Ballot: consensus.DecidedBallot, Value: entry.Value}
		}
	}
	return consensus.Predecessor{}
}

func (t *Table) flushRecord(entry *Entry) {
	if entry.isDirty {
		t.ctx.Effects.Records = append(t.ctx.Effects.Records, entry.Record)
		entry.isDirty = false
	}
}

// StartSlot stores the records that are final.
func (w *Writer) StartSlot() {
	w.dirty = slices.DeleteFunc(w.dirty, func(slot model.Slot) bool {
		if slot <= w.ctx.Slot-finalAgeSlots {
			w.flushRecord(&w.entries[uint64(slot)%windowSlots])
		}
		return slot <= w.ctx.Slot-finalAgeSlots || slot > w.ctx.Slot+1
	})
}

func (w *Writer) markDirty(entry *Entry) {
	if !entry.isDirty {
		entry.isDirty, w.dirty = true, append(w.dirty, entry.GetSlot())
	}
}

// GetLevels returns what the controller holds of the window that ends with an active anchor.
func (t *Table) GetLevels(anchor model.Slot) (levels knowledge.Levels) {
	first := anchor + 1 - knowledge.WindowSlots
	if t.loadedFrom > first || t.loadedThrough < first {
		t.loadedFrom, t.loadedThrough = first, first-1
	}
	for t.loadedThrough < anchor {
		next := max(t.loadedThrough+1, first)
		t.Load(next)
		t.loadedThrough = next
	}
	for age := range levels {
		levels[age] = min(t.depths[uint64(anchor-model.Slot(age))%windowSlots], uint8(t.Topology.Cluster.Depth))
	}
	return levels
}

// ListUnstoredRecords returns the records whose newest changes the history lacks.
func (t *Table) ListUnstoredRecords() (records []model.SlotRecord) {
	for index := range t.entries {
		if entry := &t.entries[index]; entry.isDirty {
			records = append(records, entry.Record)
		}
	}
	return records
}
