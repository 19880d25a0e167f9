package feederaudit

import (
	"strings"
	"testing"
	"time"

	"github.com/mistral-grid/gridpact/internal/protocol/model"
)

const feederKilowatts = 10_000

// fixture has one feeder at each of six sites. The first four have priority 1, and the others priority 2.
type fixture struct {
	Sample
	auditor Auditor
	// problem is the first one.
	problem string
	// shedErrorKilowatts is added to the true totals.
	shedErrorKilowatts int64
}

// newFixture returns a fleet that has shed the first two feeders for an output of 20 MW.
func newFixture() *fixture {
	f := &fixture{Sample: Sample{At: time.Hour, Policy: &model.Policy{}, HasOutput: true}}
	for id := range model.NodeID(6) {
		feeder := Feeder{Command: model.FeederCommandClose}
		feeder.Feeder.Feeder = model.Feeder{Site: id, Priority: 1 + uint8(id/4), NominalKilowatts: feederKilowatts}
		feeder.IsMetered, feeder.LoadKilowatts = true, feederKilowatts
		f.Sites, f.Feeders = append(f.Sites, Site{IsRunning: true, IsPresent: true}), append(f.Feeders, feeder)
	}
	f.runFor(5 * time.Second)
	f.OutputKilowatts = 2 * feederKilowatts
	f.commandBreakers(model.FeederCommandOpen, 0, 1)
	f.runFor(5 * time.Second)
	return f
}

func (f *fixture) commandBreakers(command model.FeederCommand, indexes ...int) {
	for _, index := range indexes {
		f.Feeders[index].Command = command
		f.moveBreaker(index, command == model.FeederCommandOpen)
	}
}

func (f *fixture) moveBreaker(index int, isOpen bool) {
	f.Feeders[index].IsOpen, f.Feeders[index].MovedAt = isOpen, f.At
}

func (f *fixture) runFor(duration time.Duration) {
	for end := f.At + duration; f.At < end; f.At += model.SlotDuration {
		f.Totals.Slot, f.Totals.ShedKilowatts, f.Totals.LoadPercent = model.GetSlot(f.At), f.shedErrorKilowatts, 100
		for _, feeder := range f.Feeders {
			if feeder.IsOpen && !feeder.IsOpenedByTrip {
				f.Totals.ShedKilowatts += int64(feeder.LoadKilowatts)
			}
		}
		if problem := f.auditor.CheckSample(&f.Sample); f.problem == "" {
			f.problem = problem
		}
	}
}

// closeLocally lets a crew close the first breaker, which the totals go on counting.
func (f *fixture) closeLocally() {
	f.Feeders[0].IsInhibited, f.Feeders[0].Command, f.shedErrorKilowatts = true, model.FeederCommandNone, feederKilowatts
	f.moveBreaker(0, false)
}

func TestAuditorComparesWithTheEquipment(t *testing.T) {
	const open, closed = model.FeederCommandOpen, model.FeederCommandClose
	for name, test := range map[string]struct {
		alter   func(*fixture)
		problem string
	}{
		"correct":          {func(*fixture) {}, ""},
		"overstated total": {func(f *fixture) { f.shedErrorKilowatts = 1000 }, "21000 kW as shed, but at most"},
		"hidden load":      {func(f *fixture) { f.shedErrorKilowatts = -1000 }, "19000 kW as shed, pending or stranded"},
		"stranded load":    {func(f *fixture) { f.shedErrorKilowatts, f.Totals.StrandedKilowatts = -1000, 1000 }, ""},
		"hidden load of an absent site": {func(f *fixture) {
			f.Sites[0].IsPresent, f.shedErrorKilowatts = false, -feederKilowatts
		}, "10000 kW as shed, pending or stranded"},
		"unknown site": {func(f *fixture) {
			f.Sites[0].IsPresent, f.shedErrorKilowatts, f.Totals.UnknownSiteCount = false, -feederKilowatts, 1
		}, ""},
		"hidden load beside an unknown site": {func(f *fixture) {
			f.Sites[0].IsPresent, f.shedErrorKilowatts, f.Totals.UnknownSiteCount = false, -feederKilowatts-1000, 1
		}, "9000 kW as shed, pending or stranded"},
		"hidden load after the loss of a disk": {func(f *fixture) {
			f.Sites[0].DiskLossAt, f.shedErrorKilowatts = f.At, -feederKilowatts
		}, "10000 kW as shed, pending or stranded"},
		"local closing that still counts":   {(*fixture).closeLocally, "20000 kW as shed, but at most"},
		"local closing at a silent gateway": {func(f *fixture) { f.Sites[0].IsGatewaySilent = true; f.closeLocally() }, ""},
		"commanded closing at an absent site": {func(f *fixture) {
			f.Sites[0].IsPresent, f.shedErrorKilowatts = false, feederKilowatts
			f.commandBreakers(closed, 0)
		}, "20000 kW as shed, but at most"},
		"trip that counts as shed": {func(f *fixture) {
			f.Feeders[2].IsOpenedByTrip, f.shedErrorKilowatts = true, feederKilowatts
			f.moveBreaker(2, true)
		}, "30000 kW as shed, but at most"},
		"shortfall": {func(f *fixture) { f.OutputKilowatts = 21_000 }, "off for an output of 21000 kW, and no breaker has been told to open"},
		"shortfall without a spare feeder": {func(f *fixture) {
			f.OutputKilowatts = 100_000
			f.commandBreakers(open, 2, 3, 4, 5)
		}, ""},
		"surplus":               {func(f *fixture) { f.commandBreakers(open, 2, 3) }, "held off for an output of 20000 kW"},
		"surplus of one feeder": {func(f *fixture) { f.commandBreakers(open, 2) }, ""},
		"surplus under a restoration policy": {func(f *fixture) {
			f.Policy = &model.Policy{RestoresOnlyOnRelease: true}
			f.commandBreakers(open, 2, 3)
		}, ""},
		"open after the event": {func(f *fixture) { f.OutputKilowatts = 0 }, "held off for an output of 0 kW"},
		"priority": {func(f *fixture) {
			f.commandBreakers(closed, 1)
			f.commandBreakers(open, 4)
		}, "priority 2 has been open"},
		"priority beside inhibits": {func(f *fixture) {
			f.Feeders[2].IsInhibited, f.Feeders[3].IsInhibited, f.OutputKilowatts = true, true, 3*feederKilowatts
			f.commandBreakers(open, 4)
		}, ""},
		"stalled rotation": {func(f *fixture) { f.Policy = &model.Policy{RotationPeriod: 10 * time.Second} }, "the rotation has moved no breaker"},
		"rotation": {func(f *fixture) {
			f.Policy = &model.Policy{RotationPeriod: 16 * time.Second}
			for step := range 20 {
				f.commandBreakers(open, (step+2)%4)
				f.commandBreakers(closed, step%4)
				f.runFor(8 * time.Second)
			}
		}, ""},
		"hunting": {func(f *fixture) {
			for range 3 {
				f.commandBreakers(open, 2)
				f.runFor(5 * time.Second)
				f.commandBreakers(closed, 2)
				f.runFor(5 * time.Second)
			}
		}, "told to open 3 times"},
	} {
		t.Run(name, func(t *testing.T) {
			f := newFixture()
			test.alter(f)
			if f.runFor(45 * time.Second); !strings.Contains(f.problem, test.problem) || (f.problem == "") != (test.problem == "") {
				t.Errorf("problem=%q, expected %q", f.problem, test.problem)
			}
		})
	}
}
