package main

import (
	"fmt"
	"slices"
	"strings"
)

// formatSlot lists the faults around a slot and every controller's events about it, in time order.
func formatSlot(record *Record, slot Slot) string {
	var lines []string
	period := getRecoveryPeriod(slot, markLimit)
	for _, fault := range record.Faults {
		if period.overlaps(interval{fault.Start, fault.End}) {
			lines = append(lines, fmt.Sprintf("%s controller %d fault %s until %s\n", formatTime(fault.Start), fault.Controller, fault.Kind, formatTime(fault.End)))
		}
	}
	for _, process := range record.Processes {
		for _, event := range process.Events {
			isAboutSlot := event.Slot == slot
			if !isAboutSlot && (event.Slot != 0 || !period.overlaps(interval{event.At, event.At})) {
				continue
			}
			description := map[EventType]string{
				eventOutcome:   fmt.Sprintf("outcome round=%d %+v", event.Round, event.Outcome),
				eventKnown:     fmt.Sprintf("known depth=%d excluded=%v", event.Depth, record.ExcludedLists[event.Excluded]),
				eventCertified: fmt.Sprintf("certified missing=%d", event.MissingCount),
				eventApplied:   fmt.Sprintf("applied %d kW", event.Outcome.SetpointKilowatts),
				eventLive:      "live", eventFenced: "fenced",
			}[event.Type]
			lines = append(lines, fmt.Sprintf("%s controller %d %s\n", formatTime(event.At), process.Controller, description))
		}
	}
	slices.Sort(lines)
	return fmt.Sprintf("slot %d starts at %s with coordinators %v\n", slot, formatTime(slot.getStart()), record.Coordinators[slot]) + strings.Join(lines, "")
}
