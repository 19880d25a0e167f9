package node_test

import (
	"fmt"
	"net"
	"net/netip"
	"os"
	"os/exec"
	"path/filepath"
	"slices"
	"strings"
	"sync"
	"syscall"
	"testing"
	"time"

	"github.com/mistral-grid/gridpact/client"
	"github.com/mistral-grid/gridpact/internal/config"
	"github.com/mistral-grid/gridpact/internal/lab/history"
	"github.com/mistral-grid/gridpact/internal/lab/labcontrol"
	"github.com/mistral-grid/gridpact/internal/lab/linkmodel"
	"github.com/mistral-grid/gridpact/internal/protocol/model"
	"github.com/mistral-grid/gridpact/internal/testutil"
	"github.com/mistral-grid/gridpact/internal/timeutil"
)

const conditionTimeout = 30 * time.Second

var binaryPath string

func TestMain(m *testing.M) {
	directory, err := os.MkdirTemp("", "gridpact-test")
	if err != nil {
		panic(err)
	}
	defer os.RemoveAll(directory)
	binaryPath = filepath.Join(directory, "gridpact")
	if output, err := exec.Command("go", "build", "-buildvcs=false", "-o", binaryPath, "../../cmd/gridpact").CombinedOutput(); err != nil {
		panic(fmt.Sprintf("build gridpact: %v\n%s", err, output))
	}
	m.Run()
}

// testCluster is a cluster of real processes on loopback.
type testCluster struct {
	t          *testing.T
	directory  string
	configPath string
	config     *config.Config
	processes  []*testProcess
}

type testProcess struct {
	command *exec.Cmd
	exited  chan struct{}
	lab     *labcontrol.Client
	records []history.Record
}

func getCurrentSlot() model.Slot { return model.GetSlot(timeutil.GetUnixTime()) }

// usedPorts keeps parallel tests from selecting a port that another has not bound yet.
var usedPorts sync.Map

// findFreePort returns a port that is free for TCP and UDP, below the kernel's ephemeral range.
func findFreePort() uint16 {
	// A process that a parallel test forks meanwhile would keep the probe sockets bound until its exec.
	syscall.ForkLock.RLock()
	defer syscall.ForkLock.RUnlock()
	for {
		port := uint16(22000 + time.Now().UnixNano()%10000)
		if _, used := usedPorts.LoadOrStore(port, true); used {
			continue
		}
		address := fmt.Sprint("127.0.0.1:", port)
		if listener, err := net.Listen("tcp", address); err == nil {
			listener.Close()
			if socket, err := net.ListenPacket("udp", address); err == nil {
				socket.Close()
				return port
			}
		}
	}
}

func findFreeAddress() netip.AddrPort { return netip.AddrPortFrom(config.LoopbackHost, findFreePort()) }

func newTestCluster(t *testing.T, controllerCount, maxFaults int) *testCluster {
	t.Helper()
	t.Parallel()
	clusterConfig, err := config.NewLoopback(model.NewCluster(controllerCount, maxFaults, controllerCount), config.DefaultBasePort)
	testutil.RequireNoError(t, err)
	for id := range clusterConfig.Controllers {
		clusterConfig.Controllers[id].Address = findFreeAddress()
	}
	cluster := &testCluster{t: t, directory: t.TempDir(), processes: make([]*testProcess, controllerCount)}
	cluster.configPath, err = config.WriteDirectory(cluster.directory, clusterConfig)
	testutil.RequireNoError(t, err)
	cluster.config, err = config.Load(cluster.configPath)
	testutil.RequireNoError(t, err)
	t.Cleanup(func() {
		for id := 0; t.Failed() && id < len(cluster.processes); id++ {
			t.Logf("log of controller %d:\n%s", id, cluster.readLog(id))
		}
	})
	return cluster
}

func (c *testCluster) getPath(kind string, id int) string {
	return filepath.Join(c.directory, fmt.Sprint(kind, "-", id))
}

func (c *testCluster) readLog(id int) string {
	content, _ := os.ReadFile(c.getPath("log", id))
	return string(content)
}

func (c *testCluster) waitForLog(id int, text string) {
	c.t.Helper()
	testutil.WaitUntil(c.t, conditionTimeout, fmt.Sprintf("controller %d logs %q", id, text), func() bool { return strings.Contains(c.readLog(id), text) })
}

func (c *testCluster) newNodeCommand(id int) *exec.Cmd {
	return exec.Command(binaryPath, "node", "--config", c.configPath, "--id", fmt.Sprint(id), "--data-dir", c.getPath("data", id))
}

// startController starts a process, in lab mode unless settings is nil.
func (c *testCluster) startController(id int, settings *labcontrol.Settings, arguments ...string) {
	c.t.Helper()
	command := c.newNodeCommand(id)
	log, err := os.OpenFile(c.getPath("log", id), os.O_WRONLY|os.O_CREATE|os.O_APPEND, 0o600)
	testutil.RequireNoError(c.t, err)
	defer log.Close()
	command.Args, command.Stderr = append(command.Args, arguments...), log
	var lab *labcontrol.Client
	if settings != nil {
		lab, err = labcontrol.Attach(command, *settings)
		testutil.RequireNoError(c.t, err)
		defer lab.CloseChildFiles()
		c.t.Cleanup(func() { lab.Close() })
	}
	c.processes[id] = c.startProcess(command)
	c.processes[id].lab = lab
}

// startProcess starts a process that ends with the test.
func (c *testCluster) startProcess(command *exec.Cmd) *testProcess {
	c.t.Helper()
	process := &testProcess{command: command, exited: make(chan struct{})}
	command.SysProcAttr = &syscall.SysProcAttr{Pdeathsig: syscall.SIGKILL}
	testutil.RequireNoError(c.t, command.Start())
	go func() {
		_ = command.Wait()
		close(process.exited)
	}()
	c.t.Cleanup(func() { process.stop(syscall.SIGKILL) })
	return process
}

func (p *testProcess) stop(signal syscall.Signal) {
	_ = p.command.Process.Signal(signal)
	<-p.exited
}

func (p *testProcess) hasExited() bool {
	select {
	case <-p.exited:
		return true
	default:
		return false
	}
}

// newLabSettings returns lossless links with the cluster's rate and delay.
func (c *testCluster) newLabSettings() *labcontrol.Settings {
	profile := linkmodel.Profile{Link: c.config.Cluster.Link}
	profile.LossPercent = 0
	network, err := labcontrol.NewNetwork(slices.Repeat([]linkmodel.Profile{profile}, len(c.processes)), 0)
	testutil.RequireNoError(c.t, err)
	c.t.Cleanup(func() { network.Close() })
	return &labcontrol.Settings{Seed: 1, Network: network}
}

// startAll starts every controller, waits until all are live, and makes controller 0 propose.
func (c *testCluster) startAll(settings *labcontrol.Settings) {
	c.t.Helper()
	for id := range c.processes {
		c.startController(id, settings)
	}
	for id := range c.processes {
		c.waitForLiveness(id, true)
	}
	c.submitProposal(0)
}

func (c *testCluster) getClient(id int) *client.Client {
	apiClient, err := client.New("http://"+c.config.GetAPIAddress(model.NodeID(id)).String(), client.Options{})
	testutil.RequireNoError(c.t, err)
	return apiClient
}

func (c *testCluster) waitForLiveness(id int, expected bool) {
	c.t.Helper()
	apiClient := c.getClient(id)
	testutil.WaitUntil(c.t, conditionTimeout, fmt.Sprintf("controller %d has live=%v", id, expected), func() bool {
		status, err := apiClient.GetStatus(c.t.Context())
		return err == nil && status.Live == expected
	})
}

func (c *testCluster) getStatus(id int) client.Status {
	c.t.Helper()
	apiClient := c.getClient(id)
	defer apiClient.Close()
	status, err := apiClient.GetStatus(c.t.Context())
	testutil.RequireNoError(c.t, err)
	return status
}

// submitProposal repeats the request while the controller cannot deliver it.
func (c *testCluster) submitProposal(id int) {
	c.t.Helper()
	apiClient := c.getClient(id)
	testutil.WaitUntil(c.t, conditionTimeout, fmt.Sprintf("controller %d accepts a proposal", id), func() bool {
		_, err := apiClient.SetProposal(c.t.Context(), 120_000, 1000)
		return err == nil
	})
}

// waitForOutcome returns the slot as soon as the controller has decided or refused it.
func (c *testCluster) waitForOutcome(id int, slot model.Slot) (record client.Slot) {
	c.t.Helper()
	apiClient := c.getClient(id)
	testutil.WaitUntil(c.t, conditionTimeout, fmt.Sprintf("controller %d decides slot %d", id, slot), func() bool {
		var err error
		record, err = apiClient.GetSlot(c.t.Context(), int64(slot))
		return err == nil && record.State != client.StatePending
	})
	return record
}

// listRecords returns the lab records of one kind that the controller has written so far.
func (c *testCluster) listRecords(id int, kind history.Kind) []history.Record {
	c.t.Helper()
	process := c.processes[id]
	var err error
	process.records, err = process.lab.ReadRecords(process.records)
	testutil.RequireNoError(c.t, err)
	return slices.DeleteFunc(slices.Clone(process.records), func(record history.Record) bool { return record.Kind != kind })
}
