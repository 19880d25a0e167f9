package wire

import (
	"reflect"
	"testing"

	"pgregory.net/rapid"

	"github.com/mistral-grid/gridpact/internal/protocol/model"
	"github.com/mistral-grid/gridpact/internal/protocol/rules/consensus"
	"github.com/mistral-grid/gridpact/internal/protocol/rules/knowledge"
)

func newStandingReference() StateReference {
	value := newStateDecide("\x07").Value
	value.Proposal, value.Output.Kilowatts = model.Proposal{Kilowatts: 300_000, Proposer: 999, Present: true}, 300_000
	return StateReference{Slot: testSlot - 5, Value: value}
}

func TestUnchangedDecisionWithItsVerdictTakesTwoBytes(t *testing.T) {
	reference := newStandingReference()
	expected := []Message{new(newSteadyDecide(testSlot, 9, reference.Value)), &Verdict{Slot: testSlot}}
	messages, length, err := transmitWithValue(reference, true, expected...)
	if err != nil || !reflect.DeepEqual(messages, expected) || length != MinDatagramBytes+2 {
		t.Errorf("messages=%+v length=%d error=%v, expected %+v in %d bytes", messages, length, err, expected, MinDatagramBytes+2)
	}
	messages, _, err = transmitWithValue(reference, false, expected...)
	if err != nil || messages[0].(*UnresolvedDelta).ReferenceSlot != reference.Slot || !reflect.DeepEqual(messages[1], expected[1]) {
		t.Errorf("messages=%+v error=%v without the reference, expected an unresolved delta and the verdict", messages, err)
	}
	reference.IsUnconfirmed = true
	if messages, _, err = transmitWithValue(reference, false, expected...); err != nil || !reflect.DeepEqual(messages, expected) {
		t.Errorf("messages=%+v error=%v with an unconfirmed reference, expected %+v", messages, err, expected)
	}
}

// toggleFlag inverts at most one boolean field of message, so that the test covers the flags of later versions too.
func toggleFlag(t *rapid.T, message Message) Message {
	fields := reflect.ValueOf(message).Elem()
	if field := fields.Field(rapid.IntRange(0, fields.NumField()-1).Draw(t, "field")); field.Kind() == reflect.Bool {
		field.SetBool(!field.Bool())
	}
	return message
}

func TestMessagesThatDifferFromTheShortLayoutsSurviveARoundTrip(t *testing.T) {
	rapid.Check(t, func(t *rapid.T) {
		reference := newStandingReference()
		value := reference.Value
		value.Proposer -= rapid.SampledFrom([]model.NodeID{0, 0, 0, 1}).Draw(t, "proposerChange")
		reference.Slot = testSlot - model.Slot(rapid.IntRange(-1, MaxIndex+1).Draw(t, "age"))
		verdict := rapid.SampledFrom([]Verdict{
			{Slot: testSlot}, {Slot: testSlot}, {Slot: testSlot - 1}, {Slot: testSlot, Totals: []Total{{Slot: testSlot - 3}}},
			{Slot: testSlot, Certificate: Certificate{Anchor: testSlot - 1, Levels: knowledge.Levels{1}}},
		}).Draw(t, "verdict")
		expected := []Message{
			&Propose{Slot: testSlot, Ballot: consensus.PreparedBallot, Value: value, IsSteady: true},
			toggleFlag(t, new(newSteadyDecide(testSlot, rapid.Uint8().Draw(t, "hops"), value))),
			toggleFlag(t, &verdict),
			&Report{Slot: testSlot, Report: consensus.Report{Round: 2, Accepted: consensus.PreparedBallot, Value: value}, IsSteady: true},
		}
		if messages, _, err := transmitWithValue(reference, true, expected...); err != nil || !reflect.DeepEqual(messages, expected) {
			t.Fatalf("messages=%+v error=%v, expected %+v", messages, err, expected)
		}
	})
}
