package dnp3

import (
	"cmp"
	"errors"
	"fmt"
	"slices"

	"github.com/mistral-grid/gridpact/internal/fieldbus"
)

const maxClass = 3

// class0Groups has the loads first, so that the flag "valid" never rises while the master has an older value. It lacks
// the analog outputs, whose 32-bit status a master of level 2 need not know, so that it can discard the response.
var class0Groups = []byte{groupAnalogInput, groupBinaryInput, groupBinaryOutputStatus}

func selectBlocks(isSelected func(fieldbus.Block) bool) (blocks fieldbus.BlockSet) {
	for block := range fieldbus.BlockCount {
		if isSelected(block) {
			blocks |= 1 << block
		}
	}
	return blocks
}

func getClassBlocks(class int) fieldbus.BlockSet {
	return selectBlocks(func(block fieldbus.Block) bool { return block.GetLayout().DNP3Class == class })
}

// getEventClass returns 0 unless kind is one of the classes 1 to 3.
func getEventClass(kind objectType) int {
	if kind.group != groupClass || kind.variation < 2 || kind.variation > maxClass+1 {
		return 0
	}
	return int(kind.variation) - 1
}

// eventQuery asks for remainingCount event objects. variation is 0 for the default.
type eventQuery struct {
	blocks         fieldbus.BlockSet
	variation      byte
	remainingCount int
}

// staticQuery asks for the points with the indexes from first up to, but excluding, end.
type staticQuery struct {
	encoding
	first, end int
}

// readPlan holds what a read has yet to get. Each fragment has the values of its own instant, because the master can
// take long to confirm the previous one, and an old command must not reach equipment.
type readPlan struct {
	events  []eventQuery
	statics []staticQuery
}

// parseRead returns the queries that it has understood even with an error, so that one unknown object costs no other.
func parseRead(objects []byte) (plan readPlan, err error) {
	reader := objectReader{rest: objects}
	for reader.hasInput() {
		header := reader.readHeader()
		if header.indexBytes == 0 && reader.err == nil {
			err = cmp.Or(err, plan.addQuery(header))
			continue
		}
		for count := header.count; count > 0 && reader.err == nil; count-- {
			header.first, header.count = reader.readNumber(header.indexBytes), 1
			if reader.err == nil {
				err = cmp.Or(err, plan.addQuery(header))
			}
		}
	}
	return plan, errors.Join(err, reader.err)
}

func (p *readPlan) addQuery(header objectHeader) error {
	layout, isKnown := encodings[header.objectType]
	query := eventQuery{blocks: getClassBlocks(getEventClass(header.objectType)), remainingCount: header.count}
	switch {
	case header.objectType == objectType{groupClass, 1}:
		if header.qualifier != qualifierAll {
			return fmt.Errorf("class 0 has qualifier=%#02x, expected 06", header.qualifier)
		}
		for _, group := range class0Groups {
			p.statics = append(p.statics, staticQuery{encodings[objectType{group, 0}], 0, indexCount})
		}
		return nil
	case query.blocks != 0:
	case !isKnown:
		return fmt.Errorf("%w: read of %v", errUnknownObject, header.objectType)
	case header.group == groupBinaryEvent || header.group == groupAnalogEvent:
		isAnalogEvent := header.group == groupAnalogEvent
		query.blocks = selectBlocks(func(block fieldbus.Block) bool { return isAnalog(block) == isAnalogEvent })
		query.variation = header.variation
	default:
		p.statics = append(p.statics, staticQuery{layout, header.first, header.first + header.count})
		return nil
	}
	if !slices.Contains([]byte{qualifierAll, qualifierCount8, qualifierCount16}, header.qualifier) {
		return fmt.Errorf("the events %v have qualifier=%#02x, expected 06, 07 or 08",
			header.objectType, header.qualifier)
	}
	p.events = append(p.events, query)
	return nil
}

func (p *readPlan) getEventBlocks() (blocks fieldbus.BlockSet) {
	for _, query := range p.events {
		if query.remainingCount > 0 {
			blocks |= query.blocks
		}
	}
	return blocks
}

func (p *readPlan) isComplete() bool { return len(p.events) == 0 && len(p.statics) == 0 }

// buildResponse returns the next fragment, and removes its content from the plan. Events precede static values.
// analogVariation is the default of analog events. The error names a requested point that does not exist.
func (p *readPlan) buildResponse(cursor *fieldbus.EventCursor, analogVariation byte) (built response, err error) {
	// An event takes at least 3 bytes.
	snapshot := cursor.ReadEvents(p.getEventBlocks(), maxFragmentBytes/3)
	for _, event := range snapshot.Events {
		if event.Kind != fieldbus.EventChanges {
			built.receipts = append(built.receipts, event.Receipt)
		}
		for _, change := range event.Changes {
			if !built.hasRoomForPoint() {
				return built, nil
			}
			p.addChange(&built, change, analogVariation)
		}
	}
	p.events = nil
	err = p.addStaticObjects(&built, snapshot)
	return built, err
}

// addChange skips a change that exceeds the count of every query for its block, as do all later ones of that block.
func (p *readPlan) addChange(built *response, change fieldbus.Change, analogVariation byte) {
	index := slices.IndexFunc(p.events, func(query eventQuery) bool {
		return query.blocks.HasBlock(change.Block) && query.remainingCount > 0
	})
	if index < 0 {
		return
	}
	query := &p.events[index]
	kind := objectType{groupBinaryEvent, query.variation}
	if isAnalog(change.Block) {
		kind = objectType{groupAnalogEvent, cmp.Or(query.variation, analogVariation)}
	}
	query.remainingCount -= built.addChange(encodings[kind], change)
}

func (p *readPlan) addStaticObjects(built *response, snapshot fieldbus.Snapshot) (err error) {
	objectsByGroup := map[byte][]object{}
	compareIndex := func(candidate object, index int) int { return cmp.Compare(candidate.index, index) }
	for ; len(p.statics) > 0; p.statics = p.statics[1:] {
		query := &p.statics[0]
		if objectsByGroup[query.group] == nil {
			objectsByGroup[query.group] = listStaticObjects(query.group, snapshot)
		}
		start, _ := slices.BinarySearchFunc(objectsByGroup[query.group], query.first, compareIndex)
		end, _ := slices.BinarySearchFunc(objectsByGroup[query.group], query.end, compareIndex)
		if err == nil && query.end != indexCount && end-start < query.end-query.first {
			err = fmt.Errorf("group %d lacks some of the indexes from %d to %d", query.group, query.first, query.end-1)
		}
		isSuccessor := false
		for _, added := range objectsByGroup[query.group][start:end] {
			if !isSuccessor && !built.hasRoomForPoint() {
				query.first = added.index
				return err
			}
			built.addStaticObject(query.encoding, added)
			isSuccessor = added.hasSuccessor
		}
	}
	return err
}
