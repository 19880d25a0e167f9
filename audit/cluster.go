package main

import (
	"context"
	"errors"
	"fmt"
	"net/http"
	"os"
	"os/exec"
	"path/filepath"
	"slices"
	"strconv"
	"sync"
	"sync/atomic"
	"syscall"
	"time"

	"github.com/mistral-grid/gridpact/internal/config"
	"github.com/mistral-grid/gridpact/internal/protocol/model"
)

const (
	basePort                 = 14000
	defaultDelayMilliseconds = 5
)

// cluster runs the controllers and fills the record.
type cluster struct {
	options options
	network *network
	// observers counts the goroutines that write to the record.
	observers sync.WaitGroup
	// newestOutcome is the newest slot for which any controller has sent an outcome event.
	newestOutcome    atomic.Int64
	proposalSequence atomic.Int64
	fileSequence     atomic.Int64
	loadPattern      atomic.Int32
	// addedSitesConfigPath is the cluster file of the added sites. Only the injector sets it.
	addedSitesConfigPath string

	mutex           sync.Mutex // Guards the fields below.
	record          *Record
	nodes           []*node // The newest process of each controller, or nil before its first.
	isRemoved       map[int]bool
	excludedIndexes map[string]int
}

// node is the handle of one process.
type node struct {
	*Process
	index         int
	url           string
	modbusAddress string
	client        *http.Client
	command       *exec.Cmd
	lifetime      context.Context // Ends after the process has exited.
	live          atomic.Bool
	reachable     atomic.Bool
	// slowedAt is the Instant of the last status with IsSlowed, or 0.
	slowedAt atomic.Int64
	// isExitPlanned means that the exit of the process is part of a planned absence, and no fault.
	isExitPlanned atomic.Bool
	// reportsArmed is false for releases without that flag, whose Modbus map also lacks it.
	reportsArmed atomic.Bool
	clock        *wallClock
	// proposing is held during a proposal request, and for ever after an unanswered one.
	proposing atomic.Bool
	// previousEventID is the newest event ID of the controller's previous process, or empty.
	previousEventID string

	mutex          sync.Mutex // Guards Process and the fields below.
	recentEventIDs []string
	clockSettings  []clockSetting
}

func createCluster(options options, network *network) (*cluster, error) {
	created := &cluster{
		options:         options,
		network:         network,
		nodes:           make([]*node, options.controllerCount+maxSitesPerChange),
		isRemoved:       map[int]bool{},
		excludedIndexes: map[string]int{"": 0, "[]": 0},
		record: &Record{
			Version: recordVersion, Seed: options.seed, ControllerCount: options.controllerCount, MaxFaults: options.maxFaults, ConfirmationCount: options.confirmationCount,
			ExcludedLists: [][]int{{}}, Coordinators: map[Slot][]int{}, HostLag: map[Slot]time.Duration{},
		},
	}
	slowLinks := options.listSlowLinks()
	err := created.writeClusterFile(slowLinks)
	if err != nil {
		return nil, err
	}
	loaded, err := config.Load(created.getConfigPath())
	if err != nil {
		return nil, err
	}
	created.record.InitialCluster = loaded.Cluster
	for _, link := range slowLinks {
		created.record.SlowControllers = append(created.record.SlowControllers, link.group.listControllers()...)
	}
	return created, nil
}

func (c *cluster) writeClusterFile(slowLinks []*impairment) error {
	directory, count := c.options.outputDirectory, c.options.controllerCount
	inventoryPath := filepath.Join(directory, "inventory.csv")
	if err := errors.Join(os.MkdirAll(directory, 0o755), os.Mkdir(filepath.Join(directory, "logs"), 0o755)); err != nil {
		return err
	}
	if err := os.WriteFile(inventoryPath, formatInventory(count, basePort, slowLinks), 0o644); err != nil {
		return err
	}
	output, err := exec.Command(c.options.binary, "init", "--dir", directory, "--inventory", inventoryPath,
		"--max-faults", strconv.Itoa(c.options.maxFaults), "--depth", strconv.Itoa(knowledgeDepth),
		"--confirmation-count", strconv.Itoa(c.options.confirmationCount)).CombinedOutput()
	if err != nil {
		return fmt.Errorf("gridpact init: %w: %s", err, output)
	}
	// The steps aim their faults at the acceptors of the recorded epochs, so only a step may change the committee.
	defaultTimeout := fmt.Sprint("acceptor_timeout_ms: ", model.DefaultAcceptorTimeout.Milliseconds())
	if err := editFile(c.getConfigPath(), c.getConfigPath(), defaultTimeout, "acceptor_timeout_ms: 0"); err != nil {
		return err
	}
	const line = "delay_ms: %d\n"
	return editFile(c.getConfigPath(), c.getConfigPath(), fmt.Sprintf(line, defaultDelayMilliseconds), fmt.Sprintf(line, c.options.declaredDelayMilliseconds))
}

func (c *cluster) getDataDirectory(controller int) string {
	return filepath.Join(c.options.outputDirectory, "data", strconv.Itoa(controller))
}

func (c *cluster) getLogPath(controller int) string {
	return filepath.Join(c.options.outputDirectory, "logs", strconv.Itoa(controller)+".log")
}

func (c *cluster) getConfigPath() string {
	return filepath.Join(c.options.outputDirectory, "cluster.yaml")
}

func (c *cluster) getNode(controller int) *node {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	return c.nodes[controller]
}

func (c *cluster) addError(format string, arguments ...any) {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	c.record.Errors = append(c.record.Errors, formatTime(getNow())+" "+fmt.Sprintf(format, arguments...))
}

func (c *cluster) addFault(fault Fault) {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	c.record.Faults = append(c.record.Faults, fault)
}

func (c *cluster) addAbsence(absence Fault) {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	c.record.Absences = append(c.record.Absences, absence)
	if absence.Kind == absenceRemoval {
		c.isRemoved[absence.Controller] = true
	}
}

// getLastRepairTime returns 0 before the first fault.
func (c *cluster) getLastRepairTime() (last Instant) {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	for _, fault := range c.record.Faults {
		last = max(last, fault.End)
	}
	return last
}

// createCommand returns a gridpact node command, which is killed when ctx or the audit ends.
func (c *cluster) createCommand(ctx context.Context, configPath string, controller int, dataDirectory string, flags ...string) *exec.Cmd {
	arguments := []string{"node", "--config", configPath, "--id", strconv.Itoa(controller), "--data-dir", dataDirectory}
	command := exec.CommandContext(ctx, c.options.binary, slices.Concat(arguments, flags, c.options.nodeFlags)...)
	// Pdeathsig follows the creating thread. No goroutine exits while locked to a thread, so threads end only with the audit.
	command.SysProcAttr = &syscall.SysProcAttr{Pdeathsig: syscall.SIGKILL, Setpgid: true}
	return command
}

// startNode uses the cluster file of init, because a change of the configuration requires no new file. An added site without its disk is not in that file.
func (c *cluster) startNode(controller int, disk Disk, parent int, clockOffset *time.Duration) error {
	if controller >= c.options.controllerCount && disk != diskKept {
		return c.startNodeFromFile(c.addedSitesConfigPath, controller, disk, parent, clockOffset)
	}
	return c.startNodeFromFile(c.getConfigPath(), controller, disk, parent, clockOffset)
}

// startNodeFromFile starts a process and its observers. A restart also records the fault that it ends.
// With a clockOffset, the process has that offset and its clock can be stepped.
func (c *cluster) startNodeFromFile(configPath string, controller int, disk Disk, parent int, clockOffset *time.Duration) error {
	logFile, err := os.OpenFile(c.getLogPath(controller), os.O_APPEND|os.O_CREATE|os.O_WRONLY, 0o644)
	if err != nil {
		return err
	}
	defer logFile.Close()
	// A second loopback address lets Modbus use the API's port number.
	modbusAddress := fmt.Sprintf("127.0.0.2:%d", basePort+controller)
	command := c.createCommand(context.Background(), configPath, controller, c.getDataDirectory(controller),
		"--modbus-listen", modbusAddress, "--modbus-proposal-lifetime", (modbusProposalSlots * slotLength).String())
	command.Stderr = logFile
	var clock *wallClock
	var clockSettings []clockSetting
	startTime := getNow()
	if clockOffset == nil {
		err = command.Start()
	} else {
		clockSettings = []clockSetting{{startTime, *clockOffset}}
		clock, err = startWithWallClock(command, *clockOffset)
	}
	if err != nil {
		return fmt.Errorf("start controller %d: %w", controller, err)
	}
	lifetime, endLifetime := context.WithCancel(context.Background())
	started := &node{
		Process:       &Process{Controller: controller, Disk: disk, Parent: parent, Started: startTime, Killed: never, Exited: never},
		url:           fmt.Sprintf("http://127.0.0.1:%d", basePort+controller),
		client:        &http.Client{Transport: &http.Transport{MaxIdleConnsPerHost: 3, DisableCompression: true}},
		command:       command,
		lifetime:      lifetime,
		modbusAddress: modbusAddress,
		clock:         clock,
		clockSettings: clockSettings,
	}
	c.mutex.Lock()
	previous, isRemoved := c.nodes[controller], c.isRemoved[controller]
	started.index = len(c.record.Processes)
	c.record.Processes = append(c.record.Processes, started.Process)
	c.nodes[controller] = started
	c.mutex.Unlock()
	if previous != nil {
		if !isRemoved && !previous.isExitPlanned.Load() {
			c.addFault(newFault(controller, faultKill, interval{previous.Killed, previous.Exited}, interval{startTime, startTime}))
		}
		if eventIDs := previous.getRecentEventIDs(); len(eventIDs) > 0 {
			started.previousEventID = eventIDs[len(eventIDs)-1]
		}
	}
	c.observers.Go(func() { c.waitForExit(started); endLifetime() })
	c.observers.Go(func() { c.observeNode(started) })
	return nil
}

func (c *cluster) waitForExit(target *node) {
	err := target.command.Wait()
	target.reachable.Store(false)
	target.client.CloseIdleConnections()
	target.mutex.Lock()
	defer target.mutex.Unlock()
	target.Exited = getNow()
	if target.Killed == never && !target.isExitPlanned.Load() {
		c.addError("controller %d (%s disk) exited without a signal from the audit: %v", target.Controller, target.Disk, err)
	}
	target.Killed = min(target.Killed, target.Exited)
}

// killNodes sends SIGKILL to all controllers first, and then waits for their exits.
func (c *cluster) killNodes(controllers []int) {
	var targets []*node
	for _, controller := range controllers {
		if target := c.getNode(controller); target != nil {
			target.mutex.Lock()
			target.Killed = min(target.Killed, getNow())
			target.mutex.Unlock()
			_ = target.command.Process.Kill() // waitForExit reports a process that had already exited.
			targets = append(targets, target)
		}
	}
	for _, target := range targets {
		<-target.lifetime.Done()
	}
}

// pauseNode stops a controller for length. A status request waits in its socket, so it is served directly after SIGCONT.
func (c *cluster) pauseNode(controller int, length time.Duration) {
	target := c.getNode(controller)
	start := getNow()
	_ = target.command.Process.Signal(syscall.SIGSTOP) // waitForExit reports a process that has exited.
	stopped := getNow()
	sleepUntil(start + length - 50*time.Millisecond)
	replies := make(chan *Status, 1)
	go func() { replies <- target.getStatus() }()
	sleepUntil(start + length)
	resumed := getNow()
	_ = target.command.Process.Signal(syscall.SIGCONT)
	c.addFault(newFault(controller, faultPause, interval{start, stopped}, interval{resumed, getNow()}))
	if status := <-replies; status != nil {
		status.Earliest, status.AfterPause = max(status.Earliest, resumed), true
		target.addStatus(status)
	}
}

// waitUntilLive returns the controllers that are not live at the timeout.
func (c *cluster) waitUntilLive(timeout time.Duration) []int {
	for deadline := getNow() + timeout; ; time.Sleep(50 * time.Millisecond) {
		var fenced []int
		for _, controller := range c.listControllers() {
			if !c.getNode(controller).live.Load() {
				fenced = append(fenced, controller)
			}
		}
		if len(fenced) == 0 || getNow() > deadline {
			return fenced
		}
	}
}

// listControllers returns the controllers that have been started and not removed.
func (c *cluster) listControllers() (controllers []int) {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	for controller, newest := range c.nodes {
		if newest != nil && !c.isRemoved[controller] {
			controllers = append(controllers, controller)
		}
	}
	return controllers
}

// runConcurrently calls action for each controller, with at most limit calls at a time.
func runConcurrently(controllers []int, limit int, action func(controller int)) {
	var group sync.WaitGroup
	semaphore := make(chan struct{}, limit)
	for _, controller := range controllers {
		semaphore <- struct{}{}
		group.Go(func() { action(controller); <-semaphore })
	}
	group.Wait()
}
