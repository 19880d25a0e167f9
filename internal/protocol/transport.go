package protocol

import (
	"errors"

	"github.com/mistral-grid/gridpact/internal/protocol/budget"
	"github.com/mistral-grid/gridpact/internal/protocol/model"
	"github.com/mistral-grid/gridpact/internal/protocol/wire"
)

// leafDatagrams is what any controller may need of its budget in one slot, repairs included.
const leafDatagrams = 8

type transportState struct {
	endpoint *wire.Endpoint
	governor budget.Governor
	counters model.Counters
	// loopback holds the messages that the controller sent to itself. They cost no datagram.
	loopback []wire.Message
	// exactFrom is the first slot of which this run has counted every datagram.
	exactFrom model.Slot
}

func (e *Engine) getClass(slot model.Slot) budget.Class {
	if slot >= e.slot {
		return budget.Current
	}
	return budget.Old
}

// sendCall sends a message that starts a call. It reports false if the governor withheld it.
func (e *Engine) sendCall(to model.NodeID, class budget.Class, message wire.Message) bool {
	return e.send(to, class, message, false)
}

// sendReply sends a message that answers the receiver's call.
func (e *Engine) sendReply(to model.NodeID, class budget.Class, message wire.Message) {
	e.send(to, class, message, true)
}

func (e *Engine) sendToAll(receivers []model.NodeID, class budget.Class, message wire.Message) {
	for _, to := range receivers {
		e.sendCall(to, class, message)
	}
}

// send is the only way out of the engine. The message must not change afterwards.
func (e *Engine) send(to model.NodeID, class budget.Class, message wire.Message, isReply bool) bool {
	transport := &e.transport
	if to == e.id {
		transport.loopback = append(transport.loopback, message)
		return true
	}
	payload := transport.endpoint.Seal(to, e.now, message)
	if len(payload) > wire.MaxDatagramBytes || !transport.governor.Admit(class) {
		transport.counters.ThrottledDatagrams++
		return false
	}
	byteCount := len(payload) + model.HeaderOverheadBytes
	transport.counters.SentDatagrams++
	transport.counters.SentBytes += uint64(byteCount)
	sent := &e.loadSlotState(e.slot).sent
	sent.Datagrams++
	sent.Bytes += uint32(byteCount)
	if !isReply {
		sent.Calls++
	}
	e.output.Datagrams = append(e.output.Datagrams, Datagram{To: to, Slot: e.slot, Payload: payload})
	return true
}

func (e *Engine) deliverLoopback() {
	for index := 0; index < len(e.transport.loopback); index++ {
		e.dispatch(e.id, e.transport.loopback[index])
	}
	e.transport.loopback = e.transport.loopback[:0]
}

func (e *Engine) receive(payload []byte) (model.NodeID, bool) {
	counters := &e.transport.counters
	received, err := e.transport.endpoint.Open(model.Instant{Wall: e.now, Monotonic: e.instant.Monotonic}, payload)
	switch {
	case err == nil:
		counters.ReceivedDatagrams++
		e.transport.governor.CountReceived()
		if _, isDecide := received.Message.(*wire.Decide); isDecide {
			e.observeTimestamp(received.SentAt)
		}
		e.dispatch(received.Sender, received.Message)
	case errors.Is(err, wire.ErrForged):
		counters.ForgedDatagrams++
		e.reportProblem(received.Sender, problemAuthentication)
	case errors.Is(err, wire.ErrReplayed):
		counters.ReplayedDatagrams++
	default:
		counters.MalformedDatagrams++
	}
	return received.Sender, err == nil
}

// estimateDutyDatagrams returns how much of the budget the new slot's duties need.
func (e *Engine) estimateDutyDatagrams() int {
	layout := e.getRoundLayout(e.slot)
	_, position := e.getOwnPosition(layout)
	estimate := leafDatagrams + 2*len(position.Children)
	if layout.HasRootDuty(e.id) {
		estimate += e.topology.ProposeFanOut
	}
	return estimate
}
