package inhibits

import (
	"github.com/mistral-grid/gridpact/internal/protocol/model"
	"github.com/mistral-grid/gridpact/internal/protocol/network/budget"
	"github.com/mistral-grid/gridpact/internal/protocol/network/wire"
	"github.com/mistral-grid/gridpact/internal/protocol/rules/roster"
	"github.com/mistral-grid/gridpact/internal/protocol/setpoint/register"
)

// An update travels down a tree of acceptors, and their acknowledgements are joined on the way back. So no link
// carries more than updateFanOut datagrams of either.

const updateFanOut = 4

// relay is an acceptor's part in the spread of the newest update that it has received.
type relay struct {
	hash   uint64
	parent model.NodeID
	// own is the reference of the update's result. It is the zero value if this acceptor could not derive that.
	own register.Reference
	// holders have synced the result. The parent has been told of reportedCount, and expects expectedCount.
	holders                      roster.Set
	reportedCount, expectedCount int
}

func (i *Inhibits) handleUpdate(from model.NodeID, message *wire.RegisterUpdate) {
	if !i.isAcceptor() {
		return
	}
	var own register.Reference
	next := i.replica.AddDraft(&message.Update, i.findTable)
	if next != nil && next.GetReference().Hash == message.Hash {
		own = next.GetReference()
	}
	i.relayUpdate(from, message, own)
}

// relayUpdate makes the first delegates its children, and deals the others out to those.
func (i *Inhibits) relayUpdate(parent model.NodeID, message *wire.RegisterUpdate, own register.Reference) {
	i.relay = relay{hash: message.Hash, parent: parent, own: own, expectedCount: 1 + len(message.Delegates)}
	for index, child := range message.Delegates[:min(len(message.Delegates), updateFanOut)] {
		relayed := &wire.RegisterUpdate{Update: message.Update, Hash: message.Hash}
		for rank := index + updateFanOut; rank < len(message.Delegates); rank += updateFanOut {
			relayed.Delegates = append(relayed.Delegates, message.Delegates[rank])
		}
		i.ctx.Send(child, budget.Recovery, relayed)
	}
	i.advanceRelay()
}

func (i *Inhibits) handleAck(ack *wire.RegisterAck) {
	i.recordHolders(ack.Hash, ack.Holders)
	if i.relay.hash == ack.Hash {
		i.relay.holders = i.relay.holders.Union(ack.Holders)
		i.advanceRelay()
	}
}

// advanceRelay acknowledges once the whole subtree has synced the update. An incomplete one waits for the timer.
func (i *Inhibits) advanceRelay() {
	r := &i.relay
	if r.own.IsStored() && i.isSynced(r.own) {
		r.holders = r.holders.Union(roster.Set{i.ctx.ID})
	}
	if r.parent == i.ctx.ID || len(r.holders) >= r.expectedCount {
		i.flushAck()
	}
}

func (i *Inhibits) flushAck() {
	r := &i.relay
	if len(r.holders) == r.reportedCount {
		return
	}
	r.reportedCount = len(r.holders)
	if r.parent == i.ctx.ID {
		i.recordHolders(r.hash, r.holders)
	} else {
		i.ctx.Reply(r.parent, budget.Reply, &wire.RegisterAck{Hash: r.hash, Holders: r.holders})
	}
}
