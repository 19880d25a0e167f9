package modbus

import (
	"cmp"
	"context"
	"encoding/binary"
	"fmt"
	"slices"

	"github.com/mistral-grid/gridpact/internal/backend"
	"github.com/mistral-grid/gridpact/internal/fieldbus"
	"github.com/mistral-grid/gridpact/internal/protocol/model"
)

// The registers of the feeder at point P. They exist only at a site with feeders.
//
//	input    1000+P       command: 0 none, 1 open, 2 close
//	holding  1000+3P      measured kW (2 registers, signed; 0x80000000 for none)
//	holding  1000+3P+2    breaker: 1 open, 2 closed, 0 or 3 unknown
//	holding  1999         inhibit of the site: 0 or 1
//	holding  2000+P       inhibit of the feeder: 0 or 1
const (
	feederBaseAddress    = 1000
	siteInhibitAddress   = 1999
	inhibitBaseAddress   = 2000
	readingRegisterCount = 3
)

// handleFeederRequest returns nil unless request addresses the registers of feeders.
func (m *registerMap) handleFeederRequest(ctx context.Context, request []byte) deferredResponse {
	if len(request) < 3 || binary.BigEndian.Uint16(request[1:]) < feederBaseAddress {
		return nil
	}
	list, err := m.station.ListFeeders(ctx)
	switch function := request[0]; {
	case err != nil:
		return deferResponse(encodeException(function, exceptionServerFailure))
	case len(list.Feeders) == 0:
	case function == functionReadHolding:
		return deferResponse(m.readRegisters(request, encodeFeederHoldingRegisters(list)))
	case function == functionReadInput:
		return func() []byte { return m.readFeederCommands(ctx, request) }
	case function == functionWriteSingle, function == functionWriteMultiple:
		return m.writeFeederRegisters(ctx, request, list)
	}
	return nil
}

func (m *registerMap) readFeederCommands(ctx context.Context, request []byte) []byte {
	list, err := m.station.ListFeeders(ctx)
	if err != nil {
		return encodeException(request[0], exceptionServerFailure)
	}
	registers := make([]byte, 2*(feederBaseAddress+model.MaxFeedersPerSite))
	for _, feeder := range list.Feeders {
		binary.BigEndian.PutUint16(registers[2*(feederBaseAddress+int(feeder.Point)):], uint16(feeder.Command))
	}
	response := m.readRegisters(request, registers)
	if response[0] == functionReadInput {
		address, count := decodeRegisterRange(request)
		m.station.RecordCommandReads(m.connection, list.ListCommands(address-feederBaseAddress, count))
	}
	return response
}

func encodeFeederHoldingRegisters(list backend.FeederList) []byte {
	var readings [model.MaxFeedersPerSite]model.FeederReading
	var inhibits [model.MaxFeedersPerSite]bool
	for _, feeder := range list.Feeders {
		readings[feeder.Point], inhibits[feeder.Point] = feeder.Reading, feeder.IsInhibited
	}
	registers := make([]byte, 2*feederBaseAddress, 2*(inhibitBaseAddress+model.MaxFeedersPerSite))
	for _, reading := range readings {
		if !reading.HasKilowatts {
			reading.Kilowatts = fieldbus.NoMeasurement
		}
		registers = binary.BigEndian.AppendUint32(registers, uint32(reading.Kilowatts))
		registers = binary.BigEndian.AppendUint16(registers, uint16(reading.Breaker))
	}
	return appendFlags(appendFlags(registers[:2*siteInhibitAddress], list.IsSiteInhibited), inhibits[:]...)
}

func (m *registerMap) writeFeederRegisters(ctx context.Context, request []byte, list backend.FeederList) deferredResponse {
	address, values, err := decodeWrite(request)
	switch {
	case err != nil:
		return m.refuseWrite(request, exceptionIllegalValue, err)
	case address >= siteInhibitAddress:
		return m.writeInhibits(ctx, request, list, address, values)
	}
	return m.writeReadings(ctx, request, list, address, values)
}

// writeReadings refuses invalid values only if every feeder has one, as with the wrong word order.
// Otherwise one faulty meter or contact would hide the reports on all other feeders.
func (m *registerMap) writeReadings(
	ctx context.Context, request []byte, list backend.FeederList, address int, values []byte,
) deferredResponse {
	offset := address - feederBaseAddress
	if offset%readingRegisterCount != 0 || len(values)%(2*readingRegisterCount) != 0 {
		return m.refuseWrite(request, exceptionIllegalAddress,
			fmt.Errorf("address=%d and register count=%d, expected 1000+3*point and a multiple of 3", address, len(values)/2))
	}
	firstPoint, validCount := offset/readingRegisterCount, 0
	var readings []model.FeederReading
	var valueError error
	for entry := range slices.Chunk(values, 2*readingRegisterCount) {
		// A gateway's block can include the point of a removed feeder.
		point := firstPoint + len(readings)
		if !list.HasPoint(point) {
			readings = append(readings, model.FeederReading{})
			continue
		}
		reading, err := decodeReading(point, entry)
		if err == nil {
			validCount++
		}
		readings, valueError = append(readings, reading), cmp.Or(valueError, err)
	}
	switch {
	case validCount == 0 && valueError != nil:
		return m.refuseWrite(request, exceptionIllegalValue, valueError)
	case validCount == 0:
		return m.refuseWrite(request, exceptionIllegalAddress,
			fmt.Errorf("address=%d, expected a block with the point of a feeder", address))
	}
	write := m.newWrite()
	err := m.station.RecordReadings(ctx, write, firstPoint, readings...)
	if err == nil && valueError != nil {
		m.station.LogInvalidReading(m.connection, valueError)
	}
	return m.answerWrite(ctx, request, write, err)
}

func decodeReading(point int, entry []byte) (model.FeederReading, error) {
	kilowatts := fieldbus.ConvertMeasurement(int32(binary.BigEndian.Uint32(entry)))
	return fieldbus.NewReading(point, kilowatts, float64(binary.BigEndian.Uint16(entry[4:])))
}

// writeInhibits sets inhibits before it ends any, so that a feeder whose inhibit replaces the site's gets no command in
// between. It stops at the first refusal.
func (m *registerMap) writeInhibits(
	ctx context.Context, request []byte, list backend.FeederList, address int, values []byte,
) deferredResponse {
	var starts, ends []fieldbus.Operation
	for offset := range len(values) / 2 {
		id := fieldbus.ControlID{Target: fieldbus.TargetFeederInhibit, Index: address + offset - inhibitBaseAddress}
		if address+offset == siteInhibitAddress {
			id = fieldbus.ControlID{Target: fieldbus.TargetSiteInhibit}
		}
		switch operation, err := fieldbus.NewOperation(id, float64(binary.BigEndian.Uint16(values[2*offset:]))); {
		case !m.station.HasControl(list, id):
		case err != nil:
			return m.refuseWrite(request, exceptionIllegalValue, err)
		case operation.IsOn:
			starts = append(starts, operation)
		default:
			ends = append(ends, operation)
		}
	}
	if len(starts)+len(ends) == 0 {
		return m.refuseWrite(request, exceptionIllegalAddress,
			fmt.Errorf("address=%d, expected a block with the inhibit of the site or of a feeder", address))
	}
	write := m.newWrite()
	var confirmations []backend.Confirmation
	for _, operation := range slices.Concat(starts, ends) {
		confirmation, err := m.station.StartOperation(ctx, write, operation)
		if err != nil {
			return m.answerWrite(ctx, request, write, err)
		}
		confirmations = append(confirmations, confirmation)
	}
	return m.answerWrite(ctx, request, write, nil, confirmations...)
}
