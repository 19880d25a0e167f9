package iec104

import (
	"context"
	"fmt"
	"math"

	"github.com/otfabric/go-iec104/asdu"

	"github.com/mistral-grid/gridpact/internal/backend"
	"github.com/mistral-grid/gridpact/internal/protocol/model"
)

// The address of a feeder's object is a base address plus its point. The objects exist only at a site with feeders.
const (
	// commandBaseAddress has a double point: OFF to open, ON to close, and intermediate for no command.
	commandBaseAddress = 3000
	// inhibitStateBaseAddress has a single point, and inhibitBaseAddress takes an operator's single command.
	inhibitStateBaseAddress = 4000
	inhibitBaseAddress      = 5000
	// measurementBaseAddress takes a setpoint command with the measured kW.
	measurementBaseAddress = 6000
	// breakerBaseAddress takes a double command with the position: OFF for open, ON for closed.
	breakerBaseAddress = 7000

	baseAddressInterval = 1000
	// sitePoint stands for the whole site in the two blocks of inhibits.
	sitePoint = 999
)

const (
	// pointsPerGroup objects with time tags fit in one ASDU.
	pointsPerGroup = 20
	groupsPerBlock = (model.MaxFeedersPerSite + pointsPerGroup - 1) / pointsPerGroup
	// feederGroupCount covers the commands, the feeders' inhibits and the site's inhibit.
	feederGroupCount = 2*groupsPerBlock + 1
)

var baseAddressesByType = map[asdu.TypeID]asdu.IOA{
	asdu.C_SC_NA_1: inhibitBaseAddress, asdu.C_SC_TA_1: inhibitBaseAddress,
	asdu.C_SE_NC_1: measurementBaseAddress, asdu.C_SE_TC_1: measurementBaseAddress,
	asdu.C_DC_NA_1: breakerBaseAddress, asdu.C_DC_TA_1: breakerBaseAddress,
}

func splitAddress(address asdu.IOA) (base asdu.IOA, point int) {
	return address - address%baseAddressInterval, int(address % baseAddressInterval)
}

// addFeederPoints fills feederGroupCount groups.
func addFeederPoints(groups [][]point, list backend.FeederList, commandQuality asdu.Quality) {
	for _, feeder := range list.Feeders {
		offset, index := asdu.IOA(feeder.Point), feeder.Point/pointsPerGroup
		command := pointValue{command: feeder.Command, quality: commandQuality}
		groups[index] = append(groups[index], point{pointValue: command, address: commandBaseAddress + offset, isCommand: true})
		inhibit := newFlag(inhibitStateBaseAddress+offset, feeder.IsInhibited, asdu.QualityGood)
		groups[groupsPerBlock+index] = append(groups[groupsPerBlock+index], inhibit)
	}
	if len(list.Feeders) > 0 {
		groups[2*groupsPerBlock] = []point{newFlag(inhibitStateBaseAddress+sitePoint, list.IsSiteInhibited, asdu.QualityGood)}
	}
}

func listCommandReads(message *asdu.ASDU) (reads []model.FeederCommandRead) {
	for _, object := range message.Objects {
		if command, isCommand := object.(asdu.DoublePoint); isCommand {
			_, point := splitAddress(command.IOA)
			reads = append(reads, model.FeederCommandRead{Point: uint8(point), Command: model.FeederCommand(command.Value)})
		}
	}
	return reads
}

// findRequestType extends requestTypes with the objects of the site's feeders.
func (s *session) findRequestType(ctx context.Context, request *asdu.ASDU) (kind requestType, isKnown bool) {
	kind, isKnown = requestTypes[request.Type]
	expectedBase, isFeederType := baseAddressesByType[request.Type]
	if !isFeederType || request.First() == nil {
		return kind, isKnown
	}
	base, point := splitAddress(request.First().Address())
	if base != expectedBase {
		return kind, isKnown
	}
	// An error means that the controller is stopping, which ends the connection.
	switch list, _ := s.station.ListFeeders(ctx); {
	case len(list.Feeders) == 0:
		return kind, isKnown
	case list.HasPoint(point), base == inhibitBaseAddress && point == sitePoint:
		return newControlType(request.First().Address()), true
	}
	return newControlType(), true
}

// parseReading returns false unless object is a feeder's measurement or breaker position.
func parseReading(object asdu.InformationObject) (reading model.FeederReading, isReading bool, err error) {
	base, _ := splitAddress(object.Address())
	switch command := object.(type) {
	case asdu.SetpointFloat:
		if base != measurementBaseAddress {
			break
		}
		// NaN fails every comparison.
		if kilowatts := math.Round(float64(command.Value)); math.Abs(kilowatts) <= model.MaxMeasuredKilowatts {
			return model.FeederReading{Kilowatts: int32(kilowatts), HasKilowatts: true}, true, nil
		}
		return reading, true, fmt.Errorf("measured=%g kW, expected at most ±%d", command.Value, model.MaxMeasuredKilowatts)
	case asdu.DoubleCommand:
		if command.Value != asdu.DoubleOff && command.Value != asdu.DoubleOn {
			return reading, true, fmt.Errorf("breaker state=%d, expected 1 (open) or 2 (closed)", command.Value)
		}
		return model.FeederReading{Breaker: model.BreakerPosition(command.Value)}, true, nil
	}
	return reading, false, nil
}

// handleReading ignores the selector, so that cyclic readings neither need a selection nor end that of a command.
func (s *session) handleReading(ctx context.Context, request *asdu.ASDU, parsed control, err error) {
	if request.Cause == asdu.CauseDeactivation {
		err = errNotSelected
	}
	if _, point := splitAddress(parsed.address); err == nil && parsed.isSelect {
		err = s.station.CheckGateway(s.arrival.Connection)
	} else if err == nil {
		err = s.station.RecordReadings(ctx, s.arrival, point, parsed.reading)
	}
	if err != nil {
		s.station.LogRefusal(s.arrival.Connection, err)
	}
	s.pendingCommands = append(s.pendingCommands, pendingCommand{request, parsed.isSelect, backend.NewConfirmation(err)})
}

// getInhibit returns false for any other operation.
func (o operation) getInhibit() (inhibit backend.Inhibit, found bool) {
	base, point := splitAddress(o.address)
	if inhibit.IsOn, inhibit.IsForSite = o.isOn, point == sitePoint; !inhibit.IsForSite {
		inhibit.Point = uint8(point)
	}
	return inhibit, base == inhibitBaseAddress
}
