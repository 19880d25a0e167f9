// Package equipment models what a controller's feeder commands act on: loads, breakers, their instruments
// and the gateway. The model is deterministic, and reads no clock.
package equipment

import (
	"cmp"
	"math/rand/v2"
	"slices"
	"time"

	"github.com/mistral-grid/gridpact/internal/protocol/model"
)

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
	// slowBreakerFactor scales the operations of Parameters.SlowPercent.
	slowBreakerFactor = 4
)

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
		substation.Feeders = append(substation.Feeders, parameters.drawFeeder(random, feeder))
	}
	substation.RedrawFeeders()
	return substation
}

// FindFeeder returns nil for a point without a feeder.
func (s *Substation) FindFeeder(point uint8) *Feeder {
	index := slices.IndexFunc(s.Feeders, func(feeder Feeder) bool { return feeder.Point == point })
	if index < 0 {
		return nil
	}
	return &s.Feeders[index]
}

// ReplaceFeeders wires the substation as rows describe it. A point that remains keeps its equipment.
// Any other gets a closed breaker.
func (s *Substation) ReplaceFeeders(rows model.FeederTable) {
	var feeders []Feeder
	for _, row := range rows {
		feeder := s.FindFeeder(row.Point)
		if feeder == nil {
			feeder = new(s.parameters.drawFeeder(s.random, row))
			feeder.isRedrawPending = true
			s.completeRedraw(feeder)
		}
		feeder.Feeder = row
		feeders = append(feeders, *feeder)
	}
	s.Feeders = feeders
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
	if !feeder.isRedrawPending || feeder.IsOpen || feeder.IsMoving() {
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

// DriftLoad applies Parameters.DriftPercent if the breaker of feeder is closed and at rest, and reports whether it has.
func (s *Substation) DriftLoad(feeder *Feeder) bool {
	if s.parameters.DriftPercent == 0 || feeder.IsOpen || feeder.IsMoving() {
		return false
	}
	s.setLoad(feeder, float64(feeder.LoadKilowatts)*s.drawFactor(s.parameters.DriftPercent/100))
	return true
}

// SetFaults replaces the faults of feeder. A trip opens its breaker at once, and ends any operation.
func (s *Substation) SetFaults(now time.Duration, feeder *Feeder, faults Faults) {
	if feeder.IsTripped && !faults.IsTripped && !feeder.IsOpenRequested {
		feeder.isCrewClosing = true
	}
	feeder.Faults = faults
	if faults.IsTripped {
		feeder.operationEnd = 0
		if !feeder.IsOpen {
			feeder.moveBreaker(now)
			feeder.IsOpenedByTrip = true
		}
	}
	s.startOperation(now, feeder)
}

// ExecuteCommand starts the operation that command needs, after any in progress.
// It ignores model.FeederCommandNone, and a point without a feeder.
func (s *Substation) ExecuteCommand(now time.Duration, point uint8, command model.FeederCommand) {
	feeder := s.FindFeeder(point)
	if feeder != nil && command != model.FeederCommandNone {
		feeder.IsOpenRequested = command == model.FeederCommandOpen && (feeder.IsOpen || !feeder.HasFailed)
		s.startOperation(now, feeder)
	}
}

// CloseLocally is a crew's closing of an open breaker. The next command to open that is executed reverts it.
func (s *Substation) CloseLocally(now time.Duration, feeder *Feeder) {
	if feeder.IsOpen {
		feeder.IsOpenRequested, feeder.isCrewClosing = false, true
		s.startOperation(now, feeder)
	}
}

func (s *Substation) startOperation(now time.Duration, feeder *Feeder) {
	if !feeder.IsMoving() && feeder.IsOpen != feeder.IsOpenRequested && feeder.Faults == (Faults{}) {
		feeder.operationEnd = now + max(time.Duration(float64(feeder.maxTravelTime)*(1+2*s.random.Float64())/3), 1)
	}
}

// GetNextOperationEnd returns the time at which CompleteOperation is due, or model.Never.
func (s *Substation) GetNextOperationEnd() time.Duration {
	end := model.Never
	for index := range s.Feeders {
		if s.Feeders[index].IsMoving() {
			end = min(end, s.Feeders[index].operationEnd)
		}
	}
	return end
}

// CompleteOperation moves one breaker whose operation has ended by now, and returns its feeder, or else nil.
func (s *Substation) CompleteOperation(now time.Duration) *Feeder {
	for index := range s.Feeders {
		feeder, end := &s.Feeders[index], s.Feeders[index].operationEnd
		if feeder.IsMoving() && end <= now {
			feeder.moveBreaker(end)
			s.startOperation(end, feeder)
			s.completeRedraw(feeder)
			return feeder
		}
	}
	return nil
}
