package fieldbus

import (
	"cmp"
	"fmt"
	"math"

	"github.com/mistral-grid/gridpact/internal/protocol/model"
)

// NoMeasurement stands for no load in a 32-bit integer.
const NoMeasurement = math.MinInt32

var measurementRange = fmt.Sprintf("at most ±%d kW; check the byte order", model.MaxMeasuredKilowatts)

// ConvertMeasurement returns the value that NewOperation takes for a load in a 32-bit integer.
func ConvertMeasurement(kilowatts int32) float64 {
	if kilowatts == NoMeasurement {
		return math.NaN()
	}
	return float64(kilowatts)
}

func newLoadReading(kilowatts float64) model.FeederReading {
	if math.IsNaN(kilowatts) {
		return model.FeederReading{IsLoadWithdrawn: true}
	}
	return model.FeederReading{Kilowatts: int32(math.Round(kilowatts)), HasKilowatts: true}
}

func newPositionReading(position float64) model.FeederReading {
	if position == float64(model.BreakerOpen) || position == float64(model.BreakerClosed) {
		return model.FeederReading{Breaker: model.BreakerPosition(position)}
	}
	return model.FeederReading{IsBreakerWithdrawn: true}
}

// NewReading is NewOperation for the load and the position of one feeder together.
// After an error the reading is still usable: it withdraws each invalid value, and has the other.
func NewReading(point int, kilowatts, position float64) (model.FeederReading, error) {
	load, loadError := NewOperation(ControlID{TargetFeederLoad, point}, kilowatts)
	breaker, breakerError := NewOperation(ControlID{TargetFeederPosition, point}, position)
	reading := load.Reading
	reading.Breaker = breaker.Reading.Breaker
	reading.IsLoadWithdrawn, reading.IsBreakerWithdrawn = !reading.HasKilowatts, reading.Breaker == model.BreakerUnknown
	return reading, cmp.Or(loadError, breakerError)
}
