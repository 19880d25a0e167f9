package main

import (
	"fmt"
	"strconv"
	"time"

	"github.com/mistral-grid/gridpact/internal/protocol/model"
)

// parseSlotTime reads an RFC 3339 time, the last local time of day, or a slot number, for which it returns the slot's midpoint.
func parseSlotTime(flag, text string) (time.Time, error) {
	instant, err := time.Parse(time.RFC3339, text)
	if timeOfDay, timeOfDayErr := time.Parse(time.TimeOnly, text); timeOfDayErr == nil {
		instant, err = findLastTimeOfDay(timeOfDay, time.Now()), nil
	} else if slot, slotErr := strconv.ParseUint(text, 10, 63); slotErr == nil {
		instant, err = time.Unix(0, int64(model.Slot(min(slot, maxSlotNumber)).GetStart()+model.SlotDuration/2)), nil
	}
	if err != nil {
		return instant, newUsageError(fmt.Errorf("%s=%q, expected a slot number or a time such as 2027-01-06T07:00:00Z or 07:00:00", flag, text))
	}
	return instant, nil
}

// maxSlotNumber is in the year 2242, which time.Duration can still represent.
const maxSlotNumber = 1 << 35

func findLastTimeOfDay(timeOfDay, now time.Time) time.Time {
	instant := time.Date(now.Year(), now.Month(), now.Day(), timeOfDay.Hour(), timeOfDay.Minute(), timeOfDay.Second(), timeOfDay.Nanosecond(), now.Location())
	if instant.After(now) {
		return instant.AddDate(0, 0, -1)
	}
	return instant
}

func getSlotNumber(instant time.Time) int64 {
	return min(max(instant.UnixMilli(), 0)/model.SlotDuration.Milliseconds(), maxSlotNumber)
}

// parseSlotFlag returns 0 for empty text.
func parseSlotFlag(flag, text string) (int64, error) {
	if text == "" {
		return 0, nil
	}
	instant, err := parseSlotTime(flag, text)
	return getSlotNumber(instant), err
}

func formatSlotStart(slot int64) string {
	return formatOptionalTime(new(time.Unix(0, int64(model.Slot(slot).GetStart())).UTC()))
}
