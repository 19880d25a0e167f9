package decisions_test

import (
	"testing"

	"github.com/mistral-grid/gridpact/internal/protocol/model"
	"github.com/mistral-grid/gridpact/internal/protocol/network/wire"
	"github.com/mistral-grid/gridpact/internal/protocol/rules/knowledge"
)

func TestOutputIsSteadyOnceItsChangeHasDepthTwo(t *testing.T) {
	for levels, expected := range map[knowledge.Levels]bool{{1, 1, 1}: false, {1, 2, 2}: true} {
		f := newFixture()
		f.Decide(slot-3, 4)
		f.Decide(slot-2, 5)
		f.Decide(slot-1, 5)
		f.Decisions.Mark(&wire.Certificate{Anchor: slot - 1, Levels: levels}, nil, slot.GetStart())
		if isSteady := f.Decisions.HasSteadyOutput(slot, model.Output{Kilowatts: 5}); isSteady != expected {
			t.Errorf("depth=%d: isSteady=%t, expected %t", levels[1], isSteady, expected)
		}
	}
}
