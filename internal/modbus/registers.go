package modbus

import (
	"context"
	"encoding/binary"
	"math"
	"sync"

	"github.com/mistral-grid/gridpact/internal/backend"
	"github.com/mistral-grid/gridpact/internal/protocol/model"
)

const (
	functionReadHolding   = 3
	functionReadInput     = 4
	functionWriteSingle   = 6
	functionWriteMultiple = 16

	exceptionIllegalFunction = 1
	exceptionIllegalAddress  = 2
	exceptionIllegalValue    = 3
	exceptionServerFailure   = 4
	exceptionServerBusy      = 6

	maxReadRegisters = 125
	// noValue is above every permitted setpoint.
	noValue = math.MaxUint32
)

// registerMap answers requests. It is safe for concurrent use.
type registerMap struct {
	backend           backend.Backend
	maxKilowatts      uint32
	proposalSlotCount int64

	// mutex keeps writtenKilowatts in the order in which the backend saw the writes.
	mutex            sync.Mutex
	writtenKilowatts uint32
}

func newRegisterMap(backend backend.Backend, maxKilowatts uint32, proposalSlotCount int64) *registerMap {
	return &registerMap{backend: backend, maxKilowatts: maxKilowatts, proposalSlotCount: proposalSlotCount, writtenKilowatts: noValue}
}

// handleRequest returns the response PDU for a request PDU that is not empty.
func (m *registerMap) handleRequest(ctx context.Context, request []byte) []byte {
	switch function := request[0]; function {
	case functionReadHolding:
		m.mutex.Lock()
		defer m.mutex.Unlock()
		return readRegisters(request, binary.BigEndian.AppendUint32(nil, m.writtenKilowatts))
	case functionReadInput:
		status, err := m.backend.GetStatus(ctx)
		if err != nil {
			return encodeException(function, exceptionServerFailure)
		}
		return readRegisters(request, encodeInputRegisters(status))
	case functionWriteSingle:
		return encodeException(function, exceptionIllegalAddress) // Each holding register is half of a value.
	case functionWriteMultiple:
		return m.writeProposal(ctx, request)
	default:
		return encodeException(function, exceptionIllegalFunction)
	}
}

// encodeInputRegisters returns the input registers, high word first:
//
//	0-1 output in kW | 2 valid | 3 known depth | 4-7 slot | 8-9 age in slots | 10 live
func encodeInputRegisters(status model.Status) []byte {
	ageSlots := uint32(noValue)
	if status.Output.Slot != 0 {
		ageSlots = uint32(min(max(status.Slot-status.Output.Slot, 0), noValue))
	}
	registers := binary.BigEndian.AppendUint32(nil, status.Output.Kilowatts)
	registers = appendFlag(registers, status.Output.Valid)
	registers = binary.BigEndian.AppendUint16(registers, uint16(status.Output.KnownDepth))
	registers = binary.BigEndian.AppendUint64(registers, uint64(status.Output.Slot))
	registers = binary.BigEndian.AppendUint32(registers, ageSlots)
	return appendFlag(registers, status.Live)
}

func appendFlag(registers []byte, flag bool) []byte {
	if flag {
		return append(registers, 0, 1)
	}
	return append(registers, 0, 0)
}

// readRegisters answers the request: 0 function | 1-2 address | 3-4 register count.
func readRegisters(request, registers []byte) []byte {
	if len(request) != 5 {
		return encodeException(request[0], exceptionIllegalValue)
	}
	address, count := decodeRegisterRange(request)
	if count < 1 || count > maxReadRegisters {
		return encodeException(request[0], exceptionIllegalValue)
	}
	if 2*(address+count) > len(registers) {
		return encodeException(request[0], exceptionIllegalAddress)
	}
	return append([]byte{request[0], byte(2 * count)}, registers[2*address:2*(address+count)]...)
}

// writeProposal answers the request: 0 function | 1-2 address | 3-4 register count | 5 byte count | values.
func (m *registerMap) writeProposal(ctx context.Context, request []byte) []byte {
	if len(request) < 6 {
		return encodeException(request[0], exceptionIllegalValue)
	}
	address, count := decodeRegisterRange(request)
	values := request[6:]
	if count == 0 || len(values) != 2*count || len(values) != int(request[5]) {
		return encodeException(request[0], exceptionIllegalValue)
	}
	if address != 0 || count != 2 {
		return encodeException(request[0], exceptionIllegalAddress)
	}
	kilowatts := binary.BigEndian.Uint32(values)
	if kilowatts > m.maxKilowatts {
		return encodeException(request[0], exceptionIllegalValue)
	}
	m.mutex.Lock()
	defer m.mutex.Unlock()
	if _, _, err := m.backend.SetProposal(ctx, model.ProposalRequest{Kilowatts: kilowatts, SlotCount: m.proposalSlotCount}); err != nil {
		return encodeException(request[0], exceptionServerFailure)
	}
	m.writtenKilowatts = kilowatts
	return request[:5]
}

func decodeRegisterRange(request []byte) (address, count int) {
	return int(binary.BigEndian.Uint16(request[1:])), int(binary.BigEndian.Uint16(request[3:]))
}

func encodeException(function, code byte) []byte { return []byte{function | 0x80, code} }
