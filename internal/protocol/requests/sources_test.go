package requests_test

import (
	"errors"
	"fmt"
	"strings"
	"testing"

	"github.com/mistral-grid/gridpact/internal/protocol/model"
	"github.com/mistral-grid/gridpact/internal/protocol/requests"
	"github.com/mistral-grid/gridpact/internal/protocol/shedding"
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
	g.requireNoError(g.controllers[1].SetProposal(model.ProposalRequest{Source: operator, Kilowatts: 200, SlotCount: 100}, g.slot+2))
	g.controllers[1].WithdrawProposal(operator, g.slot+3)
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

func TestSourcesAreBounded(t *testing.T) {
	g := newGridWithZeroProposer(t, model.Policy{})
	getSource := func(index int) model.Source { return model.Source{Name: fmt.Sprint("token", index)} }
	for index := range requests.MaxActiveSources {
		g.requireNoError(g.setRequest(1, model.ProposalRequest{Source: getSource(index), Kilowatts: uint32(100 - index), SlotCount: 10}))
	}
	requireRefusal(t, g.setRequest(1, model.ProposalRequest{Source: operator, SlotCount: 1}), "16 other sources")
	g.requireNoError(g.setRequest(1, model.ProposalRequest{Source: getSource(5), SlotCount: 1}))
	for index := range 200 {
		g.controllers[1].WithdrawProposal(getSource(100+index), g.slot)
	}
	g.requireOutput(10, 100)
	g.proposeLoad(1, 7, 10)
	g.requireFall(7)
}

func TestSourceDoesNotEndTheHoldOfAnotherWithTheSameTag(t *testing.T) {
	namesByTag := map[shedding.SourceTag]model.Source{}
	var first, second model.Source
	for index := 0; first.Name == ""; index++ {
		second = model.Source{Name: fmt.Sprint("token", index)}
		tag := shedding.ComputeSourceTag(second).OmitExtension()
		first, namesByTag[tag] = namesByTag[tag], second
	}
	g := newGridWithZeroProposer(t, model.Policy{})
	g.requireNoError(g.setRequest(1, model.ProposalRequest{Source: first, Kilowatts: 100, SlotCount: 1, HoldsUntilLowered: true}))
	g.requireOutput(2, 100)
	g.requireNoError(g.setRequest(1, model.ProposalRequest{Source: second, Kilowatts: 50, SlotCount: 5}))
	g.requireOutput(10, 100)
	for _, restartSite := range []func(model.NodeID){g.restartController, g.restartWithEmptyDisk} {
		for _, delaySlots := range []int{0, 8} {
			restartSite(1)
			g.runSlots(delaySlots)
			g.proposeLoad(4, 0, 1000)
			g.requireNoError(g.setRequest(1, model.ProposalRequest{Source: second, Kilowatts: 50, SlotCount: 5}))
			g.requireOutput(1, 100)
			g.controllers[1].isDown = true
			g.requireOutput(20, 100)
		}
	}
	g.restartController(1)
	g.controllers[1].WithdrawProposal(first, g.slot)
	g.runSlots(8)
	g.requireOutput(4, 0)
}

func TestThirtyThirdHoldIsRefusedAlsoAfterARestart(t *testing.T) {
	g := newGridWithZeroProposer(t, model.Policy{})
	writeHold := func(index int, kilowatts uint32) error {
		g.runSlots(1)
		return g.setRequest(1, model.ProposalRequest{Source: model.Source{Name: fmt.Sprint(index)}, Kilowatts: kilowatts, SlotCount: 1, HoldsUntilLowered: true})
	}
	for index := range shedding.MaxHoldsPerSite {
		g.requireNoError(writeHold(index, uint32(100+index)))
	}
	g.runSlots(4)
	g.restartController(1)
	requireRefusal(t, writeHold(100, 500), "32 other sources")
	for index := 100; index > 0; index-- {
		g.requireNoError(writeHold(index, 0))
	}
	g.runSlots(8)
	g.requireOutput(4, 100)
}

func TestObserveIgnoresOlderAndStatelessSlots(t *testing.T) {
	g := newGrid(t, 3, model.Policy{})
	older := g.base.Value
	g.submitCommand(2, model.Command{Kind: model.CommandBlock, Target: 1})
	g.runSlots(1)
	g.controllers[1].ObserveValue(firstTestSlot, older, true)
	g.controllers[1].ObserveValue(g.slot, model.Value{}, true)
	requireRefusal(t, g.setRequest(1, model.ProposalRequest{SlotCount: 1}), "blocked")
}
