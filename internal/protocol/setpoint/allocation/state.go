package allocation

import (
	"encoding/binary"
	"fmt"
)

// StateBytes is the encoded size of any State but the zero value, which has no bytes.
const StateBytes = 11

const (
	ageBits     = 6
	maxAgeSlots = 1<<ageBits - 1
)

// Phase states whether the window may lose feeders.
type Phase uint8

// Phases.
const (
	// PhaseHolding lets the window only grow.
	PhaseHolding Phase = iota
	// PhaseRotating waits until the breakers of a rotation step have opened.
	PhaseRotating
	// PhaseTrimming removes the oldest feeders while the reports show a surplus.
	PhaseTrimming
)

// State is the part of a slot's value that selects feeders. It is the zero value at an output of 0.
type State struct {
	Window
	// ExpectedKilowatts is the last reported sum of off and pending load, plus estimates of later changes of Window.
	ExpectedKilowatts uint32
	// AgeSlots is the number of slots since Window changed. It saturates at 63.
	AgeSlots uint8
	Phase    Phase
}

// AppendState appends nothing for the zero State, and otherwise these big-endian fields:
//
//	Offset (3 bytes) | Count (3) | ExpectedKilowatts (4) | Phase (2 bits) | AgeSlots (6 bits)
func AppendState(buffer []byte, state State) []byte {
	if state == (State{}) {
		return buffer
	}
	for _, value := range [...]int{state.Offset, state.Count} {
		buffer = append(buffer, byte(value>>16), byte(value>>8), byte(value))
	}
	buffer = binary.BigEndian.AppendUint32(buffer, state.ExpectedKilowatts)
	return append(buffer, byte(state.Phase)<<ageBits|state.AgeSlots)
}

// ParseState accepts exactly the results of AppendState, so equal states have equal bytes.
func ParseState(encoded []byte) (State, error) {
	if len(encoded) == 0 {
		return State{}, nil
	}
	if len(encoded) != StateBytes {
		return State{}, fmt.Errorf("allocation state: length=%d, expected 0 or %d", len(encoded), StateBytes)
	}
	state := State{
		Window:            Window{int(binary.BigEndian.Uint32(encoded) >> 8), int(binary.BigEndian.Uint32(encoded[3:]) >> 8)},
		ExpectedKilowatts: binary.BigEndian.Uint32(encoded[6:]),
		AgeSlots:          encoded[10] & maxAgeSlots,
		Phase:             Phase(encoded[10] >> ageBits),
	}
	if state == (State{}) || state.Phase > PhaseTrimming {
		return State{}, fmt.Errorf("allocation state=%x, expected a nonzero value with a phase up to %d", encoded, PhaseTrimming)
	}
	return state, nil
}
