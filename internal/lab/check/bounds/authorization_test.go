package bounds

import (
	"testing"

	"github.com/mistral-grid/gridpact/internal/protocol/model"
)

func TestOrderMustLowerTheOutputAfterTheSetpointOfItsOwnSlot(t *testing.T) {
	f := newFixture(t, model.Policy{RestoresOnlyOnRelease: true})
	f.proposals[0] = model.Proposal{Kilowatts: 70_000, Present: true}
	f.decideSlots(1, 0, 70_000)
	f.executeCommand(model.Command{Kind: model.CommandOrder, Kilowatts: 1000, SlotCount: 4})
	f.requireBounds(f.decideSlots(1, 0, 70_000), 70_000, 70_000)
	f.proposals[0] = model.Proposal{}
	f.requireBounds(f.decideSlots(1, refused, 1000), 1000, 1000)
	f.requireBounds(f.decideSlots(10, refused, 1000), 1000, 1000)
}
