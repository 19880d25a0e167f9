package dnp3

import (
	"encoding/binary"

	"github.com/mistral-grid/gridpact/internal/fieldbus"
	"github.com/mistral-grid/gridpact/internal/protocol/model"
)

// maxPointBytes exceeds the objects of one point of package fieldbus, with their headers.
const maxPointBytes = 32

// response is the content of one fragment. The zero value is empty.
type response struct {
	objects []byte
	// errors holds the indications that concern the request.
	errors indications
	// receipts stands for the events in objects, and commands lists the feeders' commands in them.
	receipts []fieldbus.Receipt
	commands []model.FeederCommandRead

	// The last header has lastType. Its count or its last index is at numberOffset.
	lastType     objectType
	numberOffset int
}

func (r *response) hasRoomForPoint() bool {
	return responseHeaderBytes+len(r.objects)+maxPointBytes <= maxFragmentBytes
}

// startHeader appends a header that ends with numbers.
func (r *response) startHeader(kind objectType, qualifier byte, numbers ...int) {
	r.objects, r.lastType = append(r.objects, kind.group, kind.variation, qualifier), kind
	for _, number := range numbers {
		r.objects, r.numberOffset = binary.LittleEndian.AppendUint16(r.objects, uint16(number)), len(r.objects)
	}
}

func (r *response) getLastNumber() int {
	return int(binary.LittleEndian.Uint16(r.objects[r.numberOffset:]))
}

func (r *response) setLastNumber(number int) {
	binary.LittleEndian.PutUint16(r.objects[r.numberOffset:], uint16(number))
}

func (r *response) addStaticObject(layout encoding, added object) {
	if r.lastType != layout.objectType || r.getLastNumber()+1 != added.index {
		r.startHeader(layout.objectType, qualifierRange16, added.index, added.index)
	}
	r.setLastNumber(added.index)
	r.addValue(layout, added, fieldbus.Timestamp{})
}

func (r *response) addValue(layout encoding, added object, timestamp fieldbus.Timestamp) {
	r.objects = layout.appendObject(r.objects, added, timestamp)
	if added.hasCommand {
		r.commands = append(r.commands, added.command)
	}
}

// addChange returns the number of objects that it has added.
func (r *response) addChange(layout encoding, change fieldbus.Change) (objectCount int) {
	objects := appendPoint(nil, change.Point)
	// The input that is off goes first, so that a master never has both "open" and "close".
	if len(objects) == 2 && objects[0].value != 0 {
		objects[0], objects[1] = objects[1], objects[0]
	}
	for _, added := range objects {
		if r.lastType != layout.objectType {
			r.startHeader(layout.objectType, qualifierIndexes16, 0)
		}
		r.setLastNumber(r.getLastNumber() + 1)
		r.objects = binary.LittleEndian.AppendUint16(r.objects, uint16(added.index))
		r.addValue(layout, added, change.Timestamp)
	}
	r.receipts = append(r.receipts, change.GetReceipt())
	return len(objects)
}
