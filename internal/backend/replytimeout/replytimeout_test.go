package replytimeout

import (
	"testing"

	"github.com/mistral-grid/gridpact/internal/protocol/model"
	"github.com/mistral-grid/gridpact/internal/protocol/rules/roster"
	"github.com/mistral-grid/gridpact/internal/protocol/setpoint/shedding"
)

func TestDecisionTimeoutCoversTheLastSlotThatCanCompleteACommand(t *testing.T) {
	for actionDelay := 1; actionDelay <= roster.MaxActionDelay; actionDelay++ {
		censusSlots := int(shedding.GetPartialReleaseSlots(model.Slot(actionDelay)))
		for kind, extraSlots := range map[model.CommandKind]int{model.CommandOrder: 0, model.CommandReleaseAbsent: censusSlots} {
			low, high := convertSlots(model.CommandLifetimeSlots+extraSlots+actionDelay), GetMaximum()-GetEffect(actionDelay)
			if timeout := GetDecision(kind, actionDelay); timeout < low || timeout > high {
				t.Errorf("kind=%d actionDelay=%d: timeout=%v, expected %v to %v", kind, actionDelay, timeout, low, high)
			}
		}
	}
}
