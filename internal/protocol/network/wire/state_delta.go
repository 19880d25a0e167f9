package wire

import (
	"encoding/binary"

	"github.com/mistral-grid/gridpact/internal/protocol/model"
)

// A vote or a decision can carry model.OutputState.Encoded as a delta against the state of a slot that its receiver holds:
//
//	delta  varint(slot distance * 2 + has edits), edit...
//	edit   varint(copy length), varint(literal length * 4 + has jump * 2 + has successor), [jump, signed], literal
//
// The slot distance is 0 for an empty reference, and else 1 plus the zigzag age of the reference. A cursor runs through
// the reference, which continues with the bytes decoded so far. An edit copies bytes from the cursor, appends its
// literal, and advances the cursor by both lengths plus the jump. The rest of the reference follows the last edit.
const (
	editHasSuccessor = 1
	editHasJump      = 2
	editLengthShift  = 2

	// A shorter match costs more than its literal.
	minAlignedMatch, minJumpMatch = 3, 5
	// Longer states in full make decisions so late after an outage that no certificate confirms a reference again.
	maxFullStateBytes = 32
)

// ValueFinder returns the value of a decided slot, and false unless that is in memory.
type ValueFinder func(model.Slot) (value model.Value, isKnown bool)

// StateReference is the value of a decided slot. The zero value is the empty reference.
type StateReference struct {
	Slot  model.Slot
	Value model.Value
	// IsUnconfirmed means that the receiver may have to fetch the state, which takes a round trip. It is not encoded.
	IsUnconfirmed bool
}

// selectFor returns the empty reference if encoded is too short to risk a round trip.
func (r StateReference) selectFor(encoded string) StateReference {
	if r.IsUnconfirmed && len(encoded) <= maxFullStateBytes {
		return StateReference{}
	}
	return r
}

// StateEncoder computes deltas. It keeps the last one, because a relay sends one value to many receivers.
// The zero value is ready for use. It is not safe for concurrent use.
type StateEncoder struct {
	reference, target string
	edits             []byte
}

type edit struct {
	copyLength, jump int
	literal          string
}

func countCommonBytes(a, b string) (count int) {
	for count < min(len(a), len(b)) && a[count] == b[count] {
		count++
	}
	return count
}

// findMatch returns the index in source of the prefix of rest that is cheapest to copy, and its length, which can be 0.
// referenceLength is that of the reference, whose end needs no edit.
func findMatch(source, rest string, cursor, referenceLength int) (index, length int) {
	if cursor < len(source) {
		if length = countCommonBytes(source[cursor:], rest); length >= minAlignedMatch {
			return cursor, length
		}
	}
	if suffix := referenceLength - len(rest); suffix >= 0 && source[suffix:referenceLength] == rest {
		return suffix, len(rest)
	}
	length = 0
	for candidate := range len(source) {
		if count := countCommonBytes(source[candidate:], rest); count >= max(minJumpMatch, length+1) {
			index, length = candidate, count
		}
	}
	return index, length
}

// listEdits returns the edits that turn reference into target.
func listEdits(reference, target string) (edits []edit) {
	source, position := reference+target, countCommonBytes(reference, target)
	for cursor, copyLength := position, position; position < len(target) || cursor != len(reference); {
		start, next, length := position, 0, 0
		for ; position < len(target); position++ {
			if next, length = findMatch(source[:len(reference)+position], target[position:], cursor+position-start, len(reference)); length > 0 {
				break
			}
		}
		if length == 0 {
			next = len(reference)
		}
		edits = append(edits, edit{copyLength, next - (cursor + position - start), target[start:position]})
		position, cursor, copyLength = position+length, next+length, length
	}
	return edits
}

func (e *StateEncoder) encodeEdits(reference, target string) []byte {
	if reference == e.reference && target == e.target {
		return e.edits
	}
	e.reference, e.target, e.edits = reference, target, e.edits[:0]
	edits := listEdits(reference, target)
	for index, next := range edits {
		header := len(next.literal) << editLengthShift
		if index+1 < len(edits) {
			header |= editHasSuccessor
		}
		if next.jump != 0 {
			header |= editHasJump
		}
		if e.edits = binary.AppendUvarint(binary.AppendUvarint(e.edits, uint64(next.copyLength)), uint64(header)); next.jump != 0 {
			e.edits = binary.AppendVarint(e.edits, int64(next.jump))
		}
		e.edits = append(e.edits, next.literal...)
	}
	return e.edits
}

// CountBytes returns about how many bytes encoded takes in a message to a holder of reference.
func (e *StateEncoder) CountBytes(reference StateReference, encoded string) int {
	if len(encoded) <= 1 {
		return len(encoded)
	}
	return min(len(encoded), 1+len(e.encodeEdits(reference.selectFor(encoded).Value.Output.Encoded, encoded)))
}

// prefersDelta reports whether an encoding coder sends encoded as a delta.
func (c *coder) prefersDelta(encoded string) bool {
	return c.states != nil && len(encoded) > 1 && c.states.CountBytes(c.reference, encoded) < len(encoded)
}

// codeStateDelta codes a delta. Decoding sets c.missingSlot if the reference is unknown.
func (c *coder) codeStateDelta(encoded *string) {
	if c.isDecoding {
		*encoded = c.decodeStateDelta()
		return
	}
	reference := c.reference.selectFor(*encoded)
	edits, distance := c.states.encodeEdits(reference.Value.Output.Encoded, *encoded), uint64(0)
	if reference.Slot != 0 {
		distance = 1 + encodeZigzag(int64(c.baseSlot-reference.Slot))
	}
	c.buffer = append(binary.AppendUvarint(c.buffer, distance*2+uint64(min(len(edits), 1))), edits...)
}

func (c *coder) decodeStateDelta() string {
	var header uint64
	codeUnsigned(c, &header, maxSlotDistance)
	reference, isKnown := "", header/2 == 0
	if !isKnown {
		var value model.Value
		value, isKnown = c.resolveReference(c.baseSlot - model.Slot(decodeZigzag(header/2-1)))
		reference = value.Output.Encoded
	}
	source, cursor := []byte(reference), 0
	for hasNext := header%2 != 0; hasNext && !c.hasFailed; {
		var next edit
		if next, hasNext = c.decodeEdit(); !isKnown {
			continue
		}
		if c.require(cursor+next.copyLength <= len(source) && len(source) <= 2*model.MaxOutputStateBytes); !c.hasFailed {
			source = append(append(source, source[cursor:cursor+next.copyLength]...), next.literal...)
			cursor += next.copyLength + len(next.literal) + next.jump
			c.require(cursor >= 0)
		}
	}
	if c.hasFailed || !isKnown {
		return ""
	}
	decoded := string(source[len(reference):]) + reference[min(cursor, len(reference)):]
	c.require(len(decoded) <= model.MaxOutputStateBytes)
	return decoded
}

func (c *coder) decodeEdit() (next edit, hasSuccessor bool) {
	var header int
	codeUnsigned(c, &next.copyLength, 2*model.MaxOutputStateBytes)
	if codeUnsigned(c, &header, (model.MaxOutputStateBytes+1)<<editLengthShift); header&editHasJump != 0 {
		codeMapped(c, &next.jump, 0, 8*model.MaxOutputStateBytes, func(encoded uint64) int { return int(decodeZigzag(encoded)) })
	}
	c.codeFixedString(&next.literal, header>>editLengthShift)
	return next, header&editHasSuccessor != 0
}
