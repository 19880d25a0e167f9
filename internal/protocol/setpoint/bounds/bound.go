package bounds

import (
	"cmp"
	"encoding/binary"
	"fmt"
	"math"
	"slices"

	"github.com/mistral-grid/gridpact/internal/protocol/model"
)

const (
	// Forever is the last slot of a step that does not expire.
	Forever model.Slot = math.MaxInt64
	// UnnamedSource owns an unconfirmed hold that was offered without a raise. No restarted site inherits it.
	UnnamedSource = model.MigratedSource << 1
	// AnySource contains every source that can own a hold.
	AnySource = model.AllSources | model.MigratedSource | UnnamedSource
	// MaxSteps is the number of steps of a bound beyond which it is rounded up.
	MaxSteps = 4

	packedStepBytes = 16
)

// Step covers the holds of Sources that have at most Kilowatts and end by the slot Last.
type Step struct {
	Kilowatts uint32
	Sources   model.SourceSet
	Last      model.Slot
}

// Bound covers the holds that any of its steps covers. It is canonical: two bounds that cover the same holds are equal.
// The zero value covers no hold. Any other literal has one step, for AnySource.
type Bound struct {
	// Kilowatts, excludedSources and Last describe the highest step.
	Kilowatts       uint32
	excludedSources model.SourceSet
	Last            model.Slot
	// lowerSteps has packedStepBytes for each further step. It is a string so that Bound is comparable.
	lowerSteps string
}

// Unlimited covers every hold.
var Unlimited = Bound{Kilowatts: math.MaxUint32, Last: Forever}

// stepBuffer keeps the steps of the usual operations on the stack.
type stepBuffer [2 * MaxSteps]Step

// NewBound returns the lowest bound that covers steps. It overwrites that slice.
func NewBound(steps ...Step) Bound {
	slices.SortFunc(steps, func(a, b Step) int { return cmp.Or(cmp.Compare(b.Kilowatts, a.Kilowatts), cmp.Compare(b.Last, a.Last)) })
	kept := steps[:0]
	for _, step := range steps {
		for _, higher := range kept {
			if higher.Last >= step.Last {
				step.Sources &^= higher.Sources
			}
		}
		switch last := len(kept) - 1; {
		case step.Kilowatts == 0 || step.Sources == 0:
		case last >= 0 && kept[last].Kilowatts == step.Kilowatts && kept[last].Last == step.Last:
			kept[last].Sources |= step.Sources
		default:
			kept = append(kept, step)
		}
	}
	if len(kept) == 0 {
		return Bound{}
	}
	packed := make([]byte, 0, MaxSteps*packedStepBytes)
	for _, step := range kept[1:] {
		packed = binary.BigEndian.AppendUint32(binary.BigEndian.AppendUint32(packed, step.Kilowatts), uint32(step.Sources))
		packed = binary.BigEndian.AppendUint64(packed, uint64(step.Last))
	}
	return Bound{kept[0].Kilowatts, AnySource &^ kept[0].Sources, kept[0].Last, string(packed)}
}

func (b Bound) appendSteps(steps []Step) []Step {
	if b.Kilowatts == 0 {
		return steps
	}
	steps = append(steps, Step{b.Kilowatts, AnySource &^ b.excludedSources, b.Last})
	for rest := b.lowerSteps; rest != ""; rest = rest[packedStepBytes:] {
		packed, order := []byte(rest[:packedStepBytes]), binary.BigEndian
		steps = append(steps, Step{order.Uint32(packed), model.SourceSet(order.Uint32(packed[4:])), model.Slot(order.Uint64(packed[8:]))})
	}
	return steps
}

// ListSteps returns the steps of b, the highest first.
func (b Bound) ListSteps() []Step { return b.appendSteps(nil) }

// HasLowerSteps reports whether b has more than one step.
func (b Bound) HasLowerSteps() bool { return b.lowerSteps != "" }

// String lists the steps of b.
func (b Bound) String() string { return fmt.Sprintf("%+v", b.ListSteps()) }

// GetSources returns the sources of which b covers any hold.
func (b Bound) GetSources() (sources model.SourceSet) {
	for _, step := range b.appendSteps(new(stepBuffer)[:0]) {
		sources |= step.Sources
	}
	return sources
}

// Join returns the lowest bound that covers both. It is commutative, associative and idempotent.
func (b Bound) Join(other Bound) Bound {
	switch {
	case other == Bound{} || other == b:
		return b
	case b == Bound{}:
		return other
	}
	return NewBound(other.appendSteps(b.appendSteps(new(stepBuffer)[:0]))...)
}

// Intersect returns the bound that covers the holds that both cover.
func (b Bound) Intersect(other Bound) Bound {
	common, otherSteps := new(stepBuffer)[:0], other.appendSteps(new(stepBuffer)[:0])
	for _, own := range b.appendSteps(new(stepBuffer)[:0]) {
		for _, step := range otherSteps {
			common = append(common, Step{min(own.Kilowatts, step.Kilowatts), own.Sources & step.Sources, min(own.Last, step.Last)})
		}
	}
	return NewBound(common...)
}

// Covers reports whether b covers every hold that other covers.
func (b Bound) Covers(other Bound) bool { return b.Join(other) == b }

// MapSteps replaces each step by the result of convert.
func (b Bound) MapSteps(convert func(Step) Step) Bound {
	steps, hasChanged := b.appendSteps(new(stepBuffer)[:0]), b.Kilowatts == 0
	for index, step := range steps {
		steps[index] = convert(step)
		hasChanged = hasChanged || steps[index] != step
	}
	if !hasChanged {
		return b
	}
	return NewBound(steps...)
}

// SelectSources returns the part of b that covers the holds of sources.
func (b Bound) SelectSources(sources model.SourceSet) Bound {
	return b.MapSteps(func(step Step) Step { return Step{step.Kilowatts, step.Sources & sources, step.Last} })
}

// ConvertSources renumbers the sources of b from the configuration previous to next, by name.
// If previous is nil, each step gets all declarable sources.
func (b Bound) ConvertSources(previous, next *model.Cluster) Bound {
	return b.MapSteps(func(step Step) Step {
		if previous == nil || step.Sources&model.DeclarableSources == model.DeclarableSources {
			return Step{step.Kilowatts, step.Sources | model.DeclarableSources, step.Last}
		}
		converted := step.Sources &^ model.DeclarableSources
		for _, name := range previous.GetSourceNames() {
			if step.Sources&previous.FindSource(name) != 0 {
				converted |= next.FindSource(name)
			}
		}
		return Step{step.Kilowatts, converted, step.Last}
	})
}

// MoveExpiries applies moveSlot to the last slot of each step.
func (b Bound) MoveExpiries(moveSlot func(model.Slot) model.Slot) Bound {
	return b.MapSteps(func(step Step) Step { return Step{step.Kilowatts, step.Sources, moveSlot(step.Last)} })
}

// RemoveExpired returns the part of b that covers holds which stand in slot.
func (b Bound) RemoveExpired(slot model.Slot) Bound {
	return b.MapSteps(func(step Step) Step {
		if step.Last < slot {
			return Step{}
		}
		return step
	})
}

func mergeSteps(a, b Step) Step {
	return Step{max(a.Kilowatts, b.Kilowatts), a.Sources | b.Sources, max(a.Last, b.Last)}
}

// LimitSteps merges the steps with the closest values until at most limit remain, which must be positive.
// It first merges steps of the same sources, of which only one is still a hold. It then avoids making a temporary value permanent.
func (b Bound) LimitSteps(limit int) Bound {
	for len(b.lowerSteps) >= limit*packedStepBytes {
		steps, merged, lowestCost := b.ListSteps(), Step{}, uint64(math.MaxUint64)
		for index, lower := range steps {
			for _, higher := range steps[:index] {
				cost := uint64(higher.Kilowatts - lower.Kilowatts)
				if (higher.Last == Forever) != (lower.Last == Forever) {
					cost += 1 << 32
				}
				if higher.Sources != lower.Sources {
					cost += 1 << 33
				}
				if cost < lowestCost {
					merged, lowestCost = mergeSteps(higher, lower), cost
				}
			}
		}
		b = NewBound(append(steps, merged)...)
	}
	return b
}

// mergeExpiries gives each source's highest expiring step the latest expiry of that source.
func (b Bound) mergeExpiries() Bound {
	steps := b.ListSteps()
	return b.MapSteps(func(step Step) Step {
		for _, other := range steps {
			if other.Sources&step.Sources != 0 && other.Last != Forever {
				step.Last = max(step.Last, other.Last)
			}
		}
		return step
	})
}

// compareBounds is a total order by the highest step first.
func compareBounds(a, b Bound) int {
	return cmp.Or(cmp.Compare(a.Kilowatts, b.Kilowatts), cmp.Compare(a.Last, b.Last),
		cmp.Compare(b.excludedSources, a.excludedSources), cmp.Compare(a.lowerSteps, b.lowerSteps))
}
