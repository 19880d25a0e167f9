package allocation

import (
	"bytes"
	"fmt"
	"math/rand/v2"
	"testing"

	"github.com/mistral-grid/gridpact/internal/protocol/model"
	"github.com/mistral-grid/gridpact/internal/testutil"
)

func TestStateLayout(t *testing.T) {
	decision := Decision{Slot: 70, OutputKilowatts: 1000, State: State{
		Window: Window{300, 9}, OpeningCount: 2, ExpectedKilowatts: 1003, AgeSlots: 5, Phase: PhaseTrimming, LoadPercent: 96,
		ConfirmedKilowatts: 100,
	}}
	for ; decision.AgeSlots < maxAgeSlots; decision.Slot, decision.AgeSlots = decision.Slot+1, decision.AgeSlots+1 {
		testutil.RequireEqual(t, "encoding", fmt.Sprintf("%x", AppendState(nil, decision)), "60ac0209076400eb0783")
	}
	testutil.RequireEqual(t, "length at output 0", len(AppendState(nil, Decision{State: State{LoadPercent: 96}})), 1)
	testutil.RequireEqual(t, "length without feeders", len(AppendState(nil, Decision{OutputKilowatts: 1000})), 0)
}

func TestRiseOnlyAppendsItsFeederCount(t *testing.T) {
	decision := Decision{State: State{LoadPercent: 100}}
	input := Input{Order: NewMeritOrder(newUniformTable(3)).ExcludeSites(nil)}
	for range 2 {
		expected := append(AppendState(nil, decision), 5)
		input.Slot, input.OutputKilowatts = input.Slot+1, input.OutputKilowatts+40_000
		decision = Decide(decision, input)
		testutil.RequireEqual(t, "encoding", AppendState(nil, decision), expected)
		// The certificate of a rise has no reports.
		input.Slot, input.Certificate = input.Slot+1, Certificate{Slot: input.Slot, IsComplete: true}
		decision = Decide(decision, input)
		testutil.RequireEqual(t, "expected kW", decision.ExpectedKilowatts, input.OutputKilowatts)
		testutil.RequireEqual(t, "feeders", decision.Count, int(input.OutputKilowatts/8000))
	}
}

func FuzzParseState(f *testing.F) {
	f.Add([]byte("\x60\xac\x02\x09\x07\x64\x00\xeb\x07\x83\x02"), uint32(5))
	f.Add([]byte("\x60\x09"), uint32(90_000))
	f.Add(make([]byte, MaxStateBytes), uint32(0))
	order := NewMeritOrder(generateTable(rand.New(rand.NewPCG(1, 1)), 20)).ExcludeSites(nil)
	f.Fuzz(func(t *testing.T, encoded []byte, outputKilowatts uint32) {
		state, err := ParseState(encoded, 1)
		if err != nil {
			return
		}
		previous := Decision{Slot: 1, OutputKilowatts: 1000, IsSuspended: outputKilowatts%2 == 0, State: state}
		if actual := AppendState(nil, previous); !bytes.Equal(actual, encoded) {
			t.Fatalf("encoding=%x, expected %x", actual, encoded)
		}
		next := Decide(previous, Input{
			Slot: 2, OutputKilowatts: outputKilowatts, Order: order, RotationPeriod: model.SlotDuration,
			Certificate: Certificate{Slot: 1, IsComplete: true, Report: Report{OffKilowatts: 50_000}},
		})
		parsed, err := ParseState(AppendState(nil, next), next.Slot)
		testutil.RequireNoError(t, err)
		testutil.RequireEqual(t, "next state", parsed, next.State)
	})
}

// newUniformTable gives each of 10,000 sites 10 feeders of 8 MW, in classCount classes.
func newUniformTable(classCount int) (table model.FeederTable) {
	for index := range model.MaxFeeders {
		table = append(table, model.Feeder{
			Site: model.NodeID(index / 10), Point: uint8(index % 10), Priority: uint8(1 + index%classCount), NominalKilowatts: 8000,
		})
	}
	return table
}

func TestMeritOrderTakesOneFeederOfEachSiteBeforeASecond(t *testing.T) {
	order := NewMeritOrder(newUniformTable(1))
	for index, feeder := range order.table {
		testutil.RequireEqual(t, "rank / site count", order.ranks[index]/10_000, int(feeder.Point))
	}
}

func TestFeederAboveTheWindowLimitDoesNotBlockShedding(t *testing.T) {
	order := NewMeritOrder(model.FeederTable{{Priority: 1, NominalKilowatts: 300_000}}).ExcludeSites(nil)
	testutil.RequireEqual(t, "feeders", Decide(Decision{}, Input{Slot: 1, OutputKilowatts: 50_000, Order: order}).Count, 1)
}

func TestWindowStopsAtItsLimitIfNoBreakerIsConfirmed(t *testing.T) {
	var decision Decision
	input := Input{OutputKilowatts: 150_000, Order: NewMeritOrder(newUniformTable(3)).ExcludeSites(nil)}
	for input.Slot = 1; input.Slot < 20; input.Slot++ {
		input.Certificate = Certificate{Slot: decision.Slot, IsComplete: true}
		decision = Decide(decision, input)
	}
	testutil.RequireEqual(t, "nominal kW of the window", input.Order.SumKilowatts(decision.Window), 400_000)
}

func TestRotationClosesNoFeederUntilItsReplacementsAreOpen(t *testing.T) {
	previous := Decision{Slot: 1, OutputKilowatts: 80_000, State: State{Window: Window{Count: 12}, Phase: PhaseRotating}}
	input := Input{Slot: 2, OutputKilowatts: 80_000, Order: NewMeritOrder(newUniformTable(3)).ExcludeSites(nil)}
	for report, expected := range map[Report]Window{
		{OffKilowatts: 80_000, PendingKilowatts: 16_000}: {Count: 12}, {OffKilowatts: 96_000}: {Offset: 1, Count: 11},
	} {
		input.Certificate = Certificate{Slot: 1, IsComplete: true, Report: report}
		testutil.RequireEqual(t, "window", Decide(previous, input).Window, expected)
	}
}

func TestLastingSurplusOfOneFeederClosesOnlyAtAConstantOutput(t *testing.T) {
	previous := Decision{Slot: 99, OutputKilowatts: 16_000, State: State{Window: Window{Count: 3}, AgeSlots: maxAgeSlots}}
	input := Input{
		Slot: 100, OutputKilowatts: 16_000, MayTrimAtConstantOutput: true, Order: NewMeritOrder(newUniformTable(3)).ExcludeSites(nil),
		Certificate: Certificate{Slot: 99, IsComplete: true, Report: Report{OffKilowatts: 24_000, OldestHeadroomKilowatts: 4000}},
	}
	for sinceSlot, expectedCount := range map[model.Slot]int{0: 3, 101 - maxAgeSlots: 3, 100 - maxAgeSlots: 2} {
		input.OutputSinceSlot = sinceSlot
		testutil.RequireEqual(t, "feeder count", Decide(previous, input).Count, expectedCount)
	}
}

func TestUnverifiedLoadNeitherTrimsNorGrowsTheWindow(t *testing.T) {
	previous := Decision{Slot: 1, OutputKilowatts: 48_000, State: State{Window: Window{Count: 6}}}
	input := Input{Slot: 2, OutputKilowatts: 32_000, Order: NewMeritOrder(newUniformTable(3)).ExcludeSites(nil)}
	for unverifiedKilowatts, expectedCount := range map[int64]int{0: 5, 24_000: 6} {
		load := AbsentLoad{OffKilowatts: 48_000, UnverifiedKilowatts: unverifiedKilowatts}
		input.Certificate = Certificate{Slot: 1, IsComplete: true}
		input.Certificate.AddReport(Report{Absent: load}.IncludeAbsentLoad())
		testutil.RequireEqual(t, "feeder count", Decide(previous, input).Count, expectedCount)
	}
}

func TestShortRotationPeriodLosesNoStep(t *testing.T) {
	const periodSlots, feederCount = 120, 500
	var decision Decision
	input := Input{OutputKilowatts: feederCount * 8000, RotationPeriod: periodSlots * model.SlotDuration}
	input.Order = NewMeritOrder(newUniformTable(1)).ExcludeSites(nil)
	for input.Slot = 1; input.Slot < periodSlots*3/2; input.Slot++ {
		// Breakers take 1 s to open.
		input.Certificate = Certificate{Slot: decision.Slot, IsComplete: true}
		if decision.AgeSlots < 4 {
			input.Certificate.PendingKilowatts = int64(decision.OpeningCount) * 8000
		}
		input.Certificate.OffKilowatts = int64(decision.Count)*8000 - input.Certificate.PendingKilowatts
		decision = Decide(decision, input)
	}
	if decision.Offset < feederCount {
		t.Errorf("%d feeders were replaced in 1.5 periods, expected all %d", decision.Offset, feederCount)
	}
}

func BenchmarkLargestFleet(b *testing.B) {
	table := newUniformTable(3)
	var unlisted []model.NodeID
	for index := range model.NodeID(1000) {
		unlisted = append(unlisted, 10*index)
	}
	order := NewMeritOrder(table)
	input := Input{Slot: 1, OutputKilowatts: 5_000_000, Order: order.ExcludeSites(unlisted)}
	decision, site := Decide(Decision{}, input), newSiteWithOrder(order, 1)
	for name, run := range map[string]func(){
		"NewMeritOrder": func() { NewMeritOrder(table) },
		"ExcludeSites":  func() { order.ExcludeSites(unlisted).indexUnlistedFeeders() },
		"Decide rise":   func() { Decide(Decision{}, input) },
		"Decide steady": func() { Decide(decision, input) },
		"plan and apply": func() {
			next := decision
			next.Slot = site.plannedSlot + 1
			site.ApplySlot(0, next)
		},
	} {
		b.Run(name, func(b *testing.B) {
			b.ReportAllocs()
			for b.Loop() {
				run()
			}
		})
	}
}

func TestRetractionLeavesReportedLoadThatCoversTheOutput(t *testing.T) {
	previous := Decision{Slot: 9, OutputKilowatts: 160_000, IsSuspended: true, State: State{
		Window: Window{Count: 20}, OpeningCount: 20, ExpectedKilowatts: 160_000, LoadPercent: 100,
	}}
	input := Input{Slot: 10, OutputKilowatts: 80_000, Order: NewMeritOrder(newUniformTable(1)).ExcludeSites(nil)}
	testutil.RequireEqual(t, "count without reports", Decide(previous, input).Count, 10)
	input.Certificate = Certificate{Slot: 9, IsComplete: true, Report: Report{PendingKilowatts: 104_000, SkippedKilowatts: 56_000}}
	testutil.RequireEqual(t, "count with 7 skipped feeders", Decide(previous, input).Count, 18)
}

func TestSkippedLoadOfAnUnlistedSiteDoesNotLoosenTheLimit(t *testing.T) {
	// Site 0 has skipped its feeder, and the first feeder of site 1, which has reached the limit, is unconfirmed.
	order := NewMeritOrder(model.FeederTable{
		{Site: 0, Priority: 1, NominalKilowatts: 50_000}, {Site: 1, Priority: 2, NominalKilowatts: 120_000},
		{Site: 1, Point: 1, Priority: 3, NominalKilowatts: 10_000},
	})
	previous := Decision{Slot: 9, OutputKilowatts: 10_000, State: State{Window: Window{Count: 2}, SkippedKilowatts: 50_000, LoadPercent: 100}}
	input := Input{Slot: 10, OutputKilowatts: 10_000, Order: order.ExcludeSites(nil)}
	testutil.RequireEqual(t, "count while site 0 is listed", Decide(previous, input).Count, 2)
	input.Order = order.ExcludeSites([]model.NodeID{0})
	input.Order.PreviousUnlisted = nil
	testutil.RequireEqual(t, "count in the slot that unlists site 0", Decide(previous, input).Count, 2)
	input.Order.PreviousUnlisted = []model.NodeID{0}
	input.Certificate = Certificate{Slot: 9, IsComplete: true, Report: Report{SkippedKilowatts: 50_000}}
	testutil.RequireEqual(t, "count with a certificate that lists site 0", Decide(previous, input).Count, 2)
	input.Certificate.Unlisted = []model.NodeID{0}
	testutil.RequireEqual(t, "count if the skipped load is that of a listed site", Decide(previous, input).Count, 3)
}

// N930: the steps added feeders without bound, while unverified load kept the oldest ones from closing.
func TestRotationPausesAtASurplusThatUnverifiedLoadKeepsOff(t *testing.T) {
	previous := Decision{Slot: minRotationStepSlots - 1, OutputKilowatts: 48_000, State: State{Window: Window{Count: 7}, LoadPercent: 100}}
	input := Input{
		Slot: minRotationStepSlots, OutputKilowatts: 48_000, RotationPeriod: 2 * minRotationStepSlots * model.SlotDuration,
		Order: NewMeritOrder(newUniformTable(3)).ExcludeSites(nil),
	}
	for report, expectsStep := range map[Report]bool{
		{OffKilowatts: 56_000, UnverifiedKilowatts: 48_000}: false,
		{OffKilowatts: 56_000, UnverifiedKilowatts: 8000}:   true,
		{OffKilowatts: 48_000, UnverifiedKilowatts: 48_000}: true,
	} {
		input.Certificate = Certificate{Slot: previous.Slot, IsComplete: true, Report: report}
		testutil.RequireEqual(t, fmt.Sprintf("step with report=%+v", report), Decide(previous, input).Count > previous.Count, expectsStep)
	}
}
