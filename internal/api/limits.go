package api

import (
	"net/http"
	"time"

	"golang.org/x/time/rate"
)

// The limits that docs/api.md states.
const (
	maxBodyBytes          = 1024
	maxHeaderBytes        = 16 << 10
	maxConnections        = 256
	maxConnectionsPerHost = 64
	maxSubscribers        = 64
	readTimeout           = 5 * time.Second
	writeTimeout          = 10 * time.Second
	idleTimeout           = time.Minute
	heartbeatInterval     = 5 * time.Second
	// itemsPerRateToken is how many slots or controllers in a reply cost as much as one request.
	itemsPerRateToken = 10
)

// rateLimits has one token bucket for each class of request, so that a flood
// of one class cannot displace another.
type rateLimits struct {
	reads, proposals, monitoring, unauthorized *rate.Limiter
}

func newRateLimits() rateLimits {
	return rateLimits{
		reads:        rate.NewLimiter(2000, 20_000),
		proposals:    rate.NewLimiter(500, 1000),
		monitoring:   rate.NewLimiter(1000, 2000),
		unauthorized: rate.NewLimiter(10, 100),
	}
}

// takeTokens returns a 429 error if limiter has fewer than tokenCount tokens.
func takeTokens(limiter *rate.Limiter, tokenCount int) error {
	if limiter.AllowN(time.Now(), tokenCount) {
		return nil
	}
	return newError(http.StatusTooManyRequests, "the request rate exceeds the limit of %g per second with a burst of %d", limiter.Limit(), limiter.Burst())
}
