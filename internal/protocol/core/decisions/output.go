package decisions

import "github.com/mistral-grid/gridpact/internal/protocol/model"

// GetOutput returns the output in the value of the entry. It requires HasValue.
func (e *Entry) GetOutput() model.Output {
	return model.Output{Kilowatts: e.Value.Output.Kilowatts, Levels: e.Record.Levels}
}

// FindOutput returns the output of entry, which can be nil. A record from catch-up has only the grid-wide part,
// so its output is unknown in a cluster that has further parts.
func (t *Table) FindOutput(entry *Entry) (output model.Output, isKnown bool) {
	if entry == nil || !entry.Record.HasOutput {
		return model.Output{}, false
	}
	isKnown = entry.HasValue() || len(t.Topology.Cluster.Policy.Groups) == 0
	return model.Output{Kilowatts: entry.Record.OutputKilowatts, Levels: entry.Record.Levels}, isKnown
}

// HasOutput reports whether entry, which can be nil, is known to have output.
func (t *Table) HasOutput(entry *Entry, output model.Output) bool {
	actual, isKnown := t.FindOutput(entry)
	return isKnown && actual == output
}

// DecodeOutput returns the output in value, the value of slot.
func (t *Table) DecodeOutput(slot model.Slot, value *model.Value) model.Output {
	state := t.States.DecodeState(slot, *value)
	return state.GetOutput()
}
