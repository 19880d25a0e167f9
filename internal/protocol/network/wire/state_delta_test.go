package wire

import (
	"testing"

	"pgregory.net/rapid"

	"github.com/mistral-grid/gridpact/internal/protocol/model"
)

func newStateDecide(encoded string) *Decide {
	value := model.Value{Roster: newRosterID(3, 2, 1, 1), Output: model.OutputState{Present: true, Encoded: encoded}}
	return &Decide{Slot: testSlot, Round: 2, Value: value}
}

// transmitWithReference is transmitWithValue for a reference with the encoded output state reference.
func transmitWithReference(reference string, isKnown bool, messages ...Message) ([]Message, int, error) {
	return transmitWithValue(StateReference{Slot: testSlot - 2, Value: newStateDecide(reference).Value}, isKnown, messages...)
}

// transmitWithValue returns what a receiver decodes that holds the reference if isKnown, and the datagram's length.
func transmitWithValue(reference StateReference, isKnown bool, messages ...Message) ([]Message, int, error) {
	datagram := newEndpointWith(senderID, acceptAll{}).SealWithReference(receiverID, testNow.Wall, reference, messages...)
	receiver := newEndpointWith(receiverID, acceptAll{})
	receiver.FindValue = func(slot model.Slot) (model.Value, bool) { return reference.Value, isKnown && slot == reference.Slot }
	received, err := receiver.Open(testNow, datagram)
	return received.Messages, len(datagram), err
}

func createDistinctBytes(count byte) (text string) {
	for index := range count {
		text += string([]byte{index})
	}
	return text
}

func TestAnyStateSurvivesItsDelta(t *testing.T) {
	rapid.Check(t, func(t *rapid.T) {
		drawText := func(name string) string {
			return string(rapid.SliceOfN(rapid.ByteRange(0, 5), 0, 60).Draw(t, name))
		}
		reference, expected := drawText("reference"), ""
		for range rapid.IntRange(0, 4).Draw(t, "partCount") {
			source := reference + expected
			first := rapid.IntRange(0, len(source)).Draw(t, "first")
			expected += source[first:rapid.IntRange(first, min(first+60, len(source))).Draw(t, "end")] + drawText("literal")
		}
		messages, length, err := transmitWithReference(reference, true, newStateDecide(expected))
		if err != nil || messages[0].(*Decide).Value.Output.Encoded != expected {
			t.Fatalf("messages=%+v error=%v, expected the state %q", messages, err, expected)
		}
		if fullLength := MinDatagramBytes + MeasureBody(testSlot, newStateDecide(expected)); length > fullLength {
			t.Fatalf("length=%d, expected at most the %d bytes without a delta", length, fullLength)
		}
	})
}

func TestDeltaCostsOnlyTheChangedBytes(t *testing.T) {
	reference := createDistinctBytes(200)
	_, emptyLength, _ := transmitWithReference(reference, true, newStateDecide(""))
	for state, expected := range map[string]int{
		reference:                                1,
		reference[:50] + "\xff" + reference[51:]: 4,
		reference[:50] + "\xff" + reference[50:]: 5,
		reference[:50] + reference[90:]:          4,
	} {
		if _, length, _ := transmitWithReference(reference, true, newStateDecide(state)); length-emptyLength != expected {
			t.Errorf("state=%x takes %d bytes, expected %d", state, length-emptyLength, expected)
		}
	}
}

func TestReceiverWithoutTheReferenceDecodesAShortPollButNoDelta(t *testing.T) {
	state := createDistinctBytes(20)
	decide, poll := newStateDecide(state+"x"), newStateDecide(state)
	poll.IsPoll = true
	messages, _, err := transmitWithReference(state, false, decide, poll)
	if err != nil || messages[0].(*UnresolvedDelta).ReferenceSlot != testSlot-2 || *messages[1].(*Decide) != *poll {
		t.Errorf("messages=%+v error=%v, expected an unresolved delta and the poll", messages, err)
	}
}

func FuzzDecodeStateDelta(f *testing.F) {
	f.Add("reference", []byte{9, 2, 7, 1, 'x', 3, 0})
	f.Fuzz(func(t *testing.T, reference string, delta []byte) {
		findValue := func(model.Slot) (model.Value, bool) { return newStateDecide(reference).Value, true }
		decoder := coder{buffer: delta, isDecoding: true, baseSlot: testSlot, findValue: findValue}
		if state := decoder.decodeStateDelta(); !decoder.hasFailed && len(state) > model.MaxOutputStateBytes {
			t.Errorf("state has %d bytes, expected at most %d", len(state), model.MaxOutputStateBytes)
		}
	})
}
