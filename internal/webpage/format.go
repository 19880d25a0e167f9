package webpage

import (
	"fmt"
	"math"
	"strconv"
	"strings"
	"time"

	"github.com/mistral-grid/gridpact/internal/protocol/model"
)

// FormatNumber separates thousands. It is not for slot numbers or IDs, which users copy into commands.
func FormatNumber[Integer ~int | ~int32 | ~int64 | ~uint32 | ~uint64](value Integer) string {
	text := fmt.Sprint(value)
	for index := len(text) - 3; index > 0 && text[index-1] != '-'; index -= 3 {
		text = text[:index] + "," + text[index:]
	}
	return text
}

// FormatCount returns a count with its noun, which must have a regular plural.
func FormatCount[Integer ~int | ~int32 | ~int64](count Integer, noun string) string {
	if count != 1 {
		noun += "s"
	}
	return FormatNumber(count) + " " + noun
}

// FormatFraction rounds down, so that a fraction below a target never displays as the target.
func FormatFraction(fraction float64) string {
	return strconv.FormatFloat(math.Floor(fraction*1e5+1e-6)/1e3, 'f', -1, 64) + "%"
}

// FormatDuration is exact to a second or better below two hours, and to a minute above.
func FormatDuration(duration time.Duration) string {
	switch seconds := int64(duration.Round(time.Second).Seconds()); {
	case duration < time.Second:
		return fmt.Sprintf("%d ms", duration.Milliseconds())
	case duration < 2*time.Minute:
		return fmt.Sprintf("%g s", duration.Round(100*time.Millisecond).Seconds())
	case duration < 2*time.Hour:
		return strings.TrimSuffix(fmt.Sprintf("%d min %d s", seconds/60, seconds%60), " 0 s")
	default:
		return strings.TrimSuffix(fmt.Sprintf("%d h %d min", seconds/3600, seconds/60%60), " 0 min")
	}
}

// FormatTimeOfDay formats a Unix time.
func FormatTimeOfDay(unixTime time.Duration) string {
	return time.Unix(0, int64(unixTime)).UTC().Format("15:04:05 UTC")
}

// FormatIDs joins ascending IDs into ranges. After maxRangeCount ranges, it states only how many IDs remain.
func FormatIDs(ids []model.NodeID, maxRangeCount int) string {
	var ranges []string
	for len(ids) > 0 && len(ranges) < maxRangeCount {
		length := 1
		for length < len(ids) && ids[length] == ids[length-1]+1 {
			length++
		}
		text := fmt.Sprint(ids[0])
		if length > 1 {
			text += fmt.Sprint("–", ids[length-1])
		}
		ranges, ids = append(ranges, text), ids[length:]
	}
	if len(ids) > 0 {
		return fmt.Sprintf("%s and %d more", strings.Join(ranges, ", "), len(ids))
	}
	return strings.Join(ranges, ", ")
}
