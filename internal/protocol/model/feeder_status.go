package model

// FeederCommand is what a controller asks of a breaker. The values are those of an IEC 104 double point.
type FeederCommand uint8

// Feeder commands.
const (
	// FeederCommandNone leaves the breaker as it is.
	FeederCommandNone FeederCommand = iota
	FeederCommandOpen
	// FeederCommandClose ends a FeederCommandOpen. It does not override another reason for a breaker to be open.
	FeederCommandClose
)

// BreakerPosition is a breaker's reported state. The values are those of an IEC 104 double point.
type BreakerPosition uint8

// Breaker positions.
const (
	BreakerUnknown BreakerPosition = iota
	BreakerOpen
	BreakerClosed
)

// MaxMeasuredKilowatts bounds the magnitude of FeederReading.Kilowatts.
const MaxMeasuredKilowatts = 10 * MaxFeederKilowatts

// FeederReading is equipment's report on one feeder. It can lack the load, the breaker position, or both.
type FeederReading struct {
	// Kilowatts is negative for a feeder that exports.
	Kilowatts    int32
	HasKilowatts bool
	Breaker      BreakerPosition
}

// FeederStatus is the state of one feeder at its own site.
type FeederStatus struct {
	Feeder
	Command FeederCommand
	// Reading omits stale values.
	Reading FeederReading
	// IsInhibited is the feeder's own inhibit, which is independent of the site's.
	IsInhibited bool
}
