package api

import "time"

// The limits that docs/api.md states, besides those of package admission.
const (
	maxBodyBytes      = 1024
	maxHeaderBytes    = 16 << 10
	maxSubscribers    = 64
	readTimeout       = 5 * time.Second
	writeTimeout      = 10 * time.Second
	idleTimeout       = time.Minute
	heartbeatInterval = 5 * time.Second
	// The limits of PUT /v1/configuration cover the largest cluster file, and that of 1,000 sites on 32 kbit/s.
	maxConfigurationBodyBytes = 10 << 20
	configurationReadTimeout  = time.Minute
	// maxLargeReplies bounds the memory of replies that wait for their readers, up to about 1 MB each.
	maxLargeReplies = 16
	// A lane's duty cycle is its largest share of one core. Metrics have their own
	// lane, so that a read from a stalled disk does not blind the monitoring.
	readLanePercent    = 50
	metricsLanePercent = 5
)
