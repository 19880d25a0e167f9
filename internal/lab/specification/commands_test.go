package specification

import (
	"testing"

	"github.com/mistral-grid/gridpact/internal/lab/history"
	"github.com/mistral-grid/gridpact/internal/protocol/model"
)

func TestSuccessOfEqualCommandsBelongsToOneThatItsSlotCanApply(t *testing.T) {
	f := newFixture(t, model.Policy{})
	f.executeCommand(model.Command{Kind: model.CommandOrder, Kilowatts: 90_000})
	f.decideSlots(responseSlots, refused, 90_000)
	addCommand := func(command model.Command) history.Record {
		record := history.NewCommandRecord(&command)
		record.At = f.getSubmissionTime()
		f.model.AddCommand(&record, 0)
		return record
	}
	addCommand(model.Command{Kind: model.CommandOrder, Kilowatts: 40_000, Slot: f.slot - 3})
	unblock := addCommand(model.Command{Kind: model.CommandUnblock, Slot: f.slot - 2})
	order := addCommand(model.Command{Kind: model.CommandOrder, Kilowatts: 40_000, Slot: f.slot - 1})
	f.model.AddCommandSuccess(new(history.NewCommandSuccessRecord(&unblock, f.slot)))
	f.model.AddCommandSuccess(new(history.NewCommandSuccessRecord(&order, f.slot+2)))

	f.decideSlots(2, refused, 90_000)
	if bounds := f.decideSlots(1, refused, 40_000); bounds.High != 40_000 {
		t.Errorf("bounds=%v, expected at most 40000 kW in the slot of the order", bounds)
	}
}
