package actuation_test

import (
	"testing"

	"github.com/mistral-grid/gridpact/internal/protocol/model"
)

func TestRecordWithoutItsValueDoesNotDisarmUnderALongActionDelay(t *testing.T) {
	const actionDelay = 14
	f := newRestartedFixture(t, model.Actuation{})
	f.decideSlot(slot, 100, actionDelay)
	f.certifySlot(slot, slot+1)
	f.checkOutput(slot+actionDelay, 100, true)
	f.Decisions.LearnOutcome(1, slot+2, model.Decision{Round: 2, HasOutput: true, OutputKilowatts: 200})
	if output := f.readOutput(slot + actionDelay); !output.Armed || output.Valid {
		t.Errorf("output=%+v, expected armed=true and valid=false", output)
	}
}
