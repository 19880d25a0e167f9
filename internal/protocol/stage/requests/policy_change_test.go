package requests_test

import (
	"fmt"
	"math/rand/v2"
	"slices"
	"testing"
	"time"

	"github.com/mistral-grid/gridpact/internal/protocol/model"
	"github.com/mistral-grid/gridpact/internal/testutil"
)

// changePolicy runs the first slot of policy.
func (g *grid) changePolicy(policy model.Policy) {
	g.changeCluster(func(next *model.Cluster) { next.Policy = policy })
	g.runSlots(1)
}

// runRoutineProposal proposes 0 kW for long enough that any fall ends, and returns the output.
func (g *grid) runRoutineProposal() uint32 {
	g.proposeLoad(4, 0, 1000)
	g.runSlots(110)
	return g.getOutput()
}

func generateReleasePolicy(random *rand.Rand) model.Policy {
	policy := model.Policy{RestoresOnlyOnRelease: true, MinHold: time.Duration(random.IntN(3)) * 2 * time.Second}
	if random.IntN(3) > 0 {
		policy.RestoreStepKilowatts, policy.RestoreInterval = 200, time.Duration(1+random.IntN(3))*time.Second
	}
	return policy
}

// runRandomOperations checks one sequence against a reference without timers: under restore_only_on_release, the output ends at the
// last order, release or highest rise. An outage can drop a rise or an order, but no fall may pass the lowest command.
func runRandomOperations(t *testing.T, random *rand.Rand) {
	const riseKilowatts = 900
	g := newGrid(t, 5, generateReleasePolicy(random))
	g.actionDelay = model.Slot(1 + 3*random.IntN(2))
	trace := []string{fmt.Sprintf("actionDelay=%d policy=%+v", g.actionDelay, g.cluster.Policy)}
	g.runSlots(20)
	g.submitCommand(2, newOrder(riseKilowatts, 1))
	g.runSlots(20)
	expected, lowest, hasOutages := uint32(riseKilowatts), uint32(riseKilowatts), random.IntN(3) == 0
	for range 2 + random.IntN(6) {
		var operation any
		switch choice := random.IntN(12); {
		case choice < 4:
			order := newOrder(uint32(100+200*random.IntN(4)), []int64{0, 1, 4, 30}[random.IntN(4)])
			g.submitCommand(2, order)
			operation, expected = order, order.Kilowatts
		case choice == 4:
			g.submitCommand(2, releaseCommand)
			operation, expected = "release", 0
		case choice == 5:
			g.proposeLoad(0, riseKilowatts, 1)
			operation, expected = "rise", riseKilowatts
		case choice == 6:
			g.proposeLoad(4, 0, 1000)
			operation = "proposal of 0 kW"
		case choice == 7:
			command := model.Command{Kind: []model.CommandKind{model.CommandBlock, model.CommandUnblock}[random.IntN(2)], Target: 3}
			g.submitCommand(2, command)
			operation = command
		case choice < 10 || !hasOutages:
			g.base.HasOtherEpoch, g.cluster.Policy = true, generateReleasePolicy(random)
			operation = g.cluster.Policy
		default:
			g.isDisarmed = !g.isDisarmed
			operation = fmt.Sprintf("isDisarmed=%t", g.isDisarmed)
		}
		if g.runSlots(1); operation == "rise" {
			// A refused slot would keep the setpoint of the rise.
			g.proposeLoad(4, 0, 1000)
		}
		slotCount := []int{0, 0, 1, 3, 8, 40}[random.IntN(6)]
		g.runSlots(slotCount)
		lowest, trace = min(lowest, expected), append(trace, fmt.Sprintf("%+v, %d slots: output=%d", operation, 1+slotCount, g.getOutput()))
	}
	g.isDisarmed = false
	output := g.runRoutineProposal()
	if hasOutages && output < lowest || !hasOutages && output != expected {
		t.Errorf("output=%d, expected %d, or at least %d with hasOutages=%t, after %q", output, expected, lowest, hasOutages, trace)
	}
	g.changePolicy(model.Policy{})
	if later := g.runRoutineProposal(); later != output {
		t.Errorf("output=%d without a policy, expected %d, after %q", later, output, trace)
	}
}

func TestRandomOperationsRestoreOnlyWhatACommandAllows(t *testing.T) {
	for seed := range uint64(4) {
		t.Run(fmt.Sprintf("seed=%d", seed), func(t *testing.T) {
			t.Parallel()
			random := rand.New(rand.NewPCG(seed, 0))
			for range 100 {
				runRandomOperations(t, random)
			}
		})
	}
}

func TestTimedOrderBoundsEveryStepOfItsFall(t *testing.T) {
	policy := model.Policy{RestoresOnlyOnRelease: true, RestoreStepKilowatts: 100, RestoreInterval: 2 * time.Second}
	for name, interrupt := range map[string]func(*grid){
		"steps":        func(*grid) {},
		"next order":   func(g *grid) { g.submitCommand(2, newOrder(100, 1)) },
		"other policy": func(g *grid) { g.changePolicy(model.Policy{RestoresOnlyOnRelease: true}) },
		"no policy":    func(g *grid) { g.changePolicy(model.Policy{}) },
		"only steps":   func(g *grid) { g.changePolicy(model.Policy{RestoreStepKilowatts: 50, RestoreInterval: time.Second}) },
		"dropped rise": func(g *grid) { g.runDisarmedRequest(800) },
	} {
		g := newGridAwaitingRelease(t, policy, 1)
		g.submitCommand(2, newOrder(100, 1))
		g.requireOutput(3, 300)
		interrupt(g)
		testutil.RequireEqual(t, name+": output", g.runRoutineProposal(), 100)
		testutil.RequireEqual(t, name+": has an order", g.getStatus().HasOrder, false)
		g.submitCommand(2, releaseCommand)
		testutil.RequireEqual(t, name+": output after a release", g.runRoutineProposal(), 0)
	}
}

func TestBlockAfterAPolicyChangeEndsNeitherAWaitNorARelease(t *testing.T) {
	for isReleased, expected := range map[bool]uint32{false: 400, true: 0} {
		policy := model.Policy{RestoresOnlyOnRelease: true, RestoreStepKilowatts: 100, RestoreInterval: time.Hour}
		g := newGrid(t, 5, policy)
		g.submitCommand(2, newOrder(400, 1))
		if g.runSlots(10); isReleased {
			g.submitCommand(2, releaseCommand)
			g.requireOutput(2, 300)
		}
		policy.RestoreInterval = time.Second
		g.changePolicy(policy)
		g.submitCommand(2, model.Command{Kind: model.CommandBlock, Target: 3})
		g.runSlots(4)
		policy.RestoresOnlyOnRelease = isReleased
		g.changePolicy(policy)
		testutil.RequireEqual(t, fmt.Sprintf("isReleased=%t: output", isReleased), g.runRoutineProposal(), expected)
	}
}

func TestFirstPolicyProtectsOnlyTheAppliedOutput(t *testing.T) {
	for _, appliedKilowatts := range []uint32{0, 300} {
		for _, test := range []struct{ slotsBeforeChange, slotsAfterChange int }{{0, 20}, {2, 20}, {30, 0}, {30, 20}} {
			g := newGridWithZeroProposer(t, model.Policy{})
			g.actionDelay = 4
			g.writeRegister(1, appliedKilowatts)
			g.runSlots(40)
			g.suspendOutput()
			g.writeRegister(1, 800)
			g.runSlots(1)
			g.writeRegister(1, 0)
			g.runSlots(test.slotsBeforeChange)
			g.changePolicy(model.Policy{MinHold: time.Hour})
			g.runSlots(test.slotsAfterChange)
			g.isDisarmed = false
			testutil.RequireEqual(t, fmt.Sprintf("%+v: applied outputs", test), slices.Compact(g.listAppliedOutputs(appliedKilowatts, 60)), []uint32{appliedKilowatts})
		}
	}
}

func TestRiseInTheSlotOfAnOrderNeedsAnotherCommand(t *testing.T) {
	policy := model.Policy{MinHold: time.Second}
	g := newGridAwaitingRelease(t, policy, 1)
	g.changePolicy(policy)
	g.proposeLoad(3, 700, 1)
	g.submitCommand(2, newOrder(100, 0))
	g.requireOutput(4, 700)
	testutil.RequireEqual(t, "output", g.runRoutineProposal(), 700)
}
