package ledger

import (
	"testing"

	"github.com/mistral-grid/gridpact/internal/protocol/model"
	"github.com/mistral-grid/gridpact/internal/protocol/overlay"
	"github.com/mistral-grid/gridpact/internal/protocol/roster"
	"github.com/mistral-grid/gridpact/internal/protocol/shedding"
	"github.com/mistral-grid/gridpact/internal/protocol/step"
	"github.com/mistral-grid/gridpact/internal/protocol/wire"
)

const testSlot model.Slot = 7_200_000_000

type emptyHistory struct{ model.History }

func (emptyHistory) GetRecord(model.Slot) (model.SlotRecord, bool) { return model.SlotRecord{}, false }

func newLedger() *Ledger {
	l := New(&step.Context{Now: testSlot.GetStart(), Effects: &step.Effects{}}, overlay.NewTopology(model.NewCluster(8, 1, 2)), emptyHistory{})
	enterSlot(l, testSlot)
	return l
}

func enterSlot(l *Ledger, slot model.Slot) {
	l.ctx.Slot, l.ctx.Now = slot, slot.GetStart()
	l.StartSlot()
}

func TestSlowerScheduleDoesNotActivateASlotAgain(t *testing.T) {
	l := newLedger()
	oldest := testSlot - l.GetTiming().ActiveSlots
	l.SetMeasuredSlowdown(roster.Slowdown{Delay: 200})
	if enterSlot(l, testSlot+1); testSlot+1-l.GetTiming().ActiveSlots >= oldest {
		t.Fatalf("activeSlots=%d, expected a schedule that reaches before slot=%d", l.GetTiming().ActiveSlots, oldest)
	}
	if l.IsActive(oldest-1) || !l.IsActive(oldest) {
		t.Errorf("isActive=%t,%t, expected the oldest active slot to stay %d", l.IsActive(oldest-1), l.IsActive(oldest), oldest)
	}
}

func TestSlotsAreActiveAfterTheTimeHasGoneBack(t *testing.T) {
	for distance := model.Slot(2); distance < 100; distance++ {
		l := newLedger()
		if enterSlot(l, testSlot-distance); !l.IsActive(l.ctx.Slot) || !l.IsActive(l.ctx.Slot-1) {
			t.Fatalf("distance=%d: the current or the previous slot is not active", distance)
		}
	}
}

func TestDecisionWithoutARosterIsIgnored(t *testing.T) {
	if l := newLedger(); l.LearnValue(1, &wire.Decide{Slot: testSlot, IsTimely: true}) || l.FindDecided(testSlot) != nil {
		t.Error("the ledger has learned a value with roster.UnknownID")
	}
}

func TestDerivationWithAWrongChecksumLeavesTheValueIncomplete(t *testing.T) {
	l, offer := newLedger(), shedding.NewOffer(model.Proposal{Kilowatts: 700, Present: true})
	incomplete := model.Value{Roster: l.Topology.Initial.ID}
	base, expected := incomplete, incomplete
	base.Output.Present = true
	l.LearnValue(1, &wire.Decide{Slot: testSlot - 1, Value: base})
	expected.Proposal, expected.Output = shedding.Decide(&l.Topology.Cluster, testSlot, shedding.Base{Slot: testSlot - 1, Value: base}, &offer)

	value, checksum := incomplete, computeChecksum(&expected)
	if l.Expand(testSlot, &value, &wire.Derivation{Offer: offer, Checksum: checksum ^ 1}) || value != incomplete {
		t.Errorf("value=%+v after a wrong checksum, expected %+v", value, incomplete)
	}
	if !l.Expand(testSlot, &value, &wire.Derivation{Offer: offer, Checksum: checksum}) || value != expected {
		t.Errorf("value=%+v, expected %+v", value, expected)
	}
}
