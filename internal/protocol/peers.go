package protocol

import (
	"github.com/mistral-grid/gridpact/internal/protocol/model"
)

// peerDraws bounds the search for a suitable peer.
const peerDraws = 16

// choosePeer returns a random peer, preferably a healthy one for which isSuitable holds.
func (e *Engine) choosePeer(isSuitable func(model.NodeID) bool) (peer model.NodeID) {
	size := e.topology.Cluster.GetSize()
	for draw := range 2 * peerDraws {
		peer = model.NodeID((int(e.id) + 1 + e.random.IntN(size-1)) % size)
		if e.rosters.newest.IsPreferred(peer) && (draw >= peerDraws || isSuitable(peer)) {
			break
		}
	}
	return peer
}

// chooseLeaf returns a peer that has little else to do in this slot.
func (e *Engine) chooseLeaf() model.NodeID {
	return e.choosePeer(e.getSpreadLayout(e.slot).IsIdle)
}

// chooseAcceptor returns a random member of the committee, preferably a healthy one.
func (e *Engine) chooseAcceptor() (acceptor model.NodeID) {
	for range peerDraws {
		acceptor = e.topology.Committee[e.random.IntN(len(e.topology.Committee))]
		if acceptor != e.id && e.rosters.newest.IsPreferred(acceptor) {
			break
		}
	}
	return acceptor
}
