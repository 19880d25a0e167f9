package launcher

import (
	"context"
	"errors"
	"fmt"
	"io"
	"math/rand/v2"
	"net"
	"net/http"
	"time"

	"github.com/mistral-grid/gridpact/internal/api"
	"github.com/mistral-grid/gridpact/internal/api/dashboard"
	"github.com/mistral-grid/gridpact/internal/config"
	"github.com/mistral-grid/gridpact/internal/lab/history"
	"github.com/mistral-grid/gridpact/internal/lab/report"
	"github.com/mistral-grid/gridpact/internal/lab/scenario"
	"github.com/mistral-grid/gridpact/internal/protocol/model"
	"github.com/mistral-grid/gridpact/internal/timeutil"
)

const (
	// demoRetentionSlots bounds the disk use to one hour of history.
	demoRetentionSlots = 3600 * 4
	// defaultDashboardPort is just below the controllers' default ports.
	defaultDashboardPort = config.DefaultBasePort - 1
)

// DemoOptions configures RunDemo.
type DemoOptions struct {
	ControllerCount int
	// BasePort and DashboardPort are chosen if they are 0.
	BasePort, DashboardPort int
	StartTimeout            time.Duration
	// Program is how the printed examples call this program.
	Program string
	Output  io.Writer
}

// newDemoScenario scales the reference cluster to controllerCount.
func newDemoScenario(controllerCount int) *scenario.Scenario {
	source := scenario.New(controllerCount, scenario.GetScaledMaxFaults(controllerCount), 1)
	source.Name, source.Seed, source.Zones = "gridpact up", rand.Int64(), min(scenario.ReferenceZones, max(3, controllerCount/10))
	return source
}

// RunDemo runs a cluster on emulated reference links, with built-in proposals and a
// dashboard, until ctx ends. It returns an error if a promise was broken meanwhile.
func RunDemo(ctx context.Context, options DemoOptions) (err error) {
	source := newDemoScenario(options.ControllerCount)
	if err := source.Validate(); err != nil {
		return InputError{fmt.Errorf("--%w", err)}
	}
	if err := validateStartTimeout(options.StartTimeout); err != nil {
		return InputError{err}
	}
	listener, err := listenForDashboard(options.DashboardPort)
	if err != nil {
		return err
	}
	defer listener.Close()
	setup := clusterOptions{
		cluster: source.GetCluster(), zones: source.ListZones(), profiles: source.ListLinkProfiles(), seed: source.Seed,
		Placement: Placement{BasePort: options.BasePort}, preferredBasePort: config.DefaultBasePort,
	}
	setup.cluster.RetentionSlots = demoRetentionSlots
	runContext, cluster, err := openCluster(ctx, setup)
	if err != nil {
		return err
	}
	defer func() { err = errors.Join(err, cluster.close()) }()
	terminal := newDemoTerminal(cluster, &options, fmt.Sprintf("http://%s/", listener.Addr()))
	recorder, err := report.NewRecorder(report.Options{
		Header: history.Header{Name: source.Name, Seed: source.Seed, Cluster: cluster.cluster, HasUnplannedChanges: true, HasBuiltInProposals: true}, OnSlot: terminal.printSlot,
		ReorderWindow: 2 * model.SlotDuration,
	})
	if err != nil {
		return err
	}
	backend := newDemoBackend(cluster, recorder, terminal)
	stopCollection := cluster.startCollection(&epochFollower{demoBackend: backend, epoch: 1})
	err = serveDemo(runContext, backend, listener, options.StartTimeout)
	terminal.close()
	stopCollection()
	if ctx.Err() != nil || errors.Is(err, errOutputClosed) {
		err = nil
	}
	if recorder.GetViolationCount() > 0 {
		err = errors.Join(err, errors.New(recorder.GetSnapshot().Notices[0].Text))
	}
	return err
}

func listenForDashboard(port int) (net.Listener, error) {
	if port == 0 {
		if listener, err := net.Listen("tcp", fmt.Sprint("127.0.0.1:", defaultDashboardPort)); err == nil {
			return listener, nil
		}
	}
	listener, err := net.Listen("tcp", fmt.Sprint("127.0.0.1:", port))
	if err != nil {
		return nil, InputError{fmt.Errorf("--dashboard-port=%d: %w", port, err)}
	}
	return listener, nil
}

// serveDemo returns the cause with which ctx ends, or the reason why the cluster did not start.
func serveDemo(ctx context.Context, backend *demoBackend, listener net.Listener, startTimeout time.Duration) error {
	cluster := backend.cluster
	backend.terminal.printLine(fmt.Sprintf("Starting %s, one process each. Up to %d can fail at once.", cluster.describePorts(), cluster.cluster.MaxFaults))
	cluster.startProcesses()
	if err := cluster.waitUntilLive(ctx, timeutil.GetUnixTime()+startTimeout); err != nil {
		return err
	}
	defer startTasks(ctx, cluster.submitDemoProposals, backend.roster.followRoster, backend.observer.observeControllers)()
	if !waitForFullRate(ctx, backend.observer) {
		return context.Cause(ctx)
	}
	firstSlot := model.GetSlot(timeutil.GetUnixTime()) + 1
	cluster.controllers[0].addRecord(history.Record{Kind: history.KindMeasurementStarted, Slot: firstSlot})
	// Until the recorder and the observer have seen the start, the page would report an outage.
	if !sleepUntil(ctx, firstSlot.GetStart()) {
		return context.Cause(ctx)
	}

	server := &http.Server{
		Handler:     api.NewBrowserGuard(dashboard.NewHandler(backend, backend)),
		ReadTimeout: requestTimeout, WriteTimeout: requestTimeout, IdleTimeout: time.Minute,
	}
	defer server.Close()
	go func() { cluster.fail(fmt.Errorf("serve the dashboard: %w", server.Serve(listener))) }()
	backend.terminal.printInstructions()
	<-ctx.Done()
	return context.Cause(ctx)
}

// waitForFullRate returns once a few slots in a row have had proposals, and the least stride and action delay. The start
// of 1,000 processes saturates a host, which raises both for some seconds after all are live. The first changes of the
// output then make all controllers sync on the one disk. It reports false if ctx has ended.
func waitForFullRate(ctx context.Context, observer *statusObserver) bool {
	// A machine that needs longer is too slow for the cluster, and the printed slots must show that.
	const requiredSlotCount, maxSlotCount = 6, 60
	fullRateCount := 0
	for slotCount := 0; slotCount < maxSlotCount && fullRateCount < requiredSlotCount; slotCount++ {
		if !sleepUntil(ctx, (model.GetSlot(timeutil.GetUnixTime()) + 1).GetStart()) {
			return false
		}
		fullRateCount++
		if status := observer.getReference(); status.StrideSlots > 1 || status.ActionDelaySlots > 1 {
			fullRateCount = 0
		}
	}
	return true
}
