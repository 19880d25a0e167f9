package allocation

import (
	"bytes"
	"cmp"
	"encoding/binary"
	"errors"

	"github.com/mistral-grid/gridpact/internal/protocol/model"
)

const (
	// MaxStateBytes bounds the result of AppendState.
	MaxStateBytes = 21

	// offsetBits bounds Window.Offset and Window.Count, so that each varint has at most 3 bytes.
	offsetBits  = 21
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

// State is the part of a slot's value that selects feeders. At an output of 0, it has only LoadPercent.
type State struct {
	Window
	// OpeningCount is how many feeders have entered Window since a certificate last showed no pending load.
	OpeningCount int
	// ConfirmedKilowatts is the load of the other feeders of Window. It is 0 while OpeningCount is.
	ConfirmedKilowatts uint32
	// ExpectedKilowatts is the last reported sum of off and pending load, plus estimates of later changes of Window.
	ExpectedKilowatts uint32
	// AgeSlots is the number of slots since Window changed. It saturates at 63.
	AgeSlots uint8
	Phase    Phase
	// LoadPercent is the load factor, or 0 before the first survey. It is decided, because coordinators that had
	// missed different surveys would propose different windows.
	LoadPercent uint8
}

func (s State) hasWindow() bool { return s.Count > 0 || s.ExpectedKilowatts > 0 }

func (s State) isPartlyConfirmed() bool { return 0 < s.OpeningCount && s.OpeningCount < s.Count }

// GetLoadPercent returns the load factor, which is 100 before the first survey.
func (s State) GetLoadPercent() int64 { return int64(cmp.Or(s.LoadPercent, 100)) }

// estimateKilowatts scales a nominal load by the load factor.
func (s State) estimateKilowatts(nominalKilowatts int64) int64 {
	return nominalKilowatts * s.GetLoadPercent() / 100
}

// IsAwaitingReports reports whether the next certificates can correct a recent change of the window.
func (s State) IsAwaitingReports() bool {
	return (s.OpeningCount > 0 || s.Phase != PhaseHolding) && s.AgeSlots < maxAgeSlots
}

// Recover returns the state of a later slot of which only the output is known.
// The window can be too large for that output, so the next complete certificates trim it.
func (s State) Recover(outputKilowatts uint32) State {
	if outputKilowatts == 0 || !s.hasWindow() {
		return State{LoadPercent: s.LoadPercent}
	}
	s.Phase, s.AgeSlots = PhaseTrimming, 0
	return s
}

// AppendState appends the State of decision: nothing for the zero value, and otherwise
//
//	LoadPercent (1 byte) | [Offset | Count | Count - OpeningCount |
//	[ConfirmedKilowatts] | ExpectedKilowatts - output | phase and age (1 byte)]
//
// The fields without a size are varints. The last byte has Phase in its upper 2 bits. The rest is 0 for a saturated
// age, and else 1 plus the slot of the last change modulo 63, so that consecutive slots have equal bytes.
func AppendState(buffer []byte, decision Decision) []byte {
	if decision.State == (State{}) {
		return buffer
	}
	if buffer = append(buffer, decision.LoadPercent); !decision.hasWindow() {
		return buffer
	}
	for _, value := range [...]int{decision.Offset, decision.Count, decision.Count - decision.OpeningCount} {
		buffer = binary.AppendUvarint(buffer, uint64(value))
	}
	if decision.isPartlyConfirmed() {
		buffer = binary.AppendUvarint(buffer, uint64(decision.ConfirmedKilowatts))
	}
	buffer = binary.AppendVarint(buffer, int64(decision.ExpectedKilowatts)-int64(decision.OutputKilowatts))
	last := byte(decision.Phase) << ageBits
	if decision.AgeSlots < maxAgeSlots {
		last |= 1 + subtractModuloMaxAge(decision.Slot, decision.AgeSlots)
	}
	return append(buffer, last)
}

func subtractModuloMaxAge(slot model.Slot, subtrahend uint8) uint8 {
	return uint8((slot + maxAgeSlots - model.Slot(subtrahend)) % maxAgeSlots)
}

var errMalformedState = errors.New("allocation state: expected the canonical encoding of fields within their ranges")

// ParseState accepts exactly the results of AppendState for slot and outputKilowatts, so equal states have equal bytes.
func ParseState(encoded []byte, slot model.Slot, outputKilowatts uint32) (state State, err error) {
	if len(encoded) == 0 {
		return State{}, nil
	}
	if state.LoadPercent = encoded[0]; len(encoded) > 1 {
		rest, last := encoded[1:], encoded[len(encoded)-1]
		readVarint := func() uint64 {
			value, length := binary.Uvarint(rest)
			rest = rest[max(length, 0):]
			return value
		}
		readCount := func() int { return int(readVarint() % (1 << offsetBits)) }
		state.Offset, state.Count = readCount(), readCount()
		if state.OpeningCount = state.Count - readCount(); state.isPartlyConfirmed() {
			state.ConfirmedKilowatts = uint32(readVarint())
		}
		surplus, _ := binary.Varint(rest)
		state.ExpectedKilowatts, state.Phase = outputKilowatts+uint32(surplus), Phase(last>>ageBits)
		if state.AgeSlots = maxAgeSlots; last&maxAgeSlots != 0 {
			state.AgeSlots = subtractModuloMaxAge(slot, last&maxAgeSlots-1)
		}
	}
	decision := Decision{Slot: slot, OutputKilowatts: outputKilowatts, State: state}
	if state.Phase > PhaseTrimming || state.OpeningCount < 0 || state.GetLoadPercent() < minLoadPercent ||
		state.LoadPercent > maxLoadPercent || !bytes.Equal(AppendState(make([]byte, 0, MaxStateBytes), decision), encoded) {
		return State{}, errMalformedState
	}
	return state, nil
}
