// Command floodbench measures what misbehaving HTTP clients do to a real controller and to its other clients.
//
// It starts a cluster on loopback, confines controller 1 to the given CPUs, and runs each workload against that controller.
package main

import (
	"context"
	"errors"
	"flag"
	"fmt"
	"log"
	"os"
	"os/exec"
	"path/filepath"
	"slices"
	"strconv"
	"strings"
	"sync"
	"sync/atomic"
	"time"

	"github.com/prometheus/procfs"

	"github.com/mistral-grid/gridpact/client"
	"github.com/mistral-grid/gridpact/internal/timeutil"
)

const (
	controllerCount = 7
	targetID        = 1
	settleTime      = 3 * time.Second
	probeInterval   = 50 * time.Millisecond
)

var (
	binary        = flag.String("binary", "gridpact", "gridpact binary")
	cpuList       = flag.String("cpus", "0,1", "CPUs of the flooded controller, in the syntax of taskset")
	basePort      = flag.Int("base-port", 23400, "port of controller 0")
	duration      = flag.Duration("duration", 10*time.Second, "duration of each workload")
	usesOtherHost = flag.Bool("other-host", false, "flood from 127.0.0.2, so that the controller can tell the flood from the probes")
	filter        = flag.String("workload", "", "run only the workloads whose name contains this text")
)

func main() {
	flag.Parse()
	fmt.Println("workload                fences  counted out  decision max  probes failed  probe p50  probe max  CPU cores  peak RSS")
	for _, load := range listWorkloads() {
		if !strings.Contains(load.name, *filter) {
			continue
		}
		if err := measureWorkload(load); err != nil {
			log.Fatalf("workload=%q: %v", load.name, err)
		}
	}
}

func getAddress(id int) string { return fmt.Sprint("127.0.0.1:", *basePort+id) }

// startCluster returns the process ID of the target. The processes end with ctx, and are then waited for in workers.
func startCluster(ctx context.Context, directory string, workers *sync.WaitGroup) (targetPID int, err error) {
	output, err := exec.CommandContext(ctx, *binary, "init", "--dir", directory, "--controllers", strconv.Itoa(controllerCount), "--max-faults", "1", "--base-port", strconv.Itoa(*basePort)).CombinedOutput()
	if err != nil {
		return 0, fmt.Errorf("init: %w: %s", err, output)
	}
	for id := range controllerCount {
		arguments := []string{*binary, "node", "--config", filepath.Join(directory, "cluster.yaml"), "--id", strconv.Itoa(id), "--data-dir", filepath.Join(directory, strconv.Itoa(id))}
		if id == targetID {
			arguments = append([]string{"taskset", "-c", *cpuList}, arguments...)
		}
		process := exec.CommandContext(ctx, arguments[0], arguments[1:]...)
		if err := process.Start(); err != nil {
			return 0, err
		}
		workers.Go(func() { _ = process.Wait() })
		if id == targetID {
			targetPID = process.Process.Pid
		}
	}
	return targetPID, nil
}

func measureWorkload(load workload) error {
	directory, err := os.MkdirTemp("", "floodbench")
	if err != nil {
		return err
	}
	defer os.RemoveAll(directory)
	var workers sync.WaitGroup
	defer workers.Wait()
	ctx, cancel := context.WithCancel(context.Background())
	defer cancel()
	pid, err := startCluster(ctx, directory, &workers)
	if err != nil {
		return err
	}
	peer, target := newClient(0), newClient(targetID)
	if err := waitUntilValid(ctx, peer, target); err != nil {
		return err
	}
	var fenceCount, maxDecisionMicroseconds atomic.Int64
	workers.Go(func() {
		_ = target.WatchEvents(ctx, client.WatchOptions{}, func(event client.Event) error {
			switch event.Type {
			case client.EventFenced:
				fenceCount.Add(1)
			case client.EventDecided:
				maxDecisionMicroseconds.Store(max(maxDecisionMicroseconds.Load(), int64(event.LatencyMilliseconds*1000)))
			}
			return nil
		})
	})
	time.Sleep(settleTime)
	fenceCount.Store(0)
	maxDecisionMicroseconds.Store(0)

	firstSlot, startCPU := time.Now().UnixMilli()/250, getCPUSeconds(pid)
	floodContext, stopFlood := context.WithTimeout(ctx, *duration)
	defer stopFlood()
	for range load.connectionCount {
		workers.Go(func() { load.runConnection(floodContext, getAddress(targetID)) })
	}
	latencies, failureCount := probeTarget(floodContext)
	lastSlot, cpuSeconds := time.Now().UnixMilli()/250-1, getCPUSeconds(pid)-startCPU
	time.Sleep(settleTime)

	slots, err := peer.ListSlots(ctx, firstSlot, lastSlot)
	if err != nil {
		return err
	}
	countedOut := slices.DeleteFunc(slices.Clone(slots), func(slot client.Slot) bool { return !slices.Contains(slot.Excluded, targetID) })
	fmt.Printf("%-23s %6d %6d of %2d %10.0f ms %7d of %3d %7.1f ms %7.0f ms %10.2f %6d MB\n", load.name, fenceCount.Load(), len(countedOut), len(slots),
		float64(maxDecisionMicroseconds.Load())/1000, failureCount, len(latencies), timeutil.ConvertToMilliseconds(latencies[len(latencies)/2]),
		timeutil.ConvertToMilliseconds(latencies[len(latencies)-1]), cpuSeconds/duration.Seconds(), getPeakResidentBytes(pid)>>20)
	return nil
}

func newClient(id int) *client.Client {
	controller, err := client.New(getAddress(id), client.Options{Timeout: 3 * time.Second})
	if err != nil {
		log.Fatal(err)
	}
	return controller
}

// waitUntilValid makes peer propose, until the output of target is valid.
func waitUntilValid(ctx context.Context, peer, target *client.Client) error {
	for range 120 {
		_, _ = peer.SetProposal(ctx, 1000, client.MaxSlotCount) // It fails until peer is live.
		if status, err := target.GetStatus(ctx); err == nil && status.Output.Valid {
			return nil
		}
		time.Sleep(250 * time.Millisecond)
	}
	return fmt.Errorf("controller %d has no valid output after 30 s", targetID)
}

// probeTarget is a well-behaved client. It makes each request on a new connection, and returns the latencies in ascending order.
func probeTarget(ctx context.Context) (latencies []time.Duration, failureCount int) {
	probes := []func(*client.Client) error{
		func(c *client.Client) error { _, err := c.GetStatus(context.Background()); return err },
		func(c *client.Client) error { _, err := c.SetProposal(context.Background(), 0, 1); return err },
		func(c *client.Client) error { _, err := c.GetCluster(context.Background()); return err },
		receiveBufferedEvent,
	}
	for timeutil.SleepUnlessDone(ctx, probeInterval) {
		prober, start := newClient(targetID), time.Now()
		if probes[len(latencies)%len(probes)](prober) != nil {
			failureCount++
		}
		latencies = append(latencies, time.Since(start))
		prober.Close()
	}
	slices.Sort(latencies)
	return latencies, failureCount
}

func receiveBufferedEvent(prober *client.Client) error {
	options := client.WatchOptions{Replay: true, OnDisconnect: func(cause error) error { return cause }}
	if err := prober.WatchEvents(context.Background(), options, func(client.Event) error { return context.Canceled }); !errors.Is(err, context.Canceled) {
		return err
	}
	return nil
}

func getCPUSeconds(pid int) float64 {
	stat, err := openProcess(pid).Stat()
	if err != nil {
		log.Fatal(err)
	}
	return stat.CPUTime()
}

func getPeakResidentBytes(pid int) uint64 {
	status, err := openProcess(pid).NewStatus()
	if err != nil {
		log.Fatal(err)
	}
	return status.VmHWM
}

func openProcess(pid int) procfs.Proc {
	process, err := procfs.NewProc(pid)
	if err != nil {
		log.Fatal(err)
	}
	return process
}
