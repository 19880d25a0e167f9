// Command audit runs a gridpact cluster under load and faults, records what its clients see, and checks the record
// against the documented promises. It shares no code with gridpact. See README.md in this directory.
package main

import (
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
	"slices"
	"strings"
	"syscall"
	"time"
)

const (
	exitFailed       = 1
	exitUsage        = 2
	exitInconclusive = 3
	// historyTimeout is how long controllers get after the last step to fill in their histories.
	historyTimeout = 30 * time.Second
)

type options struct {
	binary, outputDirectory    string
	controllerCount, maxFaults int
	seed                       uint64
	duration                   time.Duration
	stepNames, nodeFlags       []string
	recheck, mixedLinks        bool
	declaredDelayMilliseconds  int
	dumpSlot                   int64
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
	flag.BoolVar(&parsed.recheck, "recheck", false, "check the record in --out again, without running a cluster")
	flag.Int64Var(&parsed.dumpSlot, "dump-slot", 0, "with --recheck, print the faults and events of this slot instead")
	steps := flag.String("steps", strings.Join(slices.Sorted(maps.Keys(faultSteps)), ","), "fault steps to run")
	nodeFlags := flag.String("node-flags", "", "further flags of gridpact node, separated by spaces")
	flag.Parse()
	parsed.stepNames, parsed.nodeFlags = strings.Split(*steps, ","), strings.Fields(*nodeFlags)
	if parsed.maxFaults == 0 {
		parsed.maxFaults = min(30, max(1, parsed.controllerCount/5))
	}
	for _, name := range parsed.stepNames {
		if faultSteps[name] == nil {
			return parsed, fmt.Errorf("--steps: unknown step %q", name)
		}
	}
	if parsed.controllerCount < 5 || parsed.controllerCount > 10000 {
		return parsed, fmt.Errorf("--controllers=%d, expected 5 to 10000", parsed.controllerCount)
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

func runAudit(parsed options) (exitStatus int, err error) {
	var record *Record
	recordPath := filepath.Join(parsed.outputDirectory, "record.gob.gz")
	if parsed.recheck {
		record, err = readRecord(recordPath)
	} else if record, err = recordRun(parsed); err == nil {
		err = writeRecord(recordPath, record)
	}
	if err != nil {
		return 0, err
	}
	if parsed.dumpSlot != 0 {
		fmt.Print(formatSlot(record, Slot(parsed.dumpSlot)))
		return 0, nil
	}
	report := checkRecord(record)
	fmt.Print(report.formatText(4))
	return report.getExitStatus(), os.WriteFile(filepath.Join(parsed.outputDirectory, "report.txt"), []byte(report.formatText(500)), 0o644)
}

func recordRun(parsed options) (*Record, error) {
	if err := requirePrivateNetwork(); err != nil {
		return nil, err
	}
	cluster, err := createCluster(parsed)
	if err != nil {
		return nil, err
	}
	ctx, cancel := signal.NotifyContext(context.Background(), os.Interrupt, syscall.SIGTERM)
	defer func() {
		cancel()
		cluster.killNodes(cluster.listControllers())
		cluster.network.tunnel.Close()
		cluster.observers.Wait()
	}()
	cluster.observers.Go(func() { cluster.sampleHostLag(ctx) })
	cluster.observers.Go(func() { cluster.sampleKernel(ctx) })
	cluster.observers.Go(func() { cluster.network.forwardPackets(rand.New(rand.NewPCG(parsed.seed, 3<<32))) })
	for _, controller := range cluster.listControllers() {
		if err := cluster.startNode(controller, diskEmpty, noProcess, nil); err != nil {
			return nil, err
		}
	}
	if fenced := cluster.waitUntilLive(30 * time.Second); len(fenced) > 0 {
		return nil, fmt.Errorf("%d controllers are not live 30 s after the start, such as %d", len(fenced), fenced[0])
	}
	record := cluster.record
	record.Start = getNow()
	cluster.observers.Go(func() { cluster.generateLoad(ctx) })
	cluster.observers.Go(func() { cluster.sampleRoles(ctx) })
	faults := injector{cluster: cluster, random: rand.New(rand.NewPCG(parsed.seed, 2<<32)), backupParents: map[int]int{}}
	faults.runSchedule(ctx)
	record.End = getNow()
	if ctx.Err() != nil {
		return nil, errors.New("interrupted")
	}
	log.Print("reading the histories")
	time.Sleep(markLimit)
	cluster.readFinalHistory(getSlot(record.Start)+1, getSlot(record.End), historyTimeout)
	return record, nil
}
