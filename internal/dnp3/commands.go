package dnp3

import (
	"encoding/binary"
	"errors"
	"fmt"
	"math"

	"github.com/mistral-grid/gridpact/internal/backend"
	"github.com/mistral-grid/gridpact/internal/fieldbus"
	"github.com/mistral-grid/gridpact/internal/protocol/model"
)

// Statuses of a command.
const (
	statusSuccess           = 0
	statusTimeout           = 1
	statusNoSelect          = 2
	statusNotSupported      = 4
	statusHardwareError     = 6
	statusNotAuthorized     = 9
	statusAutomationInhibit = 10
	statusProcessingLimited = 11
	statusOutOfRange        = 12
	statusDownstreamFailure = 18
)

var statusesByOutcome = [fieldbus.OutcomeCount]byte{
	fieldbus.OutcomeSucceeded:   statusSuccess,
	fieldbus.OutcomeUnknown:     statusDownstreamFailure,
	fieldbus.OutcomeBusy:        statusProcessingLimited,
	fieldbus.OutcomeDenied:      statusNotAuthorized,
	fieldbus.OutcomeNotSelected: statusNoSelect,
	fieldbus.OutcomeOutOfRange:  statusOutOfRange,
	fieldbus.OutcomeRefused:     statusAutomationInhibit,
	fieldbus.OutcomeStopping:    statusHardwareError,
}

var errUnsupportedCommand = errors.New("unsupported command")

func convertResult(err error) (status byte) {
	switch {
	case errors.Is(err, errUnsupportedCommand):
		return statusNotSupported
	case errors.Is(err, fieldbus.ErrSelectionExpired):
		return statusTimeout
	default:
		return statusesByOutcome[fieldbus.ClassifyResult(err)]
	}
}

// commandSizes holds the bytes of each command object. The last one is its status.
//
//	g12v1      0 control code | 1 count | 2-5 on time | 6-9 off time | 10 status
//	g41v1 to 4 a 32-bit integer, a 16-bit integer, a float or a double | status
var commandSizes = map[objectType]int{
	{groupBinaryCommand, 1}: 11,
	{groupAnalogCommand, 1}: 5, {groupAnalogCommand, 2}: 3, {groupAnalogCommand, 3}: 5, {groupAnalogCommand, 4}: 9,
}

// Control codes of g12v1.
const (
	codePulseOn  = 0x01
	codeLatchOn  = 0x03
	codeLatchOff = 0x04
	codeClose    = 0x40
	codeTrip     = 0x80
)

// command is one object of a select or operate request.
type command struct {
	objectType
	index int
	// content is a part of the input of parseCommands.
	content []byte
}

// setStatus turns the object into its own echo.
func (c command) setStatus(result error) { c.content[len(c.content)-1] = convertResult(result) }

// parseCommands returns at least one command, or an error.
func parseCommands(objects []byte) (commands []command, err error) {
	if len(objects) == 0 || responseHeaderBytes+len(objects) > maxFragmentBytes {
		return nil, fmt.Errorf("the commands have %d bytes, expected 1 to %d",
			len(objects), maxFragmentBytes-responseHeaderBytes)
	}
	reader := objectReader{rest: objects}
	for reader.hasInput() {
		header := reader.readHeader()
		size, isKnown := commandSizes[header.objectType]
		if !isKnown {
			reader.recordError(fmt.Errorf("%w: command %v", errUnknownObject, header.objectType))
		} else if header.indexBytes == 0 {
			reader.recordError(fmt.Errorf("%v has qualifier=%#02x, expected 17 or 28",
				header.objectType, header.qualifier))
		}
		for count := header.count; count > 0 && reader.err == nil; count-- {
			commands = append(
				commands,
				command{header.objectType, reader.readNumber(header.indexBytes), reader.readBytes(size)},
			)
		}
	}
	if reader.err != nil {
		return nil, reader.err
	}
	return commands, nil
}

// decodeOperation takes the site's feeders. After an error, the operation has at most its control.
func (c command) decodeOperation(station *fieldbus.Station, list backend.FeederList) (fieldbus.Operation, error) {
	isAnalogOutput := c.group == groupAnalogCommand
	for target := range fieldbus.TargetCount {
		layout := target.GetLayout()
		id := fieldbus.ControlID{Target: target, Index: c.index - layout.DNP3Index}
		if !hasOutput(layout.Type, isAnalogOutput) || !station.HasControl(list, id) {
			continue
		}
		if isAnalogOutput {
			return fieldbus.NewOperation(id, c.decodeAnalogValue(layout.Type))
		}
		value, err := c.decodeBinaryValue(layout.Type)
		if err != nil {
			return fieldbus.Operation{ControlID: id}, err
		}
		return fieldbus.NewOperation(id, value)
	}
	return fieldbus.Operation{}, fmt.Errorf("%w: %v has no output with index=%d",
		errUnsupportedCommand, c.objectType, c.index)
}

func (c command) decodeAnalogValue(controlType fieldbus.ControlType) float64 {
	switch {
	case c.variation == 2:
		return float64(int16(binary.LittleEndian.Uint16(c.content)))
	case c.variation == 3:
		return float64(math.Float32frombits(binary.LittleEndian.Uint32(c.content)))
	case c.variation == 4:
		return math.Float64frombits(binary.LittleEndian.Uint64(c.content))
	case controlType == fieldbus.ControlMeasurement:
		return fieldbus.ConvertMeasurement(int32(binary.LittleEndian.Uint32(c.content)))
	default:
		return float64(int32(binary.LittleEndian.Uint32(c.content)))
	}
}

// decodeBinaryValue also accepts a trip or a close without the pulse bit, which some masters omit.
func (c command) decodeBinaryValue(controlType fieldbus.ControlType) (value float64, err error) {
	code, count := c.content[0], c.content[1]
	isTriggerPulse := code == codePulseOn && controlType == fieldbus.ControlTrigger
	isOn := code == codeLatchOn || code&^codePulseOn == codeClose || isTriggerPulse
	isOff := code == codeLatchOff || code&^codePulseOn == codeTrip
	if count != 1 || !isOn && !isOff {
		return 0, fmt.Errorf("%w: control code=%#02x and count=%d, expected one latch, trip or close",
			errUnsupportedCommand, code, count)
	}
	if controlType == fieldbus.ControlPosition {
		value = float64(model.BreakerOpen)
	}
	if isOn {
		value++
	}
	return value, nil
}
