package history

import (
	"encoding/binary"
	"errors"
	"fmt"
	"math/bits"
	"slices"
	"time"

	"github.com/mistral-grid/gridpact/internal/protocol/model"
)

// A block holds consecutive records by column, so that like values compress
// together, and depends on no other block. All numbers are varints.
//
//	record count | length of each column | each column
//
// The columns are:
//
//	context     the kind; for KindKnown, kindCount plus the depth
//	time        difference from the previous record, in units of Resolution
//	controller  difference from the previous record
//	mask        bit i: field i differs from the previous record of this context
//	excluded    if the mask has excludedBit: a length and the IDs
//	field i     if the mask has bit i: the difference
const (
	columnContext = iota
	columnTime
	columnController
	columnMask
	columnExcluded
	columnFirstField
	columnCount = columnFirstField + fieldCount

	fieldCount   = 20
	excludedBit  = 1 << fieldCount
	contextCount = int(kindCount) + model.MaxDepth + 1

	maxBlockRecords = 1 << 18
	// A block ends once its lists reach maxBlockExcludedBytes, which keeps it below maxBlockBytes.
	maxBlockExcludedBytes = 4 << 20
	maxBlockBytes         = 64 << 20
)

var errMalformedBlock = errors.New("malformed block")

type fields [fieldCount]int64

func convertFlag(flag bool) int64 {
	if flag {
		return 1
	}
	return 0
}

// getFields puts the fields that change most often first, which keeps masks short.
func getFields(r *Record) fields {
	return fields{
		int64(r.Hops), int64(r.Decision.Kilowatts), int64(r.Decision.Proposer),
		int64(r.Traffic.SentDatagrams), int64(r.Traffic.SentBytes), int64(r.Traffic.IngressDatagrams), int64(r.Traffic.LostDatagrams),
		int64(r.Traffic.HostDelay / Resolution), int64(r.Until / Resolution), int64(r.Slot),
		convertFlag(r.Decision.Present), int64(r.Decision.Round), int64(r.Fault),
		int64(r.Counts.Datagrams), int64(r.Counts.Bytes), int64(r.Counts.Calls), int64(r.Counts.Rounds), int64(r.Counts.Hops), convertFlag(r.Counts.Complete),
		int64(r.StealTime / Resolution),
	}
}

func setFields(r *Record, f *fields) {
	r.Hops, r.Until, r.Slot, r.Fault = uint8(f[0]), time.Duration(f[8])*Resolution, model.Slot(f[9]), Fault(f[12])
	if f[8] == int64(model.Never/Resolution) {
		r.Until = model.Never
	}
	r.Decision = model.Decision{Proposal: model.Proposal{Kilowatts: uint32(f[1]), Proposer: model.NodeID(f[2]), Present: f[10] != 0}, Round: uint8(f[11])}
	r.Traffic = Traffic{
		SentDatagrams: uint32(f[3]), SentBytes: uint32(f[4]), IngressDatagrams: uint32(f[5]), LostDatagrams: uint32(f[6]),
		HostDelay: time.Duration(f[7]) * Resolution,
	}
	r.Counts = model.Counts{
		Datagrams: uint32(f[13]), Bytes: uint32(f[14]), Calls: uint32(f[15]), Rounds: uint8(f[16]), Hops: uint8(f[17]), Complete: f[18] != 0,
	}
	r.StealTime = time.Duration(f[19]) * Resolution
}

// predictor holds the values from which a record's differences count.
type predictor struct {
	time, controller int64
	fields           [contextCount]fields
	excluded         [contextCount][]model.NodeID
}

type blockEncoder struct {
	previous    predictor
	columns     [columnCount][]byte
	recordCount int
}

func (e *blockEncoder) appendValue(column int, value int64) {
	e.columns[column] = binary.AppendVarint(e.columns[column], value)
}

func (e *blockEncoder) addRecord(record *Record) {
	context := int(record.Kind)
	if record.Kind == KindKnown {
		context = int(kindCount) + int(min(record.Depth, model.MaxDepth))
	}
	at, controller := int64(record.At/Resolution), int64(record.Controller)
	e.appendValue(columnContext, int64(context))
	e.appendValue(columnTime, at-e.previous.time)
	e.appendValue(columnController, controller-e.previous.controller)
	e.previous.time, e.previous.controller = at, controller

	var mask int64
	current, previous := getFields(record), &e.previous.fields[context]
	for index := range current {
		if difference := current[index] - previous[index]; difference != 0 {
			mask |= 1 << index
			previous[index] = current[index]
			e.appendValue(columnFirstField+index, difference)
		}
	}
	if !slices.Equal(record.Excluded, e.previous.excluded[context]) {
		mask |= excludedBit
		e.previous.excluded[context] = record.Excluded
		e.appendValue(columnExcluded, int64(len(record.Excluded)))
		for _, id := range record.Excluded {
			e.appendValue(columnExcluded, int64(id))
		}
	}
	e.appendValue(columnMask, mask)
	e.recordCount++
}

func (e *blockEncoder) isFull() bool {
	return e.recordCount >= maxBlockRecords || len(e.columns[columnExcluded]) >= maxBlockExcludedBytes
}

// appendBlock appends the block to buffer, and starts a new one.
func (e *blockEncoder) appendBlock(buffer []byte) []byte {
	buffer = binary.AppendVarint(buffer, int64(e.recordCount))
	for _, column := range e.columns {
		buffer = binary.AppendVarint(buffer, int64(len(column)))
	}
	for index, column := range e.columns {
		buffer = append(buffer, column...)
		e.columns[index] = column[:0]
	}
	e.previous, e.recordCount = predictor{}, 0
	return buffer
}

type blockDecoder struct {
	previous       predictor
	columns        [columnCount][]byte
	remainingCount int64
	malformed      bool
}

func (d *blockDecoder) readValue(data *[]byte) int64 {
	value, size := binary.Varint(*data)
	if size <= 0 {
		d.malformed = true
		return 0
	}
	*data = (*data)[size:]
	return value
}

// loadBlock retains block until its last record is decoded.
func (d *blockDecoder) loadBlock(block []byte) error {
	*d = blockDecoder{}
	recordCount := d.readValue(&block)
	var lengths [columnCount]int64
	for index := range lengths {
		lengths[index] = d.readValue(&block)
	}
	for index, length := range lengths {
		if length < 0 || length > int64(len(block)) {
			return fmt.Errorf("%w: column %d has length=%d, expected at most %d", errMalformedBlock, index, length, len(block))
		}
		d.columns[index], block = block[:length], block[length:]
	}
	limit := min(lengths[columnContext], maxBlockRecords)
	if d.malformed || recordCount < 0 || recordCount > limit {
		return fmt.Errorf("%w: record count=%d, expected 0 to %d", errMalformedBlock, recordCount, limit)
	}
	d.remainingCount = recordCount
	return nil
}

func (d *blockDecoder) decodeRecord(record *Record) error {
	d.remainingCount--
	context, mask := d.readValue(&d.columns[columnContext]), uint64(d.readValue(&d.columns[columnMask]))
	if context < 0 || context >= int64(contextCount) || mask >= 2*excludedBit {
		return fmt.Errorf("%w: context=%d, mask=%#x", errMalformedBlock, context, mask)
	}
	d.previous.time += d.readValue(&d.columns[columnTime])
	d.previous.controller += d.readValue(&d.columns[columnController])
	values := &d.previous.fields[context]
	for changed := mask &^ excludedBit; changed != 0; changed &= changed - 1 {
		index := bits.TrailingZeros64(changed)
		values[index] += d.readValue(&d.columns[columnFirstField+index])
	}
	if mask&excludedBit != 0 {
		d.previous.excluded[context] = d.readExcluded()
	}
	record.Kind, record.Depth = Kind(context), 0
	if context >= int64(kindCount) {
		record.Kind, record.Depth = KindKnown, uint8(context-int64(kindCount))
	}
	record.At, record.Controller = time.Duration(d.previous.time)*Resolution, model.NodeID(d.previous.controller)
	record.Excluded = d.previous.excluded[context]
	setFields(record, values)
	if d.malformed {
		return fmt.Errorf("%w: a column ends early", errMalformedBlock)
	}
	return nil
}

func (d *blockDecoder) readExcluded() []model.NodeID {
	length := d.readValue(&d.columns[columnExcluded])
	if length < 0 || length > model.MaxControllers {
		d.malformed = true
		return nil
	}
	var excluded []model.NodeID
	for range length {
		excluded = append(excluded, model.NodeID(d.readValue(&d.columns[columnExcluded])))
	}
	return excluded
}
