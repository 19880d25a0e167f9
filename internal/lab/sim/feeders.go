package sim

import (
	"encoding/json"
	"slices"
	"time"

	"github.com/mistral-grid/gridpact/internal/lab/equipment"
	"github.com/mistral-grid/gridpact/internal/lab/history"
	"github.com/mistral-grid/gridpact/internal/lab/scenario"
	"github.com/mistral-grid/gridpact/internal/protocol/model"
	"github.com/mistral-grid/gridpact/internal/protocol/stage/feeders"
)

// substation connects a site's equipment, its gateway and its crew to the controller.
type substation struct {
	*equipment.Substation
	// readingsDueAt is the time of the next cyclic readings. It is 0 while the process lacks a change.
	readingsDueAt time.Duration
	// faults holds the active faults whose action requires feeders.
	faults []*scenario.Fault
	// hasUnreadCommands is set from a command to a silent gateway until the next poll.
	isGatewaySilent, hasUnreadCommands bool
	operator                           inhibitOperator
	// diskLossAt is the last start of a process that can lack what the site had stored about its feeders, or 0.
	diskLossAt time.Duration
}

// listFaults returns the active faults with action that cover point.
func (s *substation) listFaults(action scenario.Action, point uint8) []*scenario.Fault {
	return slices.DeleteFunc(slices.Clone(s.faults), func(fault *scenario.Fault) bool {
		return fault.Action != action || fault.Point != nil && *fault.Point != int(point)
	})
}

// connectSubstation directly follows the creation of an engine, as in the node.
func (s *shard) connectSubstation(host *controller) {
	if len(s.cluster.Policy.Feeders) == 0 {
		return
	}
	site, running := &host.substation, host.process
	if site.readingsDueAt = 0; host.disk.startFault != 0 || host.disk.hadBitFlips || host.disk.mayLackOpenFeeders {
		site.diskLossAt, host.disk.mayLackOpenFeeders = s.now, false
	}
	running.commands = map[uint8]model.FeederCommand{}
	running.engine.TrackFeederCommandReads()
	var copies feeders.StoredCopies
	if encoded, err := running.writer.store.LoadWitnessCopies(); err == nil && json.Unmarshal(encoded, &copies) == nil {
		running.engine.RestoreWitnessCopies(copies)
	}
	s.loadInhibits(host)
}

// saveWitnessCopies ignores errors, as the node does.
func (s *shard) saveWitnessCopies(host *controller) {
	if s.output.HasNewWitnessCopies {
		encoded, _ := json.Marshal(host.process.engine.GetWitnessCopies())
		_ = host.process.writer.store.SaveWitnessCopies(encoded)
	}
}

// applyEquipmentFaults follows a change of substation.faults.
func (s *shard) applyEquipmentFaults(host *controller) {
	site := &host.substation
	previousEnd, wasSilent := site.GetNextOperationEnd(), site.isGatewaySilent
	site.isGatewaySilent = len(site.listFaults(scenario.ActionSilentGateway, 0)) > 0
	for index := range site.Feeders {
		feeder := &site.Feeders[index]
		faults := equipment.Faults{
			IsTripped: len(site.listFaults(scenario.ActionTrip, feeder.Point)) > 0,
			IsStuck:   len(site.listFaults(scenario.ActionStuckBreaker, feeder.Point)) > 0,
		}
		if faults != feeder.Faults || site.isGatewaySilent != wasSilent {
			site.SetFaults(s.now, feeder, faults)
			s.publishFeeder(host, feeder)
		}
	}
	s.scheduleOperationEnd(host, previousEnd)
}

// recordFeeder adds the state of the equipment to the history.
func (s *shard) recordFeeder(host *controller, feeder *equipment.Feeder) {
	record := history.Record{Kind: history.KindFeederState, Controller: host.id, Feeder: history.Feeder{
		Point: feeder.Point, IsOpen: feeder.IsOpen, IsInhibited: host.substation.operator.isInhibited(feeder.Point),
		IsMetered: feeder.IsMetered, Kilowatts: feeder.LoadKilowatts, MeteredKilowatts: feeder.MeteredKilowatts,
	}}
	if host.substation.isGatewaySilent || host.substation.operator.isRepairDue {
		record.Until = model.Never
	}
	s.addRecord(record)
}

// publishFeeder records a change of the equipment, and reports it to the controller.
func (s *shard) publishFeeder(host *controller, feeder *equipment.Feeder) {
	s.recordFeeder(host, feeder)
	s.sendReading(host, feeder)
}

func (s *shard) publishAllFeeders(host *controller) {
	for index := range host.substation.Feeders {
		s.publishFeeder(host, &host.substation.Feeders[index])
	}
}

// sendReading schedules a retry if the gateway is silent, the process does not answer, or its configuration lacks the feeder.
func (s *shard) sendReading(host *controller, feeder *equipment.Feeder) {
	if host.substation.isGatewaySilent || !host.canAnswer() ||
		host.process.engine.RecordFeederReading(host.clock.getInstant(s.now), feeder.Point, feeder.GetReading()) != nil {
		host.substation.readingsDueAt = 0
	}
}

// updateSubstation does the periodic work of the equipment and the crew, while the process answers.
func (s *shard) updateSubstation(host *controller) {
	site := &host.substation
	if len(s.cluster.Policy.Feeders) == 0 || !host.canAnswer() {
		return
	}
	if !site.isGatewaySilent {
		s.pollGateway(host)
	}
	s.updateInhibits(host)
}

// pollGateway sends the cyclic readings if they are due, and reads all commands.
func (s *shard) pollGateway(host *controller) {
	site := &host.substation
	isReadingDue := s.now >= site.readingsDueAt
	if isReadingDue {
		site.readingsDueAt = s.now + equipment.ReadingInterval
	}
	for index := range site.Feeders {
		feeder := &site.Feeders[index]
		if isReadingDue {
			if site.DriftLoad(feeder) {
				s.recordFeeder(host, feeder)
			}
			s.sendReading(host, feeder)
		}
		if command := s.readCommand(host, feeder.Point); site.hasUnreadCommands {
			s.operateBreaker(host, feeder.Point, command)
		}
	}
	site.hasUnreadCommands = false
}

// readCommand tells the engine of the read, as the node's interfaces do.
func (s *shard) readCommand(host *controller, point uint8) model.FeederCommand {
	command := host.process.commands[point]
	host.process.engine.RecordFeederCommandReads(host.clock.getInstant(s.now), []model.FeederCommandRead{{Point: point, Command: command}})
	return command
}

// notifySubstation takes every engine event.
func (s *shard) notifySubstation(host *controller, published *model.Event) {
	switch {
	case published.Kind == model.EventFeederCommand:
		point := published.Feeder.Point
		if host.process.commands[point] = published.Feeder.Command; host.substation.isGatewaySilent {
			host.substation.hasUnreadCommands = true
		} else {
			s.operateBreaker(host, point, s.readCommand(host, point))
		}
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
