package shedding

import (
	"encoding/binary"
	"slices"

	"github.com/mistral-grid/gridpact/internal/protocol/model"
	"github.com/mistral-grid/gridpact/internal/protocol/setpoint/bounds"
)

// A bounds.Table is encoded as its groups, the highest first. A bound can take two groups. The default group lists no sites, comes last,
// and is omitted if its bound is zero, unless it is the only one.
// The first last slot is relative to tableContext.slot, and each further one to the one before.
//
//	group   header byte, [kW], [last slot, signed], [step...], then [run count], run... or a bitmap
//	bitmap  [0, count of omitted zero bytes], byte count, then one bit for each site from 0 on, the lowest bit first; or gaps
//	gaps    0, 0, first site, count, then the length of each run. One site lies between two runs, which can be empty.
//	step    varint(sources * 4 + has successor * 2 + has last slot), kW, [last slot, signed]
//	header  bits 1-0: the kind of bound; bit 2: has a last slot; bit 3: another group follows; bits 7-4: the kind of set
//	run     [0, length if above 1], the distance from the end of the previous run, or from -1
const (
	boundZero = iota
	// These two kinds have one step, for the sources of the context.
	boundOfContext
	boundExplicit
	boundWithSteps

	stepHasLast      = 1
	stepHasSuccessor = 2
	stepSourcesShift = 2

	groupBoundMask    = 3
	groupHasLast      = 1 << 2
	groupHasSuccessor = 1 << 3
	groupSetShift     = 4

	// The kinds of sets from 1 to maxInlineRuns are run counts.
	setDefault    = 0
	maxInlineRuns = 12
	setAsBitmap   = 13
	setOfContext  = 14
	setWithCount  = 15

	// bitmapPreference is the length of a bitmap, in percent of that of the runs, up to which it replaces them. Its bytes
	// stay the same when it becomes part of a larger set, so a delta copies them.
	bitmapPreference = 150
)

// tableContext holds values that the enclosing message states anyway.
type tableContext struct {
	slot      model.Slot
	kilowatts uint32
	site      model.NodeID
	sources   model.SourceSet
}

func (c *tableContext) getRuns() []bounds.Run {
	return []bounds.Run{{First: int(c.site), End: int(c.site) + 1}}
}

func (c *tableContext) advanceSlot(encoded bounds.Bound) {
	if encoded.Last != 0 && encoded.Last != Forever {
		c.slot = encoded.Last
	}
}

// measureTable returns an upper bound on the encoded length of table in a state of slot.
func measureTable(table bounds.Table, slot model.Slot) int {
	return len(appendTable(nil, table, tableContext{slot: slot - baseSlotPeriod, site: model.MaxControllers, sources: selectCommonSources(table)}))
}

// selectCommonSources returns the tableContext.sources with which table is shortest: those of the most groups with one step.
func selectCommonSources(table bounds.Table) (common model.SourceSet) {
	if common = table.GetSources(); common&(common-1) == 0 {
		return common
	}
	groupCounts := map[model.SourceSet]int{}
	for _, group := range table.ListGroups() {
		if sources := group.GetSources(); sources != 0 && !group.HasLowerSteps() {
			if groupCounts[sources]++; groupCounts[sources] > groupCounts[common] {
				common = sources
			}
		}
	}
	return common
}

// appendCorrections encodes varint(common sources), table.
func appendCorrections(buffer []byte, table bounds.Table, context tableContext) []byte {
	context.sources = selectCommonSources(table)
	return appendTable(appendVarint(buffer, context.sources), table, context)
}

func (r *fieldReader) readCorrections(context tableContext) bounds.Table {
	context.sources = r.readSources()
	return r.readTable(context)
}

func (r *fieldReader) readSources() model.SourceSet {
	return model.SourceSet(r.readVarint(uint64(bounds.AnySource)))
}

func appendTable(buffer []byte, table bounds.Table, context tableContext) []byte {
	groups := slices.DeleteFunc(table.ListGroups(), func(group bounds.Group) bool { return group.Bound == table.GetDefault() })
	for index := len(groups) - 1; index >= 0; index-- {
		if group := groups[index]; len(group.Runs) > maxInlineRuns {
			groups = slices.Replace(groups, index, index+1, splitGroup(group, context)...)
		}
	}
	if table.IsEmpty() || table.GetDefault() != (bounds.Bound{}) {
		groups = append(groups, bounds.Group{Bound: table.GetDefault()})
	}
	for index, group := range groups {
		buffer = appendGroup(buffer, group, context, index+1 < len(groups))
		context.advanceSlot(group.Bound)
	}
	return buffer
}

// furtherGroupBytes estimates the header and the bound of a group.
const furtherGroupBytes = 8

// splitGroup divides the sites of group among groups with the same bound, each of which suits a bitmap or a list.
func splitGroup(group bounds.Group, context tableContext) []bounds.Group {
	parts := []bounds.Group{group}
	if count := countDenseRuns(group.Runs); 0 < count && count < len(group.Runs) {
		parts = []bounds.Group{{Bound: group.Bound, Runs: group.Runs[:count]}, {Bound: group.Bound, Runs: group.Runs[count:]}}
	}
	if countBitmapBytes(group.Runs) <= maxTableBytes {
		return parts
	}
	measureGroups := func(groups []bounds.Group) (length int) {
		for _, part := range groups {
			length += len(appendGroup(nil, part, context, true))
		}
		return length
	}
	if ranges := splitDenseRanges(group); measureGroups(ranges) < measureGroups(parts) {
		return ranges
	}
	return parts
}

// splitDenseRanges returns a group for each range of sites whose bitmap saves over furtherGroupBytes, and one for all other sites.
// The union of two sets then takes about as many bytes as both did, so that merging their bounds cannot overflow the state.
func splitDenseRanges(group bounds.Group) (parts []bounds.Group) {
	const furtherGroupBits = 8 * furtherGroupBytes
	var listed []bounds.Run
	for runs := group.Runs; len(runs) > 0; {
		count, gain, highestGain, previousEnd := 1, 0, 0, runs[0].First
		for index := 0; index < len(runs) && gain >= max(0, highestGain-furtherGroupBits); index++ {
			gain, previousEnd = gain+8*countListedBytes(runs[index])-(runs[index].End-previousEnd), runs[index].End
			if gain > highestGain {
				count, highestGain = index+1, gain
			}
		}
		if highestGain > furtherGroupBits {
			parts = append(parts, bounds.Group{Bound: group.Bound, Runs: runs[:count]})
		} else {
			listed = append(listed, runs[:count]...)
		}
		runs = runs[count:]
	}
	if len(listed) > 0 {
		parts = append(parts, bounds.Group{Bound: group.Bound, Runs: listed})
	}
	return parts
}

// countListedBytes returns the minimum length of run in a list.
func countListedBytes(run bounds.Run) int {
	if run.End > run.First+1 {
		return 3
	}
	return 1
}

// countDenseRuns returns how many of the first runs suit a bitmap, if a further group can list the others.
// A set that grows from the lowest sites on then keeps its form, and most of its bytes.
func countDenseRuns(runs []bounds.Run) (denseCount int) {
	listedBytes, gapCount, highestGain := 0, 0, 0
	for index, run := range runs {
		listedBytes += countListedBytes(run)
		if index > 0 {
			gapCount += run.First - runs[index-1].End
		}
		gain := bitmapPreference*listedBytes/100 - min(gapCount, (run.End-runs[0].First)/8)
		if index+1 < len(runs) {
			gain -= furtherGroupBytes
		}
		if gain > highestGain {
			denseCount, highestGain = index+1, gain
		}
	}
	return denseCount
}

func appendGroup(buffer []byte, group bounds.Group, context tableContext, hasSuccessor bool) []byte {
	headerIndex, header := len(buffer), packBit(hasSuccessor, groupHasSuccessor)
	buffer = append(buffer, 0)
	switch {
	case group.Bound == bounds.Bound{}:
	case group.Kilowatts > 0 && (group.HasLowerSteps() || group.GetSources() != context.sources):
		header, buffer = header|boundWithSteps, appendSteps(buffer, group.ListSteps(), context.slot)
	case group.Kilowatts == context.kilowatts:
		header |= boundOfContext
	default:
		header, buffer = header|boundExplicit, appendVarint(buffer, group.Kilowatts)
	}
	if kind := header & groupBoundMask; kind != boundZero && kind != boundWithSteps && group.Last != Forever {
		header, buffer = header|groupHasLast, binary.AppendVarint(buffer, int64(group.Last-context.slot))
	}
	buffer, setKind := appendSet(buffer, group.Runs, context)
	buffer[headerIndex] = byte(header) | byte(setKind)<<groupSetShift
	return buffer
}

// appendSet encodes the sites of runs in a short form.
func appendSet(buffer []byte, runs []bounds.Run, context tableContext) (result []byte, setKind int) {
	const minBitmapRuns = 4
	if slices.Equal(runs, context.getRuns()) {
		return buffer, setOfContext
	}
	if len(runs) >= minBitmapRuns {
		if bitmap := encodeDenseSet(runs); 100*len(bitmap) <= bitmapPreference*len(appendRuns(nil, runs)) {
			return append(buffer, bitmap...), setAsBitmap
		}
	}
	if len(runs) <= maxInlineRuns {
		return appendRuns(buffer, runs), len(runs)
	}
	return appendRuns(appendVarint(buffer, len(runs)), runs), setWithCount
}

func appendRuns(buffer []byte, runs []bounds.Run) []byte {
	previousEnd := -1
	for _, run := range runs {
		if run.End > run.First+1 {
			buffer = appendVarint(append(buffer, 0), run.End-run.First)
		}
		buffer, previousEnd = appendVarint(buffer, run.First-previousEnd), run.End
	}
	return buffer
}

func appendSteps(buffer []byte, steps []bounds.Step, slot model.Slot) []byte {
	for index, step := range steps {
		flags := packBit(step.Last != Forever, stepHasLast) | packBit(index+1 < len(steps), stepHasSuccessor)
		if buffer = appendVarint(appendVarint(buffer, uint64(step.Sources)<<stepSourcesShift|flags), step.Kilowatts); step.Last != Forever {
			buffer = binary.AppendVarint(buffer, int64(step.Last-slot))
		}
	}
	return buffer
}

func (r *fieldReader) readTable(context tableContext) bounds.Table {
	var groups []bounds.Group
	var defaultBound bounds.Bound
	for hasNext := true; hasNext; {
		header := r.readByte()
		bound, setKind := r.readBound(header, context), int(header>>groupSetShift)
		context.advanceSlot(bound)
		if hasNext = header&groupHasSuccessor != 0; setKind == setDefault {
			r.requireTrue(!hasNext)
			defaultBound = bound
		} else {
			groups = append(groups, bounds.Group{Bound: bound, Runs: r.readRuns(setKind, context)})
		}
	}
	table, ok := bounds.NewGroupTable(defaultBound, groups)
	r.requireTrue(ok)
	return table
}

func (r *fieldReader) readBound(header byte, context tableContext) bounds.Bound {
	bound := bounds.Bound{Kilowatts: context.kilowatts, Last: Forever}
	switch header & groupBoundMask {
	case boundZero:
		return bounds.Bound{}
	case boundOfContext:
	case boundExplicit:
		bound.Kilowatts = r.readKilowatts()
	case boundWithSteps:
		r.requireTrue(header&groupHasLast == 0)
		return r.readSteps(context.slot)
	}
	if header&groupHasLast != 0 {
		bound.Last = r.readLastSlot(context.slot)
	}
	if bound.Kilowatts == 0 {
		return noHolds
	}
	r.requireTrue(context.sources != 0)
	return bound.SelectSources(context.sources)
}

func (r *fieldReader) readSteps(slot model.Slot) bounds.Bound {
	var steps []bounds.Step
	for hasNext := true; hasNext && !r.hasFailed; {
		packed := r.readVarint(uint64(bounds.AnySource+1)<<stepSourcesShift - 1)
		step := bounds.Step{Kilowatts: r.readKilowatts(), Sources: model.SourceSet(packed >> stepSourcesShift), Last: Forever}
		if packed&stepHasLast != 0 {
			step.Last = r.readLastSlot(slot)
		}
		steps, hasNext = append(steps, step), packed&stepHasSuccessor != 0
		r.requireTrue(step.Kilowatts > 0 && step.Sources != 0)
	}
	return bounds.NewBound(steps...)
}

// readLastSlot reads a slot that is relative to origin.
func (r *fieldReader) readLastSlot(origin model.Slot) model.Slot {
	zigzag := r.readVarint(maxAge)
	last := origin + (model.Slot(zigzag>>1) ^ -model.Slot(zigzag&1))
	r.requireTrue(last > 0)
	return last
}

func (r *fieldReader) readRuns(setKind int, context tableContext) (runs []bounds.Run) {
	count, previousEnd := setKind, -1
	switch setKind {
	case setOfContext:
		return context.getRuns()
	case setAsBitmap:
		return r.readBitmap()
	case setWithCount:
		count = r.readCount(len(r.buffer))
	}
	for range count {
		length, distance := 1, int(r.readVarint(bounds.EndSite))
		if distance == 0 {
			length, distance = r.readCount(bounds.EndSite), r.readCount(bounds.EndSite)
		}
		run := bounds.Run{First: previousEnd + distance, End: previousEnd + distance + length}
		if r.requireTrue(run.End < bounds.EndSite); r.hasFailed {
			return nil
		}
		runs, previousEnd = append(runs, run), run.End
	}
	return runs
}

// encodeDenseSet returns a bitmap, or the gaps if those are shorter.
func encodeDenseSet(runs []bounds.Run) []byte {
	bitmap, count := appendBitmap(nil, runs), 1
	for index, run := range runs[1:] {
		count += run.First - runs[index].End
	}
	if bitmapPreference*count >= 100*len(bitmap) {
		return bitmap
	}
	gaps, next := appendVarint(appendVarint([]byte{0, 0}, runs[0].First), count), runs[0].First
	for _, run := range runs {
		gaps, next = appendVarint(append(gaps, make([]byte, run.First-next)...), run.End-run.First), run.End+1
	}
	return gaps
}

func (r *fieldReader) readGaps() (runs []bounds.Run) {
	next := int(r.readVarint(model.MaxControllers))
	for range r.readCount(len(r.buffer)) {
		run := bounds.Run{First: next, End: next + int(r.readVarint(model.MaxControllers))}
		if r.requireTrue(run.End < bounds.EndSite); r.hasFailed {
			return nil
		}
		if next = run.End + 1; run.End > run.First {
			runs = append(runs, run)
		}
	}
	return runs
}

func countBitmapBytes(runs []bounds.Run) int { return (runs[len(runs)-1].End + 7) / 8 }

func appendBitmap(buffer []byte, runs []bounds.Run) []byte {
	bitmap := make([]byte, countBitmapBytes(runs))
	for _, run := range runs {
		for site := run.First; site < run.End; site++ {
			bitmap[site/8] |= 1 << (site % 8)
		}
	}
	if omittedCount := runs[0].First / 8; omittedCount > 2 {
		buffer, bitmap = appendVarint(append(buffer, 0), omittedCount), bitmap[omittedCount:]
	}
	return append(appendVarint(buffer, len(bitmap)), bitmap...)
}

func (r *fieldReader) readBitmap() (runs []bounds.Run) {
	bitmap := r.readString(model.MaxControllers / 8)
	omittedCount := 0
	if bitmap == "" {
		if omittedCount = int(r.readVarint(model.MaxControllers / 8)); omittedCount == 0 {
			return r.readGaps()
		}
		bitmap = r.readString(model.MaxControllers/8 - omittedCount)
	}
	for index := range 8 * len(bitmap) {
		switch last, site := len(runs)-1, 8*omittedCount+index; {
		case bitmap[index/8]>>(index%8)&1 == 0:
		case last >= 0 && runs[last].End == site:
			runs[last].End++
		default:
			runs = append(runs, bounds.Run{First: site, End: site + 1})
		}
	}
	return runs
}
