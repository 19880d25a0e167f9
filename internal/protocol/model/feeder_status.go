package model

import "slices"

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
	// IsLoadWithdrawn states that the meter has no value. A reading without either flag keeps the last load.
	IsLoadWithdrawn bool
	Breaker         BreakerPosition
	// IsBreakerWithdrawn states that the position is unknown. A reading without this flag or Breaker keeps the last position.
	IsBreakerWithdrawn bool
}

// FeederState is the state of a feeder at its site. docs/reference/feeders.md has the transitions.
type FeederState uint8

// Feeder states.
const (
	// FeederClosed is not selected, or is about to open.
	FeederClosed FeederState = iota
	// FeederSkipped is selected, but stays closed.
	FeederSkipped
	// FeederOpening has the command to open, within the breaker timeout.
	FeederOpening
	// FeederUnconfirmed has the command to open, and is not open in time.
	FeederUnconfirmed
	// FeederOff is open for the order.
	FeederOff
	// FeederUnverified is FeederOff without a current report.
	FeederUnverified
	// FeederClosing has the command to close, within the breaker timeout.
	FeederClosing
	// FeederStranded is or can be open, but not for the order.
	FeederStranded
)

// String returns the name of s in the API.
func (s FeederState) String() string {
	return [...]string{"closed", "skipped", "opening", "unconfirmed", "off", "unverified", "closing", "stranded"}[s]
}

// FeederStatus is the state of one feeder at its own site.
type FeederStatus struct {
	Feeder
	State   FeederState
	Command FeederCommand
	// Reading omits stale values.
	Reading FeederReading
	// IsInhibited is the feeder's own inhibit, which is independent of the site's.
	IsInhibited bool
}

// FeederInhibits names the feeders of one site that get no commands.
type FeederInhibits struct {
	IsSiteInhibited bool
	// Points can include points that the current configuration lacks.
	Points    []uint8
	Knowledge InhibitKnowledge
}

// SetPoint returns i with the inhibit of point set or cleared. It does not modify i.Points.
func (i FeederInhibits) SetPoint(point uint8, isInhibited bool) FeederInhibits {
	i.Points = slices.DeleteFunc(slices.Clone(i.Points), func(other uint8) bool { return other == point })
	if isInhibited {
		i.Points = append(i.Points, point)
	}
	return i
}

// FeederChange is a new command for the feeder at Point.
type FeederChange struct {
	Point   uint8
	Command FeederCommand
	// Kilowatts is the feeder's load when it last entered the window. It is an estimate without a meter.
	Kilowatts uint32
}

// FeederCommandRead is a command for the feeder at Point that an interface has passed to a client.
type FeederCommandRead struct {
	Point   uint8
	Command FeederCommand
	// IsUnacknowledged is set for a command to open that is being sent, and may never arrive. It does not count as read.
	IsUnacknowledged bool
}

// StoredKind is what an OpenFeeder says about its breaker. The values are part of the disk format.
type StoredKind uint8

// Stored kinds.
const (
	// StoredCommanded has had a command to open, and none to close, but does not count as off.
	StoredCommanded StoredKind = iota
	// StoredOff has reported open for the order of OpenFeeder.OrderSlot.
	StoredOff
	// StoredLeftOpen has not reported closed since its command to open has ended.
	StoredLeftOpen
	// StoredUnknown can have been opened by a process whose stored feeders are lost.
	StoredUnknown
	// StoredIdle exports, has no load, or was opened by someone else.
	StoredIdle
)

// OpenFeeder is what a site stores of a feeder, because no reading shows who has opened a breaker, or its load before.
type OpenFeeder struct {
	Point uint8
	Kind  StoredKind
	// Kilowatts is the pre-trip load. It is an estimate unless IsMetered, and 0 for StoredUnknown and StoredIdle.
	Kilowatts uint32
	IsMetered bool
	// OrderSlot is the start slot of the order, for StoredOff.
	OrderSlot Slot
}

// FeederWindow is an allocation.Window.
type FeederWindow struct{ Offset, Count int }

// FeederTotals describes the feeders of all sites. It is the zero value in a cluster without a feeder table.
type FeederTotals struct {
	// FeederCount is the number of feeders that are not exempt.
	FeederCount int
	// Slot is the newest slot whose certificate has summed the reports of all listed sites, or 0.
	// The fields up to IsWindowAtLimit describe that slot.
	Slot                      Slot
	WindowOffset, WindowCount int
	// OutputKilowatts is 0 in shadow mode.
	OutputKilowatts uint32
	// ShedKilowatts is the pre-trip load of the window's feeders that are confirmed open, PendingKilowatts that of the
	// ones that are about to open, and StrandedKilowatts that of all other feeders that may be open.
	ShedKilowatts, PendingKilowatts, StrandedKilowatts int64
	// UnverifiedKilowatts is the part of ShedKilowatts whose breakers have not reported for 30 s, or since a restart of their site.
	UnverifiedKilowatts int64
	// ClosingKilowatts is the part of StrandedKilowatts that has just left the window, so that its breakers can still be moving.
	ClosingKilowatts int64
	// FailedCount is an alarm: the number of selected feeders in FeederUnconfirmed.
	FailedCount int
	// IsRotationBlocked is an alarm: the output is covered, but unconfirmed feeders keep the rotation from opening another one.
	IsRotationBlocked bool
	// UnknownSiteCount is the number of sites that can have further open feeders: absent ones, and those with a lost
	// disk.
	UnknownSiteCount int
	// LoadPercent is the ratio of measured to nominal load by which windows are estimated.
	LoadPercent int
	// IsWindowAtLimit is an alarm: the window cannot grow, and does not cover the output.
	IsWindowAtLimit bool

	// AvailableSlot is the newest such slot with a survey, or 0. The remaining fields describe it.
	AvailableSlot Slot
	// AvailableKilowatts is the load of the listed sites' feeders that an order can open, or has opened.
	AvailableKilowatts int64
	// Inoperable is an alarm: the listed sites that would move no breaker.
	Inoperable InoperableSites
	// IsLoadFactorClamped is an alarm: the meters or the nominal loads are implausible.
	IsLoadFactorClamped bool
}
