package main

import (
	"fmt"
	"strconv"
	"time"
)

func parseInstant(flagName, text string) (time.Time, error) {
	const maxUnixSeconds = 1 << 32
	if seconds, err := strconv.ParseFloat(text, 64); err == nil && seconds > 0 && seconds < maxUnixSeconds {
		return time.UnixMicro(int64(seconds * 1e6)), nil
	}
	instant, err := time.Parse(time.RFC3339Nano, text)
	if err != nil {
		return instant, fmt.Errorf("%s=%q, expected Unix seconds or a time such as 2027-01-06T12:00:00Z", flagName, text)
	}
	return instant, nil
}
