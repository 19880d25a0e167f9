package knowledge

import (
	"cmp"
	"slices"

	"github.com/bits-and-blooms/bitset"

	"github.com/mistral-grid/gridpact/internal/protocol/model"
	"github.com/mistral-grid/gridpact/internal/protocol/roster"
)

// Statement is the acknowledgement of a range of tree positions.
type Statement struct {
	// Missing holds the ascending offsets, from the start of the range, of the positions that it does not cover.
	Missing []uint16
	Levels  Levels
	// Counts sums the cost of the slot before the anchor over the covered positions.
	Counts model.Counts
	// WeakToggles are the covered controllers that ask to enter or leave the roster's weak set.
	WeakToggles roster.Set
	// Returning are missing controllers that ask to be listed again, and state nothing else.
	Returning roster.Set
}

// maxWeakToggles bounds the changes of the weak set in one wave, and so the size of acknowledgements and deltas.
const maxWeakToggles = 8

// NewReturningStatement returns the statement of a controller that covers nothing, and so lowers no level.
func NewReturningStatement(id model.NodeID) Statement {
	statement := Statement{Missing: []uint16{0}, Counts: model.Counts{Complete: true}, Returning: roster.Set{id}}
	for index := range statement.Levels {
		statement.Levels[index] = model.MaxDepth
	}
	return statement
}

type piece struct {
	first, end int
	missing    []uint16
	counts     model.Counts
}

func (p *piece) visitCovered(visit func(position int) bool) bool {
	missing := p.missing
	for position := p.first; position < p.end; position++ {
		if len(missing) > 0 && int(missing[0]) == position-p.first {
			missing = missing[1:]
		} else if !visit(position) {
			return false
		}
	}
	return true
}

// Tally merges the statements for the positions [first, end). Statements may
// overlap and repeat, because certifiers poll below a silent relay.
type Tally struct {
	first, end             int
	covered                *bitset.BitSet
	pieces                 []piece
	levels                 Levels
	weakToggles, returning roster.Set
}

// NewTally returns an empty tally.
func NewTally(first, end int) *Tally {
	return &Tally{first: first, end: end, covered: bitset.New(uint(end - first))}
}

// Add merges a statement for the positions [first, end), and reports whether it
// covered a new one, or named a new returning controller. It ignores a range outside the tally.
func (t *Tally) Add(first, end int, statement *Statement) (hasGained bool) {
	if first < t.first || end > t.end {
		return false
	}
	if len(t.pieces) == 0 {
		t.levels = statement.Levels
	}
	added := piece{first, end, statement.Missing, statement.Counts}
	added.visitCovered(func(position int) bool {
		hasGained = hasGained || !t.Covers(position)
		t.covered.Set(uint(position - t.first))
		return true
	})
	t.levels.Intersect(&statement.Levels)
	t.weakToggles = t.weakToggles.Union(statement.WeakToggles)
	t.weakToggles = t.weakToggles[:min(len(t.weakToggles), maxWeakToggles)]
	hasGained = hasGained || !t.returning.Includes(statement.Returning)
	t.returning = t.returning.Union(statement.Returning)

	index, found := slices.BinarySearchFunc(t.pieces, first, func(p piece, first int) int { return cmp.Compare(p.first, first) })
	if !found {
		t.pieces = slices.Insert(t.pieces, index, added)
	} else if old := t.pieces[index]; end-len(added.missing) > old.end-len(old.missing) {
		t.pieces[index] = added
	}
	return hasGained
}

// Covers reports whether position has acknowledged.
func (t *Tally) Covers(position int) bool { return t.covered.Test(uint(position - t.first)) }

// IsMissing reports whether a position for which isAwaited holds has not acknowledged.
func (t *Tally) IsMissing(isAwaited func(position int) bool) bool {
	for offset, found := t.covered.NextClear(0); found; offset, found = t.covered.NextClear(offset + 1) {
		if isAwaited(t.first + int(offset)) {
			return true
		}
	}
	return false
}

// ListMissing returns the positions that have not acknowledged, in ascending order.
func (t *Tally) ListMissing() (positions []int) {
	t.IsMissing(func(position int) bool {
		positions = append(positions, position)
		return false
	})
	return positions
}

// Merge returns one statement for the whole range. Its counts sum disjoint
// statements only, and are complete if those cover every acknowledged position.
func (t *Tally) Merge() Statement {
	merged := Statement{Levels: t.levels, WeakToggles: t.weakToggles, Returning: t.returning, Counts: model.Counts{Complete: true}}
	for _, position := range t.ListMissing() {
		merged.Missing = append(merged.Missing, uint16(position-t.first))
	}
	counted := bitset.New(t.covered.Len())
	for index := range t.pieces {
		part, sum := &t.pieces[index], &merged.Counts
		if !part.visitCovered(func(position int) bool { return !counted.Test(uint(position - t.first)) }) {
			continue
		}
		part.visitCovered(func(position int) bool {
			counted.Set(uint(position - t.first))
			return true
		})
		sum.Datagrams += part.counts.Datagrams
		sum.Bytes += part.counts.Bytes
		sum.Calls += part.counts.Calls
		sum.Rounds, sum.Hops = max(sum.Rounds, part.counts.Rounds), max(sum.Hops, part.counts.Hops)
		sum.Complete = sum.Complete && part.counts.Complete
	}
	merged.Counts.Complete = merged.Counts.Complete && counted.Equal(t.covered)
	return merged
}
