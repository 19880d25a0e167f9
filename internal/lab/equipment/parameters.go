package equipment

import (
	"cmp"
	"math/rand/v2"
	"time"

	"github.com/mistral-grid/gridpact/internal/protocol/model"
)

// Parameters describes the equipment of all sites. The zero value has nominal loads, exact instruments and no faults.
type Parameters struct {
	// LoadPercent is the mean load, relative to the nominal load. 0 means 100.
	LoadPercent float64 `yaml:"load_percent,omitempty"`
	// FailedPercent of the breakers do not open.
	FailedPercent    float64 `yaml:"failed_percent,omitempty"`
	ExportingPercent float64 `yaml:"exporting_percent,omitempty"`
	// UnmeteredPercent of the feeders report only their breaker's position.
	UnmeteredPercent float64 `yaml:"unmetered_percent,omitempty"`
	// An operation of a breaker takes a third to all of BreakerMs. 0 means 750.
	BreakerMs float64 `yaml:"breaker_ms,omitempty"`
	// SlowPercent of the breakers take slowBreakerFactor times as long.
	SlowPercent float64 `yaml:"slow_percent,omitempty"`
	// DriftPercent bounds the change of a connected load from one cyclic reading to the next.
	DriftPercent float64 `yaml:"drift_percent,omitempty"`
	// LightPriority, unless 0, is a priority of the initial table whose feeders have a tenth of their load.
	LightPriority int `yaml:"light_priority,omitempty"`

	// A meter follows its breaker after half to all of MeterLagMs.
	MeterLagMs float64 `yaml:"meter_lag_ms,omitempty"`
	// The meter of a disconnected feeder shows half to all of MeterOffsetPercent of the nominal load.
	MeterOffsetPercent float64 `yaml:"meter_offset_percent,omitempty"`
	// These are the shares of the breakers with each Contact. The first that is drawn applies.
	FalseOpenPercent            float64 `yaml:"false_open_percent,omitempty"`
	FalseClosedPercent          float64 `yaml:"false_closed_percent,omitempty"`
	MissingPositionPercent      float64 `yaml:"missing_position_percent,omitempty"`
	IntermediatePositionPercent float64 `yaml:"intermediate_position_percent,omitempty"`

	Gateway GatewayKind `yaml:"gateway,omitempty"`
	// The poll period of a gateway that polls is half to all of PollMs. 0 means 200.
	PollMs float64 `yaml:"poll_ms,omitempty"`
	// A report reaches the controller after half to all of ReportDelayMs.
	ReportDelayMs float64 `yaml:"report_delay_ms,omitempty"`
}

// IsExact reports whether a controller gets each command and each change of a feeder through at once, and unaltered.
func (p *Parameters) IsExact() bool {
	return cmp.Or(p.Gateway, GatewayImmediate) == GatewayImmediate && cmp.Or(
		p.MeterLagMs, p.MeterOffsetPercent, p.ReportDelayMs,
		p.FalseOpenPercent, p.FalseClosedPercent, p.MissingPositionPercent, p.IntermediatePositionPercent) == 0
}

// drawFeeder returns a closed breaker and its instruments, without a load.
func (p *Parameters) drawFeeder(random *rand.Rand, row model.Feeder) Feeder {
	feeder := Feeder{
		Feeder: row, IsMetered: !drawFlag(random, p.UnmeteredPercent),
		maxTravelTime: convertMilliseconds(cmp.Or(p.BreakerMs, defaultBreakerMs)),
		meterLag:      convertMilliseconds(drawUpperHalf(random, p.MeterLagMs)),
	}
	feeder.OffsetKilowatts = int32(float64(row.NominalKilowatts) * drawUpperHalf(random, p.MeterOffsetPercent) / 100)
	if drawOptionalFlag(random, p.SlowPercent) {
		feeder.maxTravelTime *= slowBreakerFactor
	}
	switch {
	case drawOptionalFlag(random, p.FalseOpenPercent):
		feeder.Contact = ContactFalseOpen
	case drawOptionalFlag(random, p.FalseClosedPercent):
		feeder.Contact = ContactFalseClosed
	case drawOptionalFlag(random, p.MissingPositionPercent):
		feeder.Contact = ContactMissing
	case drawOptionalFlag(random, p.IntermediatePositionPercent):
		feeder.Contact = ContactIntermediate
	}
	return feeder
}

// drawOptionalFlag and drawUpperHalf draw nothing for 0, so a key that a scenario omits moves none of its draws.
func drawOptionalFlag(random *rand.Rand, percent float64) bool {
	return percent > 0 && drawFlag(random, percent)
}

func drawUpperHalf(random *rand.Rand, limit float64) float64 {
	if limit == 0 {
		return 0
	}
	return limit * (1 + random.Float64()) / 2
}

func convertMilliseconds(milliseconds float64) time.Duration {
	return time.Duration(milliseconds * float64(time.Millisecond))
}
