package decisions

import (
	"testing"

	"github.com/mistral-grid/gridpact/internal/protocol/model"
	"github.com/mistral-grid/gridpact/internal/protocol/model/timeconst"
	"github.com/mistral-grid/gridpact/internal/protocol/rules/roster"
)

func TestChangeNeedsNoActionCertificateUnderCongestion(t *testing.T) {
	for addedDelay, expected := range map[model.Slot]ActionNeed{
		0: NeedsActionForChange, 1: NeedsActionForChange, timeconst.MinAddedDelay: NeedsNoAction,
	} {
		table := newTable()
		members := table.Topology.Initial
		actionDelay := table.Topology.GetTree(testSlot, members).Timing.ActionDelay + addedDelay
		name := roster.Name{Anchor: testSlot - 1, ActionDelay: actionDelay, Lookback: actionDelay}
		entry := &Entry{
			Record: model.SlotRecord{Slot: testSlot}, IsDecided: true,
			Value: model.Value{Roster: name.GetID()}, Roster: members,
		}
		entry.Record.HasOutput = true
		if need := table.GetActionNeed(entry); need != expected {
			t.Errorf("addedDelay=%d: need=%d, expected %d", addedDelay, need, expected)
		}
	}
}
