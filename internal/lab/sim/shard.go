package sim

import (
	"fmt"
	"math/rand/v2"
	"runtime/debug"
	"time"

	"github.com/mistral-grid/gridpact/internal/lab/history"
	"github.com/mistral-grid/gridpact/internal/protocol"
	"github.com/mistral-grid/gridpact/internal/protocol/model"
	"github.com/mistral-grid/gridpact/internal/protocol/network/overlay"
	"github.com/mistral-grid/gridpact/internal/storage/memfs"
)

// shard simulates a part of the controllers. Within a window, it writes only to
// its own fields and its own controllers, so shards can run in parallel.
type shard struct {
	*simulation
	// topology is shared by the engines of the shard.
	topology *overlay.Topology
	random   *rand.Rand
	// configurationSectors holds one copy of the configurations on the shard's disks.
	configurationSectors memfs.SectorPool

	windowEnds chan time.Duration

	// now is the true Unix time.
	now     time.Duration
	queue   eventQueue
	packets packetPool
	// outbox holds the datagrams sent since the start of the window.
	outbox []arrival
	// output is shared by all engine calls, and is empty between them.
	output protocol.Effects

	// processors holds the cores of the first assignedCount controllers. usages lists the items of the current engine call.
	processors    []*processor
	assignedCount int
	usages        []overlay.Usage

	votes   voteAudit
	records []history.Record
	traces  []trace
	// failure ends the run.
	failure error
}

// runEvents handles the events before end.
func (s *shard) runEvents(end time.Duration) {
	var next event
	defer s.recoverPanic(&next.controller)
	for s.failure == nil && s.queue.getNextTime() < end {
		next = s.queue.pop()
		s.now, s.usages = next.at, s.usages[:0]
		target := &s.controllers[next.controller]
		if s.scenario.Simulator.HasHostDelays() && s.delayEvent(target, next) {
			continue
		}
		switch next.kind {
		case eventArrival:
			s.handleArrival(target, next.reference)
		case eventDelivery:
			s.handleDelivery(target, next.reference)
		case eventWake:
			s.handleWake(target)
		case eventSyncDone:
			s.finishSync(target)
		case eventLaunch:
			if target.isStartPending {
				s.startProcess(target)
			}
		case eventStatusSample:
			s.auditStatus(target)
		case eventProposal:
			s.submitProposal(target, next.sourceIndex, next.reference)
		case eventWithdrawal:
			s.withdrawProposal(target, next.sourceIndex)
		case eventTick:
			s.handleTick(target)
		case eventDispatch:
			s.handleDispatch(target)
		case eventGateway:
			s.handleGatewayWake(target)
		case eventRedraw:
			target.substation.RedrawFeeders()
			s.publishAllFeeders(target)
		}
	}
}

// recoverPanic must be deferred. It turns a panic into a failure that names the seed and the time.
func (s *shard) recoverPanic(id *model.NodeID) {
	if cause := recover(); cause != nil && id != nil {
		s.failRun("panic at controller=%d: %v\n%s", *id, cause, debug.Stack())
	} else if cause != nil {
		s.failRun("panic: %v\n%s", cause, debug.Stack())
	}
}

// failRun ends the run after the current window, and keeps the first failure.
func (s *shard) failRun(format string, arguments ...any) {
	if s.failure == nil {
		s.failure = fmt.Errorf("seed=%d, %v: %s", s.scenario.Seed, s.getTime(s.now), fmt.Sprintf(format, arguments...))
	}
}

// drawDuration returns a uniform duration from 0 to limit.
func (s *shard) drawDuration(limit time.Duration) time.Duration {
	return time.Duration(s.random.Int64N(int64(limit) + 1))
}

func (s *shard) addRecord(record history.Record) {
	record.At = s.now
	s.records = append(s.records, record)
}
