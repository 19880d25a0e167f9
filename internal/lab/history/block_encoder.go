package history

import (
	"encoding/binary"

	"github.com/mistral-grid/gridpact/internal/protocol/model"
	"github.com/mistral-grid/gridpact/internal/protocol/rules/roster"
)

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
	if !roster.Set(record.Excluded).Equals(e.previous.excluded[context]) {
		mask |= excludedBit
		e.previous.excluded[context] = record.Excluded
		e.appendList(record.Excluded)
	}
	e.appendValue(columnMask, mask)
	e.recordCount++
}

// appendList refers to a recent list if it can, because the records of several slots alternate.
func (e *blockEncoder) appendList(ids roster.Set) {
	const maxDistance = 32
	lists := e.previous.lists
	for distance := 1; distance <= min(maxDistance, len(lists)); distance++ {
		if ids.Equals(lists[len(lists)-distance]) {
			e.appendValue(columnExcluded, int64(-distance))
			return
		}
	}
	e.previous.lists = append(lists, ids)
	e.appendValue(columnExcluded, int64(len(ids)))
	for _, id := range ids {
		e.appendValue(columnExcluded, int64(id))
	}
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
