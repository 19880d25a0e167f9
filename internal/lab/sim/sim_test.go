package sim

import (
	"bytes"
	"context"
	"errors"
	"fmt"
	"os"
	"path/filepath"
	"strings"
	"testing"
	"time"

	"github.com/mistral-grid/gridpact/internal/lab/history"
	"github.com/mistral-grid/gridpact/internal/lab/report"
	"github.com/mistral-grid/gridpact/internal/lab/scenario"
	"github.com/mistral-grid/gridpact/internal/protocol/model"
)

func parseScenario(t testing.TB, extraKeys string) *scenario.Scenario {
	t.Helper()
	source, err := scenario.Parse([]byte("controllers: 21\nmax_faults: 4\nzones: 3\nslots: 48\n"+extraKeys), "test")
	if err != nil {
		t.Fatal(err)
	}
	return source
}

func runWithoutViolation(t testing.TB, source *scenario.Scenario, options Options) *report.Summary {
	t.Helper()
	summary, err := Run(t.Context(), source, options)
	if err != nil {
		t.Fatal(err)
	}
	if summary.ViolationCount > 0 {
		t.Fatalf("seed=%d: violations=%v", source.Seed, summary.Violations)
	}
	return summary
}

func TestCalmClusterDecidesMarksAndCountsEverySlot(t *testing.T) {
	tracedCount := 0
	summary := runWithoutViolation(t, parseScenario(t, "link: {loss_percent: 0}"), Options{OnDatagram: func(datagram TracedDatagram) {
		if datagram.Fate != FateDelivered && !datagram.SentAt.IsWarmUp || datagram.Fate == FateDelivered && datagram.Latency < 5*time.Millisecond {
			t.Errorf("datagram=%+v, expected delivery after at least 5 ms", datagram)
		}
		if !datagram.SentAt.IsWarmUp && datagram.SentAt.SlotIndex < 48 {
			tracedCount++
		}
	}})
	if summary.Slots != 48 || summary.OnTimeFraction != 1 || summary.KnownFraction != 1 || summary.Coverage.ReadBackSlots != 48 {
		t.Errorf("summary=%+v, expected 48 slots on time, marked and read back", summary)
	}
	// Clock offsets move a few datagrams across the two ends of the measurement.
	if difference := float64(tracedCount)/48 - summary.DatagramsPerSlot.Mean; difference < -1 || difference > 1 {
		t.Errorf("traced %d datagrams in 48 slots, but the summary has %v per slot", tracedCount, summary.DatagramsPerSlot.Mean)
	}
}

func readResults(t *testing.T, source *scenario.Scenario, isSequential bool) (content []byte) {
	t.Helper()
	directory := t.TempDir()
	runWithoutViolation(t, source, Options{OutputDirectory: directory, IsSequential: isSequential})
	for _, name := range []string{history.FileName, "summary.json", "slots.csv"} {
		fileContent, err := os.ReadFile(filepath.Join(directory, name))
		if err != nil {
			t.Fatal(err)
		}
		content = append(content, fileContent...)
	}
	return content
}

func TestSameSeedGivesIdenticalFiles(t *testing.T) {
	source := parseScenario(t, `link: {loss_percent: 1, duplicate_percent: 1}
faults:
  - {at_slot: 2, offset_ms: random, action: torn_write, target: {random: 2}, duration_ms: 700, every_slots: 6}
  - {at_slot: 4, offset_ms: random, action: pause, target: {role: coordinator, count: 1}, duration_ms: 300, every_slots: 6}
  - {at_slot: 20, action: partition, target: {zone: random}, duration_ms: 1500}`)
	first, second := readResults(t, source, false), readResults(t, source, false)
	source.Seed++
	if !bytes.Equal(first, second) || bytes.Equal(first, readResults(t, source, false)) {
		t.Error("expected identical results for one seed, and different results for another")
	}
}

func TestParallelRunEqualsSequentialRun(t *testing.T) {
	source := parseScenario(t, `faults:
  - {at_slot: 2, offset_ms: random, action: kill, target: {role: relay, count: 2}, duration_ms: 700, every_slots: 6}
  - {at_slot: 4, offset_ms: random, action: pause, target: {random: 3}, duration_ms: 300, every_slots: 6}
  - {at_slot: 40, action: coordinator_chain, count: 4, duration_ms: 1000}`)
	source.Controllers = 3 * minShardSize
	if !bytes.Equal(readResults(t, source, false), readResults(t, source, true)) {
		t.Error("the results of a parallel run differ from those of a sequential run")
	}
}

// observations counts what a fault visibly did during the measured slots.
type observations struct {
	fates                          map[Fate]int
	longestLatency                 time.Duration
	fencedCount, maxUnhealthyCount int
}

func TestEachActionHasItsEffectAndTheClusterRecovers(t *testing.T) {
	const target = "target: {ids: [5]}, duration_ms: 2000, "
	hasFate := func(fate Fate) func(*observations) bool {
		return func(seen *observations) bool { return seen.fates[fate] > 0 }
	}
	isFenced := func(seen *observations) bool { return seen.fencedCount > 0 }
	isDelayed := func(seen *observations) bool { return seen.longestLatency > time.Second }
	for fault, hasEffect := range map[string]func(*observations) bool{
		target + "action: kill":                                           hasFate(FateReceiverDead),
		target + "action: kill, disk: empty":                              hasFate(FateReceiverDead),
		target + "action: kill, disk: old":                                hasFate(FateReceiverDead),
		target + "action: pause":                                          isDelayed,
		target + "action: isolate, direction: in":                         hasFate("cut"),
		target + "action: partition, direction: out":                      hasFate("cut"),
		target + "action: clock_step, step_ms: 3600000":                   isFenced,
		target + "action: clock_drift, drift_ppm: 100000":                 isFenced,
		target + "action: loss_burst, loss_percent: 50":                   hasFate("lost"),
		target + "action: reorder, reorder_percent: 90, reorder_ms: 2000": isDelayed,
		target + "action: wrong_key":                                      isFenced,
		target + "action: wrong_config":                                   isFenced,

		"target: {all: true}, duration_ms: 1000, action: power_loss, offset_ms: 30": hasFate(FateReceiverDead),
		"target: {all: true}, duration_ms: 1000, action: torn_write, offset_ms: 30": hasFate(FateReceiverDead),
		"target: {all: true}, duration_ms: 2000, action: slow_disk, fsync_ms: 900":  isFenced,
		"duration_ms: 2000, action: coordinator_chain, count: 4":                    func(seen *observations) bool { return seen.maxUnhealthyCount == 4 },
	} {
		t.Run(fault, func(t *testing.T) {
			t.Parallel()
			seen := observations{fates: map[Fate]int{}}
			source := parseScenario(t, "link: {loss_percent: 0}\nsimulator: {recovery_slots: 4}\nfaults: [{at_slot: 10, "+fault+"}]")
			runWithoutViolation(t, source, Options{
				OnDatagram: func(datagram TracedDatagram) {
					if !datagram.SentAt.IsWarmUp {
						seen.fates[datagram.Fate]++
						seen.longestLatency = max(seen.longestLatency, datagram.Latency)
					}
				},
				OnEvent: func(traced TracedEvent) {
					if !traced.Time.IsWarmUp && traced.Event.Kind == model.EventFenced {
						seen.fencedCount++
					}
				},
				OnSlot: func(result report.SlotResult) {
					seen.maxUnhealthyCount = max(seen.maxUnhealthyCount, source.Controllers-result.HealthyCount)
				},
			})
			if !hasEffect(&seen) {
				t.Errorf("observations=%+v, expected the effect of the fault", seen)
			}
		})
	}
}

func TestDriftMovesTheCutOff(t *testing.T) {
	source := parseScenario(t, "simulator: {clock_offset_ms: 0}\nfaults: [{at_slot: 0, action: clock_drift, target: {ids: [5]}, drift_ppm: -100, duration_ms: 11000}]")
	var offsets [21]time.Duration
	runWithoutViolation(t, source, Options{OnEvent: func(traced TracedEvent) {
		if !traced.Time.IsWarmUp && traced.Time.SlotIndex == 40 && traced.Event.Kind == model.EventProposed {
			offsets[traced.Controller] = traced.Time.Offset
		}
	}})
	if lag := (offsets[5] - offsets[4]).Round(10 * time.Microsecond); lag != time.Millisecond {
		t.Errorf("lag=%v, expected 1 ms after 10 s at -100 ppm", lag)
	}
}

func TestFailedDisksStopVotingUntilTheyAreRepaired(t *testing.T) {
	source := parseScenario(t, `simulator: {recovery_slots: 4}
faults:
  - {at_slot: 4, action: bit_flip, target: {ids: [1]}, count: 8}
  - {at_slot: 4, action: disk_full, target: {ids: [2]}, duration_ms: 3000}
  - {at_slot: 8, action: fsync_error, target: {all: true}, duration_ms: 3000}`)
	runWithoutViolation(t, source, Options{OnEvent: func(traced TracedEvent) {
		if at := traced.Time; !at.IsWarmUp && at.SlotIndex < 20 && traced.Event.Kind == model.EventDecided && traced.Event.Slot >= at.Slot-model.Slot(at.SlotIndex-8) {
			t.Errorf("%v: slot=%d was decided although no disk can sync", at, traced.Event.Slot)
		}
	}})
}

func TestKillDropsDatagramsThatHaveNotDeparted(t *testing.T) {
	const narrowLink = "link_overrides: [{target: {ids: [5]}, rate_kbit_s: 64}]\n"
	var sentAt Time
	runWithoutViolation(t, parseScenario(t, narrowLink), Options{OnDatagram: func(datagram TracedDatagram) {
		if datagram.From == 5 && !datagram.SentAt.IsWarmUp && datagram.SentAt.SlotIndex == 0 && datagram.SentAt.Offset < model.DecisionDeadline {
			sentAt = datagram.SentAt
		}
	}})
	// A datagram occupies the link for over 6 ms.
	source := parseScenario(t, narrowLink+fmt.Sprintf("faults: [{at_slot: 0, offset_ms: %d, action: kill, target: {ids: [5]}, duration_ms: 1500}]", sentAt.Offset.Milliseconds()+2))
	droppedCount := 0
	runWithoutViolation(t, source, Options{OnDatagram: func(datagram TracedDatagram) {
		if datagram.Fate == FateSenderDead {
			droppedCount++
		}
	}})
	if droppedCount == 0 {
		t.Error("no datagram was lost with its sender")
	}
}

func TestRunErrors(t *testing.T) {
	for extraKeys, expected := range map[string]string{
		"link_overrides: [{target: {ids: [5]}, loss_percent: 100}]":                                   "warm-up exceeded 1m0s: 1 of 21 controllers are fenced; controller=5: ",
		"simulator: {recovery_slots: 4}\nfaults: [{at_slot: 4, action: isolate, target: {ids: [5]}}]": "no recovery: 1 of 21 controllers are fenced",
	} {
		if _, err := Run(t.Context(), parseScenario(t, extraKeys), Options{}); err == nil || !strings.Contains(err.Error(), expected) {
			t.Errorf("%s: error=%v, expected %q", extraKeys, err, expected)
		}
	}
	ctx, cancel := context.WithCancel(t.Context())
	if _, err := Run(ctx, parseScenario(t, ""), Options{OnSlot: func(report.SlotResult) { cancel() }}); !errors.Is(err, context.Canceled) {
		t.Errorf("error=%v, expected cancellation", err)
	}
	cancel()
}

func TestPanicFailsTheRunWithItsSeed(t *testing.T) {
	source := parseScenario(t, "seed: 77")
	_, err := Run(t.Context(), source, Options{DropDatagram: func(TracedDatagram) bool { panic("violated invariant") }})
	if err == nil || !strings.HasPrefix(err.Error(), "seed=77, ") || !strings.Contains(err.Error(), ": violated invariant\n") {
		t.Errorf("error=%v, expected the seed, the panic and its stack", err)
	}
}

func TestTextTracerSelectsSlotsAndControllers(t *testing.T) {
	var text strings.Builder
	tracer := TextTracer{Output: &text, SlotIndexes: []int{3}, Controllers: []int{7}}
	runWithoutViolation(t, parseScenario(t, ""), Options{OnDatagram: tracer.PrintDatagram, OnEvent: tracer.PrintEvent})
	for line := range strings.Lines(text.String()) {
		if !strings.HasPrefix(line, "slot 3 ") || !strings.Contains(line, " 7 ") {
			t.Errorf("line=%q, expected slot 3 and controller 7", line)
		}
	}
	if !strings.Contains(text.String(), "delivered") || !strings.Contains(text.String(), "decided slot=") {
		t.Errorf("trace=%q, expected datagrams and events", text.String())
	}
}

// BenchmarkThousandControllers reports the time per slot, with the warm-up spread over b.N slots.
func BenchmarkThousandControllers(b *testing.B) {
	source := scenario.New(1000, 30, b.N)
	source.Zones = 20
	b.ReportAllocs()
	runWithoutViolation(b, source, Options{})
}
