package sim

import (
	"errors"
	"time"

	"github.com/mistral-grid/gridpact/internal/lab/history"
	"github.com/mistral-grid/gridpact/internal/lab/linkmodel"
	"github.com/mistral-grid/gridpact/internal/lab/scenario"
	"github.com/mistral-grid/gridpact/internal/protocol"
	"github.com/mistral-grid/gridpact/internal/protocol/model"
	"github.com/mistral-grid/gridpact/internal/protocol/network/overlay"
	"github.com/mistral-grid/gridpact/internal/storage"
	"github.com/mistral-grid/gridpact/internal/storage/memfs"
)

// maxWakesPerInstant detects an engine whose timer never advances.
const maxWakesPerInstant = 1000

const restartDelay = time.Second

// controller is one host: all that outlives a process.
type controller struct {
	shard *shard
	// process is nil while the controller is dead.
	process       *process
	clock         clock
	link          *linkmodel.AccessLink
	traffic       history.Traffic
	trafficSlot   model.Slot
	authenticator checksumAuthenticator
	disk          disk
	maintenance   maintenance
	substation    substation
	groups        groupLog
	// processor is nil if CPU time is free. isRunnable is true while the controller is in its run queue.
	processor  *processor
	isRunnable bool
	cpuFactor  float64
	// isStartPending is true while a queued eventLaunch is to start the process.
	isStartPending bool
	id             model.NodeID
}

// process is one run of a controller, from a start to a kill.
type process struct {
	engine    *protocol.Engine
	startedAt time.Duration
	// wakeAt is the true time of the earliest queued eventWake that is still valid.
	wakeAt time.Duration
	// repeatedWakeCount counts the timer calls in a row that left the timer due.
	repeatedWakeCount int
	// scheduledAt is the end of the last scheduling delay.
	scheduledAt   time.Duration
	stall         plannedStall
	exitTime      *time.Duration
	isPaused      bool
	socketQueue   []packet
	writer        diskWriter
	impliedStatus impliedStatus
	standing      [len(clientSources)]standingProposal
	awaitedWrites []awaitedWrite
	operators     operatorClients
	// cachedKeys identifies the items that the engine would hold if it did not share its topology.
	cachedKeys [overlay.ItemKindCount][]uint64
	// tasks holds the engine's unfinished tasks, of which the first runs.
	tasks []runningTask
	// replacementRequest is the last Effects.Replacement, until the next slot submits it.
	replacementRequest *model.ReplacementRequest
	// shutdown is nil before SIGTERM.
	shutdown *shutdown
	// isInEvent is set while a site with feeders has applied an output above 0.
	isInEvent bool
	// commands holds the command for each feeder that has had one, by point, and commandTimes its start.
	commands     map[uint8]model.FeederCommand
	commandTimes map[uint8]time.Duration
}

// addController creates a host, whose process starts within the first slot unless a change adds it.
func (s *shard) addController(id model.NodeID) {
	offsetRange := scenario.ConvertMilliseconds(s.scenario.Simulator.ClockOffsetMs)
	s.controllers[id] = controller{
		id: id, shard: s,
		clock: newClock(s.now, s.drawDuration(time.Hour), s.drawDuration(offsetRange)-offsetRange/2),
		link:  linkmodel.NewAccessLink(id, s.profiles, s.random.Uint64()),
		disk:  disk{diskImage: diskImage{files: memfs.New()}, hasToken: s.topology.IsAcceptor(id)},
	}
	s.assignProcessor(&s.controllers[id])
	s.controllers[id].link.Zones = s.trunks.zones
	s.addSubstation(&s.controllers[id])
	if s.cluster.IsMember(id) {
		s.scheduleLaunch(&s.controllers[id])
	}
	s.queue.push(event{at: s.now + tickOffset, kind: eventTick, controller: id})
}

func (s *shard) scheduleLaunch(host *controller) {
	host.isStartPending = host.process == nil
	s.queue.push(event{at: s.now + s.drawDuration(model.SlotDuration), kind: eventLaunch, controller: host.id})
}

func (s *shard) handleTick(host *controller) {
	s.queue.push(event{at: s.now + model.SlotDuration, kind: eventTick, controller: host.id})
	if host.process == nil {
		return
	}
	s.advanceTraffic(host)
	if host.process.isPaused {
		return
	}
	s.syncHistory(host)
	s.applyOutput(host)
	s.updateMaintenance(host)
	s.updateSubstation(host)
}

// startProcess retries, as a service manager does, while a disk fault prevents the start.
func (s *shard) startProcess(host *controller) {
	config := protocol.Config{ID: host.id, Topology: s.getFileTopology(host.id), Authenticator: &host.authenticator, Seed: s.random.Uint64(), IsInMaintenance: host.maintenance.isOn}
	if config.Topology == s.topology {
		config.SharedFile = s.sharedFile
	}
	writer, err := s.openStore(host, &config)
	if host.isStartPending = err != nil; host.isStartPending {
		if errors.Is(err, storage.ErrUnknownOwner) && host.disk.hadBitFlips {
			// Bit flips destroyed the identity. The operator follows the error message and supplies an empty disk.
			host.disk.replaceFiles(scenario.DiskEmpty)
		} else if !host.disk.isFull && !host.disk.isSyncFailing {
			s.failRun("controller=%d cannot start: %v", host.id, err)
		}
		s.queue.push(event{at: s.now + restartDelay, kind: eventLaunch, controller: host.id})
		return
	}
	host.trafficSlot = host.clock.getLinkSlot(s.now)
	s.addRecord(history.Record{Kind: history.KindStarted, Controller: host.id, Fault: host.disk.startFault})
	engine := protocol.NewEngine(config, host.clock.getInstant(s.now))
	host.process = &process{engine: engine, startedAt: s.now, wakeAt: model.Never, exitTime: new(model.Never), writer: writer}
	s.connectSubstation(host, config.Disk)
	host.disk.startFault = 0
	s.auditGroupStart(host, config.LastOutput)
	s.auditStart(host, config.LastOutput)
}

func (s *shard) killProcess(host *controller, action scenario.Action) {
	killed := host.process
	if host.isStartPending = false; killed == nil {
		return
	}
	if killed.shutdown != nil {
		s.recordAbsence(host, false)
	}
	for index := range killed.socketQueue {
		s.tracePacket(&killed.socketQueue[index], FateReceiverDead)
	}
	s.advanceTraffic(host)
	s.recordTraffic(host)
	s.crashDisk(host, action)
	host.link.ClearEgress()
	*killed.exitTime = s.now
	host.process = nil
}

// resumeProcess hands the engine its queued datagrams before its timer.
func (s *shard) resumeProcess(host *controller) {
	resumed := host.process
	resumed.isPaused = false
	for len(resumed.socketQueue) > 0 && host.process == resumed {
		queued := resumed.socketQueue[0]
		resumed.socketQueue = resumed.socketQueue[1:]
		s.deliverPacket(host, &queued)
	}
	s.finishSync(host)
	s.submitQueuedCommands(host)
	s.continueTasks(host)
	s.scheduleWake(host)
}

// applyOutput performs the effects of the engine call that has just returned. It can kill the process.
func (s *shard) applyOutput(host *controller) {
	output, running := &s.output, host.process
	s.queueFileWrites(host)
	if host.processor != nil {
		s.chargeEffects(host)
	}
	s.queueTasks(host)
	s.writeRecords(host)
	for index := range output.Events {
		s.publishEvent(host, &output.Events[index])
	}
	if output.SyncSequence != 0 {
		s.auditVotes(host, output.Votes)
		s.requestSync(host)
	}
	if output.Replacement != nil {
		running.replacementRequest = output.Replacement
	}
	if output.ConfigurationSequence != 0 {
		s.queueConfigurations(host)
	}
	if len(output.Turns) == 0 || !s.applyChains(host) {
		s.sendDatagrams(host, output.Datagrams, running.exitTime)
	}
	output.Reset()
	if host.process != nil {
		s.replyToWrites(host)
		s.reportDiskFailure(host)
	}
	s.continueTasks(host)
	s.scheduleWake(host)
}

func (s *shard) publishEvent(host *controller, published *model.Event) {
	host.process.impliedStatus.addEvent(published)
	s.traceEvent(host, published)
	s.replyToOperator(host, published)
	s.notifySubstation(host, published)
	s.logGroupEvent(host, published)
	now := model.Instant{Wall: s.now, Monotonic: host.clock.getInstant(s.now).Monotonic}
	if record, isRecorded := history.ConvertEvent(host.id, published, now); isRecorded {
		if host.clock.drift != 0 && published.Until != 0 {
			record.Until = host.clock.getTrueTime(published.Until)
		}
		s.records = append(s.records, record)
	}
}

// scheduleWake queues an event only if the timer moved earlier. If it moved
// later, the queued event finds that out, which halves the queue operations.
func (s *shard) scheduleWake(host *controller) {
	running := host.process
	if running == nil || running.isPaused || host.isRunnable {
		return
	}
	if at := max(s.now, host.clock.getTrueTime(running.engine.GetNextWake())); at < running.wakeAt {
		running.wakeAt = at
		s.queue.push(event{at: at, kind: eventWake, controller: host.id})
	}
}

func (s *shard) handleWake(host *controller) {
	running := host.process
	if running == nil || running.wakeAt != s.now {
		return
	}
	running.wakeAt = model.Never
	now := host.clock.getInstant(s.now)
	if running.isPaused || running.engine.GetNextWake() > now.Monotonic {
		s.scheduleWake(host)
	} else if host.processor != nil {
		s.markRunnable(host)
	} else {
		s.runTimer(host)
	}
}

func (s *shard) runTimer(host *controller) {
	running := host.process
	running.engine.HandleTimer(host.clock.getInstant(s.now), &s.output)
	s.applyOutput(host)
	if running.wakeAt != s.now {
		running.repeatedWakeCount = 0
	} else if running.repeatedWakeCount++; running.repeatedWakeCount > maxWakesPerInstant {
		s.failRun("controller=%d: GetNextWake is still due after %d HandleTimer calls", host.id, maxWakesPerInstant)
	}
	s.exitIfShutDown(host)
}
