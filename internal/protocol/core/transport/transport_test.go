package transport

import (
	"reflect"
	"strings"
	"testing"
	"time"

	"github.com/mistral-grid/gridpact/internal/protocol/core/componenttest"
	"github.com/mistral-grid/gridpact/internal/protocol/core/step"
	"github.com/mistral-grid/gridpact/internal/protocol/model"
	"github.com/mistral-grid/gridpact/internal/protocol/network/budget"
	"github.com/mistral-grid/gridpact/internal/protocol/network/wire"
	"github.com/mistral-grid/gridpact/internal/protocol/rules/roster"
)

func TestMessagesThatExceedOneDatagramAreSentSeparatelyAndCounted(t *testing.T) {
	const clusterSize, slot = 1000, model.Slot(7_200_000_000)
	keyring := wire.NewKeyring("test")
	keyring.SetKeys([]byte("test key"))
	members := &wire.Roster{ID: roster.Name{Anchor: slot, ActionDelay: 1, Lookback: 1}.GetID()}
	for id := range model.NodeID(160) {
		members.Changes = append(members.Changes, roster.Entry{ID: 500 + id, Condition: roster.Condition{Slowdown: roster.Slowdown{Delay: uint16(90 + id), Serialization: 200}}})
	}
	output := model.OutputState{Present: true, Encoded: strings.Repeat("x", model.MaxOutputStateBytes)}
	expected := []wire.Message{members, &wire.Decide{Slot: slot, Value: model.Value{Roster: members.ID, Output: output}}}
	ctx := &step.Context{Instant: model.Instant{Monotonic: time.Hour}, Now: slot.GetStart(), Slot: slot, Governor: budget.NewGovernor(128), Effects: &step.Effects{}}
	ctx.Governor.StartSlot(0)
	for _, message := range expected {
		ctx.Send(1, budget.Current, message)
	}
	sender, receiver := New(Config{ID: 0, ClusterSize: clusterSize, Authenticator: keyring}), New(Config{ID: 1, ClusterSize: clusterSize, Authenticator: keyring})
	remainingCount := ctx.Governor.GetRemaining(budget.Current)
	sender.Flush(ctx, componenttest.NullMeter{}, 0)
	if actual := ctx.Governor.GetRemaining(budget.Current); actual != remainingCount-1 {
		t.Errorf("remaining budget=%d, expected %d after the second datagram", actual, remainingCount-1)
	}

	var actual []wire.Message
	for _, datagram := range ctx.Effects.Datagrams {
		received, _ := receiver.Receive(ctx, datagram.Payload, true)
		actual = append(actual, received.Messages...)
	}
	ctx.Slot++
	if sent, _ := sender.GetSent(ctx, slot); !reflect.DeepEqual(actual, expected) || sent.Datagrams != 2 || sent.Calls != 1 {
		t.Errorf("%d messages arrived and counts=%+v, expected both messages, in 2 datagrams of 1 call", len(actual), sent)
	}
}

func TestCountsOmitWhatWasSentWhileTheClockWasAhead(t *testing.T) {
	const slot, stepSlots = model.Slot(7_200_000_000), 3 * countedSlots
	keyring := wire.NewKeyring("test")
	keyring.SetKeys([]byte("test key"))
	sender := New(Config{ID: 0, ClusterSize: 2, Authenticator: keyring})
	ctx := &step.Context{Instant: model.Instant{Monotonic: time.Hour}, Now: slot.GetStart(), Slot: slot, Governor: budget.NewGovernor(128), Effects: &step.Effects{}}
	sendDatagram := func() {
		ctx.Send(1, budget.Current, &wire.Horizon{Slot: slot})
		sender.Flush(ctx, componenttest.NullMeter{}, 0)
	}
	sendDatagram()
	sender.InvalidateCounts(slot, slot-stepSlots)
	sendDatagram()

	ctx.Slot++
	if sent, isExact := sender.GetSent(ctx, slot); !isExact || sent.Datagrams != 1 {
		t.Errorf("counts=%+v isExact=%v, expected exactly 1 datagram", sent, isExact)
	}
}
