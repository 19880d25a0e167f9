package shedding

import (
	"testing"

	"github.com/mistral-grid/gridpact/internal/protocol/model"
)

func TestRecoveredStateDropsExpiredRequestsAndKeepsTheBlocks(t *testing.T) {
	const slot = 7_200_000_000
	state := State{slot: slot, output: 300, floor: 300, confirmationCount: 1, censusFrom: slot, blocked: []model.NodeID{5}, unreplicated: []Request{{Site: 6, Source: 1, Kilowatts: 300, First: slot, Last: slot + 8}}}
	output := RecoverState(Base{Slot: slot, Value: model.Value{Output: state.encode()}}, slot+100, 500)
	if recovered := DecodeState(slot+100, model.Value{Output: output}); recovered.order.isPresent() || !recovered.IsBlocked(5) {
		t.Errorf("state=%+v, expected the block of controller 5 and no order", recovered)
	}
}
