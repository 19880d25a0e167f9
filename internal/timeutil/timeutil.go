// Package timeutil holds the time conversions and the cancellable sleep that the drivers and the lab share.
package timeutil

import (
	"context"
	"time"
)

// ConvertToMilliseconds keeps the fraction that time.Duration.Milliseconds discards.
func ConvertToMilliseconds(duration time.Duration) float64 {
	return float64(duration) / float64(time.Millisecond)
}

// GetUnixTime returns the host's wall clock as time since the Unix epoch.
func GetUnixTime() time.Duration { return time.Duration(time.Now().UnixNano()) }

// SleepUnlessDone returns after duration or when ctx ends. It returns false if ctx has ended.
func SleepUnlessDone(ctx context.Context, duration time.Duration) bool {
	select {
	case <-time.After(duration):
	case <-ctx.Done():
	}
	return ctx.Err() == nil
}
