package epochs

import (
	"errors"
	"testing"

	"github.com/mistral-grid/gridpact/internal/protocol/model"
	"github.com/mistral-grid/gridpact/internal/protocol/rules/consensus"
	"github.com/mistral-grid/gridpact/internal/protocol/setpoint/shedding"
)

func TestStandingOrderCannotBecomeAdditiveUnderARestorationPolicy(t *testing.T) {
	current := model.NewCluster(5, 1, 5)
	current.Policy.RestoresOnlyOnRelease = true
	next := current
	next.Policy.IsOrderAdditive = true
	for order, expected := range map[shedding.Order]error{{}: nil, {Kilowatts: 300, Last: 200}: errAdditiveOrder} {
		output := shedding.ConvertState(100, model.Proposal{}, shedding.Summary{OutputKilowatts: 300, LatchKilowatts: 300, Order: order})
		err := checkRestoration(&current, &next, consensus.Predecessor{Slot: 100, Value: model.Value{Output: output}})
		if !errors.Is(err, expected) {
			t.Errorf("order=%+v: err=%v, expected %v", order, err, expected)
		}
	}
}
