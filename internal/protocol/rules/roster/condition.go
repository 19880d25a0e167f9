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
	// MaxDelay is the most that a Slowdown can add to the one-way delay. It covers a geostationary satellite link.
	MaxDelay = 440 * DelayUnit
	// MaxSerialization is the most that a Slowdown can add to the transmission time.
	MaxSerialization = math.MaxUint8 * SerializationUnit
)

// Slowdown is how much slower than declared a link is. The zero value is "as declared".
type Slowdown struct {
	// Delay adds to the one-way delay, and Serialization to the transmission time of a typical datagram.
	Delay, Serialization uint16
}

// Max returns the larger value of each component.
func (s Slowdown) Max(other Slowdown) Slowdown {
	return Slowdown{max(s.Delay, other.Delay), max(s.Serialization, other.Serialization)}
}

// isClearlyAbove holds if value exceeds reference by more than the margin of a quarter and the rounding that a measured reference includes.
func isClearlyAbove(value, reference uint16) bool {
	return int(value) > int(reference)*5/4+min(1, int(reference))
}

// Exceeds reports whether a component is clearly above that of other.
func (s Slowdown) Exceeds(other Slowdown) bool { return s.removeCovered(other) != Slowdown{} }

// removeCovered sets each component to 0 that is not clearly above that of other.
func (s Slowdown) removeCovered(other Slowdown) (rest Slowdown) {
	if isClearlyAbove(s.Delay, other.Delay) {
		rest.Delay = s.Delay
	}
	if isClearlyAbove(s.Serialization, other.Serialization) {
		rest.Serialization = s.Serialization
	}
	return rest
}

// maxQuantizationStep limits what rounding adds to a long delay, of which the action delay is about 17 times.
const maxQuantizationStep = 20

// Quantize rounds duration up to a multiple of unit, in steps of about a sixth, so that equal links give few distinct values.
// The result times unit is at most limit.
func Quantize(duration, unit, limit time.Duration) uint16 {
	steps := 0
	for time.Duration(steps)*unit < min(duration, limit) {
		steps += min(1+steps/6, maxQuantizationStep)
	}
	return uint16(min(steps, int(limit/unit)))
}

// GetMedian returns the lower median of each component.
func GetMedian(samples []Slowdown) Slowdown { return GetSmallest(samples, (len(samples)+1)/2) }

// GetSmallest returns the rank-th smallest of each component, or the largest if there are fewer samples.
func GetSmallest(samples []Slowdown, rank int) Slowdown {
	if len(samples) == 0 {
		return Slowdown{}
	}
	selectComponent := func(getComponent func(Slowdown) uint16) uint16 {
		return getComponent(slices.SortedFunc(slices.Values(samples), func(a, b Slowdown) int { return cmp.Compare(getComponent(a), getComponent(b)) })[min(rank, len(samples))-1])
	}
	return Slowdown{selectComponent(func(s Slowdown) uint16 { return s.Delay }), selectComponent(func(s Slowdown) uint16 { return s.Serialization })}
}

// Defects is a set of reasons to keep roles away from a controller.
type Defects uint8

// Defects. The values are part of the wire format.
const (
	DefectLoss Defects = 1 << iota
	DefectSlowDisk
	DefectFailedDisk
	DefectClock
	// DefectInTransition marks a controller that a change of the configuration has added and that has not been listed yet, or that it is about to remove.
	DefectInTransition
	// DefectMaintenance and DefectShutdown are the planned absences. See absence.go.
	DefectMaintenance
	DefectShutdown
	// DefectNoLease marks a controller that stays fenced although timely decisions list it.
	DefectNoLease
)

// Condition is what a controller reports about itself. The zero value is "healthy".
type Condition struct {
	// Each component of Slowdown is 0 unless it exceeds that of the whole network.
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
	needsChange := func(entry Entry) bool {
		return entry.Condition == Condition{} || entry.Slowdown.removeCovered(network) != entry.Slowdown
	}
	if len(e) > 0 && !slices.ContainsFunc(e, needsChange) {
		return e
	}
	for _, entry := range e {
		if entry.Slowdown = entry.Slowdown.removeCovered(network); entry.Condition != (Condition{}) {
			normalized = append(normalized, entry)
		}
	}
	return normalized
}

// Class is the controllers that have one condition.
type Class struct {
	Condition
	Members Set
}

// ListClasses groups the entries by their conditions.
func (e Entries) ListClasses() (classes []Class) {
	for _, entry := range e {
		index := slices.IndexFunc(classes, func(class Class) bool { return class.Condition == entry.Condition })
		if index < 0 {
			index, classes = len(classes), append(classes, Class{Condition: entry.Condition})
		}
		classes[index].Members = append(classes[index].Members, entry.ID)
	}
	return classes
}
