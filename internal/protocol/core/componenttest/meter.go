package componenttest

import (
	"time"

	"github.com/mistral-grid/gridpact/internal/protocol/core/step"
)

// NullMeter is a transport.Meter that leaves the datagrams as they are.
type NullMeter struct{}

// Stamp does nothing.
func (NullMeter) Stamp(*step.Bundle) {}

// ObserveSent does nothing.
func (NullMeter) ObserveSent(int) {}

// GetEgressTimes describes a link without a queue.
func (NullMeter) GetEgressTimes() (queueTime, serializationTime time.Duration) { return 0, 0 }
