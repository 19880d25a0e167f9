package iec104

import (
	"errors"
	"fmt"
	"math"
	"time"

	"github.com/otfabric/go-iec104/asdu"

	"github.com/mistral-grid/gridpact/internal/inbound"
)

// selectTimeout is the longest time from a select command to its execute command.
const selectTimeout = 30 * time.Second

// parseSetpoint returns the value of a setpoint command, rounded to the nearest kW, because a master
// that scales MW to kW produces values such as 1500.0001. It refuses a value between 0 and 1 kW:
// a byte-swapped float is often that small, and as 0 kW it would restore load.
func parseSetpoint(request *asdu.ASDU, now time.Time) (kilowatts uint32, err error) {
	command := request.First().(asdu.SetpointFloat)
	if request.Test {
		return 0, errors.New("the command has the test bit, so it must not control the process")
	}
	if request.Type == asdu.C_SE_TC_1 && (command.Time.Invalid || now.Sub(command.Time.Time).Abs() > inbound.MaxTimeTagSkew) {
		return 0, fmt.Errorf("time tag=%s with invalid=%t, expected a valid UTC time within %v of %s",
			command.Time.Format(time.RFC3339), command.Time.Invalid, inbound.MaxTimeTagSkew, now.UTC().Format(time.RFC3339))
	}
	// NaN fails every comparison.
	if value := float64(command.Value); value == 0 || value >= 1 && value <= math.MaxUint32 {
		return uint32(math.Round(value)), nil
	}
	return 0, fmt.Errorf("proposal=%g kW, expected 0, or a number from 1 to this controller's cap", command.Value)
}

// selector is the select-before-execute state of one connection.
type selector struct {
	isSelectRequired bool
	kilowatts        uint32
	// deadline is zero without a selection.
	deadline time.Time
}

func (s *selector) selectSetpoint(kilowatts uint32, now time.Time) {
	s.kilowatts, s.deadline = kilowatts, now.Add(selectTimeout)
}

// cancelSelection ends the selection, and reports whether one was in force.
func (s *selector) cancelSelection(now time.Time) (wasSelected bool) {
	wasSelected, s.deadline = now.Before(s.deadline), time.Time{}
	return wasSelected
}

// consumeSelection ends the selection, and returns an error unless kilowatts may be executed.
func (s *selector) consumeSelection(kilowatts uint32, now time.Time) error {
	switch wasSelected := s.cancelSelection(now); {
	case wasSelected && kilowatts != s.kilowatts:
		return fmt.Errorf("executed proposal=%d kW, expected the selected %d kW", kilowatts, s.kilowatts)
	case !wasSelected && s.isSelectRequired:
		return fmt.Errorf("no select command in the last %v, which --iec104-require-select requires", selectTimeout)
	default:
		return nil
	}
}
