// Package sim runs a scenario in a deterministic discrete-event simulator. It
// drives the same engine and the same storage code as a real controller, on
// simulated links, disks and clocks. The same scenario gives the same results.
package sim

import (
	"cmp"
	"context"
	"fmt"
	"math"
	"runtime/debug"
	"sync"
	"time"

	"github.com/mistral-grid/gridpact/internal/lab/faults"
	"github.com/mistral-grid/gridpact/internal/lab/groupaudit"
	"github.com/mistral-grid/gridpact/internal/lab/history"
	"github.com/mistral-grid/gridpact/internal/lab/linkmodel"
	"github.com/mistral-grid/gridpact/internal/lab/report"
	"github.com/mistral-grid/gridpact/internal/lab/scenario"
	"github.com/mistral-grid/gridpact/internal/protocol/model"
	"github.com/mistral-grid/gridpact/internal/protocol/reconfig/catalog"
)

// Options configures a run. The zero value writes nothing.
type Options struct {
	// OutputDirectory receives the history and the results, unless it is empty.
	OutputDirectory string
	// IsSequential keeps the run on one goroutine, as DropDatagram does. The results are the same.
	IsSequential bool
	// OnSlot receives the result of each measured slot, in order. In a parallel run, other goroutines call it, one at a time.
	OnSlot func(report.SlotResult)
	// OnDatagram receives each datagram when it is delivered or dropped.
	OnDatagram func(TracedDatagram)
	// OnEvent receives each engine event.
	OnEvent func(TracedEvent)
	// OnStatus receives the status of each running controller, once in each slot.
	OnStatus func(Time, model.Status)
	// OnGroupCoverage receives what the audit of a scenario with groups has verified, at the end of the run.
	OnGroupCoverage func(groupaudit.Coverage)
	// DropDatagram is asked at each send, and makes the network lose the datagram by returning true.
	DropDatagram func(TracedDatagram) bool
	// GetExtraDelay returns a delay of at least 0 for one direction of a path. The checker does not know it, and goroutines call it concurrently.
	GetExtraDelay func(from, to model.NodeID) time.Duration
	// ChangeAttachment stands for the names and addresses that each changed configuration carries.
	ChangeAttachment []byte
}

const (
	// baseSlot is in January 2027. The seed moves the start, and with it the rotation of roles.
	baseSlot = model.Slot(1_798_761_600 * 4)
	// storedRecordLimit bounds the slot records on all simulated disks together, through the retention.
	storedRecordLimit = 4 << 20
)

// simulation is a conservative parallel simulation: the shards advance in
// windows shorter than any link delay, and exchange datagrams between windows.
// Faults and the phases of the run are handled between windows too.
type simulation struct {
	scenario *scenario.Scenario
	options  Options
	// files holds the cluster files of the run, and cluster the first of them. operators[i] applies files[i+1].
	cluster     model.Cluster
	files       []model.Cluster
	operators   []changeOperator
	controllers []controller
	// sharedFile is the encoded form of cluster.
	sharedFile *catalog.Item
	// profiles holds the present real links. They change only between windows.
	profiles []linkmodel.Profile
	shards   []*shard
	// mainShard is the first shard. Between windows it supplies the time, the random numbers and the failure of the whole run.
	mainShard  *shard
	lookahead  time.Duration
	isParallel bool
	busyShards sync.WaitGroup
	trunks     trunks

	phases
	proposals       *scenario.ProposalSource
	proposalBuffer  []model.Proposal
	schedule        *faults.Schedule
	chains          []faults.Step
	recovery        recoveryAudit
	service         serviceAudit
	feeders         feederAudit
	groups          groupAudit
	inhibitOperator inhibitOperator
	// resumedSlot is the last slot in which a controller has accepted "resume", or 0. It changes only between windows.
	resumedSlot model.Slot
	// hasExactEquipment is scenario.Scenario.HasExactEquipment.
	hasExactEquipment bool

	recorder       *report.Recorder
	recording      sync.WaitGroup
	flushedRecords [][]history.Record
}

// Run simulates a scenario. A broken promise is reported in the summary. An
// error means invalid input, an I/O failure, cancellation, a panic of the
// engine or a failed simulator assertion; the summary then covers the run up to it, or is nil.
func Run(ctx context.Context, source *scenario.Scenario, options Options) (summary *report.Summary, err error) {
	// The shards recover the panics of a run, with their time. This covers its setup and the final checks.
	defer func() {
		if cause := recover(); cause != nil {
			err = fmt.Errorf("seed=%d: panic: %v\n%s", source.Seed, cause, debug.Stack())
		}
	}()
	if err := source.Validate(); err != nil {
		return nil, err
	}
	s, err := newSimulation(source, options)
	if err != nil {
		return nil, err
	}
	defer s.startWorkers()()
	failure := cmp.Or(s.runPhases(ctx), s.finishWindow())
	failure = cmp.Or(s.finishGroupAudit(), failure)
	s.flushRecords(s.mainShard.now)
	s.recording.Wait()
	summary, err = s.recorder.Close(history.Resources{CPUCores: s.getCPUCores()})
	return summary, cmp.Or(failure, err)
}

func newSimulation(source *scenario.Scenario, options Options) (*simulation, error) {
	files, profiles := source.ListClusterFiles(), source.ListLinkProfiles()
	for index := range files {
		files[index].RetentionSlots = int64(max(model.MinRetentionSlots, storedRecordLimit/source.Controllers) + index)
	}
	cluster := files[0]
	header := history.Header{
		Name: source.Name, Seed: source.Seed, Cluster: cluster, Changes: files[1:], SlotCount: int64(source.Slots), Simulated: true, HasSlowLinks: source.HasSlowLinks(),
		Links: history.NewLinkClasses(profiles), ClockOffset: scenario.ConvertMilliseconds(source.Simulator.ClockOffsetMs),
		HasHostStalls: source.Simulator.HasHostDelays(),
	}
	for _, fault := range source.Faults {
		header.ClockDriftPPM = max(header.ClockDriftPPM, math.Abs(fault.DriftPPM))
	}
	recorder, err := report.NewRecorder(report.Options{Header: header, OutputDirectory: options.OutputDirectory, OnSlot: options.OnSlot})
	if err != nil {
		return nil, err
	}
	// The controllers of one core belong to one shard.
	shardCount := min(max(source.Controllers/max(minShardSize, source.Simulator.ControllersPerCore), 1), maxShardCount)
	s := &simulation{
		scenario: source, options: options, cluster: cluster, profiles: profiles, recorder: recorder, files: files,
		controllers:    make([]controller, source.Controllers),
		lookahead:      getLookahead(source, profiles),
		trunks:         trunks{zones: source.ListZones(), outbound: make([]linkmodel.TrunkQueue, source.Zones), inbound: make([]linkmodel.TrunkQueue, source.Zones)},
		proposals:      source.NewProposalSource(),
		schedule:       faults.NewSchedule(source),
		service:        serviceAudit{outputs: make([]outputAvailability, source.Controllers)},
		flushedRecords: make([][]history.Record, shardCount),
	}
	s.hasExactEquipment, s.inhibitOperator = source.HasExactEquipment(), newInhibitOperator(cluster.Policy.Feeders)
	s.feeders.cluster = &s.cluster
	for _, change := range source.PlanChanges() {
		s.operators = append(s.operators, changeOperator{PlannedChange: change})
	}
	s.isParallel = shardCount > 1 && s.lookahead >= minParallelLookahead &&
		!options.IsSequential && options.DropDatagram == nil
	s.launchSlot = baseSlot + model.Slot(source.NewRandom(scenario.StreamSimulator).Int64N(1<<24))
	for index := range shardCount {
		added := &shard{simulation: s, random: source.NewRandom(scenario.StreamSimulator, index), now: s.launchSlot.GetStart()}
		added.topology, s.shards = added.newTopology(cluster), append(s.shards, added)
	}
	s.mainShard, s.sharedFile = s.shards[0], catalog.NewSharedFile(s.shards[0].topology)
	for id := range s.controllers {
		s.shards[id%shardCount].addController(model.NodeID(id))
	}
	return s, nil
}
