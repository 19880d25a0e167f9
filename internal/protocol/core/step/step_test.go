package step_test

import (
	"fmt"
	"slices"
	"strings"
	"testing"

	"github.com/mistral-grid/gridpact/internal/protocol/core/step"
	"github.com/mistral-grid/gridpact/internal/protocol/model"
	"github.com/mistral-grid/gridpact/internal/protocol/network/budget"
	"github.com/mistral-grid/gridpact/internal/protocol/network/wire"
)

func newContext(budgetPerSlot int) *step.Context {
	return &step.Context{ID: 9, Governor: budget.NewGovernor(budgetPerSlot), Effects: &step.Effects{}}
}

// describeOutbox returns "receiver:message count" for each datagram, with an r for a reply.
func describeOutbox(ctx *step.Context) string {
	var texts []string
	for index := range ctx.Outbox {
		bundle := &ctx.Outbox[index]
		texts = append(texts, fmt.Sprintf("%d:%d%s", bundle.To, len(bundle.GetMessages()), map[bool]string{true: "r"}[bundle.IsReply]))
	}
	return strings.Join(texts, " ")
}

func TestMessagesToOneReceiverShareADatagram(t *testing.T) {
	pull := &wire.Pull{}
	for expected, send := range map[string]func(*step.Context){
		"1:2 2:1": func(c *step.Context) { c.SendToAll([]model.NodeID{1, 2, 1, 9}, budget.Current, pull) },
		"1:4 1:1": func(c *step.Context) { c.SendToAll([]model.NodeID{1, 1, 1, 1, 1}, budget.Current, pull) },
		"1:2r":    func(c *step.Context) { c.Reply(1, budget.Current, pull); c.Send(1, budget.Current, pull) },
		"1:1 1:1": func(c *step.Context) {
			c.Send(1, budget.Current, pull)
			c.CloseBundles()
			c.Send(1, budget.Current, pull)
		},
		"2:1 2:1":       func(c *step.Context) { c.Send(2, budget.Probe, &wire.Probe{}); c.Send(2, budget.Current, pull) },
		"1:1 1:1r 1:1r": func(c *step.Context) { c.Send(1, budget.Current, pull); c.SendCopies(1, budget.Current, pull, 2) },
		"":              func(c *step.Context) { c.SendCopies(9, budget.Current, pull, 2) },
	} {
		ctx := newContext(128)
		if send(ctx); describeOutbox(ctx) != expected {
			t.Errorf("outbox=%q, expected %q", describeOutbox(ctx), expected)
		}
	}
}

func TestBudgetRefusesNewDatagramsButNotBundledOrOwnMessages(t *testing.T) {
	ctx, sentCount := newContext(16), 0
	for to := range model.NodeID(20) {
		if ctx.Send(100+to, budget.Current, &wire.Pull{}) {
			sentCount++
		}
	}
	if sentCount != len(ctx.Outbox) || sentCount > 16 || !ctx.Send(100, budget.Current, &wire.Pull{}) || !ctx.Send(ctx.ID, budget.Current, &wire.Pull{}) || len(ctx.Loopback) != 1 {
		t.Errorf("outbox=%q with %d admitted and %d own messages", describeOutbox(ctx), sentCount, len(ctx.Loopback))
	}
}

func TestTimersPopInOrderWithOnePerKindAndSlot(t *testing.T) {
	var timers step.Timers
	for _, timer := range []step.Timer{{At: 5, Slot: 1}, {At: 4, Slot: 1, Kind: 1}, {At: 1, Slot: 2}, {At: 2, Slot: 2, Kind: 1}, {At: 3, Slot: 3}, {At: 6, Slot: 4}, {At: 7, Slot: 1, Kind: 1}} {
		timers.SetTimer(timer.Kind, timer.Slot, timer.At)
	}
	timers.CancelSlotTimers(2)
	timers.CancelTimer(0, 4)
	var actual []step.Timer
	for timers.GetNextDue() != model.Never {
		actual = append(actual, timers.PopTimer())
	}
	if expected := []step.Timer{{At: 3, Slot: 3}, {At: 5, Slot: 1}, {At: 7, Slot: 1, Kind: 1}}; !slices.Equal(actual, expected) {
		t.Errorf("timers=%v, expected %v", actual, expected)
	}
}

func TestSlotStatesKeepOnlyActiveSlots(t *testing.T) {
	var states step.SlotStates[int]
	*states.Get(1), *states.Get(2) = 10, 20
	states.Retain(func(slot model.Slot) bool { return slot > 1 })
	if states.Find(1) != nil || *states.Get(1) != 0 || *states.Get(2) != 20 {
		t.Errorf("states=%d,%d, expected 0,20", *states.Get(1), *states.Get(2))
	}
}
