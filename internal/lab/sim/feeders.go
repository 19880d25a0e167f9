package sim

import (
	"slices"
	"time"

	"github.com/mistral-grid/gridpact/internal/lab/equipment"
	"github.com/mistral-grid/gridpact/internal/lab/history"
	"github.com/mistral-grid/gridpact/internal/lab/scenario"
	"github.com/mistral-grid/gridpact/internal/protocol/model"
)

// substation connects a site's equipment and its crew to the controller.
type substation struct {
	*equipment.Substation
	// readingsDueAt is the time of the next cyclic readings. It is 0 while the process lacks a change.
	readingsDueAt time.Duration
	// inhibitFaults holds the active faults with scenario.ActionInhibit.
	inhibitFaults []*scenario.Fault
	// inhibits is what the controller has accepted and stored.
	inhibits model.FeederInhibits
}

func (s *substation) isInhibited(point uint8) bool {
	return s.inhibits.IsSiteInhibited || slices.Contains(s.inhibits.Points, point)
}

// publishFeeder records a change of the equipment, and reports it to the controller.
func (s *shard) publishFeeder(host *controller, feeder *equipment.Feeder) {
	s.addRecord(history.Record{Kind: history.KindFeederState, Controller: host.id, Feeder: history.Feeder{
		Point: feeder.Point, IsOpen: feeder.IsOpen, IsInhibited: host.substation.isInhibited(feeder.Point),
		IsMetered: feeder.IsMetered, Kilowatts: feeder.LoadKilowatts, MeteredKilowatts: feeder.MeteredKilowatts,
	}})
	s.sendReading(host, feeder)
}

func (s *shard) publishAllFeeders(host *controller) {
	for index := range host.substation.Feeders {
		s.publishFeeder(host, &host.substation.Feeders[index])
	}
}

// sendReading schedules a retry if the process does not answer, or if its configuration lacks the feeder.
func (s *shard) sendReading(host *controller, feeder *equipment.Feeder) {
	if !host.canAnswer() ||
		host.process.engine.RecordFeederReading(host.clock.getInstant(s.now), feeder.Point, feeder.GetReading()) != nil {
		host.substation.readingsDueAt = 0
	}
}

// updateSubstation does the periodic work of the equipment and the crew, while the process answers.
func (s *shard) updateSubstation(host *controller) {
	site := &host.substation
	if len(site.Feeders) == 0 || !host.canAnswer() {
		return
	}
	if s.now >= site.readingsDueAt {
		site.readingsDueAt = s.now + equipment.ReadingInterval
		for index := range site.Feeders {
			s.sendReading(host, &site.Feeders[index])
		}
	}
	s.updateInhibits(host)
}

// updateInhibits gives the controller the inhibits of the active faults.
// The crew closes a breaker only under an inhibit, and changes no inhibit until that operation has ended.
func (s *shard) updateInhibits(host *controller) {
	site, requested := &host.substation, model.FeederInhibits{}
	for _, fault := range site.inhibitFaults {
		if fault.Point == nil {
			requested.IsSiteInhibited = true
		} else {
			requested.Points = append(requested.Points, uint8(*fault.Point))
		}
		for _, feeder := range site.Feeders {
			if fault.ClosesBreakers && feeder.IsOpen && (fault.Point == nil || *fault.Point == int(feeder.Point)) {
				s.operateBreaker(host, feeder.Point, model.FeederCommandClose)
			}
		}
	}
	hasInhibits := site.inhibits.IsSiteInhibited || len(site.inhibits.Points) > 0
	if hasInhibits && site.GetNextOperationEnd() != model.Never {
		return
	}
	if requested.IsSiteInhibited != site.inhibits.IsSiteInhibited || !slices.Equal(requested.Points, site.inhibits.Points) {
		site.inhibits = requested
		s.publishAllFeeders(host)
		host.process.engine.SetFeederInhibits(host.clock.getInstant(s.now), requested, &s.output)
		s.applyOutput(host)
	}
}

// notifySubstation takes every engine event.
func (s *shard) notifySubstation(host *controller, published *model.Event) {
	switch {
	case published.Kind == model.EventFeederCommand:
		s.operateBreaker(host, published.Feeder.Point, published.Feeder.Command)
	case published.Kind == model.EventApplied && len(host.substation.Feeders) > 0:
		isInEvent := published.Decision.OutputKilowatts > 0
		if host.process.isInEvent && !isInEvent {
			s.queue.push(event{at: s.now, kind: eventRedraw, controller: host.id})
		}
		host.process.isInEvent = isInEvent
	}
}

func (s *shard) operateBreaker(host *controller, point uint8, command model.FeederCommand) {
	previousEnd := host.substation.GetNextOperationEnd()
	host.substation.ExecuteCommand(s.now, point, command)
	s.scheduleOperationEnd(host, previousEnd)
}

func (s *shard) scheduleOperationEnd(host *controller, previousEnd time.Duration) {
	if end := host.substation.GetNextOperationEnd(); end != previousEnd && end != model.Never {
		s.queue.push(event{at: end, kind: eventOperationEnd, controller: host.id})
	}
}

func (s *shard) completeOperations(host *controller) {
	site, previousEnd := &host.substation, host.substation.GetNextOperationEnd()
	for feeder := site.CompleteOperation(s.now); feeder != nil; feeder = site.CompleteOperation(s.now) {
		s.publishFeeder(host, feeder)
	}
	s.scheduleOperationEnd(host, previousEnd)
}
