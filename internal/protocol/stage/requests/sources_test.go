package requests_test

import (
	"errors"
	"strings"
	"testing"

	"github.com/mistral-grid/gridpact/internal/protocol/model"
	"github.com/mistral-grid/gridpact/internal/protocol/setpoint/shedding"
	"github.com/mistral-grid/gridpact/internal/protocol/stage/requests"
)

func requireRefusal(t *testing.T, err error, expectedText string) {
	t.Helper()
	if !errors.Is(err, model.ErrRefused) || !strings.Contains(err.Error(), expectedText) {
		t.Fatalf("err=%v, expected ErrRefused with %q", err, expectedText)
	}
}

func TestPreviousProposalStandsBeforeTheFirstSlot(t *testing.T) {
	g := newGridWithZeroProposer(t, model.Policy{})
	g.proposeLoad(1, 300, 100)
	g.requireOutput(1, 300)
	g.requireNoError(g.controllers[1].SetProposal(model.ProposalRequest{Source: operator, Kilowatts: 200, SlotCount: 100}, g.slot+2, g.slot+2))
	g.requireNoError(g.controllers[1].WithdrawProposal(operator, g.slot+3))
	g.requireOutput(3, 300)
	g.requireOutput(1, 200)
	g.requireOutput(2, 0)
}

func TestInvalidRequestsAreRefused(t *testing.T) {
	g := newGrid(t, 3, model.Policy{ProposalCaps: []uint32{0, 100, 100}})
	g.proposeLoad(1, 100, 5)
	requireRefusal(t, g.setRequest(0, model.ProposalRequest{Kilowatts: 1, SlotCount: 1}), "cap of controller 0, 0 kW")
	requireRefusal(t, g.setRequest(1, model.ProposalRequest{Source: operator, Kilowatts: 101, SlotCount: 1}), "setpoint_kw=101")
	requireRefusal(t, g.setRequest(1, model.ProposalRequest{Source: operator}), "slot_count=0")
	requireRefusal(t, g.setRequest(1, model.ProposalRequest{Source: operator, SlotCount: shedding.MaxStandingSlots + 1}), "slot_count=345601")
	for expectedText, command := range map[string]model.Command{
		"unknown command kind 0":            {},
		"controller=3":                      {Kind: model.CommandBlock, Target: 3},
		"setpoint_kw=100000001":             {Kind: model.CommandOrder, Kilowatts: model.DefaultMaxSetpointKilowatts + 1},
		"expected at most the current slot": {Kind: model.CommandRelease, Slot: g.slot + 10},
		"slot_count=-1":                     {Kind: model.CommandOrder, SlotCount: -1},
	} {
		requireRefusal(t, g.tryCommand(1, command), expectedText)
	}
	g.requireOutput(5, 100)
}

func TestObserveIgnoresOlderAndStatelessSlots(t *testing.T) {
	g := newGrid(t, 3, model.Policy{})
	older := g.base.Value
	g.submitCommand(2, model.Command{Kind: model.CommandBlock, Target: 1})
	g.runSlots(1)
	g.controllers[1].ObserveValue(requests.Anchor{Slot: firstTestSlot, Value: older})
	g.controllers[1].ObserveValue(requests.Anchor{Slot: g.slot})
	requireRefusal(t, g.setRequest(1, model.ProposalRequest{SlotCount: 1}), "blocked")
}
