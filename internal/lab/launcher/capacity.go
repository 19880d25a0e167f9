package launcher

import (
	"fmt"
	"math"
	"os"
	"path/filepath"
	"runtime"
	"strconv"
	"strings"
	"syscall"

	"golang.org/x/sys/unix"

	"github.com/mistral-grid/gridpact/internal/lab/scenario"
	"github.com/mistral-grid/gridpact/internal/protocol/model"
)

// The resources that one controller needs, with a margin.
const (
	controllersPerCore       = 64
	memoryBytesPerController = 25e6
	threadsPerController     = 12
	// filesPerController counts the launcher's descriptors: process, log, lab socket, inbox timer,
	// API connection and one in transition.
	filesPerController = 6
	reservedFileCount  = 256
)

// DefaultControllerCount is the size of the cluster if the machine has the resources for it.
const DefaultControllerCount = scenario.ReferenceControllers

// raiseFileLimit raises the hard limit too, where the process is privileged.
func raiseFileLimit(controllerCount int) error {
	required := uint64(controllerCount*filesPerController + reservedFileCount)
	var limit syscall.Rlimit
	if err := syscall.Getrlimit(syscall.RLIMIT_NOFILE, &limit); err != nil || limit.Cur >= required {
		return err
	}
	if err := syscall.Setrlimit(syscall.RLIMIT_NOFILE, &syscall.Rlimit{Cur: required, Max: max(required, limit.Max)}); err != nil {
		return fmt.Errorf("%d controllers need %d open files, but the hard limit (ulimit -Hn) is %d: %w", controllerCount, required, limit.Max, err)
	}
	return nil
}

// machineLimit is one resource, and the number of controllers for which it suffices.
type machineLimit struct {
	description     string
	controllerCount float64
}

// ChooseControllerCount returns DefaultControllerCount, or fewer and a description of the limiting resource.
func ChooseControllerCount() (count int, limitDescription string) {
	// GOMAXPROCS follows the CPU affinity and the cgroup's CPU quota.
	coreCount := runtime.GOMAXPROCS(0)
	memoryBytes := min(readKeyedNumber("/proc/meminfo", "MemAvailable:")*1024,
		readCgroupLimit("", "memory.max"), readCgroupLimit("memory", "memory.limit_in_bytes"))
	taskCount := min(getResourceLimit(unix.RLIMIT_NPROC).current, readKeyedNumber("/proc/sys/kernel/pid_max", ""),
		readCgroupLimit("", "pids.max"), readCgroupLimit("pids", "pids.max"))
	fileCount := getResourceLimit(unix.RLIMIT_NOFILE).maximum
	// A fifth of the memory and of the tasks stays free for the launcher and other programs.
	const usableFraction = 0.8
	return applyMachineLimits([]machineLimit{
		{fmt.Sprintf("%d cores", coreCount), float64(coreCount * controllersPerCore)},
		{fmt.Sprintf("%.0f MB of available memory", memoryBytes/1e6), memoryBytes * usableFraction / memoryBytesPerController},
		{fmt.Sprintf("a limit of %.0f processes and threads", taskCount), taskCount * usableFraction / threadsPerController},
		{fmt.Sprintf("a limit of %.0f open files", fileCount), (fileCount - reservedFileCount) / filesPerController},
	})
}

func applyMachineLimits(limits []machineLimit) (count int, limitDescription string) {
	count = DefaultControllerCount
	for _, limit := range limits {
		if limit.controllerCount < float64(count) {
			count, limitDescription = int(limit.controllerCount), limit.description
		}
	}
	return roundControllerCount(count), limitDescription
}

func roundControllerCount(count int) int {
	if count > 20 {
		count -= count % 10
	}
	return max(count, model.MinControllers)
}

func getResourceLimit(resource int) (result struct{ current, maximum float64 }) {
	limit := unix.Rlimit{Cur: unix.RLIM_INFINITY, Max: unix.RLIM_INFINITY}
	// A failure leaves the resource unlimited.
	_ = unix.Getrlimit(resource, &limit)
	result.current, result.maximum = float64(limit.Cur), float64(limit.Max)
	return result
}

// readCgroupLimit returns the lowest limit of this process's cgroup and its
// ancestors. subsystem is the version 1 hierarchy, or empty for version 2.
func readCgroupLimit(subsystem, fileName string) float64 {
	limit := math.Inf(1)
	memberships, _ := os.ReadFile("/proc/self/cgroup")
	for line := range strings.Lines(string(memberships)) {
		fields := strings.SplitN(strings.TrimSpace(line), ":", 3)
		if len(fields) != 3 || fields[1] != subsystem {
			continue
		}
		root := filepath.Join("/sys/fs/cgroup", subsystem)
		for path := filepath.Join(root, fields[2]); strings.HasPrefix(path, root); path = filepath.Dir(path) {
			limit = min(limit, readKeyedNumber(filepath.Join(path, fileName), ""))
		}
	}
	return limit
}

// readKeyedNumber returns the number after the first line that starts with key, or +Inf if there is none.
func readKeyedNumber(path, key string) float64 {
	content, _ := os.ReadFile(path)
	for line := range strings.Lines(string(content)) {
		if rest, found := strings.CutPrefix(line, key); found {
			digits, _, _ := strings.Cut(strings.TrimSpace(rest), " ")
			if number, err := strconv.ParseFloat(digits, 64); err == nil {
				return number
			}
		}
	}
	return math.Inf(1)
}
