package shedding

import (
	"testing"

	"github.com/mistral-grid/gridpact/internal/protocol/model"
)

func TestRecoveredStateDropsExpiredRequestsAndKeepsTheBlocks(t *testing.T) {
	const slot = 7_200_000_000
	state := State{slot: slot, output: 300, floor: 300, confirmationCount: 1, censusFrom: slot, blocked: []model.NodeID{5}, unreplicated: []Request{{Site: 6, Source: 1, Kilowatts: 300, First: slot, Last: slot + 8}}}
	output := RecoverState(Base{Slot: slot, Value: model.Value{Output: state.encode()}}, slot+100, 500)
	if recovered := DecodeState(slot+100, model.Value{Output: output}); recovered.order.isPresent() || !recovered.IsBlocked(5) {
		t.Errorf("state=%+v, expected the block of controller 5 and no order", recovered)
	}
}

// recoverTestState returns the state that a resume derives from checkpoint and a later output of kilowatts.
func recoverTestState(checkpoint State, kilowatts uint32) State {
	checkpoint.slot, checkpoint.censusFrom = testSlot, testSlot
	output := RecoverState(Base{Slot: testSlot, Value: model.Value{Output: checkpoint.encode()}}, testSlot+1000, kilowatts)
	return DecodeState(testSlot+1000, model.Value{Output: output})
}

func TestRecoveredStateWithAnEqualOutputRestartsTheRestoration(t *testing.T) {
	elapsed, restarted := timer{start: testSlot - 500}, timer{start: testSlot + 1000, isPending: true}
	state := recoverTestState(State{output: 500, restoration: restoration{minHold: elapsed, step: elapsed, isMinHoldLifted: true, isAuthorized: true}}, 500)
	if expected := (restoration{minHold: restarted, step: restarted}); state.restoration != expected || state.retained != 500 {
		t.Errorf("state=%+v, expected restoration=%+v and retained=500", state, expected)
	}
}

func TestRecoveredDemandFollowsTheCensus(t *testing.T) {
	singleHold := State{output: 300, floor: 300, confirmationCount: 1}
	twoFloors := State{output: 700, floor: 700, confirmationCount: 2, earlierFloor: earlierFloor{300, 1}}
	pinned := State{output: 500, retained: 500, isPinned: true}
	for name, test := range map[string]struct {
		checkpoint                   State
		output, secondHold, expected uint32
	}{
		"two sites confirm":          {State{}, 500, 500, 500},
		"second site has lowered":    {State{}, 500, 200, 200},
		"one site remains":           {State{}, 500, 0, 0},
		"floor of a lower count":     {singleHold, 500, 0, 300},
		"above the earlier floor":    {twoFloors, 500, 0, 300},
		"below the earlier floor":    {twoFloors, 200, 0, 200},
		"pinned output":              {pinned, 500, 0, 500},
		"output changed after a pin": {pinned, 600, 0, 0},
	} {
		t.Run(name, func(t *testing.T) {
			state := recoverTestState(test.checkpoint, test.output)
			state.adoptConfiguration(&model.Cluster{Policy: model.Policy{ConfirmationCount: 2}}, state.slot)
			applyTestCensus(&state, test.output, test.output)
			applyTestCensus(&state, test.output, test.secondHold)
			if state.getDemand() != test.expected || state.order.isPresent() {
				t.Errorf("state=%+v, expected a demand of %d kW and no order", state, test.expected)
			}
		})
	}
}

// applyTestCensus applies a complete census of two sites under a confirmation count of 2.
func applyTestCensus(state *State, firstHold, secondHold uint32) {
	census := Census{limit: 2, hasStandingRequest: true, requests: ranking{{Site: 1, Kilowatts: firstHold, Last: Forever}, {Site: 2, Kilowatts: secondHold, Last: Forever}}}
	state.applyEvidence(&Evidence{CertifiedCensus: CertifiedCensus{Anchor: state.slot, AnchorFloor: state.floor, Census: census}}, Holders{}, 2)
}

func TestRecoveredOutputStaysIfItsHoldsAreLost(t *testing.T) {
	for _, checkpoint := range []State{{}, {output: 500, floor: 500, confirmationCount: 2}} {
		state := recoverTestState(checkpoint, 500)
		state.adoptConfiguration(&model.Cluster{Policy: model.Policy{ConfirmationCount: 2}}, state.slot)
		if applyTestCensus(&state, 500, 200); state.getDemand() != 500 {
			t.Errorf("state=%+v, expected a demand of 500 kW", state)
		}
	}
}

func TestRecoveredOutputOfAnOrderEndsWithIt(t *testing.T) {
	state := recoverTestState(State{output: 800, floor: 800, retained: 800, confirmationCount: 2, order: order{kilowatts: 600, last: testSlot + 1100}}, 600)
	if applyTestCensus(&state, 200, 200); state.getDemand() != 600 {
		t.Errorf("state=%+v, expected a demand of 600 kW", state)
	}
	if state.advanceTo(testSlot + 1101); state.getDemand() != 200 {
		t.Errorf("state=%+v, expected a demand of 200 kW", state)
	}
}

func TestRecoveredStateKeepsTheWaitAfterADroppedRise(t *testing.T) {
	waiting := restoration{minHold: timer{start: testSlot - 4, isPending: true}, unapplied: unappliedRise{kilowatts: 200, firstSlot: testSlot - 4}, isAwaitingRelease: true}
	for kilowatts, expected := range map[uint32]bool{700: true, 500: true, 499: false} {
		if state := recoverTestState(State{output: 700, restoration: waiting}, kilowatts); state.isAwaitingRelease != expected {
			t.Errorf("kilowatts=%d: isAwaitingRelease=%t, expected %t", kilowatts, state.isAwaitingRelease, expected)
		}
	}
}
