// Command audit runs a gridpact cluster under load and faults, records what its clients see, and checks the record
// against the documented promises. See README.md in this directory.
package main

import (
	"cmp"
	"context"
	"errors"
	"flag"
	"fmt"
	"log"
	"maps"
	"math/rand/v2"
	"os"
	"os/signal"
	"path/filepath"
	"runtime"
	"runtime/debug"
	"slices"
	"strconv"
	"strings"
	"syscall"
	"time"
)

const (
	exitFailed       = 1
	exitUsage        = 2
	exitInconclusive = 3
	recordName       = "record.gob.gz"
	// historyTimeout is how long controllers get after the last step to fill in their histories.
	historyTimeout = 30 * time.Second
)

type options struct {
	binary, outputDirectory    string
	controllerCount, maxFaults int
	// confirmationCount is that of one cluster. The audit runs a cluster for each of confirmationCounts.
	confirmationCount              int
	confirmationCounts             []int
	seed                           uint64
	duration                       time.Duration
	stepNames, nodeFlags           []string
	recheck, mixedLinks            bool
	omitsRoundChecks, isSafetyOnly bool
	declaredDelayMilliseconds      int
	dumpSlot                       int64
}

func parseOptions() (options, error) {
	var parsed options
	flag.StringVar(&parsed.binary, "binary", "", "path of the gridpact binary")
	flag.StringVar(&parsed.outputDirectory, "out", "", "directory for the cluster, the record and the report")
	flag.IntVar(&parsed.controllerCount, "controllers", 1000, "number of controllers")
	flag.IntVar(&parsed.maxFaults, "max-faults", 0, "t (default: a fifth of the controllers, from 1 to 30)")
	flag.Uint64Var(&parsed.seed, "seed", 1, "seed of the load and the faults")
	flag.DurationVar(&parsed.duration, "duration", 0, "time after which no fault step starts (default: one pass through the steps)")
	flag.BoolVar(&parsed.mixedLinks, "mixed-links", false, "declare and emulate narrow and cellular links for 4% of the controllers")
	flag.IntVar(&parsed.declaredDelayMilliseconds, "declared-delay-ms", defaultDelayMilliseconds, "delay_ms of the default link; it is not emulated")
	flag.BoolVar(&parsed.omitsRoundChecks, "omit-round-checks", false, "leave out the checks that a delay of milliseconds on the host can fail")
	flag.BoolVar(&parsed.isSafetyOnly, "safety-only", false, "leave out every check that assumes a host that runs each process on time")
	flag.BoolVar(&parsed.recheck, "recheck", false, "check the records in --out again, without running a cluster")
	flag.Int64Var(&parsed.dumpSlot, "dump-slot", 0, "with --recheck, print the faults and events of this slot instead")
	steps := flag.String("steps", strings.Join(slices.Sorted(maps.Keys(faultSteps)), ","), "fault steps to run")
	shardCount := flag.Int("shard-count", 1, "number of runs among which the steps are divided")
	shardIndex := flag.Int("shard-index", 0, "which of those runs this is, from 0")
	counts := flag.String("confirmation-counts", "1,3", "confirmation count of each cluster; the steps are divided among them")
	nodeFlags := flag.String("node-flags", "", "further flags of gridpact node, separated by spaces")
	flag.Parse()
	parsed.stepNames, parsed.nodeFlags = strings.Split(*steps, ","), strings.Fields(*nodeFlags)
	if parsed.maxFaults == 0 {
		parsed.maxFaults = min(30, max(1, parsed.controllerCount/5))
	}
	for _, name := range parsed.stepNames {
		if faultSteps[name].run == nil {
			return parsed, fmt.Errorf("--steps: unknown step %q", name)
		}
	}
	if *shardIndex < 0 || *shardIndex >= *shardCount {
		return parsed, fmt.Errorf("--shard-index=%d, expected 0 to %d", *shardIndex, *shardCount-1)
	}
	allSteps := slices.Clone(parsed.stepNames)
	parsed.stepNames = slices.DeleteFunc(parsed.stepNames, func(name string) bool { return slices.Index(allSteps, name)%*shardCount != *shardIndex })
	if parsed.controllerCount < 5 || parsed.controllerCount > 10000 {
		return parsed, fmt.Errorf("--controllers=%d, expected 5 to 10000", parsed.controllerCount)
	}
	for text := range strings.SplitSeq(*counts, ",") {
		count, err := strconv.Atoi(text)
		if limit := min(8, parsed.controllerCount/2); err != nil || count < 1 || count > limit || slices.Contains(parsed.confirmationCounts, count) {
			return parsed, fmt.Errorf("--confirmation-counts=%s, expected distinct integers from 1 to %d", *counts, limit)
		}
		parsed.confirmationCounts = append(parsed.confirmationCounts, count)
	}
	if parsed.outputDirectory == "" || parsed.binary == "" && !parsed.recheck {
		return parsed, errors.New("--binary and --out are required")
	}
	return parsed, nil
}

func main() {
	log.SetFlags(log.Ltime | log.LUTC)
	parsed, err := parseOptions()
	if err != nil {
		log.Print(err)
		os.Exit(exitUsage)
	}
	exitStatus, err := runAudit(parsed)
	if err != nil {
		log.Fatal(err)
	}
	os.Exit(exitStatus)
}

// runAudit records one cluster after another, and checks the records only afterwards, so that checking disturbs no cluster.
func runAudit(parsed options) (exitStatus int, err error) {
	if !parsed.recheck {
		if err := recordClusters(parsed); err != nil {
			return 0, err
		}
	}
	unusedSteps := maps.Clone(faultSteps)
	for _, count := range parsed.confirmationCounts {
		directory := parsed.getClusterDirectory(count)
		record, err := readRecord(filepath.Join(directory, recordName))
		if err != nil {
			return 0, err
		}
		if parsed.dumpSlot != 0 {
			fmt.Print(formatSlot(record, Slot(parsed.dumpSlot)))
			continue
		}
		report := checkRecord(record)
		if parsed.isSafetyOnly {
			report.omitTimingChecks(alarmLagLimit)
		} else if parsed.omitsRoundChecks {
			report.omitTimingChecks(roundLagLimit)
		}
		fmt.Println(report.formatText(4))
		if err := os.WriteFile(filepath.Join(directory, "report.txt"), []byte(report.formatText(500)), 0o644); err != nil {
			return 0, err
		}
		if exitStatus != exitFailed {
			exitStatus = cmp.Or(report.getExitStatus(), exitStatus)
		}
		for _, step := range record.Steps {
			delete(unusedSteps, step.Name)
		}
	}
	if parsed.dumpSlot == 0 {
		fmt.Printf("steps not run: %v\naudit: %s\n", slices.Sorted(maps.Keys(unusedSteps)), verdicts[exitStatus])
	}
	return exitStatus, nil
}

func (o options) getClusterDirectory(confirmationCount int) string {
	return filepath.Join(o.outputDirectory, fmt.Sprintf("confirmation-%d", confirmationCount))
}

func recordClusters(parsed options) error {
	if err := requirePrivateNetwork(); err != nil {
		return err
	}
	// Idle scheduler threads and frequent collections would take CPU time from the controllers.
	defer runtime.GOMAXPROCS(runtime.GOMAXPROCS(min(runtime.GOMAXPROCS(0), 3+parsed.controllerCount/125)))
	defer debug.SetGCPercent(debug.SetGCPercent(400))
	network, err := openNetwork(basePort, parsed.controllerCount+maxSitesPerChange)
	if err != nil {
		return err
	}
	defer network.tunnel.Close()
	go network.forwardPackets(rand.New(rand.NewPCG(parsed.seed, 3<<32)))
	for _, link := range parsed.listSlowLinks() {
		if err := network.addImpairment(link); err != nil {
			return err
		}
	}
	for index, stepNames := range assignSteps(parsed.stepNames, parsed.confirmationCounts, rand.New(rand.NewPCG(parsed.seed, 4<<32))) {
		single, count := parsed, parsed.confirmationCounts[index]
		single.confirmationCount, single.stepNames, single.outputDirectory = count, stepNames, parsed.getClusterDirectory(count)
		log.Printf("starting the cluster with confirmation count %d", count)
		record, err := recordRun(single, network)
		if err != nil {
			return err
		}
		if err := writeRecord(filepath.Join(single.outputDirectory, recordName), record); err != nil {
			return err
		}
	}
	return nil
}

func recordRun(parsed options, network *network) (*Record, error) {
	cluster, err := createCluster(parsed, network)
	if err != nil {
		return nil, err
	}
	kernelCapture, err := openCapture()
	if err != nil {
		return nil, err
	}
	ctx, cancel := signal.NotifyContext(context.Background(), os.Interrupt, syscall.SIGTERM)
	defer func() {
		cancel()
		cluster.killNodes(cluster.listControllers())
		cluster.observers.Wait()
	}()
	cluster.observers.Go(func() { cluster.sampleHostLag(ctx) })
	cluster.observers.Go(func() { cluster.recordTraffic(ctx, kernelCapture) })
	for controller := range parsed.controllerCount {
		if err := cluster.startNode(controller, diskEmpty, noProcess, nil); err != nil {
			return nil, err
		}
	}
	if fenced := cluster.waitUntilLive(30 * time.Second); len(fenced) > 0 {
		return nil, fmt.Errorf("%d controllers are not live 30 s after the start, such as %d", len(fenced), fenced[0])
	}
	cluster.waitForMinStride()
	holders, err := cluster.getNode(0).getRoleHolders(requestTimeout)
	if err != nil {
		return nil, err
	}
	record := cluster.record
	record.Acceptors, record.Start = holders["acceptor"], getNow()
	cluster.observers.Go(func() { cluster.generateLoad(ctx) })
	cluster.observers.Go(func() { cluster.sampleRoles(ctx) })
	faults := injector{cluster: cluster, random: rand.New(rand.NewPCG(parsed.seed, 2<<32)), backupParents: map[int]int{}}
	faults.runSchedule(ctx)
	record.End = getNow()
	if ctx.Err() != nil {
		return nil, errors.New("interrupted")
	}
	cluster.loadPattern.Store(int32(patternNone))
	log.Print("reading the histories")
	time.Sleep(markLimit)
	cluster.readFinalHistory(getSlot(record.Start)+1, getSlot(record.End), historyTimeout+record.getWitnessSearchTime())
	return record, nil
}
