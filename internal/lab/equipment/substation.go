// Package equipment models what a controller's feeder commands act on: loads, meters and breakers.
// The model is deterministic, and reads no clock.
package equipment

import (
	"cmp"
	"math/rand/v2"
	"time"

	"github.com/mistral-grid/gridpact/internal/protocol/model"
)

// ReadingInterval is the period of the cyclic readings. A feeder also reports each change.
const ReadingInterval = 10 * time.Second

// The bounds of uniform relative deviations.
const (
	siteLoadDeviation   = 0.15
	feederLoadDeviation = 0.2
	meterDeviation      = 0.02
)

const (
	defaultLoadPercent = 100
	defaultBreakerMs   = 750
	// exportRatio converts the load of a feeder into the power that it exports instead.
	exportRatio = -1.0 / 3
	// lightLoadRatio scales the loads of Parameters.LightPriority.
	lightLoadRatio = 0.1
)

// Parameters describes the equipment of all sites. The zero value has nominal loads and no faults.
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
	// DriftPercent bounds the change of a connected load from one cyclic reading to the next.
	DriftPercent float64 `yaml:"drift_percent,omitempty"`
	// LightPriority, unless 0, is a priority of the initial table whose feeders have a tenth of their load.
	LightPriority int `yaml:"light_priority,omitempty"`
}

// Faults are the temporary faults of one breaker.
type Faults struct {
	// IsTripped holds the breaker open, whatever the commands are.
	IsTripped bool
	// IsStuck defers every operation that has not started.
	IsStuck bool
}

// Feeder is the state of one breaker, its load and its meter. Only a Substation changes it.
type Feeder struct {
	model.Feeder
	// LoadKilowatts is the power that flows while the breaker is closed, and MeteredKilowatts what the meter then shows.
	LoadKilowatts, MeteredKilowatts int32
	IsMetered, IsOpen, HasFailed    bool
	Faults
	// IsOpenedByTrip is set from an opening by protection until the next closing.
	IsOpenedByTrip bool
	// MovedAt is the time of the last change of IsOpen, or 0.
	MovedAt time.Duration

	isOpenRequested bool
	// operationEnd is the time at which the operation in progress inverts IsOpen, or model.Never.
	operationEnd time.Duration
	// isRedrawPending defers a redraw, so that a load is constant while it is disconnected.
	isRedrawPending bool
}

// GetReading returns what the feeder reports to its controller.
func (f *Feeder) GetReading() model.FeederReading {
	reading := model.FeederReading{HasKilowatts: f.IsMetered, Breaker: model.BreakerClosed}
	if f.IsOpen {
		reading.Breaker = model.BreakerOpen
	} else if f.IsMetered {
		reading.Kilowatts = f.MeteredKilowatts
	}
	return reading
}

// Substation is the equipment of one site. It keeps working while its controller is down.
type Substation struct {
	// Feeders is ascending by point.
	Feeders []Feeder

	parameters Parameters
	random     *rand.Rand
	loadFactor float64
}

// NewSubstation returns the equipment of site with closed breakers. It keeps random.
func NewSubstation(table model.FeederTable, site model.NodeID, parameters Parameters, random *rand.Rand) *Substation {
	substation := &Substation{parameters: parameters, random: random}
	start, end := table.FindSite(site)
	for _, feeder := range table[start:end] {
		substation.Feeders = append(substation.Feeders, Feeder{
			Feeder: feeder, IsMetered: !drawFlag(random, parameters.UnmeteredPercent), operationEnd: model.Never,
		})
	}
	substation.RedrawFeeders()
	return substation
}

// RedrawFeeders draws new loads, meter errors, exporting feeders and failed breakers, so that the next event
// is another sample. A feeder whose breaker is open or operating is redrawn when that has closed.
func (s *Substation) RedrawFeeders() {
	s.loadFactor = cmp.Or(s.parameters.LoadPercent, defaultLoadPercent) / 100 * s.drawFactor(siteLoadDeviation)
	for index := range s.Feeders {
		s.Feeders[index].isRedrawPending = true
		s.completeRedraw(&s.Feeders[index])
	}
}

func (s *Substation) drawFactor(deviation float64) float64 {
	return 1 + deviation*(2*s.random.Float64()-1)
}

func (s *Substation) completeRedraw(feeder *Feeder) {
	if !feeder.isRedrawPending || feeder.IsOpen || feeder.operationEnd != model.Never {
		return
	}
	load := float64(feeder.NominalKilowatts) * s.loadFactor * s.drawFactor(feederLoadDeviation)
	if drawFlag(s.random, s.parameters.ExportingPercent) {
		load *= exportRatio
	}
	if s.parameters.LightPriority != 0 && int(feeder.Priority) == s.parameters.LightPriority {
		load *= lightLoadRatio
	}
	s.setLoad(feeder, load)
	feeder.HasFailed, feeder.isRedrawPending = drawFlag(s.random, s.parameters.FailedPercent), false
}

func (s *Substation) setLoad(feeder *Feeder, kilowatts float64) {
	feeder.LoadKilowatts, feeder.MeteredKilowatts = int32(kilowatts), int32(kilowatts*s.drawFactor(meterDeviation))
}

// DriftLoad applies Parameters.DriftPercent to a feeder whose breaker is closed and at rest, and reports whether it has.
func (s *Substation) DriftLoad(feeder *Feeder) bool {
	if s.parameters.DriftPercent == 0 || feeder.IsOpen || feeder.operationEnd != model.Never {
		return false
	}
	s.setLoad(feeder, float64(feeder.LoadKilowatts)*s.drawFactor(s.parameters.DriftPercent/100))
	return true
}

// SetFaults replaces the faults of feeder. A trip opens its breaker at once, and ends any operation.
func (s *Substation) SetFaults(now time.Duration, feeder *Feeder, faults Faults) {
	if feeder.Faults = faults; faults.IsTripped {
		if feeder.operationEnd = model.Never; !feeder.IsOpen {
			feeder.IsOpen, feeder.IsOpenedByTrip, feeder.MovedAt = true, true, now
		}
	}
	s.startOperation(now, feeder)
}

// ExecuteCommand starts the operation that command needs, after any in progress.
// It ignores model.FeederCommandNone, and a point without a feeder.
func (s *Substation) ExecuteCommand(now time.Duration, point uint8, command model.FeederCommand) {
	for index := range s.Feeders {
		if feeder := &s.Feeders[index]; feeder.Point == point && command != model.FeederCommandNone {
			feeder.isOpenRequested = command == model.FeederCommandOpen && (feeder.IsOpen || !feeder.HasFailed)
			s.startOperation(now, feeder)
		}
	}
}

func (s *Substation) startOperation(now time.Duration, feeder *Feeder) {
	if feeder.operationEnd == model.Never && feeder.IsOpen != feeder.isOpenRequested && feeder.Faults == (Faults{}) {
		milliseconds := cmp.Or(s.parameters.BreakerMs, defaultBreakerMs) * (1 + 2*s.random.Float64()) / 3
		feeder.operationEnd = now + time.Duration(milliseconds*float64(time.Millisecond))
	}
}

// GetNextOperationEnd returns the time at which CompleteOperation is due, or model.Never.
func (s *Substation) GetNextOperationEnd() time.Duration {
	end := model.Never
	for index := range s.Feeders {
		end = min(end, s.Feeders[index].operationEnd)
	}
	return end
}

// CompleteOperation moves one breaker whose operation has ended by now, and returns its feeder, or else nil.
func (s *Substation) CompleteOperation(now time.Duration) *Feeder {
	for index := range s.Feeders {
		if feeder, end := &s.Feeders[index], s.Feeders[index].operationEnd; end <= now {
			feeder.IsOpen, feeder.operationEnd = !feeder.IsOpen, model.Never
			feeder.IsOpenedByTrip, feeder.MovedAt = false, end
			s.startOperation(end, feeder)
			s.completeRedraw(feeder)
			return feeder
		}
	}
	return nil
}
