package protocol

import "github.com/mistral-grid/gridpact/internal/protocol/model"

// HandleRequestSync confirms the writes up to an Effects.RequestSequence.
func (e *Engine) HandleRequestSync(now model.Instant, _ uint64, effects *Effects) {
	e.beginCall(now, effects).endCall()
}

// CancelCommand stops offering a command whose client has gone. An offer that was already sent can still be applied.
func (e *Engine) CancelCommand(commandID uint64) { e.collection.CancelCommand(commandID) }
