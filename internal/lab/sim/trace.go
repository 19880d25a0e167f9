package sim

import (
	"fmt"
	"time"

	"github.com/mistral-grid/gridpact/internal/protocol/model"
	"github.com/mistral-grid/gridpact/internal/timeutil"
)

// Time is a true time in a run.
type Time struct {
	// SlotIndex counts from measured slot 0 or, while IsWarmUp, from the launch.
	SlotIndex int
	IsWarmUp  bool
	// Slot is the absolute slot, and Offset the time since its start.
	Slot   model.Slot
	Offset time.Duration
}

func (t Time) String() string {
	label := "slot"
	if t.IsWarmUp {
		label = "warm-up slot"
	}
	return fmt.Sprintf("%s %d (%d) +%07.3f ms", label, t.SlotIndex, t.Slot, timeutil.ConvertToMilliseconds(t.Offset))
}

// Fate is what became of a datagram: one of these constants, or the text of a linkmodel.Fate.
type Fate string

// Fates that do not come from the link model.
const (
	FateDelivered    Fate = "delivered"
	FateSenderDead   Fate = "sender dead"
	FateReceiverDead Fate = "receiver dead"
	FateSocketFull   Fate = "socket full"
)

// TracedDatagram describes one datagram. Payload must not be changed.
type TracedDatagram struct {
	SentAt Time
	// Latency is the time from the send until Fate.
	Latency  time.Duration
	From, To model.NodeID
	Payload  []byte
	Fate     Fate
}

// TracedEvent is an engine event with its true time.
type TracedEvent struct {
	Time       Time
	Controller model.NodeID
	Event      model.Event
}

func (s *simulation) getTime(trueTime time.Duration) Time {
	slot := model.GetSlot(trueTime)
	result := Time{SlotIndex: int(slot - s.firstSlot), Slot: slot, Offset: trueTime - slot.GetStart()}
	if s.firstSlot == 0 || slot < s.firstSlot {
		result.SlotIndex, result.IsWarmUp = int(slot-s.launchSlot), true
	}
	return result
}

func (s *shard) describePacket(at time.Duration, datagram *packet, fate Fate) TracedDatagram {
	return TracedDatagram{
		SentAt: s.getTime(datagram.sentAt), Latency: at - datagram.sentAt,
		From: datagram.from, To: datagram.to, Payload: datagram.payload, Fate: fate,
	}
}

// trace is a hook call that waits for the end of the window, when the calls of all shards are sorted by time.
type trace struct {
	at       time.Duration
	callHook func()
}

func (s *shard) tracePacket(datagram *packet, fate Fate) { s.tracePacketAt(s.now, datagram, fate) }

func (s *shard) tracePacketAt(at time.Duration, datagram *packet, fate Fate) {
	if s.options.OnDatagram != nil {
		traced := s.describePacket(at, datagram, fate)
		s.traces = append(s.traces, trace{at, func() { s.options.OnDatagram(traced) }})
	}
}

func (s *shard) traceEvent(host *controller, published *model.Event) {
	if s.options.OnEvent != nil {
		traced := TracedEvent{Time: s.getTime(s.now), Controller: host.id, Event: *published}
		s.traces = append(s.traces, trace{s.now, func() { s.options.OnEvent(traced) }})
	}
}

func (s *simulation) traceStatuses() {
	for id := 0; id < len(s.controllers) && s.options.OnStatus != nil; id++ {
		if host := &s.controllers[id]; host.process != nil {
			s.options.OnStatus(s.getTime(s.mainShard.now), host.process.engine.GetStatus(host.clock.getInstant(s.mainShard.now)))
		}
	}
}
