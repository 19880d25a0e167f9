package requests_test

import (
	"slices"
	"testing"

	"github.com/mistral-grid/gridpact/internal/testutil"
)

// The raises of site 2 extend the raise list that has the 800 kW, so the first census after the outage cannot end it.
func TestRequestThatEndedWhileDisarmedShedsNothingBesideContinuousRaises(t *testing.T) {
	const withdrawalIndex, recoveryIndex, slotCount = 10, 30, 100
	runWithEachPolicy(t, func(t *testing.T, g *grid) {
		var outputs []uint32
		for index := range uint32(slotCount) {
			switch index {
			case withdrawalIndex / 2:
				g.writeRegister(1, 800)
			case withdrawalIndex:
				g.writeRegister(1, 0)
			case recoveryIndex:
				g.isDisarmed = false
			}
			g.writeRegister(2, index+1)
			outputs = append(outputs, g.listAppliedOutputs(0, 1)...)
		}
		outputs = append(outputs, g.listAppliedOutputs(0, 60)...)
		testutil.RequireEqual(t, "highest output kW", slices.Max(outputs), slotCount)
	})
}
