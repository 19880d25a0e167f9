package history

import (
	"encoding/binary"
	"errors"
	"fmt"
	"math/bits"
	"time"

	"github.com/mistral-grid/gridpact/internal/protocol/model"
)

var errMalformedBlock = errors.New("malformed block")

type blockDecoder struct {
	layout         Layout
	previous       predictor
	columns        [columnCount][]byte
	remainingCount int64
	isMalformed    bool
	// isListRepeated is set if the last record shares its Excluded with an earlier one.
	isListRepeated bool
}

func (d *blockDecoder) readValue(data *[]byte) int64 {
	value, size := binary.Varint(*data)
	if size <= 0 {
		d.isMalformed = true
		return 0
	}
	*data = (*data)[size:]
	return value
}

// loadBlock retains block until its last record is decoded.
func (d *blockDecoder) loadBlock(block []byte) error {
	*d = blockDecoder{layout: d.layout}
	recordCount := d.readValue(&block)
	var lengths [columnCount]int64
	for index := range columnFirstField + d.layout.FieldCount {
		lengths[index] = d.readValue(&block)
	}
	for index, length := range lengths {
		if length < 0 || length > int64(len(block)) {
			return fmt.Errorf("%w: column %d has length=%d, expected at most %d", errMalformedBlock, index, length, len(block))
		}
		d.columns[index], block = block[:length], block[length:]
	}
	limit := min(lengths[columnContext], maxBlockRecords)
	if d.isMalformed || recordCount < 0 || recordCount > limit {
		return fmt.Errorf("%w: record count=%d, expected 0 to %d", errMalformedBlock, recordCount, limit)
	}
	d.remainingCount = recordCount
	return nil
}

func (d *blockDecoder) decodeRecord(record *Record) error {
	d.remainingCount--
	context, mask := d.readValue(&d.columns[columnContext]), uint64(d.readValue(&d.columns[columnMask]))
	firstMarkContext, listBit := int64(d.layout.KindCount), uint64(1)<<d.layout.FieldCount
	if context < 0 || context > firstMarkContext+model.MaxDepth || mask >= 2*listBit {
		return fmt.Errorf("%w: context=%d, mask=%#x", errMalformedBlock, context, mask)
	}
	d.previous.time += d.readValue(&d.columns[columnTime])
	d.previous.controller += d.readValue(&d.columns[columnController])
	values := &d.previous.fields[context]
	for changed := mask &^ listBit; changed != 0; changed &= changed - 1 {
		index := bits.TrailingZeros64(changed)
		values[index] += d.readValue(&d.columns[columnFirstField+index])
	}
	if d.isListRepeated = mask&listBit == 0; !d.isListRepeated {
		d.previous.excluded[context] = d.readExcluded()
	}
	record.Kind, record.Depth = Kind(context), 0
	if context >= firstMarkContext {
		record.Kind, record.Depth = KindKnown, uint8(context-firstMarkContext)
	}
	record.At, record.Controller = time.Duration(d.previous.time)*Resolution, model.NodeID(d.previous.controller)
	record.Excluded = d.previous.excluded[context]
	setFields(record, values)
	if d.layout.MigrateRecord != nil {
		d.layout.MigrateRecord(record)
	}
	if d.isMalformed {
		return fmt.Errorf("%w: a column ends early", errMalformedBlock)
	}
	return nil
}

func (d *blockDecoder) readExcluded() []model.NodeID {
	length := d.readValue(&d.columns[columnExcluded])
	if index := int64(len(d.previous.lists)) + length; length < 0 && index >= 0 {
		d.isListRepeated = true
		return d.previous.lists[index]
	}
	if length < 0 || length > model.MaxControllers {
		d.isMalformed = true
		return nil
	}
	var excluded []model.NodeID
	for range length {
		excluded = append(excluded, model.NodeID(d.readValue(&d.columns[columnExcluded])))
	}
	d.previous.lists = append(d.previous.lists, excluded)
	return excluded
}
