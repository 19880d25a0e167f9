package report

import (
	"fmt"
	"slices"
	"time"

	"github.com/mistral-grid/gridpact/internal/lab/check"
	"github.com/mistral-grid/gridpact/internal/lab/history"
	"github.com/mistral-grid/gridpact/internal/webpage"
)

const (
	// joinDelay is how long an added controller, once it runs and its epoch has begun, may take to fetch the configuration and to become live.
	joinDelay = 5 * time.Second
	// markingSlots is the age up to which a slot can still be gaining depth on slow links.
	markingSlots = 32
)

// Change is the result of one change of the configuration.
type Change struct {
	// Attempts counts the operator's requests. Epoch is 0 unless the change was committed. StartSlot counts from the first measured slot.
	Attempts  int    `json:"attempts"`
	Epoch     uint32 `json:"epoch,omitempty"`
	StartSlot int64  `json:"start_slot,omitempty"`
	// InForceMs is the time from the first request until every healthy controller, added and removed ones included, had this epoch or a later one in force.
	InForceMs Milliseconds `json:"in_force_ms"`

	// adoptedAt is when the epoch last came into force at a controller.
	requestedAt, adoptedAt time.Duration
}

func (c *Change) String() string {
	attempts := webpage.FormatCount(c.Attempts, "attempt")
	switch {
	case c.Epoch == 0:
		return "not committed; " + attempts
	case !c.InForceMs.IsFinite():
		return fmt.Sprintf("epoch %d from slot %d, not in force at all healthy controllers; %s", c.Epoch, c.StartSlot, attempts)
	}
	return fmt.Sprintf("epoch %d from slot %d, in force after %.1f s; %s", c.Epoch, c.StartSlot, float64(c.InForceMs)/1000, attempts)
}

// addConfigurationRecord leaves a contradictory record to the checker.
func (m *meter) addConfigurationRecord(record *history.Record) {
	fileIndex := m.epochs.FindFileIndex(record.ClusterDigest)
	if _, problem := m.epochs.ApplyRecord(record); problem != "" {
		return
	}
	if epoch := m.epochs.FindByNumber(record.Epoch); epoch != nil && epoch.IsReplacement {
		m.addReplacement(record)
		return
	}
	if fileIndex == 0 {
		return
	}
	change := &m.changes[fileIndex-1]
	if record.Kind == history.KindConfigurationRequested {
		if change.Attempts++; change.Attempts == 1 {
			change.requestedAt = record.At
		}
		return
	}
	change.Epoch, change.StartSlot = record.Epoch, int64(record.Slot-m.firstSlot)
	// A removed controller need only know of its removal.
	if record.Kind == history.KindConfigurationChanged || !m.epochs.FindByNumber(record.Epoch).IsMember(record.Controller) {
		m.addAdoption(record)
	}
}

// addReplacement takes a record of an automatic change of the committee.
func (m *meter) addReplacement(record *history.Record) {
	if slot := int64(record.Slot - m.firstSlot); !slices.Contains(m.replacementSlots, slot) {
		m.replacementSlots = append(m.replacementSlots, slot)
	}
	if record.Kind == history.KindConfigurationChanged {
		m.addAdoption(record)
	}
}

// addAdoption takes a record which shows that its epoch is in force at the controller. A process that starts with the epoch on its disk shows that only by applying a slot.
func (m *meter) addAdoption(record *history.Record) {
	if controller := &m.controllers[record.Controller]; record.Epoch > controller.epoch {
		for index := range m.changes {
			if covered := &m.changes[index]; controller.epoch < covered.Epoch && covered.Epoch <= record.Epoch {
				covered.adoptedAt = record.At
			}
		}
		controller.epoch = record.Epoch
	}
}

// advanceEpoch runs at the end of each slot, and returns the slot's epoch.
func (m *meter) advanceEpoch() *check.Epoch {
	epoch := m.epochs.GetEpoch(m.presentSlot)
	for index := range m.changes {
		if change := &m.changes[index]; change.adoptedAt != 0 && change.Epoch <= epoch.Number && !change.InForceMs.IsFinite() && m.isInForce(change.Epoch) {
			change.InForceMs = convertDuration(max(change.adoptedAt, m.presentSlot.GetStart()) - change.requestedAt)
		}
	}
	for id := m.header.Cluster.GetSize(); id < epoch.GetSize(); id++ {
		if controller := &m.controllers[id]; controller.hasStarted {
			controller.joinedAt = min(controller.joinedAt, m.presentSlot.GetStart()+joinDelay)
		}
	}
	if epoch != m.epoch {
		// The slots before a change need not reach a controller or a depth that it has removed.
		for _, slot := range m.open[max(0, len(m.open)-markingSlots):] {
			for _, id := range epoch.Removed {
				slot.stopWaitingForController(id)
			}
			slot.levels = slot.levels[:min(len(slot.levels), epoch.Depth+1)]
		}
		for _, id := range epoch.Removed {
			m.controllers[id].awaitsDecision, m.controllers[id].awaitsLease = false, false
		}
		m.shed.stopWaitingForControllers(epoch.Removed)
	}
	m.epoch = epoch
	return epoch
}

// isInForce reports whether no member of an epoch or of its predecessor lacks it, apart from those that do not run or have had a fault.
func (m *meter) isInForce(number uint32) bool {
	for id := range m.epochs.FindByNumber(number).Members.Union(m.epochs.FindByNumber(number - 1).Members).EachSet() {
		if controller := &m.controllers[id]; controller.hasStarted && controller.unhealthyUntil <= m.presentSlot.GetStart() && controller.epoch < number {
			return false
		}
	}
	return true
}

// listChangeTables returns no table for a run without changes.
func listChangeTables(changes []Change) []webpage.Table {
	if len(changes) == 0 {
		return nil
	}
	table := webpage.Table{ID: "changes", Title: "Changes of the configuration", Columns: []string{"Change", "Result"}}
	for index := range changes {
		change := &changes[index]
		table.Rows = append(table.Rows, webpage.Row{Cells: []string{fmt.Sprint(index), change.String()}, Level: webpage.GetLevelIf(!change.InForceMs.IsFinite(), webpage.LevelWarning)})
	}
	return []webpage.Table{table}
}
