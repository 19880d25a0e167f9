package dashboard

import (
	"testing"
	"time"

	"github.com/mistral-grid/gridpact/client"
	"github.com/mistral-grid/gridpact/internal/protocol/model"
	"github.com/mistral-grid/gridpact/internal/testutil"
)

var servingOutput = &client.SiteOutput{State: client.RunStateRunning, AppliedSlot: 1, Kilowatts: 150_000}

func TestOneAbsenceHasOneCause(t *testing.T) {
	var records []client.Slot
	for index, latencyMs := range []time.Duration{1100, 850, 600, 350, 100, 170} {
		start := time.Unix(0, int64(model.Slot(index).GetStart()))
		records = append(records, client.Slot{State: client.StateDecided, Round: 2, SiteOutput: servingOutput, StartTime: start, DecidedAt: new(start.Add(latencyMs * time.Millisecond))})
	}
	var causes []string
	for _, slot := range convertSlots(records) {
		causes = append(causes, slot.Cause.Summary)
	}
	testutil.RequireEqual(t, "causes", causes, []string{causeAbsence, causeAbsence, causeAbsence, causeAbsence, "", causeLateArrival})
}

func TestOnlyClusterOutageCountsWhileOutOfService(t *testing.T) {
	firstStart, crashed := &client.SiteOutput{State: client.RunStateRunning}, &client.SiteOutput{State: client.RunStateCrashed}
	caughtUpAt := new(time.Time{}.Add(time.Minute))
	var missFlags, outputFlags []bool
	for _, slot := range convertSlots([]client.Slot{
		{State: client.StateRefused}, {State: client.StateRefused, SiteOutput: firstStart}, {State: client.StatePending, SiteOutput: firstStart},
		{State: client.StateDecided, Round: 2, DecidedAt: caughtUpAt, SiteOutput: crashed}, {State: client.StateRefused, SiteOutput: crashed},
		{State: client.StateDecided, Round: 2, DecidedAt: caughtUpAt, SiteOutput: servingOutput},
	}) {
		missFlags, outputFlags = append(missFlags, slot.Outcome.IsLate()), append(outputFlags, slot.OutputKilowatts != nil)
	}
	testutil.RequireEqual(t, "misses", missFlags, []bool{false, false, false, false, true, false})
	testutil.RequireEqual(t, "slots with an output", outputFlags, []bool{false, false, false, false, false, true})
}
