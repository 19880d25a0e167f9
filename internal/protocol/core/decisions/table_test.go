package decisions

import (
	"testing"

	"github.com/mistral-grid/gridpact/internal/protocol/core/step"
	"github.com/mistral-grid/gridpact/internal/protocol/model"
	"github.com/mistral-grid/gridpact/internal/protocol/network/overlay"
	"github.com/mistral-grid/gridpact/internal/protocol/network/wire"
)

const testSlot model.Slot = 7_200_000_000

type fixedTopology struct{ topology *overlay.Topology }

func (f fixedTopology) FindTopology(model.EpochState) *overlay.Topology { return f.topology }
func (f fixedTopology) FindTopologyByHash(uint32) *overlay.Topology     { return f.topology }

type emptyHistory struct{ model.History }

func (emptyHistory) GetRecord(model.Slot) (model.SlotRecord, bool) { return model.SlotRecord{}, false }

func newTable() *Writer {
	topology := overlay.NewTopology(model.NewCluster(8, 1, 2))
	table := New(&step.Context{Now: testSlot.GetStart(), Effects: &step.Effects{}}, topology, emptyHistory{}, fixedTopology{topology})
	enterSlot(table, testSlot)
	return table
}

func enterSlot(table *Writer, slot model.Slot) {
	table.ctx.Slot, table.ctx.Now = slot, slot.GetStart()
	table.StartSlot()
}

func TestDecisionWithoutARosterIsIgnored(t *testing.T) {
	if table := newTable(); table.LearnValue(1, &wire.Decide{Slot: testSlot, IsTimely: true}) || table.FindDecided(testSlot) != nil {
		t.Error("the table has learned a value with roster.UnknownID")
	}
}

func (emptyHistory) GetCheckpoint() model.Checkpoint { return model.Checkpoint{} }
