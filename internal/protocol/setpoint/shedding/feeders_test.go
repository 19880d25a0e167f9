package shedding

import (
	"testing"
	"time"

	"github.com/mistral-grid/gridpact/internal/protocol/model"
	"github.com/mistral-grid/gridpact/internal/protocol/setpoint/allocation"
	"github.com/mistral-grid/gridpact/internal/protocol/setpoint/policy"
	"github.com/mistral-grid/gridpact/internal/protocol/setpoint/register"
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

func TestRegisterIsResetOnlyIfLaterStatesCanBeLost(t *testing.T) {
	const slot = 100
	cluster := model.NewCluster(3, 1, 1)
	cluster.Policy.Feeders = model.FeederTable{{Priority: 1, NominalKilowatts: 8000}}
	decided := register.Reference{Kind: register.KindMixed, Hash: 7}
	value := model.Value{Output: (&State{slot: slot, register: decided}).encode()}
	recovered, rewound := RecoverState(Base{Slot: slot, Value: value}, slot, 0), DetachState(slot+50, value, slot)
	withoutRegister := model.Value{Output: (&State{slot: slot}).encode()}
	for name, test := range map[string]struct {
		base     Base
		expected register.Reference
	}{
		"first start": {Base{}, register.Reference{Kind: register.KindInitial}},
		"first table": {Base{Slot: slot, Value: withoutRegister, HasOtherEpoch: true,
			Cluster: new(model.NewCluster(3, 1, 1))}, register.Reference{Kind: register.KindInitial}},
		"next slot":       {Base{Slot: slot, Value: value}, decided},
		"earlier release": {Base{Slot: slot, Value: withoutRegister}, register.NewReset(slot + 1)},
		"resume":          {Base{Slot: slot, Value: model.Value{Output: recovered}}, register.NewReset(slot + 1)},
		"rewind":          {Base{Slot: slot, Value: model.Value{Output: rewound}}, register.NewReset(slot + 1)},
	} {
		evidence := Evidence{FeederOrder: allocation.NewMeritOrder(cluster.Policy.Feeders).ExcludeSites(nil)}
		_, output := Decide(&cluster, slot+1, test.base, Offer{}, &evidence)
		state := DecodeState(slot+1, model.Value{Output: output})
		testutil.RequireEqual(t, name, state.GetRegister(), test.expected)
	}
}
