package sim

import (
	"errors"
	"time"

	"github.com/mistral-grid/gridpact/internal/lab/history"
	"github.com/mistral-grid/gridpact/internal/lab/linkmodel"
	"github.com/mistral-grid/gridpact/internal/lab/scenario"
	"github.com/mistral-grid/gridpact/internal/protocol"
	"github.com/mistral-grid/gridpact/internal/protocol/model"
	"github.com/mistral-grid/gridpact/internal/storage"
	"github.com/mistral-grid/gridpact/internal/storage/memfs"
)

// maxWakesPerInstant detects an engine whose timer never advances.
const maxWakesPerInstant = 1000

const restartDelay = time.Second

// controller is one host: all that outlives a process.
type controller struct {
	shard *shard
	// nextProposal is submitted at the next eventTick.
	nextProposal model.Proposal
	// process is nil while the controller is dead.
	process       *process
	clock         clock
	link          *linkmodel.AccessLink
	traffic       history.Traffic
	trafficSlot   model.Slot
	authenticator checksumAuthenticator
	disk          disk
	// isStartPending is true while a queued eventLaunch is to start the process.
	isStartPending bool
	id             model.NodeID
}

// process is one run of a controller, from a start to a kill.
type process struct {
	engine *protocol.Engine
	// wakeAt is the true time of the earliest queued eventWake that is still valid.
	wakeAt time.Duration
	// repeatedWakeCount counts the timer calls in a row that left the timer due.
	repeatedWakeCount int
	exitTime          *time.Duration
	isPaused          bool
	socketQueue       []packet
	writer            diskWriter
	claims            claims
}

// addController creates a host, whose process starts within the first slot.
func (s *shard) addController(id model.NodeID, profiles []linkmodel.Profile) {
	spread := scenario.ConvertMilliseconds(s.scenario.Simulator.ClockOffsetMs)
	s.controllers[id] = controller{
		id: id, shard: s, isStartPending: true,
		clock: newClock(s.now, s.drawDuration(time.Hour), s.drawDuration(spread)-spread/2),
		link:  linkmodel.NewAccessLink(id, profiles, s.random.Uint64()),
		disk:  disk{files: memfs.New()},
	}
	s.queue.push(event{at: s.now + s.drawDuration(model.SlotDuration), kind: eventLaunch, controller: id})
	s.queue.push(event{at: s.now + tickOffset, kind: eventTick, controller: id})
}

func (s *shard) handleTick(owner *controller) {
	s.queue.push(event{at: s.now + model.SlotDuration, kind: eventTick, controller: owner.id})
	proposal := owner.nextProposal
	if owner.nextProposal = (model.Proposal{}); owner.process == nil {
		return
	}
	s.advanceTraffic(owner)
	if owner.process.isPaused {
		return
	}
	s.syncHistory(owner)
	if proposal.Present {
		owner.process.engine.SetProposal(owner.clock.getInstant(s.now), proposal.Kilowatts, 1, &s.output)
	}
	s.applyOutput(owner)
}

// startProcess retries, as a service manager does, while a disk fault prevents the start.
func (s *shard) startProcess(owner *controller) {
	config := protocol.Config{ID: owner.id, Topology: s.topology, Authenticator: &owner.authenticator, Seed: s.random.Uint64()}
	writer, err := s.openStore(owner, &config)
	if owner.isStartPending = err != nil; owner.isStartPending {
		if errors.Is(err, storage.ErrUnknownOwner) && owner.disk.hadBitFlips {
			// Bit flips destroyed the identity. The operator follows the error message and supplies an empty disk.
			owner.disk.replaceFiles(scenario.DiskEmpty)
		} else if !owner.disk.isFull && !owner.disk.isSyncFailing {
			s.failRun("controller=%d cannot start: %v", owner.id, err)
		}
		s.queue.push(event{at: s.now + restartDelay, kind: eventLaunch, controller: owner.id})
		return
	}
	owner.trafficSlot = owner.clock.getLinkSlot(s.now)
	s.addRecord(history.Record{Kind: history.KindStarted, Controller: owner.id})
	engine := protocol.NewEngine(config, owner.clock.getInstant(s.now))
	owner.process = &process{engine: engine, wakeAt: model.Never, exitTime: new(model.Never), writer: writer}
	s.applyOutput(owner)
}

func (s *shard) killProcess(owner *controller, action scenario.Action) {
	killed := owner.process
	if owner.isStartPending = false; killed == nil {
		return
	}
	for index := range killed.socketQueue {
		s.tracePacket(&killed.socketQueue[index], FateReceiverDead)
	}
	s.advanceTraffic(owner)
	s.recordTraffic(owner)
	s.crashDisk(owner, action)
	owner.link.ClearEgress()
	*killed.exitTime = s.now
	owner.process = nil
}

// resumeProcess hands the engine its queued datagrams before its timer.
func (s *shard) resumeProcess(owner *controller) {
	resumed := owner.process
	resumed.isPaused = false
	for len(resumed.socketQueue) > 0 && owner.process == resumed {
		queued := resumed.socketQueue[0]
		resumed.socketQueue = resumed.socketQueue[1:]
		s.deliverPacket(owner, &queued)
	}
	s.finishSync(owner)
	s.scheduleWake(owner)
}

// applyOutput performs the effects of the engine call that has just returned. It can kill the process.
func (s *shard) applyOutput(owner *controller) {
	output, running := &s.output, owner.process
	s.writeRecords(owner)
	for index := range output.Events {
		s.publishEvent(owner, &output.Events[index])
	}
	if output.SyncSequence != 0 {
		s.auditVotes(owner, output.Votes)
		s.requestSync(owner)
	}
	if len(output.Turns) == 0 || !s.applyChains(owner) {
		s.sendDatagrams(owner, output.Datagrams, running.exitTime)
	}
	output.Reset()
	if owner.process != nil {
		s.reportDiskFailure(owner)
	}
	s.scheduleWake(owner)
}

func (s *shard) publishEvent(owner *controller, published *model.Event) {
	owner.process.claims.addEvent(published)
	s.traceEvent(owner, published)
	now := model.Instant{Wall: s.now, Monotonic: owner.clock.getInstant(s.now).Monotonic}
	if record, isRecorded := history.ConvertEvent(owner.id, published, now); isRecorded {
		if owner.clock.drift != 0 && published.Until != 0 {
			record.Until = owner.clock.getTrueTime(published.Until)
		}
		s.records = append(s.records, record)
	}
}

// scheduleWake queues an event only if the timer moved earlier. If it moved
// later, the queued event finds that out, which halves the queue operations.
func (s *shard) scheduleWake(owner *controller) {
	running := owner.process
	if running == nil || running.isPaused {
		return
	}
	if at := max(s.now, owner.clock.getTrueTime(running.engine.GetNextWake())); at < running.wakeAt {
		running.wakeAt = at
		s.queue.push(event{at: at, kind: eventWake, controller: owner.id})
	}
}

func (s *shard) handleWake(owner *controller) {
	running := owner.process
	if running == nil || running.wakeAt != s.now {
		return
	}
	running.wakeAt = model.Never
	now := owner.clock.getInstant(s.now)
	if running.isPaused || running.engine.GetNextWake() > now.Monotonic {
		s.scheduleWake(owner)
		return
	}
	running.engine.HandleTimer(now, &s.output)
	s.applyOutput(owner)
	if running.wakeAt != s.now {
		running.repeatedWakeCount = 0
	} else if running.repeatedWakeCount++; running.repeatedWakeCount > maxWakesPerInstant {
		s.failRun("controller=%d: GetNextWake is still due after %d HandleTimer calls", owner.id, maxWakesPerInstant)
	}
}
