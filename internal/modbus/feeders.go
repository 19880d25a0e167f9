package modbus

import (
	"context"
	"encoding/binary"
	"fmt"
	"math"
	"slices"

	"github.com/mistral-grid/gridpact/internal/backend"
	"github.com/mistral-grid/gridpact/internal/protocol/model"
)

// The registers of the feeder at point P. They exist only at a site with feeders.
//
//	input    1000+P       command: 0 none, 1 open, 2 close
//	holding  1000+3P      measured kW (2 registers, signed; 0x80000000 for none)
//	holding  1000+3P+2    breaker: 0 unknown, 1 open, 2 closed
//	holding  1999         inhibit of the site: 0 or 1
//	holding  2000+P       inhibit of the feeder: 0 or 1
const (
	feederBaseAddress    = 1000
	siteInhibitAddress   = 1999
	inhibitBaseAddress   = 2000
	readingRegisterCount = 3
	noMeasurement        = math.MinInt32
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
		m.station.RecordCommandReads(list.ListCommands(address-feederBaseAddress, count))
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
			reading.Kilowatts = noMeasurement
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
		return m.writeInhibit(ctx, request, list, address, values)
	}
	offset := address - feederBaseAddress
	if offset%readingRegisterCount != 0 || len(values)%(2*readingRegisterCount) != 0 {
		return m.refuseWrite(request, exceptionIllegalAddress,
			fmt.Errorf("address=%d and register count=%d, expected 1000+3*point and a multiple of 3", address, len(values)/2))
	}
	var readings []model.FeederReading
	for entry := range slices.Chunk(values, 2*readingRegisterCount) {
		// A gateway's block can include the point of a removed feeder.
		if !list.HasPoint(offset/readingRegisterCount + len(readings)) {
			readings = append(readings, model.FeederReading{})
			continue
		}
		reading, err := decodeReading(entry)
		if err != nil {
			return m.refuseWrite(request, exceptionIllegalValue, err)
		}
		readings = append(readings, reading)
	}
	if !slices.ContainsFunc(readings, func(reading model.FeederReading) bool { return reading != model.FeederReading{} }) {
		return m.refuseWrite(request, exceptionIllegalAddress, fmt.Errorf("address=%d, expected a block with the point of a feeder", address))
	}
	write := m.newWrite()
	err = m.station.RecordReadings(ctx, write, offset/readingRegisterCount, readings...)
	return m.answerWrite(ctx, request, write, backend.NewConfirmation(nil), err)
}

func decodeReading(entry []byte) (reading model.FeederReading, err error) {
	if kilowatts := int32(binary.BigEndian.Uint32(entry)); kilowatts != noMeasurement {
		reading.Kilowatts, reading.HasKilowatts = kilowatts, true
	}
	reading.IsLoadWithdrawn = !reading.HasKilowatts
	breaker := binary.BigEndian.Uint16(entry[4:])
	if breaker > uint16(model.BreakerClosed) || max(reading.Kilowatts, -reading.Kilowatts) > model.MaxMeasuredKilowatts {
		return reading, fmt.Errorf("measured=%d kW and breaker=%d, expected at most ±%d kW, high word first, and 0 to 2",
			reading.Kilowatts, breaker, model.MaxMeasuredKilowatts)
	}
	reading.Breaker = model.BreakerPosition(breaker)
	reading.IsBreakerWithdrawn = reading.Breaker == model.BreakerUnknown
	return reading, nil
}

func (m *registerMap) writeInhibit(ctx context.Context, request []byte, list backend.FeederList, address int, values []byte) deferredResponse {
	point, value := address-inhibitBaseAddress, binary.BigEndian.Uint16(values)
	inhibit := backend.Inhibit{IsForSite: address == siteInhibitAddress, Point: uint8(max(point, 0)), IsOn: value == 1}
	switch {
	case len(values) != 2 || !inhibit.IsForSite && !list.HasPoint(point):
		return m.refuseWrite(request, exceptionIllegalAddress,
			fmt.Errorf("address=%d and register count=%d, expected the inhibit of the site or of one feeder", address, len(values)/2))
	case value > 1:
		return m.refuseWrite(request, exceptionIllegalValue, fmt.Errorf("inhibit=%d, expected 0 or 1", value))
	}
	write := m.newWrite()
	confirmation, err := m.station.StartInhibit(ctx, write, inhibit)
	return m.answerWrite(ctx, request, write, confirmation, err)
}
