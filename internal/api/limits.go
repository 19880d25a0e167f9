package api

import (
	"net/http"
	"time"

	"golang.org/x/time/rate"

	"github.com/mistral-grid/gridpact/internal/api/jsonreply"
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
	// maxConcurrentLists bounds the memory of replies that list slots or controllers, about 1 MB each.
	maxConcurrentLists = 2
	// itemsPerRateToken is how many slots or controllers in a reply cost as much as one request.
	itemsPerRateToken = 10
)

// rateLimits has one token bucket for each class of request, so that a flood
// of one class cannot displace another.
type rateLimits struct {
	reads, proposals, status, metrics *rate.Limiter
}

func newRateLimits() rateLimits {
	return rateLimits{
		reads:     rate.NewLimiter(2000, 20_000),
		proposals: rate.NewLimiter(500, 1000),
		status:    rate.NewLimiter(2000, 20_000),
		metrics:   rate.NewLimiter(500, 1000),
	}
}

// takeTokens returns a 429 error if limiter has fewer than tokenCount tokens.
func takeTokens(limiter *rate.Limiter, tokenCount int) error {
	if limiter.AllowN(time.Now(), tokenCount) {
		return nil
	}
	return jsonreply.NewError(http.StatusTooManyRequests, "the request rate exceeds the limit of %g per second with a burst of %d", limiter.Limit(), limiter.Burst())
}

// limitConcurrency makes a request wait until semaphore has room, or until its client disconnects.
func limitConcurrency(semaphore chan struct{}, handler http.HandlerFunc) http.HandlerFunc {
	return func(writer http.ResponseWriter, request *http.Request) {
		select {
		case semaphore <- struct{}{}:
			defer func() { <-semaphore }()
			handler(writer, request)
		case <-request.Context().Done():
			jsonreply.WriteError(writer, request.Context().Err())
		}
	}
}
