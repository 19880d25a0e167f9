package shedding

import (
	"testing"
	"time"

	"github.com/mistral-grid/gridpact/internal/protocol/model"
	"github.com/mistral-grid/gridpact/internal/protocol/setpoint/allocation"
	"github.com/mistral-grid/gridpact/internal/protocol/setpoint/policy"
	"github.com/mistral-grid/gridpact/internal/testutil"
)

func TestLastingSurplusStaysUnderARestorationPolicy(t *testing.T) {
	const outputKilowatts, feederCount, saturatedAgeSlots = 8000, 3, 63
	var table model.FeederTable
	for point := range uint8(feederCount) {
		table = append(table, model.Feeder{Point: point, Priority: 1, NominalKilowatts: outputKilowatts})
	}
	previous := allocation.Decision{Slot: 99, OutputKilowatts: outputKilowatts}
	previous.Count, previous.AgeSlots = feederCount, saturatedAgeSlots
	evidence := Evidence{
		FeederOrder:   allocation.NewMeritOrder(table).ExcludeSites(nil),
		FeederReports: allocation.Certificate{Slot: 99, IsComplete: true, Report: allocation.Report{OffKilowatts: feederCount * outputKilowatts}},
	}
	for name, test := range map[string]struct {
		policy        model.Policy
		needsCommand  bool
		expectedCount int
	}{
		"no policy":                  {expectedCount: feederCount - 1},
		"minimum hold":               {policy: model.Policy{MinHold: time.Minute}, expectedCount: feederCount},
		"restoration step":           {policy: model.Policy{RestoreStepKilowatts: 1000}, expectedCount: feederCount},
		"only on release":            {policy: model.Policy{RestoresOnlyOnRelease: true}, expectedCount: feederCount},
		"latch of an earlier policy": {needsCommand: true, expectedCount: feederCount},
	} {
		state := State{slot: 100, policy: policy.State{Output: outputKilowatts, Latch: outputKilowatts, NeedsCommand: test.needsCommand}}
		state.selectFeeders(&model.Cluster{Policy: test.policy}, previous, &evidence)
		testutil.RequireEqual(t, name+": feeder count", state.feeders.Count, test.expectedCount)
	}
}
