package modbus

import (
	"cmp"
	"context"
	"encoding/binary"
	"errors"
	"fmt"
	"math"
	"slices"
	"time"

	"github.com/mistral-grid/gridpact/internal/backend"
	"github.com/mistral-grid/gridpact/internal/fieldbus"
	"github.com/mistral-grid/gridpact/internal/inbound"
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
	// exceptionNoResponse is "gateway target device failed to respond". Unlike exception 5, it is a final response.
	exceptionNoResponse = 11

	maxReadRegisters   = 125
	inputRegisterCount = 32
	// noValue is above every permitted setpoint.
	noValue = math.MaxUint32
)

// The input registers of the points of fieldbus.BlockLoads and fieldbus.BlockFlags, by index.
var (
	loadAddresses = []int{0, 12, 22, 24, 26, 28, 30}
	flagAddresses = []int{2, 11, 10, 14, 15, 16, 17, 18, 19, 20, 21}
)

// exceptionCodes tells the master whether repeating a refused write can succeed. Any other outcome is a server failure.
var exceptionCodes = map[fieldbus.Outcome]byte{
	fieldbus.OutcomeBusy: exceptionServerBusy, fieldbus.OutcomeDenied: exceptionIllegalFunction,
	fieldbus.OutcomeOutOfRange: exceptionIllegalValue, fieldbus.OutcomeRefused: exceptionIllegalValue,
}

// otherWriteFunctions write coils, file records and masks, or combine a write with a read.
var otherWriteFunctions = []byte{5, 15, 21, 22, 23}

// registerMap answers the requests of one connection.
type registerMap struct {
	*server
	connection *inbound.Conn
	// mayBeAbandoned is set once a write may have been superseded. So may any that follows it, however much later it arrives.
	mayBeAbandoned bool
}

// deferredResponse waits until a response is known, and returns it.
type deferredResponse func() []byte

func deferResponse(response []byte) deferredResponse { return func() []byte { return response } }

// handleRequest runs a request PDU that is not empty. Input registers are read only when their response is due, so that it is current.
func (m *registerMap) handleRequest(ctx context.Context, request []byte) deferredResponse {
	if response := m.handleGroupRequest(ctx, request); response != nil {
		return response
	}
	if response := m.handleFeederRequest(ctx, request); response != nil {
		return response
	}
	switch function := request[0]; function {
	case functionReadHolding:
		return deferResponse(m.readRegisters(request, binary.BigEndian.AppendUint32(nil, *cmp.Or(m.station.GetLastProposal(), new(uint32(noValue))))))
	case functionReadInput:
		return func() []byte {
			state, err := m.station.ReadState(ctx)
			if err != nil {
				return encodeException(function, exceptionServerFailure)
			}
			return m.readRegisters(request, encodeInputRegisters(state))
		}
	case functionWriteSingle:
		return m.refuseWrite(request, exceptionIllegalAddress, errors.New("function=6 writes half of a value, expected 16"))
	case functionWriteMultiple:
		return m.writeProposal(ctx, request)
	default:
		err := fmt.Errorf("function=%d, expected 3, 4 or 16", function)
		if slices.Contains(otherWriteFunctions, function) {
			return m.refuseWrite(request, exceptionIllegalFunction, err)
		}
		return deferResponse(m.refuseRead(request, exceptionIllegalFunction, err))
	}
}

func (m *registerMap) refuseWrite(request []byte, code byte, cause error) deferredResponse {
	m.station.LogRefusal(m.connection, cause)
	return deferResponse(encodeException(request[0], code))
}

func (m *registerMap) refuseRead(request []byte, code byte, cause error) []byte {
	m.station.LogRejection(m.connection, "error", cause)
	return encodeException(request[0], code)
}

// encodeInputRegisters returns the input registers, high word first. Loads are in kW.
//
//	0-1 output | 2 valid | 3 known depth | 4-7 slot | 8-9 age in slots | 10 live | 11 armed | 12-13 share
//	14 has output | 15 has share | 16 shadow mode | 17 hold | 18 order | 19 restoring | 20 blocked | 21 bound
//	22-23 intended output | 24-25 intended share | 26-27 sheddable load | 28-29 proposal cap | 30-31 counted-out load
func encodeInputRegisters(state fieldbus.State) []byte {
	ageSlots := uint32(noValue)
	if state.HasOutput {
		ageSlots = uint32(min(max(state.CurrentSlot-state.Slot, 0), noValue))
	}
	registers, points := make([]byte, 2*inputRegisterCount), state.ListPoints()
	binary.BigEndian.PutUint16(registers[2*3:], uint16(state.KnownDepth))
	binary.BigEndian.PutUint64(registers[2*4:], uint64(state.Slot))
	binary.BigEndian.PutUint32(registers[2*8:], ageSlots)
	for load := range points.ListBlock(fieldbus.BlockLoads) {
		binary.BigEndian.PutUint32(registers[2*loadAddresses[load.Index]:], load.Number)
	}
	for flag := range points.ListBlock(fieldbus.BlockFlags) {
		binary.BigEndian.PutUint16(registers[2*flagAddresses[flag.Index]:], uint16(flag.Number))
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
func (m *registerMap) readRegisters(request, registers []byte) []byte {
	if len(request) != 5 {
		return m.refuseRead(request, exceptionIllegalValue, fmt.Errorf("PDU length=%d, expected 5", len(request)))
	}
	address, count := decodeRegisterRange(request)
	if count < 1 || count > maxReadRegisters {
		return m.refuseRead(request, exceptionIllegalValue, fmt.Errorf("register count=%d, expected 1 to %d", count, maxReadRegisters))
	}
	if 2*(address+count) > len(registers) {
		return m.refuseRead(request, exceptionIllegalAddress,
			fmt.Errorf("function=%d reads up to address=%d, expected at most %d", request[0], address+count-1, len(registers)/2-1))
	}
	return append([]byte{request[0], byte(2 * count)}, registers[2*address:2*(address+count)]...)
}

// decodeWrite returns at least one register of a request in one of these forms:
//
//	0 function 6 | 1-2 address | 3-4 value
//	0 function 16 | 1-2 address | 3-4 register count | 5 byte count | values
func decodeWrite(request []byte) (address int, values []byte, err error) {
	if request[0] == functionWriteSingle && len(request) == 5 {
		return int(binary.BigEndian.Uint16(request[1:])), request[3:], nil
	}
	if request[0] == functionWriteSingle || len(request) < 6 {
		return 0, nil, fmt.Errorf("PDU length=%d, expected 5 for function 6, and at least 8 for function 16", len(request))
	}
	address, count := decodeRegisterRange(request)
	if values = request[6:]; count == 0 || len(values) != 2*count || len(values) != int(request[5]) {
		return 0, nil, fmt.Errorf("register count=%d, byte count=%d and data length=%d, expected N, 2N and 2N for a positive N",
			count, request[5], len(values))
	}
	return address, values, nil
}

func (m *registerMap) writeProposal(ctx context.Context, request []byte) deferredResponse {
	address, values, err := decodeWrite(request)
	if err != nil {
		return m.refuseWrite(request, exceptionIllegalValue, err)
	}
	if count := len(values) / 2; address != 0 || count != 2 {
		return m.refuseWrite(request, exceptionIllegalAddress,
			fmt.Errorf("address=%d and register count=%d, expected 0 and 2: addresses count from 0", address, count))
	}
	write := m.newWrite()
	confirmation, err := m.station.SetProposal(ctx, write, binary.BigEndian.Uint32(values))
	return m.answerWrite(ctx, request, write, err, confirmation)
}

func (m *registerMap) newWrite() inbound.Write {
	return inbound.Write{Connection: m.connection, ReceivedAt: m.connection.GetReceiveTime(), ProbeClient: func() error {
		m.connection.WaitForPendingClose()
		return nil
	}}
}

// answerWrite responds to a write that the station has refused with err, or else has started with confirmations.
func (m *registerMap) answerWrite(
	ctx context.Context, request []byte, write inbound.Write, err error, confirmations ...backend.Confirmation,
) deferredResponse {
	if err != nil {
		m.mayBeAbandoned = errors.Is(err, inbound.ErrOrderUnknown)
		code := cmp.Or(exceptionCodes[fieldbus.ClassifyResult(err)], exceptionServerFailure)
		return m.refuseWrite(request, code, err)
	}
	return func() []byte {
		for _, confirmation := range confirmations {
			if err := m.waitForProtection(ctx, confirmation, write.ReceivedAt); err != nil {
				m.timeoutWarning.Log("master", m.connection.ClientName, "error", err)
				return encodeException(request[0], exceptionNoResponse)
			}
		}
		return request[:5]
	}
}

func (s *server) waitForProtection(ctx context.Context, confirmation backend.Confirmation, receivedAt time.Time) error {
	// A result that has arrived wins over a timeout that passed behind earlier responses.
	if len(confirmation) > 0 {
		return <-confirmation
	}
	select {
	case err := <-confirmation:
		return err
	case <-time.After(s.responseTimeout - time.Since(receivedAt)):
		return fmt.Errorf("no decision covers it within --modbus-response-timeout=%v", s.responseTimeout)
	case <-ctx.Done():
		return ctx.Err()
	}
}

func decodeRegisterRange(request []byte) (address, count int) {
	return int(binary.BigEndian.Uint16(request[1:])), int(binary.BigEndian.Uint16(request[3:]))
}

func encodeException(function, code byte) []byte { return []byte{function | 0x80, code} }
