// Package sim runs a scenario in a deterministic discrete-event simulator. It
// drives the same engine and the same storage code as a real controller, on
// simulated links, disks and clocks. The same scenario gives the same results.
package sim

import (
	"cmp"
	"context"
	"fmt"
	"math/rand/v2"
	"runtime/debug"
	"time"

	"github.com/mistral-grid/gridpact/internal/lab/faults"
	"github.com/mistral-grid/gridpact/internal/lab/history"
	"github.com/mistral-grid/gridpact/internal/lab/report"
	"github.com/mistral-grid/gridpact/internal/lab/scenario"
	"github.com/mistral-grid/gridpact/internal/protocol"
	"github.com/mistral-grid/gridpact/internal/protocol/model"
	"github.com/mistral-grid/gridpact/internal/protocol/overlay"
)

// Options configures a run. The zero value writes nothing.
type Options struct {
	// OutputDirectory receives the history and the results, unless it is empty.
	OutputDirectory string
	// OnSlot receives the result of each measured slot, in order.
	OnSlot func(report.SlotResult)
	// OnDatagram receives each datagram when it is delivered or dropped.
	OnDatagram func(TracedDatagram)
	// OnEvent receives each engine event.
	OnEvent func(TracedEvent)
	// DropDatagram is asked at each send, and makes the network lose the datagram by returning true.
	DropDatagram func(TracedDatagram) bool
}

const (
	// baseSlot is in January 2027. The seed moves the start, and with it the rotation of roles.
	baseSlot = model.Slot(1_798_761_600 * 4)
	// storedRecordLimit bounds the slot records on all simulated disks together, through the retention.
	storedRecordLimit = 4 << 20
)

type simulation struct {
	scenario    *scenario.Scenario
	options     Options
	topology    *overlay.Topology
	random      *rand.Rand
	controllers []controller

	// now is the true Unix time.
	now     time.Duration
	queue   eventQueue
	packets packetPool
	// output is shared by all engine calls, and is empty between them.
	output protocol.Output

	phases
	proposals      *scenario.ProposalSource
	proposalBuffer []model.Proposal
	schedule       *faults.Schedule
	chains         []faults.Step
	votes          voteAudit
	recovery       recoveryAudit

	recorder *report.Recorder
	records  []history.Record
	// failure ends the run.
	failure error
}

// Run simulates a scenario. A broken promise is reported in the summary. An
// error means invalid input, an I/O failure, cancellation, a panic of the
// engine or a failed simulator assertion; the summary then covers the run up to it, or is nil.
func Run(ctx context.Context, source *scenario.Scenario, options Options) (*report.Summary, error) {
	if err := source.Validate(); err != nil {
		return nil, err
	}
	s, err := newSimulation(source, options)
	if err != nil {
		return nil, err
	}
	s.runEvents(ctx)
	s.flushRecords()
	summary, err := s.recorder.Close(history.Resources{})
	return summary, cmp.Or(s.failure, err)
}

func newSimulation(source *scenario.Scenario, options Options) (*simulation, error) {
	cluster, profiles := source.GetCluster(), source.ListLinkProfiles()
	cluster.RetentionSlots = max(model.MinRetentionSlots, int64(storedRecordLimit/source.Controllers))
	header := history.Header{Name: source.Name, Seed: source.Seed, Cluster: cluster, SlotCount: int64(source.Slots), Simulated: true}
	header.HasSlowLinks = source.HasSlowLinks()
	recorder, err := report.NewRecorder(report.Options{Header: header, OutputDirectory: options.OutputDirectory, OnSlot: options.OnSlot})
	if err != nil {
		return nil, err
	}
	s := &simulation{
		scenario: source, options: options, recorder: recorder,
		topology:    overlay.NewTopology(cluster),
		random:      source.NewRandom(scenario.StreamSimulator),
		controllers: make([]controller, source.Controllers),
		proposals:   source.NewProposalSource(),
		schedule:    faults.NewSchedule(source),
	}
	s.launchSlot = baseSlot + model.Slot(s.random.Int64N(1<<24))
	s.now = s.launchSlot.GetStart()
	for id := range s.controllers {
		s.controllers[id] = s.newController(model.NodeID(id), profiles)
		s.queue.push(event{at: s.now + s.drawDuration(model.SlotDuration), kind: eventLaunch, controller: model.NodeID(id)})
	}
	s.queue.push(event{at: s.now + tickOffset, kind: eventTick})
	return s, nil
}

func (s *simulation) runEvents(ctx context.Context) {
	var next event
	defer func() {
		if cause := recover(); cause != nil {
			s.failRun("panic at controller=%d: %v\n%s", next.controller, cause, debug.Stack())
		}
	}()
	for s.failure == nil && !s.isFinished {
		next = s.queue.pop()
		s.now = next.at
		target := &s.controllers[next.controller]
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
		case eventFault:
			s.executeDueSteps()
		case eventStatusSample:
			s.auditStatus(target)
		case eventTick:
			s.handleTick()
			s.failure = cmp.Or(s.failure, ctx.Err())
		}
	}
}

// failRun ends the run after the current event, and keeps the first failure.
func (s *simulation) failRun(format string, arguments ...any) {
	if s.failure == nil {
		s.failure = fmt.Errorf("seed=%d, %v: %s", s.scenario.Seed, s.getTime(s.now), fmt.Sprintf(format, arguments...))
	}
}

// drawDuration returns a uniform duration from 0 to limit.
func (s *simulation) drawDuration(limit time.Duration) time.Duration {
	return time.Duration(s.random.Int64N(int64(limit) + 1))
}

func (s *simulation) addRecord(record history.Record) {
	record.At = s.now
	s.records = append(s.records, record)
}

func (s *simulation) flushRecords() {
	s.recorder.Add(s.records...)
	s.recorder.Advance(s.now)
	s.records = s.records[:0]
}
