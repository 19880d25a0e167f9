package shedding

import "testing"

func TestRecoveredStateKeepsTheWaitBelowAnOrder(t *testing.T) {
	checkpoint := State{output: 700, order: order{kilowatts: 400, last: testSlot}, restoration: restoration{isAuthorized: true, isAwaitingRelease: true}}
	for kilowatts, expected := range map[uint32]bool{700: true, 600: true, 400: true, 399: false} {
		if state := recoverTestState(checkpoint, kilowatts); state.isAwaitingRelease != expected {
			t.Errorf("kilowatts=%d: isAwaitingRelease=%t, expected %t", kilowatts, state.isAwaitingRelease, expected)
		}
	}
}
