package replytimeout

import (
	"testing"
	"time"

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

func TestResumeTimeoutCoversTheSweepsOfTheMembers(t *testing.T) {
	for _, test := range []struct {
		memberCount, budgetPerSlot int
		minTimeout                 time.Duration
	}{{30, 24, 10 * time.Second}, {1000, 128, 20 * time.Second}, {10_000, 16, GetMaximum() - AuditSync}} {
		cluster := model.NewCluster(test.memberCount, 1, 1)
		cluster.Committee, cluster.Link.BudgetPerSlot = []model.NodeID{0, 1, 2, 3, 4}, test.budgetPerSlot
		if timeout := GetResume(&cluster, 1); timeout < test.minTimeout || timeout > GetMaximum()-AuditSync {
			t.Errorf("%+v: timeout=%v, expected at least minTimeout, and at most %v", test, timeout, GetMaximum()-AuditSync)
		}
	}
}
