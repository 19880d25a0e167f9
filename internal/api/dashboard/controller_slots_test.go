package dashboard

import (
	"testing"
	"time"

	"github.com/mistral-grid/gridpact/client"
	"github.com/mistral-grid/gridpact/internal/protocol/model"
	"github.com/mistral-grid/gridpact/internal/testutil"
)

func TestOneAbsenceHasOneCause(t *testing.T) {
	records := []client.Slot{{State: client.StatePending}}
	for index, latencyMs := range []time.Duration{1100, 850, 600, 350, 100, 170} {
		start := time.Unix(0, int64(model.Slot(index).GetStart()))
		records = append(records, client.Slot{State: client.StateDecided, Round: 2, StartTime: start, DecidedAt: new(start.Add(latencyMs * time.Millisecond))})
	}
	var causes []string
	for _, slot := range convertSlots(records, false) {
		causes = append(causes, slot.Cause.Summary)
	}
	testutil.RequireEqual(t, "causes", causes, []string{"", causeAbsence, causeAbsence, causeAbsence, causeAbsence, "", causeLateArrival})
}
