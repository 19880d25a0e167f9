package sim

import (
	"fmt"
	"io"
	"slices"
	"time"

	"github.com/mistral-grid/gridpact/internal/protocol/model"
	"github.com/mistral-grid/gridpact/internal/protocol/network/wire"
	"github.com/mistral-grid/gridpact/internal/timeutil"
)

// TextTracer prints one line for each selected datagram and engine event. Its
// methods fit Options.OnDatagram and Options.OnEvent.
type TextTracer struct {
	// Output should be buffered, and its Flush reports write errors.
	Output io.Writer
	// SlotIndexes selects measured slots. A datagram belongs to the slot in which it was sent.
	SlotIndexes []int
	// WarmUp selects all that precedes measured slot 0.
	WarmUp bool
	// Controllers, if not empty, limits the trace to these senders, receivers and event sources.
	Controllers []int
}

func (t *TextTracer) isSelected(at Time, first, second model.NodeID) bool {
	return (at.IsWarmUp && t.WarmUp || !at.IsWarmUp && slices.Contains(t.SlotIndexes, at.SlotIndex)) &&
		(len(t.Controllers) == 0 || slices.Contains(t.Controllers, int(first)) || slices.Contains(t.Controllers, int(second)))
}

// PrintDatagram prints the send time, the ends, the fate and its time, the size and the content.
func (t *TextTracer) PrintDatagram(datagram TracedDatagram) {
	if t.isSelected(datagram.SentAt, datagram.From, datagram.To) {
		_, _ = fmt.Fprintf(t.Output, "%v  %4d -> %-4d %s +%07.3f  %3d B  %s\n", datagram.SentAt, datagram.From, datagram.To,
			datagram.Fate, timeutil.ConvertToMilliseconds(datagram.SentAt.Offset+datagram.Latency), len(datagram.Payload),
			wire.Describe(datagram.Payload, datagram.SentAt.Slot.GetStart()+datagram.SentAt.Offset))
	}
}

// PrintEvent prints the time, the controller and the fields of the event's kind.
func (t *TextTracer) PrintEvent(traced TracedEvent) {
	if t.isSelected(traced.Time, traced.Controller, traced.Controller) {
		_, _ = fmt.Fprintf(t.Output, "%v  %4d event   %s\n", traced.Time, traced.Controller, describeEvent(&traced.Event))
	}
}

func describeEvent(event *model.Event) string {
	getRemaining := func() time.Duration { return (event.Until - event.At).Round(time.Microsecond) }
	switch event.Kind {
	case model.EventProposed:
		return fmt.Sprintf("proposed slot=%d kw=%d", event.Slot, event.Decision.Kilowatts)
	case model.EventDecided:
		return fmt.Sprintf("decided slot=%d %+v hops=%d", event.Slot, event.Decision, event.Hops)
	case model.EventKnown:
		return fmt.Sprintf("known slot=%d depth=%d excluded=%v", event.Slot, event.Depth, event.Excluded)
	case model.EventActionMark:
		return fmt.Sprintf("action mark slot=%d missing=%d instant=%v", event.Slot, event.MissingCount, event.DueAt-event.Slot.GetStart())
	case model.EventApplied:
		return fmt.Sprintf("applied slot=%d kw=%d", event.Slot, event.Decision.OutputKilowatts)
	case model.EventOutputCurrent:
		return fmt.Sprintf("output current slot=%d for %v", event.Slot, getRemaining())
	case model.EventLive:
		return "live"
	case model.EventLease:
		return fmt.Sprintf("lease for %v", getRemaining())
	case model.EventFenced:
		return "fenced: " + event.Reason
	case model.EventCounts:
		return fmt.Sprintf("counts slot=%d %+v uncounted=%v", event.Slot, event.Counts, event.Excluded)
	case model.EventOutputChanged:
		return fmt.Sprintf("output slot=%d kw=%d armed=%t valid=%t", event.Output.Slot, event.Output.Kilowatts, event.Output.Armed, event.Output.Valid)
	case model.EventConflict:
		return fmt.Sprintf("conflict slot=%d peer=%d %+v", event.Slot, event.Peer, event.Decision)
	case model.EventCommandDone:
		return fmt.Sprintf("command done slot=%d id=%d", event.Slot, event.CommandID)
	case model.EventPeerProblem:
		return fmt.Sprintf("peer=%d: %s", event.Peer, event.Reason)
	default:
		return fmt.Sprintf("%+v", *event)
	}
}
