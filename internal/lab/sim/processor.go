package sim

import (
	"slices"
	"time"

	"github.com/mistral-grid/gridpact/internal/lab/linkmodel"
	"github.com/mistral-grid/gridpact/internal/protocol/model"
	"github.com/mistral-grid/gridpact/internal/protocol/network/overlay"
)

// Further CPU times on the reference core of model.WakeCPUTime. journal/gateway-cpus.md has their calibration.
const (
	timerCost = 25 * time.Microsecond
	// writeCost is charged for an engine call that stores records or votes.
	writeCost = 25 * time.Microsecond
	eventCost = 300 * time.Nanosecond
	// adoptionCost is charged per controller of the cluster for each record of a configuration: the node copies it, and
	// lists the addresses and the keys.
	adoptionCost = 100 * time.Nanosecond
	// timeSlice is how long a process with further input keeps a core that others wait for.
	timeSlice = 3 * time.Millisecond
)

// buildCosts holds the time to build an item, per controller of the cluster.
var buildCosts = [overlay.ItemKindCount]time.Duration{
	overlay.ItemShape: 1250 * time.Nanosecond, overlay.ItemTree: 1100 * time.Nanosecond,
	overlay.ItemPatch: 130 * time.Nanosecond, overlay.ItemLayout: 4 * time.Nanosecond,
}

// processor is one core, which serves its controllers in round-robin order. An engine call is not preempted.
type processor struct {
	// busyUntil is the end of the work that was charged so far, and busyTime the sum of that in the measured slots.
	busyUntil, busyTime time.Duration
	// runQueue holds the controllers with input. An eventDispatch is queued while it is not empty.
	runQueue []model.NodeID
	// sliceEnd is the end of the time slice of runQueue[0], or 0 before that has begun.
	sliceEnd time.Duration
}

// assignProcessor gives host, the shard's next controller, its core, unless its CPU time is free.
func (s *shard) assignProcessor(host *controller) {
	if host.cpuFactor = s.scenario.GetCPUFactor(&s.profiles[host.id]); host.cpuFactor == 0 {
		return
	}
	if s.assignedCount%max(s.scenario.Simulator.ControllersPerCore, 1) == 0 {
		s.processors = append(s.processors, new(processor))
	}
	s.assignedCount++
	host.processor = s.processors[len(s.processors)-1]
}

// newTopology returns a topology whose items the shard charges to the controllers that use them.
func (s *shard) newTopology(cluster model.Cluster) *overlay.Topology {
	topology := overlay.NewTopology(cluster)
	hasCPUTime := func(profile linkmodel.Profile) bool { return s.scenario.GetCPUFactor(&profile) > 0 }
	if slices.ContainsFunc(s.profiles, hasCPUTime) {
		topology.SetUsageObserver(func(usage overlay.Usage) { s.usages = append(s.usages, usage) })
	}
	return topology
}

// chargeCPUTime occupies the core of host for a time on the reference core, and returns when that work ends.
func (s *shard) chargeCPUTime(host *controller, referenceTime time.Duration) time.Duration {
	core := host.processor
	if core == nil {
		return s.now
	}
	duration := time.Duration(float64(referenceTime) * host.cpuFactor)
	if index := model.GetSlot(s.now) - s.firstSlot; index >= 0 && index < model.Slot(s.scenario.Slots) {
		core.busyTime += duration
	}
	core.busyUntil = max(core.busyUntil, s.now) + duration
	return core.busyUntil
}

// chargeEffects charges the items and the output of the engine call that has just returned, except for its datagrams.
func (s *shard) chargeEffects(host *controller) {
	cost := time.Duration(len(s.output.Events)) * eventCost
	if len(s.output.Records) > 0 || s.output.SyncSequence != 0 {
		cost += writeCost
	}
	for _, record := range s.output.Configurations {
		// Epoch 1 is part of the start, which the model omits.
		if record.Epoch > 1 {
			cost += adoptionCost * time.Duration(len(s.controllers))
		}
	}
	for _, usage := range s.usages {
		if keys := &host.process.cachedKeys[usage.Kind]; !slices.Contains(*keys, usage.Key) {
			*keys = append((*keys)[max(0, len(*keys)+1-usage.Kind.GetCacheCapacity()):], usage.Key)
			if !usage.IsPrefetch {
				cost += buildCosts[usage.Kind] * time.Duration(len(s.controllers))
			}
		}
	}
	if s.usages = s.usages[:0]; cost > 0 {
		s.observeHostDelay(host, s.chargeCPUTime(host, cost)-s.now)
	}
}

func (s *shard) observeHostDelay(host *controller, delay time.Duration) {
	s.advanceTraffic(host)
	host.traffic.HostDelay = max(host.traffic.HostDelay, delay)
}

// markRunnable queues host for its core.
func (s *shard) markRunnable(host *controller) {
	if core := host.processor; !host.isRunnable {
		if host.isRunnable, core.runQueue = true, append(core.runQueue, host.id); len(core.runQueue) == 1 {
			s.scheduleDispatch(core)
		}
	}
}

func (s *shard) scheduleDispatch(core *processor) {
	s.queue.push(event{at: max(s.now, core.busyUntil), kind: eventDispatch, controller: core.runQueue[0]})
}

// handleDispatch does the next step of host, which is first in its run queue.
func (s *shard) handleDispatch(host *controller) {
	core := host.processor
	switch {
	case s.now < core.busyUntil:
	case core.sliceEnd == 0 && (s.hasInput(host) || !host.hasTask()):
		core.sliceEnd = s.chargeCPUTime(host, model.WakeCPUTime) + timeSlice
	case s.now >= core.sliceEnd && len(core.runQueue) > 1 && s.hasInput(host):
		s.handleNextInput(host)
		core.runQueue, core.sliceEnd = append(core.runQueue[1:], host.id), 0
	case s.hasInput(host):
		s.handleNextInput(host)
	case host.hasTask():
		s.runTaskSlice(host)
		core.runQueue, core.sliceEnd = append(core.runQueue[1:], host.id), 0
	default:
		core.runQueue, core.sliceEnd, host.isRunnable = core.runQueue[1:], 0, false
		s.scheduleWake(host)
	}
	if len(core.runQueue) > 0 {
		s.scheduleDispatch(core)
	}
}

func (s *shard) hasInput(host *controller) bool {
	return host.canAnswer() &&
		(len(host.process.socketQueue) > 0 || host.process.engine.GetNextWake() <= host.clock.getInstant(s.now).Monotonic)
}

// handleNextInput passes the engine one queued datagram or, like the node only after the last of those, its timer.
func (s *shard) handleNextInput(host *controller) {
	running := host.process
	if len(running.socketQueue) == 0 {
		s.observeHostDelay(host, s.now-host.clock.getTrueTime(running.engine.GetNextWake()))
		s.chargeCPUTime(host, timerCost)
		s.runTimer(host)
		return
	}
	queued := running.socketQueue[0]
	running.socketQueue, queued.socketWait = running.socketQueue[1:], s.now-queued.queuedAt
	s.observeHostDelay(host, queued.socketWait)
	s.chargeCPUTime(host, model.ReceiveCPUTime)
	s.deliverPacket(host, &queued)
}

// getCPUCores returns the mean number of busy cores in the measured slots.
func (s *simulation) getCPUCores() float64 {
	var busyTime time.Duration
	for _, shard := range s.shards {
		for _, core := range shard.processors {
			busyTime += core.busyTime
		}
	}
	return float64(busyTime) / float64(time.Duration(s.scenario.Slots)*model.SlotDuration)
}
