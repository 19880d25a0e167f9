package rounds

import (
	"maps"
	"slices"

	"github.com/mistral-grid/gridpact/internal/protocol/model"
	"github.com/mistral-grid/gridpact/internal/protocol/network/wire"
)

// reportedClockSteps holds wire.Report.TotalSkippedSlots of the promising acceptors that have learned a state since their start.
// A coordinator that has restarted since the last decision cannot measure a common step of the clocks itself.
type reportedClockSteps map[model.NodeID]model.Slot

func (r *reportedClockSteps) recordReport(from model.NodeID, report *wire.Report) {
	if !report.Binding || report.Accepted != 0 || report.IsUninformed {
		return
	}
	if *r == nil {
		*r = reportedClockSteps{}
	}
	(*r)[from] = report.TotalSkippedSlots
}

// getLowerMedian returns 0 without a report. One host whose monotonic clock has stopped in a pause measures a step that the others do not.
func (r *reportedClockSteps) getLowerMedian() model.Slot {
	if len(*r) == 0 {
		return 0
	}
	return slices.Sorted(maps.Values(*r))[(len(*r)-1)/2]
}
