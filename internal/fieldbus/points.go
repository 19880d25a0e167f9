package fieldbus

import (
	"iter"
	"slices"
	"time"

	"github.com/mistral-grid/gridpact/internal/protocol/model"
)

// Block is a range of monitored points with one type and consecutive addresses.
type Block uint8

// Blocks, in the order in which their changes are reported. The loads are first, so that the flags "valid" and
// "has output" never rise while the master has an older value.
const (
	BlockLoads Block = iota
	BlockGroupLevels
	BlockFlags
	BlockFeederCommands
	BlockFeederInhibits
	BlockSiteInhibit
	BlockCount
)

// BlockSet has bit i for Block i.
type BlockSet uint32

// AllBlocks contains every block.
const AllBlocks BlockSet = 1<<BlockCount - 1

// HasBlock reports whether s contains block.
func (s BlockSet) HasBlock(block Block) bool { return s>>block&1 != 0 }

// PointType is the meaning of Value.Number.
type PointType uint8

// Point types.
const (
	// PointLoad is in kW.
	PointLoad PointType = iota
	// PointFlag is 0 or 1.
	PointFlag
	// PointCommand is a model.FeederCommand.
	PointCommand
)

// BlockLayout is one row of the table of monitored points. Each address is that of the block's index 0.
type BlockLayout struct {
	Type                                PointType
	Size                                int
	IEC104Address, DNP3Index, DNP3Class int
}

// A block that has a row here, and its values in State.ListPoints, is served by IEC 104 and DNP3 with its events.
var blockLayouts = [BlockCount]BlockLayout{
	BlockLoads:          {PointLoad, pageSize, 1000, 0, 1},
	BlockGroupLevels:    {PointLoad, model.MaxGroupID + 1, 10000, 4000, 1},
	BlockFlags:          {PointFlag, pageSize, 1100, 0, 1},
	BlockFeederCommands: {PointCommand, model.MaxFeedersPerSite, 3000, 1000, 2},
	BlockFeederInhibits: {PointFlag, model.MaxFeedersPerSite, 4000, 2000, 3},
	BlockSiteInhibit:    {PointFlag, 1, 4999, 1999, 3},
}

// GetLayout returns the block's row of the table.
func (b Block) GetLayout() BlockLayout { return blockLayouts[b] }

// PointID identifies a monitored point. In a block of feeders, Index is the feeder's point, and in that of groups the ID.
type PointID struct {
	Block Block
	Index int
}

// OutputPoint is the output for the whole cluster.
var OutputPoint = PointID{BlockLoads, 0}

// Quality is a set of flags. It is 0 for a good value.
type Quality uint8

// Quality flags.
const (
	// QualityInvalid marks a value that other sites may not share. Equipment still follows it.
	QualityInvalid Quality = 1 << iota
	// QualityOutdated marks a value of the cluster that an unarmed controller cannot update.
	QualityOutdated
	// QualityMissing marks a 0 that stands for no value. Equipment must not follow it.
	QualityMissing
)

// Value is the part of a point whose change is reported.
type Value struct {
	Number  uint32
	Quality Quality
}

// absentValue is that of a point that does not exist. For a feeder, it is no command.
var absentValue = Value{0, QualityInvalid | QualityMissing}

// Point is one monitored value.
type Point struct {
	PointID
	Value
	// changedAt is the Unix time of the last change of the output, for a load that follows it, or else 0.
	changedAt time.Duration
	// IsOverwritten makes ListChanges report a point that a master has had, whatever its current value is.
	IsOverwritten bool
}

// pageSize points with time tags fit in one ASDU of IEC 104, the smallest message that carries events.
const pageSize = 20

// Pages holds all monitored points in a fixed order. A page has those of pageSize consecutive indexes of one block, and
// is empty if none exists. Its index does not depend on the configuration.
type Pages [][]Point

// firstPageIndexes is indexed by Block. Its last element is the number of pages.
var firstPageIndexes = func() (indexes [BlockCount + 1]int) {
	for block, layout := range blockLayouts {
		indexes[block+1] = indexes[block] + (layout.Size+pageSize-1)/pageSize
	}
	return indexes
}()

func newPages() Pages { return make(Pages, firstPageIndexes[BlockCount]) }

func (id PointID) getPageIndex() int { return firstPageIndexes[id.Block] + id.Index/pageSize }

// HasPoint takes an index within the size of its block.
func (p Pages) HasPoint(id PointID) bool { return FindPoint(p[id.getPageIndex()], id) >= 0 }

// GetValue returns absentValue unless HasPoint.
func (p Pages) GetValue(id PointID) Value {
	page := p[id.getPageIndex()]
	if index := FindPoint(page, id); index >= 0 {
		return page[index].Value
	}
	return absentValue
}

func (p Pages) addPoint(point Point) {
	pageIndex := point.getPageIndex()
	if p[pageIndex] == nil {
		p[pageIndex] = make([]Point, 0, pageSize)
	}
	p[pageIndex] = append(p[pageIndex], point)
}

// ListBlock returns the points of block, ascending by index.
func (p Pages) ListBlock(block Block) iter.Seq[Point] {
	return func(yield func(Point) bool) {
		for _, page := range p[firstPageIndexes[block]:firstPageIndexes[block+1]] {
			for _, point := range page {
				if !yield(point) {
					return
				}
			}
		}
	}
}

func newFlag(isSet bool, quality Quality) Value {
	if isSet {
		return Value{1, quality}
	}
	return Value{0, quality}
}

// ListPoints returns all monitored points.
func (s State) ListPoints() Pages {
	var outputQuality, siteQuality, clusterQuality Quality
	if !s.Armed {
		clusterQuality = QualityOutdated
	}
	if !s.Valid {
		outputQuality = QualityInvalid | clusterQuality
	}
	if !s.HasOutput {
		outputQuality |= QualityMissing
	}
	if !s.HasShare {
		siteQuality = QualityInvalid | QualityMissing
	}
	pages := newPages()
	for index, load := range []Point{
		{Value: Value{s.EquipmentKilowatts, outputQuality}, changedAt: s.ChangedAt},
		{Value: Value{s.ShareKilowatts, outputQuality | siteQuality}, changedAt: s.ChangedAt},
		{Value: Value{s.Kilowatts, outputQuality}, changedAt: s.ChangedAt},
		{Value: Value{s.IntendedShareKilowatts, outputQuality | siteQuality}, changedAt: s.ChangedAt},
		{Value: Value{s.SheddableKilowatts, siteQuality}},
		{Value: Value{s.ProposalCapKilowatts, 0}},
		{Value: Value{s.CountedOutKilowatts, clusterQuality | siteQuality}},
	} {
		load.PointID = PointID{BlockLoads, index}
		pages.addPoint(load)
	}
	addValue := func(block Block, index int, value Value) {
		pages.addPoint(Point{PointID: PointID{block, index}, Value: value})
	}
	// A level does not follow the flag "valid", each change of which would otherwise cause 250 events.
	levelQuality := clusterQuality
	if !s.HasOutput {
		levelQuality |= QualityInvalid | QualityMissing
	}
	for index := range s.Groups {
		id := s.Groups[index].ID
		addValue(BlockGroupLevels, int(id), Value{s.getLevelKilowatts(id), levelQuality})
	}
	for index, flag := range []Value{
		newFlag(s.Valid, 0), newFlag(s.Armed, 0), newFlag(s.Live, 0),
		newFlag(s.HasOutput, 0), newFlag(s.HasShare, 0), newFlag(s.IsShadow, 0),
		newFlag(s.HasHold, clusterQuality), newFlag(s.HasOrder, clusterQuality), newFlag(s.IsRestoring, clusterQuality),
		newFlag(s.IsBlocked, clusterQuality), newFlag(s.HasBound, clusterQuality),
	} {
		addValue(BlockFlags, index, flag)
	}
	for _, feeder := range s.Feeders {
		addValue(BlockFeederCommands, int(feeder.Point), Value{uint32(feeder.Command), outputQuality})
		addValue(BlockFeederInhibits, int(feeder.Point), newFlag(feeder.IsInhibited, 0))
	}
	if len(s.Feeders) > 0 {
		addValue(BlockSiteInhibit, 0, newFlag(s.IsSiteInhibited, 0))
	}
	return pages
}

// FindPoint returns the index of id in page, or -1. A change of the configuration can add and remove points.
func FindPoint(page []Point, id PointID) int {
	return slices.IndexFunc(page, func(candidate Point) bool { return candidate.PointID == id })
}

// Timestamp is a time tag.
type Timestamp struct {
	UnixTime        time.Duration
	IsClockVerified bool
}

// Change is the new value of a point.
type Change struct {
	Point
	Timestamp
	// sequence numbers the changes of an EventBuffer.
	sequence int64
}

// ListChanges returns the points of page, which belongs to s, that differ from previous or are absent from it.
func (s State) ListChanges(previous, page []Point) (changes []Change) {
	if slices.Equal(previous, page) {
		return nil
	}
	now := Timestamp{s.At, s.ClockVerified}
	for _, current := range page {
		change := Change{Point: current, Timestamp: now}
		if index := FindPoint(previous, current.PointID); index >= 0 {
			if current.Value == previous[index].Value && !previous[index].IsOverwritten {
				continue
			}
			if current.Number != previous[index].Number && current.changedAt > previous[index].changedAt {
				change.UnixTime = current.changedAt
			}
		}
		changes = append(changes, change)
	}
	// A master keeps the last command of a feeder that has left the table.
	for _, removed := range previous {
		if removed.Block == BlockFeederCommands && FindPoint(page, removed.PointID) < 0 {
			removed.Value = absentValue
			changes = append(changes, Change{Point: removed, Timestamp: now})
		}
	}
	return changes
}
