package modbus

import (
	"cmp"
	"context"
	"encoding/binary"
	"errors"
	"math"
	"time"

	"github.com/mistral-grid/gridpact/internal/backend"
	"github.com/mistral-grid/gridpact/internal/fieldbus"
	"github.com/mistral-grid/gridpact/internal/inbound"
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
	exceptionAcknowledge     = 5
	exceptionServerBusy      = 6

	maxReadRegisters = 125
	// noValue is above every permitted setpoint.
	noValue = math.MaxUint32
)

// registerMap answers the requests of one connection.
type registerMap struct {
	station    *fieldbus.Station
	connection *inbound.Conn
	// mayBeAbandoned is set once a write may have been superseded. So may any that follows it, however much later it arrives.
	mayBeAbandoned bool
}

// deferredResponse waits until a response is known, and returns it.
type deferredResponse func() []byte

func deferResponse(response []byte) deferredResponse { return func() []byte { return response } }

// handleRequest runs a request PDU that is not empty. Input registers are read only when their response is due, so that it is current.
func (m *registerMap) handleRequest(ctx context.Context, request []byte) deferredResponse {
	switch function := request[0]; function {
	case functionReadHolding:
		return deferResponse(readRegisters(request, binary.BigEndian.AppendUint32(nil, *cmp.Or(m.station.GetLastProposal(), new(uint32(noValue))))))
	case functionReadInput:
		return func() []byte {
			state, err := m.station.ReadState(ctx)
			if err != nil {
				return encodeException(function, exceptionServerFailure)
			}
			return readRegisters(request, encodeInputRegisters(state))
		}
	case functionWriteSingle:
		return deferResponse(encodeException(function, exceptionIllegalAddress)) // Each holding register is half of a value.
	case functionWriteMultiple:
		confirmation, exception := m.writeProposal(ctx, request)
		if exception != nil {
			return deferResponse(exception)
		}
		deadline := time.Now().Add(confirmationTimeout)
		return func() []byte { return waitForWriteResponse(ctx, request, confirmation, deadline) }
	default:
		return deferResponse(encodeException(function, exceptionIllegalFunction))
	}
}

// encodeInputRegisters returns the input registers, high word first. Loads are in kW.
//
//	0-1 output | 2 valid | 3 known depth | 4-7 slot | 8-9 age in slots | 10 live | 11 armed | 12-13 share
//	14 has output | 15 has share | 16 shadow mode | 17 hold | 18 order | 19 restoring | 20 blocked | 21 reserved
//	22-23 intended output | 24-25 intended share | 26-27 sheddable load | 28-29 proposal cap | 30-31 counted-out load
func encodeInputRegisters(state fieldbus.State) []byte {
	ageSlots := uint32(noValue)
	if state.HasOutput {
		ageSlots = uint32(min(max(state.CurrentSlot-state.Slot, 0), noValue))
	}
	registers := binary.BigEndian.AppendUint32(nil, state.EquipmentKilowatts)
	registers = appendFlags(registers, state.Valid)
	registers = binary.BigEndian.AppendUint16(registers, uint16(state.KnownDepth))
	registers = binary.BigEndian.AppendUint64(registers, uint64(state.Slot))
	registers = binary.BigEndian.AppendUint32(registers, ageSlots)
	registers = appendFlags(registers, state.Live, state.Armed)
	registers = binary.BigEndian.AppendUint32(registers, state.ShareKilowatts)
	registers = appendFlags(registers, state.HasOutput, state.HasShare, state.IsShadow, state.HasHold, state.HasOrder, state.IsRestoring, state.IsBlocked, false)
	for _, kilowatts := range []uint32{state.Kilowatts, state.IntendedShareKilowatts, state.SheddableKilowatts, state.ProposalCapKilowatts, state.CountedOutKilowatts} {
		registers = binary.BigEndian.AppendUint32(registers, kilowatts)
	}
	return registers
}

func appendFlags(registers []byte, flags ...bool) []byte {
	for _, flag := range flags {
		if flag {
			registers = append(registers, 0, 1)
		} else {
			registers = append(registers, 0, 0)
		}
	}
	return registers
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

// writeProposal runs or refuses the request: 0 function | 1-2 address | 3-4 register count | 5 byte count | values.
func (m *registerMap) writeProposal(ctx context.Context, request []byte) (confirmation backend.Confirmation, exception []byte) {
	if len(request) < 6 {
		return nil, encodeException(request[0], exceptionIllegalValue)
	}
	address, count := decodeRegisterRange(request)
	values := request[6:]
	if count == 0 || len(values) != 2*count || len(values) != int(request[5]) {
		return nil, encodeException(request[0], exceptionIllegalValue)
	}
	if address != 0 || count != 2 {
		return nil, encodeException(request[0], exceptionIllegalAddress)
	}
	write := inbound.Write{Connection: m.connection, ReceivedAt: m.connection.GetReceiveTime(), ProbeClient: func() error {
		m.connection.WaitForPendingClose()
		return nil
	}}
	confirmation, err := m.station.SetProposal(ctx, write, binary.BigEndian.Uint32(values))
	if err != nil {
		m.station.LogRefusal(m.connection.Host, err)
		m.mayBeAbandoned = errors.Is(err, inbound.ErrOrderUnknown)
		return nil, encodeException(request[0], getExceptionCode(err))
	}
	return confirmation, nil
}

func waitForWriteResponse(ctx context.Context, request []byte, confirmation backend.Confirmation, deadline time.Time) []byte {
	select {
	case err := <-confirmation:
		if err == nil {
			return request[:5]
		}
	// The minimum lets a result that has arrived win over a deadline that passed behind earlier responses.
	case <-time.After(max(time.Until(deadline), time.Millisecond)):
	case <-ctx.Done():
	}
	return encodeException(request[0], exceptionAcknowledge)
}

// getExceptionCode tells the master whether repeating a refused proposal can succeed.
func getExceptionCode(err error) byte {
	switch {
	case errors.Is(err, inbound.ErrOrderUnknown), errors.Is(err, model.ErrUndeliverable):
		return exceptionServerBusy
	case errors.Is(err, model.ErrRefused):
		return exceptionIllegalValue
	default:
		return exceptionServerFailure
	}
}

func decodeRegisterRange(request []byte) (address, count int) {
	return int(binary.BigEndian.Uint16(request[1:])), int(binary.BigEndian.Uint16(request[3:]))
}

func encodeException(function, code byte) []byte { return []byte{function | 0x80, code} }
