package sim

import (
	"slices"
	"time"

	"github.com/mistral-grid/gridpact/internal/lab/equipment"
	"github.com/mistral-grid/gridpact/internal/lab/feederaudit"
	"github.com/mistral-grid/gridpact/internal/lab/history"
	"github.com/mistral-grid/gridpact/internal/lab/linkmodel"
	"github.com/mistral-grid/gridpact/internal/lab/scenario"
	"github.com/mistral-grid/gridpact/internal/protocol/model"
)

// substation connects a site's equipment, its gateway and its crew to the controller.
type substation struct {
	*equipment.Gateway
	// wakeAt is the time of the earliest queued eventGateway that is still valid.
	wakeAt time.Duration
	// faults holds the active faults whose action requires feeders.
	faults   []*scenario.Fault
	inhibits siteInhibits
	// startedAt is the start of the last process. diskLossAt is that of
	// the last one that can lack what the site had stored about its feeders, or 0.
	startedAt, diskLossAt time.Duration
	isDiskLossHidden      bool
	// releaseSlot is the newest slot that the controller has decided with an output of 0.
	releaseSlot model.Slot
	// appliedSlots holds what the controller has applied since the last audit, and appliedCluster was in force at the
	// last of them.
	appliedSlots   []feederaudit.AppliedSlot
	appliedCluster *model.Cluster
}

// listFaults returns the active faults with action that cover point.
func (s *substation) listFaults(action scenario.Action, point uint8) []*scenario.Fault {
	return slices.DeleteFunc(slices.Clone(s.faults), func(fault *scenario.Fault) bool {
		return fault.Action != action || !fault.CoversPoint(point)
	})
}

func (s *substation) hasOutage() bool { return s.Outage != equipment.Outage{} }

// gatewayPort is the equipment.Controller of a host. It calls the engine as the node's interfaces do.
type gatewayPort struct{ host *controller }

func (p gatewayPort) CanAnswer() bool { return p.host.canAnswer() }

func (p gatewayPort) getInstant() model.Instant { return p.host.clock.getInstant(p.host.shard.now) }

func (p gatewayPort) ReadCommand(point uint8, isAcknowledged bool) model.FeederCommand {
	running := p.host.process
	read := model.FeederCommandRead{Point: point, Command: running.commands[point], IsUnacknowledged: !isAcknowledged}
	if isAcknowledged || read.Command == model.FeederCommandOpen {
		running.engine.RecordFeederCommandReads(p.getInstant(), []model.FeederCommandRead{read})
	}
	return read.Command
}

func (p gatewayPort) WriteReading(point uint8, reading model.FeederReading) bool {
	return p.host.process.engine.RecordFeederReading(p.getInstant(), point, reading) == nil
}

func (p gatewayPort) RecordFeeder(feeder *equipment.Feeder) {
	p.host.shard.recordFeeder(p.host, feeder)
}

func (s *shard) addSubstation(host *controller) {
	gateway := equipment.NewGateway(s.scenario.NewSubstation(s.cluster.Policy.Feeders, host.id), gatewayPort{host})
	host.substation = substation{Gateway: gateway, wakeAt: model.Never}
	s.publishAllFeeders(host)
}

// connectSubstation directly follows the creation of an engine, as in the node.
func (s *shard) connectSubstation(host *controller, disk model.DiskState) {
	if len(s.cluster.Policy.Feeders) == 0 {
		return
	}
	site, running := &host.substation, host.process
	site.HandleControllerStart()
	site.startedAt, site.inhibits.reported = s.now, model.FeederInhibits{Knowledge: model.InhibitsUnread}
	if host.disk.startFault != 0 || host.disk.hadBitFlips || host.disk.mayLackOpenFeeders {
		site.diskLossAt, host.disk.mayLackOpenFeeders = s.now, false
		site.isDiskLossHidden = disk == model.DiskUnconfirmed || disk == model.DiskUnused
	}
	running.commands, running.commandTimes = map[uint8]model.FeederCommand{}, map[uint8]time.Duration{}
	running.engine.TrackFeederCommandReads()
}

// applyEquipmentFaults follows a change of substation.faults.
func (s *shard) applyEquipmentFaults(host *controller) {
	site := &host.substation
	var outage equipment.Outage
	for _, fault := range site.listFaults(scenario.ActionSilentGateway, 0) {
		outage.LosesCommands = outage.LosesCommands || fault.Direction != linkmodel.DirectionOut
		outage.LosesReports = outage.LosesReports || fault.Direction != linkmodel.DirectionIn
	}
	hasOutageChanged := outage != site.Outage
	site.SetOutage(outage)
	for index := range site.Feeders {
		feeder := &site.Feeders[index]
		faults := equipment.Faults{
			IsTripped: len(site.listFaults(scenario.ActionTrip, feeder.Point)) > 0,
			IsStuck:   len(site.listFaults(scenario.ActionStuckBreaker, feeder.Point)) > 0,
		}
		if faults != feeder.Faults || hasOutageChanged {
			site.SetFaults(s.now, feeder, faults)
			s.recordFeeder(host, feeder)
		}
	}
	s.scheduleGatewayWake(host)
}

func (s *shard) closeLocally(host *controller, fault *scenario.Fault) {
	site := &host.substation
	for index := range site.Feeders {
		if fault.CoversPoint(site.Feeders[index].Point) {
			site.CloseLocally(s.now, &site.Feeders[index])
		}
	}
	s.scheduleGatewayWake(host)
}

// rewireSubstation gives the site its rows of table. The crew closes each breaker that it takes out.
func (s *shard) rewireSubstation(host *controller, table model.FeederTable) {
	site, previous := &host.substation, host.substation.Feeders
	start, end := table.FindSite(host.id)
	site.ReplaceFeeders(table[start:end])
	for _, feeder := range previous {
		if site.FindFeeder(feeder.Point) == nil {
			feeder.IsOpen = false
			s.recordFeeder(host, &feeder)
		}
	}
	s.applyEquipmentFaults(host)
	s.publishAllFeeders(host)
}

// recordFeeder adds the state of the equipment to the history. Its Until
// is model.Never while the history does not determine what the controller knows of that.
func (s *shard) recordFeeder(host *controller, feeder *equipment.Feeder) {
	site := &host.substation
	record := history.Record{Kind: history.KindFeederState, Controller: host.id, Feeder: history.Feeder{
		Point:            feeder.Point,
		IsOpen:           feeder.IsDisconnected(),
		IsInhibited:      slices.Contains(site.inhibits.inForce, feeder.Point),
		IsMetered:        feeder.IsMetered,
		Kilowatts:        feeder.LoadKilowatts,
		MeteredKilowatts: feeder.MeteredKilowatts,
	}}
	if !s.hasExactEquipment || site.hasOutage() || site.inhibits.isUncertain {
		record.Until = model.Never
	}
	s.addRecord(record)
}

// publishAllFeeders records the equipment, and lets the gateway report its changes.
func (s *shard) publishAllFeeders(host *controller) {
	for index := range host.substation.Feeders {
		s.recordFeeder(host, &host.substation.Feeders[index])
	}
	s.scheduleGatewayWake(host)
}

// updateSubstation does the periodic work of the equipment, while the process answers.
func (s *shard) updateSubstation(host *controller) {
	if len(s.cluster.Policy.Feeders) > 0 && host.canAnswer() {
		host.substation.Update(s.now)
		s.scheduleGatewayWake(host)
	}
}

// notifySubstation takes every engine event.
func (s *shard) notifySubstation(host *controller, published *model.Event) {
	running := host.process
	switch {
	case published.Kind == model.EventFeederCommand:
		point := published.Feeder.Point
		running.commands[point], running.commandTimes[point] = published.Feeder.Command, s.now
		host.substation.HandleCommand(s.now, point)
		s.scheduleGatewayWake(host)
	case published.Kind == model.EventDecided && published.Decision.HasOutput && published.Decision.OutputKilowatts == 0:
		host.substation.releaseSlot = max(host.substation.releaseSlot, published.Slot)
	case published.Kind == model.EventApplied && len(s.cluster.Policy.Feeders) > 0:
		output := int64(published.Decision.OutputKilowatts)
		host.substation.appliedCluster = &running.engine.GetConfiguration().Cluster
		host.substation.appliedSlots = append(host.substation.appliedSlots,
			feederaudit.AppliedSlot{Slot: published.Slot, OutputKilowatts: output, Window: published.Window})
		if running.isInEvent && output == 0 && len(host.substation.Feeders) > 0 {
			s.queue.push(event{at: s.now, kind: eventRedraw, controller: host.id})
		}
		running.isInEvent = output > 0
	}
}

func (s *shard) scheduleGatewayWake(host *controller) {
	wakeAt := host.substation.GetNextWake(s.now)
	if wakeAt < host.substation.wakeAt {
		host.substation.wakeAt = wakeAt
		s.queue.push(event{at: wakeAt, kind: eventGateway, controller: host.id})
	}
}

func (s *shard) handleGatewayWake(host *controller) {
	if host.substation.wakeAt <= s.now {
		host.substation.wakeAt = model.Never
		host.substation.Update(s.now)
		s.scheduleGatewayWake(host)
	}
}
