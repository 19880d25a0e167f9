package roster

import (
	"cmp"
	"math"
	"slices"
	"time"

	"github.com/mistral-grid/gridpact/internal/protocol/model"
)

// Units of a Slowdown.
const (
	DelayUnit         = time.Millisecond
	SerializationUnit = 100 * time.Microsecond
)

// Slowdown is how much slower than declared a link is. The zero value is "as declared".
type Slowdown struct {
	// Delay adds to the one-way delay, and Serialization to the transmission time of a typical datagram.
	Delay, Serialization uint8
}

// Max returns the larger value of each component.
func (s Slowdown) Max(other Slowdown) Slowdown {
	return Slowdown{max(s.Delay, other.Delay), max(s.Serialization, other.Serialization)}
}

// Exceeds reports whether a component is clearly above that of other. The margin is the hysteresis of discovery.
func (s Slowdown) Exceeds(other Slowdown) bool {
	isAbove := func(value, reference uint8) bool { return int(value) > int(reference)*4/3+1 }
	return isAbove(s.Delay, other.Delay) || isAbove(s.Serialization, other.Serialization)
}

// Quantize rounds duration up to a multiple of unit, in steps of about 1/divisor, so that equal links give few distinct values.
func Quantize(duration, unit time.Duration, divisor int) uint8 {
	steps := 0
	for time.Duration(steps)*unit < duration && steps < math.MaxUint8 {
		steps += 1 + steps/divisor
	}
	return uint8(min(steps, math.MaxUint8))
}

// Coarsen rounds each component up so far that controllers on similar links mostly get one result.
func (s Slowdown) Coarsen() Slowdown {
	return Slowdown{Quantize(time.Duration(s.Delay), 1, 3), Quantize(time.Duration(s.Serialization), 1, 3)}
}

// GetMedian returns the median of each component.
func GetMedian(samples []Slowdown) Slowdown {
	if len(samples) == 0 {
		return Slowdown{}
	}
	getMedian := func(getComponent func(Slowdown) uint8) uint8 {
		return getComponent(slices.SortedFunc(slices.Values(samples), func(a, b Slowdown) int { return cmp.Compare(getComponent(a), getComponent(b)) })[len(samples)/2])
	}
	return Slowdown{getMedian(func(s Slowdown) uint8 { return s.Delay }), getMedian(func(s Slowdown) uint8 { return s.Serialization })}
}

// Defects is a set of reasons to keep roles away from a controller.
type Defects uint8

// Defects. The values are part of the wire format.
const (
	DefectLoss Defects = 1 << iota
	DefectSlowDisk
	DefectFailedDisk
	DefectClock
)

// Condition is what a controller reports about itself. The zero value is "healthy".
type Condition struct {
	// Slowdown is 0 unless it exceeds that of the whole network.
	Slowdown Slowdown
	Defects  Defects
}

// Entry is the condition of one controller.
type Entry struct {
	ID model.NodeID
	Condition
}

// Entries is an immutable list in ascending order of ID.
type Entries []Entry

// Find returns the condition of id, which is zero if id has no entry.
func (e Entries) Find(id model.NodeID) Condition {
	if index, found := slices.BinarySearchFunc(e, id, func(entry Entry, id model.NodeID) int { return cmp.Compare(entry.ID, id) }); found {
		return e[index].Condition
	}
	return Condition{}
}

// Override returns the entries of both lists. Those of changes win.
func (e Entries) Override(changes Entries) Entries {
	if len(changes) == 0 {
		return e
	}
	merged := slices.Concat(changes, e)
	slices.SortStableFunc(merged, func(a, b Entry) int { return cmp.Compare(a.ID, b.ID) })
	return slices.CompactFunc(merged, func(a, b Entry) bool { return a.ID == b.ID })
}

// normalize drops the slowdowns that network covers, and the entries that state nothing.
func (e Entries) normalize(network Slowdown) (normalized Entries) {
	for _, entry := range e {
		if !entry.Slowdown.Exceeds(network) {
			entry.Slowdown = Slowdown{}
		}
		if entry.Condition != (Condition{}) {
			normalized = append(normalized, entry)
		}
	}
	return normalized
}

// Votes sums the measured slowdowns of the controllers that disagree with the network's in one direction.
type Votes struct{ Count, Delay, Serialization uint32 }

// NewVote returns the vote of one controller.
func NewVote(measured Slowdown) Votes {
	return Votes{1, uint32(measured.Delay), uint32(measured.Serialization)}
}

// Add adds the votes of other controllers.
func (v *Votes) Add(other Votes) {
	*v = Votes{v.Count + other.Count, v.Delay + other.Delay, v.Serialization + other.Serialization}
}

func (v Votes) getMean() Slowdown {
	divide := func(sum uint32) uint8 { return uint8(min((sum+v.Count/2)/v.Count, 255)) }
	return Slowdown{divide(v.Delay), divide(v.Serialization)}
}
