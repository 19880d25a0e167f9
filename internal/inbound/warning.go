package inbound

import (
	"log/slog"
	"sync/atomic"
	"time"

	"golang.org/x/time/rate"
)

// Warning is a log message that a client can cause at any rate. It is safe for concurrent use.
type Warning struct {
	logger     *slog.Logger
	message    string
	limiter    *rate.Limiter
	totalCount atomic.Uint64
}

// NewWarning returns a warning that is logged once a minute, after a burst of 5.
func NewWarning(logger *slog.Logger, message string) *Warning {
	return &Warning{logger: logger, message: message, limiter: rate.NewLimiter(rate.Every(time.Minute), 5)}
}

// Log counts one occurrence and, within the rate limit, logs it with attributes and the total count.
func (w *Warning) Log(attributes ...any) {
	if totalCount := w.totalCount.Add(1); w.limiter.Allow() {
		w.logger.Warn(w.message, append(attributes, "total_count", totalCount)...)
	}
}
