package launcher

import (
	"context"
	"fmt"
	"slices"
	"sync"
	"time"

	"github.com/mistral-grid/gridpact/internal/lab/faults"
	"github.com/mistral-grid/gridpact/internal/lab/history"
	"github.com/mistral-grid/gridpact/internal/lab/scenario"
	"github.com/mistral-grid/gridpact/internal/protocol/model"
	"github.com/mistral-grid/gridpact/internal/timeutil"
)

const (
	// leadInSlots precede the measurement, with proposals. They also fit a step that prepares a fault in slot 0.
	leadInSlots = model.Slot(faults.PreparationLead/model.SlotDuration) + 1
	// The settle period gives the last slots time for their marks and counts.
	minSettleSlots, maxSettleSlots = 12, 40
	// hostSettleSlots is fixed, because no launcher knows when the other hosts have settled.
	hostSettleSlots = 24
)

// scenarioRun takes a cluster through start, lead-in, measured slots, settle period, read-back and stop.
type scenarioRun struct {
	options  *Options
	cluster  *localCluster
	sink     recordSink
	injector *injector
	proposer *proposer
	memory   memorySampler
	// The measured slots are from firstSlot up to, but not including, endSlot.
	firstSlot, endSlot model.Slot
	resources          history.Resources
	// discoveryTime lengthens the lead-in if some links are not declared.
	discoveryTime time.Duration
	messageMutex  sync.Mutex
}

func newScenarioRun(source *scenario.Scenario, options *Options, cluster *localCluster, sink recordSink) *scenarioRun {
	return &scenarioRun{
		options: options, cluster: cluster, sink: sink, injector: newInjector(cluster, source),
		proposer: &proposer{cluster: cluster, settings: &source.Proposals, source: source.NewProposalSource(), slotCount: source.Slots},
		memory:   memorySampler{controllers: cluster.controllers}, discoveryTime: source.GetMeasurementDelay(),
	}
}

func (r *scenarioRun) printMessage(format string, arguments ...any) {
	r.messageMutex.Lock()
	defer r.messageMutex.Unlock()
	_, _ = fmt.Fprintf(r.options.Messages, format+"\n", arguments...)
}

// executePhases returns with every process ended and every record in the sink.
func (r *scenarioRun) executePhases(ctx context.Context) error {
	stopCollection := r.cluster.startCollection(r.sink)
	err := r.startCluster(ctx)
	if err == nil {
		err = r.measureSlots(ctx)
	}
	if err == nil {
		r.memory.sampleNext(len(r.cluster.controllers))
		err = r.cluster.readBackDecisions(ctx, r.firstSlot, r.proposer.slotCount)
	}
	stopCollection()
	r.resources.UDPDatagramsTotal = r.cluster.exitedDatagrams.Load()
	r.resources.MemoryMBPerController = r.memory.largestMegabytes
	if cause := context.Cause(ctx); cause != nil {
		return cause
	}
	return err
}

func (r *scenarioRun) setFirstSlot(slot model.Slot) {
	r.firstSlot, r.injector.firstSlot, r.proposer.firstSlot = slot, slot, slot
	r.endSlot = slot + model.Slot(r.proposer.slotCount)
}

// startCluster returns before the lead-in, or during the run if the launcher joins one in progress.
func (r *scenarioRun) startCluster(ctx context.Context) error {
	launchTime := timeutil.GetUnixTime()
	r.printMessage("Starting %s.", r.cluster.describePorts())
	if r.options.hasHosts() {
		r.joinHosts(ctx, launchTime)
		return nil
	}
	r.cluster.startProcesses()
	if err := r.cluster.waitUntilLive(ctx, launchTime+r.options.StartTimeout); err != nil {
		return fmt.Errorf("--start-timeout=%v: %w", r.options.StartTimeout, err)
	}
	if r.discoveryTime == 0 {
		r.cluster.waitForDeclaredStride(ctx)
	}
	r.setFirstSlot(model.GetSlot(timeutil.GetUnixTime()+r.discoveryTime) + leadInSlots)
	r.cluster.controllers[0].addRecord(history.Record{Kind: history.KindMeasurementStarted, Slot: r.firstSlot})
	if r.discoveryTime > 0 {
		r.printMessage("The controllers get %v to discover the undeclared links.", r.discoveryTime)
	}
	r.printMessage("All live after %.1f s. Measuring %d slots.", (timeutil.GetUnixTime() - launchTime).Seconds(), r.proposer.slotCount)
	return nil
}

// joinHosts cannot postpone the agreed start. Controllers that are not live by then show in the results.
func (r *scenarioRun) joinHosts(ctx context.Context, launchTime time.Duration) {
	r.setFirstSlot(r.options.getFirstSlot())
	elapsed := launchTime - r.firstSlot.GetStart()
	if elapsed >= 0 {
		r.printMessage("Joining the run at slot %d.", model.GetSlot(elapsed))
		r.injector.joinRun(elapsed)
		return
	}
	r.cluster.startProcesses()
	leadInStart := (r.firstSlot - leadInSlots).GetStart() - r.discoveryTime
	waitContext, cancel := context.WithTimeout(ctx, leadInStart-launchTime+model.SlotDuration)
	defer cancel()
	if err := r.cluster.waitUntilLive(waitContext, leadInStart); err != nil {
		r.printMessage("Warning: not all controllers are live before --start-at: %v", err)
	} else {
		r.printMessage("All local controllers are live. The measurement starts in %.0f s.", (r.firstSlot.GetStart() - timeutil.GetUnixTime()).Seconds())
	}
	sleepUntil(ctx, leadInStart)
}

// measureSlots runs the workload and the faults through the settle period.
func (r *scenarioRun) measureSlots(ctx context.Context) error {
	defer startTasks(ctx, r.proposer.submitProposals, r.injector.runSchedule, r.injector.roster.followRoster, r.cluster.recordStealTime, func(ctx context.Context) {
		repeatEachSlot(ctx, rosterOffset, func(model.Slot) { r.memory.sampleNext(memorySamplesPerSlot) })
	})()
	defer startTasks(ctx, r.listChangeTasks()...)()
	// The CPU clocks are read shortly before a slot boundary, outside the decision phase.
	const cpuReadingLead = model.SlotDuration - rosterOffset
	sleepUntil(ctx, r.firstSlot.GetStart()-cpuReadingLead)
	startTime, startCPUTime := timeutil.GetUnixTime(), r.cluster.getCPUTime()
	sleepUntil(ctx, r.endSlot.GetStart()-cpuReadingLead)
	r.resources.CPUCores = float64(r.cluster.getCPUTime()-startCPUTime) / float64(timeutil.GetUnixTime()-startTime)

	minSlots, maxSlots := model.Slot(minSettleSlots), model.Slot(maxSettleSlots)
	if r.options.hasHosts() {
		minSlots, maxSlots = hostSettleSlots, hostSettleSlots
	}
	for slotCount := minSlots; sleepUntil(ctx, (r.endSlot + slotCount).GetStart()); slotCount++ {
		if slotCount == maxSlots || !slices.ContainsFunc(r.cluster.controllers, r.isUnsettled) {
			return nil
		}
	}
	return context.Cause(ctx)
}

// isUnsettled reports whether a member that is up has not yet marked the last measured slot or a later one.
func (r *scenarioRun) isUnsettled(member *controller) bool {
	observed := member.getObservation()
	return member.canAnswer() && !r.injector.isDown(member.id) && observed.cluster.IsMember(member.id) && observed.markedSlot < r.endSlot-1
}
