package api

import (
	"bufio"
	"context"
	"errors"
	"fmt"
	"strings"
	"testing"
	"time"

	"github.com/mistral-grid/gridpact/client"
	"github.com/mistral-grid/gridpact/internal/backend"
	"github.com/mistral-grid/gridpact/internal/backend/backendtest"
	"github.com/mistral-grid/gridpact/internal/protocol/model"
)

// publishEvents takes events whose At is a Unix time.
func (f *fixture) publishEvents(events ...model.Event) { f.backend.Publish(model.Instant{}, events) }

func (f *fixture) publishDecisions(first, count model.Slot) {
	for slot := first; slot < first+count; slot++ {
		f.publishEvents(model.Event{Kind: model.EventDecided, Slot: slot, Decision: backendtest.NewDecision(5)})
	}
}

func (f *fixture) collectEvents(options client.WatchOptions, count int) (events []client.Event) {
	f.Helper()
	ctx, cancel := context.WithTimeout(f.Context(), 20*time.Second)
	defer cancel()
	err := f.client.WatchEvents(ctx, options, func(event client.Event) error {
		if events = append(events, event); len(events) == count {
			return context.Canceled
		}
		return nil
	})
	if !errors.Is(err, context.Canceled) {
		f.Fatalf("event count=%d error=%v, expected %d events", len(events), err, count)
	}
	return events
}

// openStream returns the raw stream after its response header.
func (f *fixture) openStream(hostNumber byte) *bufio.Reader {
	f.Helper()
	return f.readReplyHeader(f.openConnection(hostNumber, "GET /v1/events HTTP/1.1\r\nHost: localhost\r\n\r\n"))
}

func TestEventEncoding(t *testing.T) {
	f := startFixture(t, newOptions())
	f.publishDecisions(1, 1) // It precedes the subscription.
	stream := f.openStream(1)
	now := model.Instant{Wall: currentSlot.GetStart() + 100*time.Millisecond, Monotonic: time.Hour}
	at := now.Monotonic - 10*time.Millisecond
	f.backend.Publish(now, []model.Event{
		{Kind: model.EventLease, At: at},
		{Kind: model.EventDecided, At: at, Slot: currentSlot, Decision: backendtest.NewDecision(0)},
		{Kind: model.EventDecided, At: at, Slot: currentSlot, Decision: model.Decision{Round: 3}},
		{Kind: model.EventKnown, At: at, Slot: currentSlot, Depth: 2},
		{Kind: model.EventApplied, At: at, Slot: currentSlot, Decision: backendtest.NewDecision(7)},
		{Kind: model.EventFenced, At: at, Reason: "two\nlines"},
		{Kind: model.EventLive, At: at},
	})
	for index, event := range [][2]string{
		{"decided", `,"slot":7200000000,"setpoint_kw":0,"proposer":2,"round":2,"latency_ms":90`},
		{"refused", `,"slot":7200000000,"round":3,"latency_ms":90`},
		{"known", `,"slot":7200000000,"depth":2,"excluded":[],"latency_ms":90`},
		{"applied", `,"slot":7200000000,"setpoint_kw":7,"latency_ms":90`},
		{"fenced", `,"reason":"two\nlines"`},
		{"live", ""},
	} {
		expected := fmt.Sprintf("id: %[1]s\nevent: %[2]s\ndata: {\"event_id\":%[1]q,\"type\":%[2]q,\"time\":\"2027-01-15T08:00:00.09Z\"%[3]s}\n\n",
			f.server.service.events.formatEventID(uint64(index+2)), event[0], event[1])
		var actual string
		for range 4 {
			line, _ := stream.ReadString('\n')
			actual += line
		}
		if actual != expected {
			t.Fatalf("event=%q, expected %q", actual, expected)
		}
	}
}

func TestOutputEventsAreOptionalAndHideShadowedLoad(t *testing.T) {
	f := startFixture(t, newOptions())
	f.backend.UpdateConfiguration(func(configuration *backend.Configuration) { configuration.Cluster.Policy.IsShadow = true })
	f.backend.SetOutput(model.Actuation{Slot: currentSlot - 1, Kilowatts: 9, Armed: true})
	f.publishEvents(model.Event{Kind: model.EventApplied, Slot: currentSlot, Decision: model.Decision{HasOutput: true, OutputKilowatts: 7}})
	if event := f.collectEvents(client.WatchOptions{Replay: true}, 1)[0]; event.Type != client.EventApplied || *event.SetpointKilowatts != 0 || *event.IntendedKilowatts != 7 {
		t.Errorf("event=%+v, expected applied with 0 kW for equipment and 7 kW intended", event)
	}
	event := f.collectEvents(client.WatchOptions{Replay: true, IncludeOutput: true}, 1)[0]
	if event.Type != client.EventOutput || !*event.Armed || event.Output.Valid || *event.Output.SetpointKilowatts != 0 || *event.Output.IntendedKilowatts != 9 {
		t.Errorf("event=%+v, expected an armed, invalid output with 0 kW for equipment and 9 kW intended", event)
	}
}

func TestValidOutputEventSaysUntilWhen(t *testing.T) {
	f := startFixture(t, newOptions())
	until := (currentSlot + 1).GetStart()
	f.publishEvents(model.Event{Kind: model.EventOutputChanged, Until: until, Output: model.Actuation{Valid: true}}, model.Event{Kind: model.EventOutputChanged, Until: until})
	events := f.collectEvents(client.WatchOptions{Replay: true, IncludeOutput: true}, 2)
	if valid, invalid := events[0].Output.ValidUntil, events[1].Output.ValidUntil; valid == nil || !valid.Equal(convertTime(until)) || invalid != nil {
		t.Errorf("valid_until=%v and %v, expected the slot's end and nil", valid, invalid)
	}
}

func TestStreamResumesAndReportsLoss(t *testing.T) {
	f := startFixture(t, newOptions())
	f.publishDecisions(1, 3)
	firstID := f.collectEvents(client.WatchOptions{Replay: true}, 1)[0].ID
	f.publishDecisions(4, ringCapacity-2)
	for index, event := range f.collectEvents(client.WatchOptions{LastEventID: firstID}, ringCapacity) {
		if event.Slot != int64(index+2) {
			t.Fatalf("full ring: event=%+v, expected slot %d", event, index+2)
		}
	}
	f.publishDecisions(ringCapacity+2, 5)
	events := f.collectEvents(client.WatchOptions{LastEventID: firstID}, 2)
	if events[0].Type != client.EventGap || !strings.HasPrefix(events[0].Reason, "5 events were lost") || events[1].Slot != 7 {
		t.Errorf("events=%+v, expected a gap of 5 events and slot 7", events)
	}
	if event := f.collectEvents(client.WatchOptions{LastEventID: events[0].ID}, 1)[0]; event.Slot != 7 {
		t.Errorf("after the gap: event=%+v, expected slot 7", event)
	}
}

func TestForeignEventIDStartsWithGap(t *testing.T) {
	f := startFixture(t, newOptions())
	f.publishDecisions(1, 3)
	for _, id := range []string{newEventRing().formatEventID(2), f.server.service.events.formatEventID(4), "2", "-"} {
		if events := f.collectEvents(client.WatchOptions{LastEventID: id}, 2); events[0].Type != client.EventGap || events[1].Slot != 1 {
			t.Errorf("id=%q: events=%+v, expected a gap and slot 1", id, events)
		}
	}
}

func TestStalledSubscriberLosesEventsWithoutBlockingPublish(t *testing.T) {
	f := startFixture(t, newOptions())
	stream := f.openStream(1)
	const eventCount = 200_000 // 40 MB of text, far more than the socket buffers hold.
	f.publishDecisions(1, eventCount)
	hasGap := false
	for {
		line, err := stream.ReadString('\n')
		if err != nil {
			t.Fatal(err)
		}
		hasGap = hasGap || line == "event: gap\n"
		if line == "id: "+f.server.service.events.formatEventID(eventCount)+"\n" {
			break
		}
	}
	if !hasGap {
		t.Error("the stream has no gap event, so the server buffered all events")
	}
}

func newObservedHub() *backend.Hub {
	hub := &backend.Hub{}
	hub.ObserveEvents(newEventRing().addEvent)
	return hub
}

func TestPublishDoesNotAllocate(t *testing.T) {
	hub, events := newObservedHub(), []model.Event{{Kind: model.EventDecided, Hops: 1}, {Kind: model.EventKnown, Depth: 1}}
	if count := testing.AllocsPerRun(2*ringCapacity, func() { hub.Publish(model.Instant{}, events) }); count != 0 {
		t.Errorf("allocations per Publish=%v, expected 0", count)
	}
}

func BenchmarkPublish(b *testing.B) {
	hub, events := newObservedHub(), []model.Event{{Kind: model.EventDecided, Hops: 1}}
	for b.Loop() {
		hub.Publish(model.Instant{}, events)
	}
}
