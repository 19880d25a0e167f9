package requests_test

import (
	"encoding/csv"
	"math/rand/v2"
	"os"
	"slices"
	"strconv"
	"testing"
	"time"

	"pgregory.net/rapid"

	"github.com/mistral-grid/gridpact/internal/protocol/model"
	"github.com/mistral-grid/gridpact/internal/protocol/setpoint/shedding"
	"github.com/mistral-grid/gridpact/internal/testutil"
)

func TestOneBadSensorShedsNothing(t *testing.T) {
	g := newGridWithZeroProposer(t, model.Policy{ConfirmationCount: 2})
	g.proposeLoad(1, 90_000, 1000)
	g.writeRegister(1, 80_000)
	g.requireOutput(3, 0)
	g.writeRegister(2, 500)
	g.requireOutput(1, 500)
	testutil.RequireEqual(t, "setpoint", g.base.Value.Proposal, model.Proposal{Kilowatts: 500, Proposer: 2, Present: true})
	g.writeRegister(2, 0)
	g.requireFall(0)
}

func TestConfirmedLoadSurvivesSilenceButNotTheEndOfAConfirmation(t *testing.T) {
	g := newGridWithZeroProposer(t, model.Policy{ConfirmationCount: 2})
	g.proposeLoad(3, 0, 1000)
	g.writeRegister(1, 900)
	g.writeRegister(2, 500)
	g.requireOutput(20, 500)
	g.writeRegister(0, 700)
	g.writeRegister(2, 0)
	g.requireOutput(20, 500) // The hold of controller 1 confirms controller 0, which then falls silent too.
	g.writeRegister(1, 0)
	g.requireFall(0)
}

func TestMinHoldDelaysOnlyFalls(t *testing.T) {
	g := newGridWithZeroProposer(t, model.Policy{MinHold: time.Second})
	g.proposeLoad(1, 100, 1)
	g.requireOutput(2, 100)
	testutil.RequireEqual(t, "IsRestoring", g.getStatus().IsRestoring, true)
	g.proposeLoad(1, 200, 1)
	g.requireOutput(4, 200)
	g.requireOutput(1, 0)
	testutil.RequireEqual(t, "state", g.base.Value.Output.Encoded, standingZeroState)
}

func TestReleaseLiftsTheMinHoldButKeepsTheSteps(t *testing.T) {
	g := newGrid(t, 3, model.Policy{MinHold: time.Hour, RestoresOnlyOnRelease: true, RestoreStepKilowatts: 40, RestoreInterval: time.Second})
	g.proposeLoad(1, 100, 1)
	g.requireOutput(3, 100)
	g.submitCommand(2, releaseCommand)
	g.requireOutput(2, 60)
	g.submitCommand(2, releaseCommand)
	g.requireOutput(2, 60)
	g.slot += 1000
	g.requireOutput(2, 60)
	g.requireOutput(4, 20)
	g.requireOutput(1, 0)
}

func TestRestoreOnlyOnReleaseLatchesAgain(t *testing.T) {
	g := newGridWithZeroProposer(t, model.Policy{RestoresOnlyOnRelease: true})
	g.proposeLoad(1, 100, 1)
	g.requireOutput(10, 100)
	g.submitCommand(2, model.Command{Kind: model.CommandOrder, Kilowatts: 70, SlotCount: 1})
	g.requireOutput(10, 70)
	g.submitCommand(2, releaseCommand)
	g.requireOutput(1, 0)
	g.proposeLoad(1, 50, 1)
	g.requireOutput(1, 50)
	g.proposeLoad(1, 0, 10)
	g.requireOutput(10, 50)
}

// The reference looks back over all outputs instead of keeping timers.
func TestRestorationMatchesReference(t *testing.T) {
	rapid.Check(t, func(t *rapid.T) {
		minHoldSlots, intervalSlots := rapid.IntRange(0, 6).Draw(t, "minHoldSlots"), rapid.IntRange(0, 6).Draw(t, "intervalSlots")
		step := rapid.Uint32Range(0, 30).Draw(t, "step")
		g := newGrid(t, 3, model.Policy{MinHold: time.Duration(minHoldSlots) * model.SlotDuration,
			RestoreStepKilowatts: step, RestoreInterval: time.Duration(intervalSlots) * model.SlotDuration})
		var changes []int
		hasRecentChange := func(slotCount, sign int) bool {
			return slices.ContainsFunc(changes[len(changes)-min(len(changes), max(slotCount-1, 0)):], func(change int) bool { return change*sign > 0 })
		}
		output, demand := 0, 0
		for _, setpoint := range rapid.SliceOfN(rapid.IntRange(-50, 100), 20, 60).Draw(t, "setpoints") {
			if setpoint >= 0 {
				demand = setpoint
				g.proposeLoad(1, uint32(setpoint), 1)
			}
			expected := demand
			if hasRecentChange(minHoldSlots, 1) || step > 0 && hasRecentChange(intervalSlots, -1) {
				expected = max(demand, output)
			} else if step > 0 {
				expected = max(demand, output-int(step))
			}
			g.requireOutput(1, uint32(expected))
			changes, output = append(changes, expected-output), expected
		}
	})
}

// readFrequencies returns the frequency of Great Britain in each second of 9 August 2019, 15:50 to 16:00 UTC.
func readFrequencies(t *testing.T) (frequencies []float64) {
	file, err := os.Open("testdata/gb-2019-08-09-frequency.csv")
	testutil.RequireNoError(t, err)
	defer file.Close()
	rows, err := csv.NewReader(file).ReadAll()
	testutil.RequireNoError(t, err)
	for _, row := range rows[1:] {
		hertz, err := strconv.ParseFloat(row[1], 64)
		testutil.RequireNoError(t, err)
		frequencies = append(frequencies, hertz)
	}
	return frequencies
}

// replayDisturbance feeds the frequency of 9 August 2019 to a relay without hysteresis, and returns each new output.
func replayDisturbance(t *testing.T, policy model.Policy) (outputs []uint32) {
	g := newGrid(t, 3, policy)
	for second, hertz := range readFrequencies(t) {
		var request uint32
		for _, threshold := range []float64{49.5, 49.1, 48.8} {
			if hertz < threshold {
				request += 30_000
			}
		}
		g.writeRegister(1, request)
		for range 4 {
			g.runSlots(1)
			output := g.getOutput()
			if output < request {
				t.Fatalf("second=%d: output=%d, expected at least %d", second, output, request)
			}
			outputs = append(outputs, output)
		}
	}
	return slices.Compact(outputs)
}

func TestRestorationPolicyStopsTogglingIn2019(t *testing.T) {
	withoutPolicy := replayDisturbance(t, model.Policy{})
	t.Logf("outputs without a policy: %v", withoutPolicy)
	if len(withoutPolicy) < 15 {
		t.Fatalf("outputs without a policy=%v, expected toggling", withoutPolicy)
	}
	policy := model.Policy{MinHold: 2 * time.Minute, RestoreStepKilowatts: 20_000, RestoreInterval: 30 * time.Second}
	testutil.RequireEqual(t, "outputs", replayDisturbance(t, policy), []uint32{0, 30_000, 60_000, 90_000, 70_000, 50_000, 30_000, 10_000, 0})
	testutil.RequireEqual(t, "outputs with restoration on release", replayDisturbance(t, model.Policy{RestoresOnlyOnRelease: true}), []uint32{0, 30_000, 60_000, 90_000})
}

// Each relay writes once a second, in its own slot: 1,500 MW per Hz below 49.5 Hz, with 3 mHz of noise.
func TestNoisyRelaysLeaveNoHoldAfter2019(t *testing.T) {
	for _, test := range []struct{ relayCount, confirmationCount int }{{25, 1}, {25, 3}, {200, 8}} {
		g := newGrid(t, test.relayCount, model.Policy{ConfirmationCount: test.confirmationCount})
		random := rand.New(rand.NewPCG(1, 0))
		var lengths []int
		for _, hertz := range readFrequencies(t)[150:310] {
			for phase := range 4 {
				for id := phase; id < test.relayCount; id += 4 {
					g.writeRegister(model.NodeID(id), uint32(max(0, 49.5-hertz+0.003*random.NormFloat64())*1_500_000))
				}
				g.runSlots(1)
				lengths = append(lengths, len(g.base.Value.Output.Encoded))
			}
		}
		g.requireOutput(shedding.MaxCensusAge, 0)
		if output := g.base.Value.Output; output.Kilowatts != 0 || len(output.Encoded) > 1 {
			t.Errorf("%+v: output=%d state=%x, expected 0 kW and at most 1 byte", test, output.Kilowatts, output.Encoded)
		}
		slices.Sort(lengths)
		t.Logf("%+v: state bytes median=%d max=%d", test, lengths[len(lengths)/2], lengths[len(lengths)-1])
	}
}

func TestLeavingShadowModeShedsNoTestValue(t *testing.T) {
	for name, policy := range map[string]model.Policy{
		"no policy": {}, "only on release": {RestoresOnlyOnRelease: true}, "steps": {MinHold: time.Hour, RestoreStepKilowatts: 10, RestoreInterval: time.Hour},
	} {
		t.Run(name, func(t *testing.T) {
			policy.IsShadow = true
			g := newGrid(t, 5, policy)
			g.writeRegister(1, 70_000)
			g.submitCommand(2, model.Command{Kind: model.CommandOrder, Kilowatts: 500})
			g.requireOutput(10, 70_000)
			g.cluster.Policy.IsShadow = false
			g.restartCluster()
			g.requireOutput(10, 0)
			g.writeRegister(2, 300)
			g.requireOutput(10, 300)
		})
	}
}

func TestRaisedConfirmationCountKeepsAHoldUntilItsSourceEndsIt(t *testing.T) {
	g := newGrid(t, 5, model.Policy{})
	g.writeRegister(1, 60_000)
	g.requireOutput(10, 60_000)
	g.cluster.Policy.ConfirmationCount = 2
	g.restartCluster()
	g.proposeLoad(2, 0, 1000)
	g.proposeLoad(3, 0, 1000)
	g.requireOutput(30, 60_000)
	g.writeRegister(1, 0)
	g.requireFall(0)
	g.writeRegister(1, 60_000)
	g.requireOutput(10, 0)
}

func TestLoweredMaximumKeepsHoldsAndOrders(t *testing.T) {
	g := newGridWithZeroProposer(t, model.Policy{})
	g.writeRegister(1, 900)
	g.submitCommand(2, model.Command{Kind: model.CommandOrder, Kilowatts: 700})
	g.requireOutput(10, 900)
	g.cluster.MaxSetpointKilowatts = 500
	g.restartCluster()
	g.requireOutput(10, 900)
	g.writeRegister(1, 0)
	g.requireFall(700)
}
