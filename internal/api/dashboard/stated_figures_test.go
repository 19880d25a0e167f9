package dashboard_test

import (
	"testing"

	"github.com/mistral-grid/gridpact/internal/backend/backendtest"
	"github.com/mistral-grid/gridpact/internal/protocol/model"
	"github.com/mistral-grid/gridpact/internal/webpage/browsertest"
)

func TestPageAlarmsWhileBreakersShedLessThanTheOutput(t *testing.T) {
	controller := newController()
	setTotals := func(slot model.Slot, kilowatts int64) {
		controller.UpdateState(func(state *backendtest.State) {
			state.Status.Feeders = model.FeederTotals{FeederCount: 8, Slot: slot, ShedKilowatts: kilowatts, StrandedKilowatts: 5000}
		})
	}
	setTotals(presentSlot-1, 0)
	page := browsertest.OpenPage(t, startServer(t, controller))
	page.WaitForText("#notices .alarm", "Shortfall. Open breakers shed 0 kW, which is 38,799 kW below the output.")
	page.WaitForText("#absent-sites", "Not listed with a feeder table.")
	setTotals(presentSlot-41, shedKilowatts)
	page.WaitForText("#notices", "The shed load is unknown")
	setTotals(presentSlot-40, shedKilowatts)
	page.WaitUntil(`!/Shortfall|Unmeasured/.test(getElement("notices").innerText)`)
}

func TestPageNamesTheOriginOfTheOutput(t *testing.T) {
	controller := newController()
	page := browsertest.OpenPage(t, startServer(t, controller))
	for _, test := range []struct {
		kilowatts uint32
		shedding  model.SheddingStatus
		expected  string
	}{
		{220_000, model.SheddingStatus{
			Setpoint: backendtest.NewDecision(150_000).Proposal, Order: model.Hold{Kilowatts: 70_000}, HasOrder: true,
		}, "An operator's order of 70,000 kW, added to the sites' requests."},
		{0, model.SheddingStatus{}, "Nothing is ordered, proposed or held."},
		{90_000, model.SheddingStatus{RetainedKilowatts: 90_000, Order: model.Hold{Kilowatts: 70_000}, HasOrder: true}, "Kept from an earlier slot."},
		{40_000, model.SheddingStatus{IsRestoring: true, NeedsCommand: true}, "by the restoration policy, until a release."},
	} {
		controller.UpdateState(func(state *backendtest.State) {
			state.Status.Output.Kilowatts, state.Status.Shedding = test.kilowatts, test.shedding
		})
		page.WaitForText("#output", test.expected)
	}
}

func TestLateSlotsOfAnEarlierProcessLackThePresentReason(t *testing.T) {
	controller := newController()
	controller.UpdateState(func(state *backendtest.State) {
		earlier, later := state.OutputSpans[0], state.OutputSpans[0]
		earlier.Until, later.From = (presentSlot + 40).GetStart(), (presentSlot + 60).GetStart()
		state.OutputSpans = []model.OutputSpan{earlier, later}
		state.Status.Slot, state.Status.Live, state.Status.Reason = presentSlot+100, false, "no lease since the start"
	})
	page := browsertest.OpenPage(t, startServer(t, controller))
	page.WaitForText("#misses tbody tr", "No decision reached this controller: no lease since the start")
	page.WaitForText("#misses tbody tr:last-child", "7200000000\t")
	page.WaitUntil(`document.querySelector("#misses tbody tr:last-child").innerText.endsWith("No decision reached this controller")`)
}
