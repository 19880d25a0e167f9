package componenttest

import "github.com/mistral-grid/gridpact/internal/protocol/step"

// NullMeter is a transport.Meter that leaves the datagrams as they are.
type NullMeter struct{}

// Stamp does nothing.
func (NullMeter) Stamp(*step.Bundle) {}

// ObserveSent does nothing.
func (NullMeter) ObserveSent(int) {}
