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

func TestOutputFromBeforeAStepBackIsNotArmed(t *testing.T) {
	f := newFixture(t)
	f.Slot, f.Now = slot-6, (slot - 6).GetStart()
	for currentSlot := slot - 6; currentSlot <= slot+1; currentSlot++ {
		if output := f.readOutput(currentSlot); output.Armed {
			t.Errorf("slot%+d: output=%+v, expected armed=false", currentSlot-slot, output)
		}
	}
	f.decideSlot(slot+1, 200, 1)
	f.certifySlot(slot+1, slot+2)
	f.checkOutput(slot+2, 200, true)
}
