package knowledge

import (
	"cmp"
	"fmt"
	"slices"

	"github.com/bits-and-blooms/bitset"

	"github.com/mistral-grid/gridpact/internal/protocol/model"
	"github.com/mistral-grid/gridpact/internal/protocol/rules/roster"
	"github.com/mistral-grid/gridpact/internal/protocol/setpoint/allocation"
	"github.com/mistral-grid/gridpact/internal/protocol/setpoint/shedding"
)

// Statement is the acknowledgement of a range of tree positions.
type Statement struct {
	// Missing holds the ascending offsets, from the start of the range, of the positions that it does not cover.
	Missing []uint16
	Levels  Levels
	Sums
	// Uncounted holds the ascending offsets of the covered positions that Sums leaves out.
	Uncounted []uint16
	// Requests are the conditions that controllers ask the roster to record.
	Requests roster.Entries
	// Returning are missing controllers that ask to be listed again, and state nothing else.
	Returning roster.Set
	// Census is what the covered positions state about the standing requests.
	Census    shedding.Census
	Readiness Readiness
	// Feeders is the sum over all covered positions, also the Uncounted.
	Feeders allocation.Report
}

// Readiness is what controllers state about a change of the configuration that the anchor names. Each flag holds if it does for any of them.
type Readiness struct {
	// HasUnready states that a controller has not completed the anchor's stage.
	HasUnready bool
	// SyncedHolders are some of the controllers that have the configuration on their disks. Statements can overlap, so a count would not do.
	SyncedHolders roster.Set
	// HasOutdatedBuild states that a controller does not implement the protocol version of the configuration.
	HasOutdatedBuild bool
	// HasRefusal states that a controller has found that the origin may not make the change.
	HasRefusal bool
	// HasRecentChunk states that a controller's download of the configuration is advancing, or has recently completed.
	HasRecentChunk bool
}

func (r *Readiness) addFlags(other Readiness) {
	*r = Readiness{
		r.HasUnready || other.HasUnready, r.SyncedHolders.Union(other.SyncedHolders), r.HasOutdatedBuild || other.HasOutdatedBuild,
		r.HasRefusal || other.HasRefusal, r.HasRecentChunk || other.HasRecentChunk,
	}
}

// TrimHolders keeps only as many of SyncedHolders as a change needs.
func (r *Readiness) TrimHolders(maxFaults int) {
	r.SyncedHolders = r.SyncedHolders[:min(len(r.SyncedHolders), maxFaults+1)]
}

// Sums is the part of a statement that must include each controller exactly once.
type Sums struct {
	// Counts is the cost of the slot before the anchor. Complete is not used.
	Counts model.Counts
	// EarlierCounts holds the costs of the EarlierSlotCount slots before that, newest first.
	// There is one for each slot directly before the anchor that had no acknowledgement round.
	EarlierCounts    [model.MaxStrideSlots - 1]model.Counts
	EarlierSlotCount int
	Votes            roster.Votes
}

func addCounts(sum, other *model.Counts) {
	sum.Datagrams += other.Datagrams
	sum.Bytes += other.Bytes
	sum.Calls += other.Calls
	sum.Rounds, sum.Hops = max(sum.Rounds, other.Rounds), max(sum.Hops, other.Hops)
}

// isEmpty reports whether the sums include no controller. One that states no EarlierCounts
// holds the decision before the anchor, so at least its Counts.Rounds is above 0.
func (s *Sums) isEmpty() bool { return s.EarlierSlotCount == 0 && s.Counts == model.Counts{} }

// add keeps only the EarlierCounts that every included controller has stated.
func (s *Sums) add(other *Sums) {
	if s.isEmpty() {
		s.EarlierSlotCount = other.EarlierSlotCount
	} else if !other.isEmpty() {
		s.EarlierSlotCount = min(s.EarlierSlotCount, other.EarlierSlotCount)
	}
	addCounts(&s.Counts, &other.Counts)
	for index := range s.EarlierSlotCount {
		addCounts(&s.EarlierCounts[index], &other.EarlierCounts[index])
	}
	clear(s.EarlierCounts[s.EarlierSlotCount:])
	s.Votes.Add(&other.Votes)
}

// NewNeutralStatement returns the statement of a position without an occupant. It lowers no level.
func NewNeutralStatement() (statement Statement) {
	for index := range statement.Levels {
		statement.Levels[index] = model.MaxDepth
	}
	return statement
}

// NewReturningStatement returns the statement of a controller that covers nothing, and so lowers no level.
func NewReturningStatement(id model.NodeID) Statement {
	statement := NewNeutralStatement()
	statement.Missing, statement.Returning = []uint16{0}, roster.Set{id}
	return statement
}

type piece struct {
	first, end         int
	missing, uncounted []uint16
	sums               Sums
	// feeders is nil for the zero value.
	feeders *allocation.Report
}

func (p *piece) getCountedSize() int { return p.end - p.first - len(p.missing) - len(p.uncounted) }

func (p *piece) visitCounted(visit func(position int) bool) bool {
	return p.visitCovered(func(position int) bool {
		return slices.Contains(p.uncounted, uint16(position-p.first)) || visit(position)
	})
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
	first, end int
	covered    *bitset.BitSet
	pieces     []piece
	levels     Levels
	requests   roster.Entries
	returning  roster.Set
	census     shedding.Census
	readiness  Readiness
	// hasFeederReports is set once any statement has had Feeders.
	hasFeederReports bool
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
	added := piece{first, end, statement.Missing, statement.Uncounted, statement.Sums, nil}
	if statement.Feeders != (allocation.Report{}) {
		added.feeders, t.hasFeederReports = new(statement.Feeders), true
	}
	added.visitCovered(func(position int) bool {
		hasGained = hasGained || !t.Covers(position)
		t.covered.Set(uint(position - t.first))
		return true
	})
	t.levels.Intersect(&statement.Levels)
	t.census.Merge(&statement.Census)
	t.readiness.addFlags(statement.Readiness)
	t.requests = t.requests.Override(statement.Requests)
	t.requests = t.requests[:min(len(t.requests), roster.MaxRequests)]
	hasGained = hasGained || !t.returning.Includes(statement.Returning)
	t.returning = t.returning.Union(statement.Returning)

	index, found := slices.BinarySearchFunc(t.pieces, first, func(p piece, first int) int { return cmp.Compare(p.first, first) })
	if !found {
		t.pieces = slices.Insert(t.pieces, index, added)
	} else if old := t.pieces[index]; added.getCountedSize() > old.getCountedSize() ||
		added.getCountedSize() == old.getCountedSize() && old.hasUnknownFeeders() {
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

// CountMissing returns how many positions have not acknowledged.
func (t *Tally) CountMissing() int { return t.end - t.first - int(t.covered.Count()) }

// ListMissing returns the positions that have not acknowledged, in ascending order.
func (t *Tally) ListMissing() (positions []int) {
	t.IsMissing(func(position int) bool {
		positions = append(positions, position)
		return false
	})
	return positions
}

// Merge returns one statement for the whole range. Its sums come from disjoint statements only.
func (t *Tally) Merge() Statement {
	merged := Statement{Levels: t.levels, Requests: t.requests, Returning: t.returning, Census: t.census, Readiness: t.readiness}
	merged.Feeders = t.sumFeederReports()
	counted := bitset.New(t.covered.Len())
	for index := range t.pieces {
		part := &t.pieces[index]
		if !part.visitCounted(func(position int) bool { return !counted.Test(uint(position - t.first)) }) {
			continue
		}
		part.visitCounted(func(position int) bool {
			counted.Set(uint(position - t.first))
			return true
		})
		merged.add(&part.sums)
	}
	if !t.covered.IsSuperSet(counted) {
		panic(fmt.Sprintf("knowledge: the sums of positions [%d, %d) include the offsets %v, expected only covered ones", t.first, t.end, counted.Difference(t.covered)))
	}
	for offset, found := counted.NextClear(0); found; offset, found = counted.NextClear(offset + 1) {
		if t.covered.Test(offset) {
			merged.Uncounted = append(merged.Uncounted, uint16(offset))
		} else {
			merged.Missing = append(merged.Missing, uint16(offset))
		}
	}
	return merged
}
