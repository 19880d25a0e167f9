package dashboard

import (
	"fmt"
	"slices"

	"github.com/mistral-grid/gridpact/client"
	"github.com/mistral-grid/gridpact/internal/webpage"
)

// ListSlotFigures returns the latency of the newest slot, and the cost of the newest one that has been counted.
func ListSlotFigures(timeline *webpage.Timeline) []webpage.Figure {
	// maxCountAgeSlots keeps the counts from before an outage off the page.
	const maxCountAgeSlots = 20
	latency := webpage.Figure{Label: "Decision latency", Value: "unknown", Note: "newest slot; limit 150 ms"}
	cost := webpage.Figure{Label: "Calls per slot", Value: "unknown"}
	if len(timeline.Slots) > 0 {
		newest := &timeline.Slots[len(timeline.Slots)-1]
		if newest.Outcome.IsLate() {
			latency.Value, latency.Level = "missed", webpage.LevelAlarm
		}
		if newest.DecisionMs != nil {
			latency.Value = fmt.Sprintf("%.1f ms", *newest.DecisionMs)
		}
	}
	for _, slot := range slices.Backward(timeline.Slots[max(len(timeline.Slots)-maxCountAgeSlots, 0):]) {
		if slot.Calls > 0 {
			cost.Value, cost.Note = webpage.FormatNumber(slot.Calls), webpage.FormatCount(slot.Datagrams, "datagram")
			break
		}
	}
	return []webpage.Figure{latency, cost}
}

func newLinkFigure(link *client.LinkStatus) webpage.Figure {
	figure := webpage.Figure{Label: "Link round trip", Value: "unknown", Note: fmt.Sprintf("declared %g kbit/s", link.Declared.RateKbitPerSecond)}
	if measured := &link.Measured; measured.RoundTripMilliseconds != nil {
		figure.Value = fmt.Sprintf("%.0f ms", *measured.RoundTripMilliseconds)
		figure.Note = fmt.Sprintf("%.1f%% loss; %s", *measured.LossPercent, figure.Note)
	}
	if link.Scheduled != link.Declared {
		figure.Level = webpage.LevelWarning
		figure.Note += fmt.Sprintf(", scheduled for %g kbit/s and %g ms", link.Scheduled.RateKbitPerSecond, link.Scheduled.DelayMilliseconds)
	}
	return figure
}
