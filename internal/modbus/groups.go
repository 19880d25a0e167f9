package modbus

import (
	"context"
	"encoding/binary"
	"errors"
	"fmt"

	"github.com/mistral-grid/gridpact/internal/backend"
	"github.com/mistral-grid/gridpact/internal/fieldbus"
	"github.com/mistral-grid/gridpact/internal/protocol/model"
)

// The registers of the load group with the ID G. They exist only in a cluster with groups, and read 0 for an unused ID.
//
//	input    4000+3G      level in kW (2 registers)
//	input    4000+3G+2    1 if the level is current
//	holding  4000+2G      write: raise the level to at least this many kW (2 registers); read: the level
const (
	groupBaseAddress                       = 4000
	levelRegisterCount, raiseRegisterCount = 3, 2
)

var errNoGroups = errors.New("the address is that of a load group, and the cluster has none")

// handleGroupRequest returns nil unless request addresses the registers of groups.
func (m *registerMap) handleGroupRequest(ctx context.Context, request []byte) deferredResponse {
	if len(request) < 3 || binary.BigEndian.Uint16(request[1:]) < groupBaseAddress {
		return nil
	}
	switch request[0] {
	case functionReadInput:
		return func() []byte { return m.readLevels(ctx, request, levelRegisterCount) }
	case functionReadHolding:
		return func() []byte { return m.readLevels(ctx, request, raiseRegisterCount) }
	case functionWriteMultiple:
		return m.writeRaise(ctx, request)
	default:
		return nil
	}
}

// readLevels takes the number of registers of each group.
func (m *registerMap) readLevels(ctx context.Context, request []byte, registerCount int) []byte {
	state, err := m.station.ReadState(ctx)
	if err != nil {
		return encodeException(request[0], exceptionServerFailure)
	}
	if len(state.Groups) == 0 {
		return m.refuseRead(request, exceptionIllegalAddress, errNoGroups)
	}
	registers := make([]byte, 2*(groupBaseAddress+registerCount*(model.MaxGroupID+1)))
	for level := range state.ListPoints().ListBlock(fieldbus.BlockGroupLevels) {
		encoded := appendFlags(binary.BigEndian.AppendUint32(nil, level.Number), level.Quality == 0)
		copy(registers[2*(groupBaseAddress+registerCount*level.Index):], encoded[:2*registerCount])
	}
	return m.readRegisters(request, registers)
}

// writeRaise takes one group at a time, so that the one response says what has happened to it.
func (m *registerMap) writeRaise(ctx context.Context, request []byte) deferredResponse {
	address, values, err := decodeWrite(request)
	if err != nil {
		return m.refuseWrite(request, exceptionIllegalValue, err)
	}
	offset := address - groupBaseAddress
	id := fieldbus.ControlID{Target: fieldbus.TargetGroupRaise, Index: offset / raiseRegisterCount}
	if offset%raiseRegisterCount != 0 || len(values) != 2*raiseRegisterCount ||
		!m.station.HasControl(backend.FeederList{}, id) {
		return m.refuseWrite(request, exceptionIllegalAddress,
			fmt.Errorf("address=%d and register count=%d, expected 4000+2*id of a group, and 2", address,
				len(values)/2))
	}
	write := m.newWrite()
	confirmation, err := m.station.StartOperation(ctx, write,
		fieldbus.Operation{ControlID: id, Kilowatts: binary.BigEndian.Uint32(values)})
	if err != nil {
		return m.answerWrite(ctx, request, write, err)
	}
	return func() []byte {
		// Unlike a proposal, a raise can still be refused after it has started.
		err := m.waitForProtection(ctx, confirmation, write.ReceivedAt)
		if code := exceptionCodes[fieldbus.ClassifyResult(err)]; code != 0 {
			return m.refuseWrite(request, code, err)()
		}
		return m.answerWrite(ctx, request, write, nil, backend.NewConfirmation(err))()
	}
}
