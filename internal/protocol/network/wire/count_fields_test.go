package wire

import (
	"testing"

	"pgregory.net/rapid"

	"github.com/mistral-grid/gridpact/internal/protocol/model"
	"github.com/mistral-grid/gridpact/internal/protocol/rules/knowledge"
)

func TestAnySeriesOfCountsSurvivesARoundTrip(t *testing.T) {
	rapid.Check(t, func(t *rapid.T) {
		verdict := &Verdict{Slot: testSlot, Certificate: Certificate{Anchor: testSlot - 1}}
		slot := testSlot - model.Slot(rapid.IntRange(2, 3).Draw(t, "age"))
		for index, counts := range rapid.SliceOfN(rapid.Make[model.Counts](), 0, MaxTotals).Draw(t, "series") {
			counts.Complete = false
			verdict.Totals = append(verdict.Totals, Total{Slot: slot - model.Slot(index), Counts: counts})
		}
		checkRoundTrip(t, verdict)
	})
}

func TestIdleSlotsAddNoBytesToAnAcknowledgement(t *testing.T) {
	idle := model.Counts{Rounds: 2, Hops: 9}
	ack := &Ack{Anchor: testSlot, Statement: knowledge.Statement{Sums: knowledge.Sums{Counts: idle}}}
	singleSlotBytes := MeasureBody(testSlot, ack)
	ack.EarlierSlotCount = copy(ack.EarlierCounts[:], []model.Counts{idle, idle, idle})
	if addedBytes := MeasureBody(testSlot, ack) - singleSlotBytes; addedBytes > 0 {
		t.Errorf("3 idle slots add %d bytes, expected none", addedBytes)
	}
}
