package iec104

import (
	"errors"
	"fmt"
	"math"
	"time"

	"github.com/otfabric/go-iec104/asdu"

	"github.com/mistral-grid/gridpact/internal/inbound"
	"github.com/mistral-grid/gridpact/internal/protocol/model"
)

// selectTimeout is the longest time from a select command to its execute command.
const selectTimeout = 30 * time.Second

// operation is what a command selects or executes.
type operation struct {
	address   asdu.IOA
	kilowatts uint32
	isOn      bool
}

// control is a setpoint, single or double command.
type control struct {
	operation
	isSelect bool
	timeTag  asdu.Timestamp
	// isReading is set if the command only carries equipment's report on a feeder.
	isReading bool
	reading   model.FeederReading
}

// parseControl takes a request whose type has requestType.isControl.
func parseControl(request *asdu.ASDU, now time.Time) (parsed control, err error) {
	parsed.address = request.First().Address()
	parsed.reading, parsed.isReading, err = parseReading(request.First())
	switch command := request.First().(type) {
	case asdu.SetpointFloat:
		parsed.isSelect, parsed.timeTag = command.Select, command.Time
		if !parsed.isReading {
			parsed.kilowatts, err = parseKilowatts(command)
		}
	case asdu.DoubleCommand:
		parsed.isSelect, parsed.timeTag = command.Select, command.Time
	case asdu.SingleCommand:
		parsed.isSelect, parsed.timeTag, parsed.isOn = command.Select, command.Time, command.Value
		if _, isInhibit := parsed.getInhibit(); !isInhibit && !parsed.isOn {
			err = fmt.Errorf("object %d has the state OFF, expected ON", parsed.address)
		}
	}
	if request.Test {
		return parsed, errors.New("the command has the test bit, so it must not control the process")
	}
	hasTimeTag := request.Type == asdu.C_SE_TC_1 || request.Type == asdu.C_SC_TA_1 || request.Type == asdu.C_DC_TA_1
	if tag := parsed.timeTag; hasTimeTag && (tag.Invalid || now.Sub(tag.Time).Abs() > inbound.MaxTimeTagSkew) {
		return parsed, fmt.Errorf("time tag=%s with invalid=%t, expected a valid UTC time within %v of %s",
			tag.Format(time.RFC3339), tag.Invalid, inbound.MaxTimeTagSkew, now.UTC().Format(time.RFC3339))
	}
	return parsed, err
}

// parseKilowatts returns the value of a setpoint command, rounded to the nearest kW, because a master
// that scales MW to kW produces values such as 1500.0001. It refuses a value between 0 and 1 kW:
// a byte-swapped float is often that small, and as 0 kW it would restore load.
func parseKilowatts(command asdu.SetpointFloat) (kilowatts uint32, err error) {
	// NaN fails every comparison.
	if value := float64(command.Value); value == 0 || value >= 1 && value <= math.MaxUint32 {
		return uint32(math.Round(value)), nil
	}
	return 0, fmt.Errorf("setpoint=%g kW, expected 0, or a number from 1 to the limit of its object", command.Value)
}

// selector is the select-before-execute state of one connection.
type selector struct {
	isSelectRequired bool
	selected         operation
	// deadline is zero without a selection.
	deadline time.Time
}

func (s *selector) selectOperation(selected operation, now time.Time) {
	s.selected, s.deadline = selected, now.Add(selectTimeout)
}

// cancelSelection ends the selection, and reports whether one was in force.
func (s *selector) cancelSelection(now time.Time) (wasSelected bool) {
	wasSelected, s.deadline = now.Before(s.deadline), time.Time{}
	return wasSelected
}

// consumeSelection ends the selection, and returns an error unless executed may run.
func (s *selector) consumeSelection(executed operation, now time.Time) error {
	switch wasSelected := s.cancelSelection(now); {
	case wasSelected && executed != s.selected:
		return fmt.Errorf("executed object=%d with %d kW, expected the selected object %d with %d kW",
			executed.address, executed.kilowatts, s.selected.address, s.selected.kilowatts)
	case !wasSelected && executed.address != proposalAddress:
		return fmt.Errorf("no select command in the last %v, which object %d requires", selectTimeout, executed.address)
	case !wasSelected && s.isSelectRequired:
		return fmt.Errorf("no select command in the last %v, which --iec104-require-select requires", selectTimeout)
	default:
		return nil
	}
}
