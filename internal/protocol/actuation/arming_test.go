package actuation_test

import (
	"testing"

	"github.com/mistral-grid/gridpact/internal/protocol/model"
)

func TestOutdatedOutputIsNotArmedByACertificateThatIsNotDue(t *testing.T) {
	const returnSlot = slot + 20
	for name, f := range map[string]*fixture{
		"empty disk":    newRestartedFixture(t, model.Actuation{}),
		"old disk":      newRestartedFixture(t, model.Actuation{Slot: returnSlot - 2, Kilowatts: 100}),
		"after absence": newFixture(t),
	} {
		f.readOutput(returnSlot)
		f.decideSlot(returnSlot, 90_000, 1)
		f.certifySlot(returnSlot, returnSlot+1)
		if before, after := f.readOutput(returnSlot), f.readOutput(returnSlot+1); before.Armed || !after.Armed || after.Kilowatts != 90_000 {
			t.Errorf("%s: output=%+v before the boundary and %+v after it, expected armed only with 90000 kW", name, before, after)
		}
	}
}
