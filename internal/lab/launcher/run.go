package launcher

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"io"
	"path/filepath"
	"time"

	"github.com/mistral-grid/gridpact/internal/lab/history"
	"github.com/mistral-grid/gridpact/internal/lab/report"
	"github.com/mistral-grid/gridpact/internal/lab/scenario"
	"github.com/mistral-grid/gridpact/internal/protocol/model"
	"github.com/mistral-grid/gridpact/internal/timeutil"
)

// Options configures Run.
type Options struct {
	Placement
	// OutputDirectory must exist. It receives the results and the controllers' log.
	OutputDirectory string
	// StartAt is the start of measured slot 0, rounded up to a slot boundary. It is
	// required with Hosts. Otherwise the measurement starts once every controller is live.
	StartAt      time.Time
	StartTimeout time.Duration
	// DisableLinkEmulation removes the rate, delay, loss, budget and trunks of the emulated links. Cuts still work.
	DisableLinkEmulation bool
	// Messages receives a line for each phase of the run.
	Messages io.Writer
	// OnSlot receives the result of each measured slot. With Hosts, only its Index is set.
	OnSlot func(report.SlotResult)
}

// Result describes a run, also one that failed.
type Result struct {
	// Summary is nil with Hosts, because one host's history cannot be checked alone.
	Summary *report.Summary
	// SubmittedProposals were due at running controllers. The API confirmed ConfirmedProposals before
	// their cut-off, and answered RefusedProposals with 503, because the controller could not deliver them.
	SubmittedProposals, ConfirmedProposals, RefusedProposals int64
	// LongestFaultDelay is the most by which a fault began, or a pause or cut ended, after its scheduled time.
	LongestFaultDelay time.Duration
}

// recorder is a report.Recorder or a hostRecorder.
type recorder interface {
	recordSink
	Close(history.Resources) (*report.Summary, error)
}

// Run executes a validated scenario on real processes. A broken promise is
// reported in the summary. With an error, the result covers the run up to it.
func Run(ctx context.Context, source *scenario.Scenario, options Options) (result Result, err error) {
	if err := cmp.Or(source.ValidateForRealRun(), options.validate(source)); err != nil {
		return result, InputError{err}
	}
	log := newBoundedLog(filepath.Join(options.OutputDirectory, logFileName))
	defer func() { err = errors.Join(err, log.Close()) }()
	setup := clusterOptions{
		cluster: source.GetCluster(), changes: source.PlanChanges(), zones: source.ListZones(),
		holdsUntilLowered: source.Proposals.HoldsUntilLowered, seed: source.Seed, Placement: options.Placement, log: log,
	}
	if !options.DisableLinkEmulation {
		setup.profiles = source.ListLinkProfiles()
	}
	if options.hasHosts() {
		setup.clusterID = fmt.Sprint("run-", options.getFirstSlot())
	}
	ctx, cluster, err := openCluster(ctx, setup)
	if err != nil {
		return result, err
	}
	defer func() { err = errors.Join(err, cluster.close()) }()
	if err := log.open(options.hasHosts()); err != nil {
		return result, err
	}
	sink, err := options.openRecorder(source, cluster)
	if err != nil {
		return result, err
	}
	run := newScenarioRun(source, &options, cluster, sink)
	runError := run.executePhases(ctx)
	result = Result{
		SubmittedProposals: run.proposer.submittedCount.Load(), ConfirmedProposals: run.proposer.confirmedCount.Load(),
		RefusedProposals: run.proposer.refusedCount.Load(), LongestFaultDelay: run.injector.longestDelay,
	}
	result.Summary, err = sink.Close(run.resources)
	return result, errors.Join(runError, err)
}

func (o *Options) hasHosts() bool { return len(o.Hosts) > 0 }

func (o *Options) getFirstSlot() model.Slot {
	return model.GetSlot(time.Duration(o.StartAt.UnixNano())-1) + 1
}

func (o *Options) validate(source *scenario.Scenario) error {
	if err := validateStartTimeout(o.StartTimeout); err != nil {
		return err
	}
	switch endSlot := o.getFirstSlot() + model.Slot(source.Slots); {
	case !o.hasHosts():
		return nil
	case o.StartAt.IsZero() || o.KeyFile == "" || o.DataDirectory == "" || o.BasePort == 0:
		return errors.New("--hosts requires --start-at, --key-file, --data-dir and a --base-port above 0")
	case time.Until(o.StartAt) > 24*time.Hour:
		return fmt.Errorf("--start-at=%s, expected a time within the next 24 hours", o.StartAt.Format(time.RFC3339))
	case o.StartAt.Unix() < 0 || endSlot.GetStart() <= timeutil.GetUnixTime():
		return fmt.Errorf("--start-at=%s: the run of %d slots has already ended", o.StartAt.Format(time.RFC3339), source.Slots)
	}
	return nil
}

func (o *Options) openRecorder(source *scenario.Scenario, cluster *localCluster) (recorder, error) {
	// A real network can delay or drop a datagram without a record, as a slow link does.
	header := history.Header{
		Name: source.Name, Seed: source.Seed, Cluster: cluster.cluster, SlotCount: int64(source.Slots),
		Links: history.NewLinkClasses(source.ListLinkProfiles()), HasSlowLinks: source.HasSlowLinks() || o.hasHosts(),
		HasHostStalls: true,
	}
	for _, change := range cluster.changes {
		header.Changes = append(header.Changes, change.Cluster)
	}
	if o.hasHosts() {
		return openHostRecorder(o, &header, cluster.listIDs())
	}
	return report.NewRecorder(report.Options{Header: header, OutputDirectory: o.OutputDirectory, OnSlot: o.OnSlot})
}
