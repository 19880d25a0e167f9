package api

import (
	"testing"

	"github.com/mistral-grid/gridpact/client"
	"github.com/mistral-grid/gridpact/internal/protocol/model"
	"github.com/mistral-grid/gridpact/internal/testutil"
)

func newProposedEvent(slot model.Slot, kilowatts uint32) model.Event {
	return model.Event{Kind: model.EventProposed, Slot: slot, Decision: model.Decision{Proposal: model.Proposal{Kilowatts: kilowatts, Present: true}}}
}

func TestOnlyOverdueRequestIsUnserved(t *testing.T) {
	const firstSlot = 1000
	for name, test := range map[string]struct {
		slotCount, idleSlotCount model.Slot
		isServed                 bool
		expected                 *client.UnservedRequest
	}{
		"the output follows a rising request": {slotCount: 40, isServed: true},
		"the output stays at 0":               {slotCount: 40, expected: &client.UnservedRequest{Kilowatts: firstSlot, SinceSlot: firstSlot}},
		"the request is new":                  {slotCount: 6},
		"the request has ended":               {slotCount: 40, idleSlotCount: maxProposalGapSlots},
	} {
		var monitor requestMonitor
		status := model.Status{ActionDelay: 1}
		for status.Slot = firstSlot; status.Slot < firstSlot+test.slotCount; status.Slot++ {
			if test.isServed {
				status.Output.Kilowatts = uint32(status.Slot - 2)
				monitor.addEvent(&model.Event{Kind: model.EventOutputChanged, Output: status.Output})
			}
			monitor.addEvent(new(newProposedEvent(status.Slot, uint32(status.Slot))))
		}
		status.Slot += test.idleSlotCount
		testutil.RequireEqual(t, name, monitor.findUnservedRequest(&status), test.expected)
	}
}

func TestRepeatedShortRequestThatIsServedEachTimeIsNotUnserved(t *testing.T) {
	var monitor requestMonitor
	for slot := model.Slot(1000); slot < 1040; slot += 6 {
		monitor.addEvent(new(newProposedEvent(slot, 120_000)))
		testutil.RequireEqual(t, "unserved request", monitor.findUnservedRequest(&model.Status{Slot: slot, ActionDelay: 1}), nil)
		for _, kilowatts := range []uint32{120_000, 0} {
			monitor.addEvent(&model.Event{Kind: model.EventOutputChanged, Output: model.Actuation{Kilowatts: kilowatts}})
		}
	}
}

func TestUndeliverableRiseBesideAServedProposalIsUnserved(t *testing.T) {
	var monitor requestMonitor
	status := model.Status{ActionDelay: 1, Output: model.Actuation{Kilowatts: 20}}
	monitor.addEvent(&model.Event{Kind: model.EventOutputChanged, Output: status.Output})
	for status.Slot = 1000; status.Slot < 1040; status.Slot++ {
		monitor.addEvent(new(newProposedEvent(status.Slot, 20)))
		monitor.addEvent(newUndeliverableEvent(status.Slot, 80, 1))
	}
	testutil.RequireEqual(t, "unserved request", monitor.findUnservedRequest(&status), &client.UnservedRequest{Kilowatts: 80, SinceSlot: 1000})
}

func newUndeliverableEvent(slot model.Slot, kilowatts uint32, slotCount int64) *model.Event {
	return &model.Event{Kind: model.EventProposalUndeliverable, Slot: slot, Request: &model.ProposalRequest{Kilowatts: kilowatts, SlotCount: slotCount}}
}

func TestUndeliverableRequestIsUnservedForItsLifetime(t *testing.T) {
	for name, test := range map[string]struct {
		lastEvent  *model.Event
		slot       model.Slot
		isUnserved bool
	}{
		"repeated after 3 s": {newUndeliverableEvent(1012, 80, 20), 1023, true},
		"lapsed":             {newUndeliverableEvent(1012, 80, 20), 1041, false},
		"lowered":            {newUndeliverableEvent(1012, 0, 20), 1023, false},
		"live again":         {&model.Event{Kind: model.EventLive}, 1023, false},
		"lease renewed":      {&model.Event{Kind: model.EventLease}, 1023, false},
	} {
		var monitor requestMonitor
		monitor.addEvent(newUndeliverableEvent(1000, 80, 20))
		monitor.addEvent(test.lastEvent)
		testutil.RequireEqual(t, name, monitor.findUnservedRequest(&model.Status{Slot: test.slot, ActionDelay: 1}) != nil, test.isUnserved)
	}
}

func TestRequestInMaintenanceIsComparedWithTheDecidedOutput(t *testing.T) {
	for decidedKilowatts, isUnserved := range map[uint32]bool{80: false, 79: true} {
		var monitor requestMonitor
		status := model.Status{ActionDelay: 1, Maintenance: model.MaintenanceOn}
		for status.Slot = 1000; status.Slot < 1040; status.Slot++ {
			monitor.addEvent(new(newProposedEvent(status.Slot, 80)))
			decision := model.Decision{HasOutput: true, OutputKilowatts: decidedKilowatts}
			monitor.addEvent(&model.Event{Kind: model.EventDecided, Slot: status.Slot, Decision: decision})
		}
		testutil.RequireEqual(t, "is unserved", monitor.findUnservedRequest(&status) != nil, isUnserved)
	}
}
