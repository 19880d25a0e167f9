package node

import (
	"cmp"
	"net/netip"
	"time"

	"github.com/mistral-grid/gridpact/internal/protocol"
	"github.com/mistral-grid/gridpact/internal/protocol/model"
	"github.com/mistral-grid/gridpact/internal/securitylog"
)

// After a restore of all data directories, the epoch in force can have a key that its site has replaced and deleted.
// That site then proves its new key to each peer with which it fails to communicate.

const (
	// proofInterval is the least time between two proofs to one peer.
	proofInterval   = 2 * time.Second
	maxProofsInSlot = 8
)

// keyProofState is empty while the key file has the key in force. Node.mutex guards it.
type keyProofState struct {
	isNeeded bool
	// dueAt is the monotonic time from which a peer gets the proof again. It is model.Never while the peer is authentic.
	dueAt map[model.NodeID]time.Duration
	// sentCount counts the proofs in slot.
	slot      model.Slot
	sentCount int
}

// resetKeyProof follows each change of the keyring's own keys.
func (n *Node) resetKeyProof() {
	n.siteKeys.proof = keyProofState{isNeeded: n.keyring.BuildProof() != nil, dueAt: map[model.NodeID]time.Duration{}}
}

// sendKeyProof sends the proof to peer if that is due. edgeAddress is used if peer has no configured one.
func (n *Node) sendKeyProof(now model.Instant, peer model.NodeID, edgeAddress netip.AddrPort) {
	state := &n.siteKeys.proof
	if !state.isNeeded || now.Monotonic < state.dueAt[peer] {
		return
	}
	if slot := model.GetSlot(now.Wall); slot != state.slot {
		state.slot, state.sentCount = slot, 0
	}
	address := cmp.Or(n.addresses.getConfigured(peer), edgeAddress)
	if state.sentCount == maxProofsInSlot || !address.IsValid() {
		return
	}
	state.dueAt[peer], state.sentCount = now.Monotonic+proofInterval, state.sentCount+1
	n.transmitDatagram(now, address, &protocol.Datagram{To: peer, Slot: state.slot, Payload: n.keyring.BuildProof()})
}

// observeKeyUse takes whether a datagram in the name of peer was authentic. A peer forgets the proof when it restarts.
func (n *Node) observeKeyUse(now model.Instant, peer model.NodeID, isAuthentic bool) {
	switch state := &n.siteKeys.proof; {
	case !state.isNeeded:
	case isAuthentic:
		state.dueAt[peer] = model.Never
	default:
		if state.dueAt[peer] == model.Never {
			delete(state.dueAt, peer)
		}
		n.sendKeyProof(now, peer, n.addresses.claimedSources[peer].address)
	}
}

func (n *Node) handleKeyProof(datagram []byte) {
	if sender, key, isAccepted := n.keyring.AcceptProof(datagram); isAccepted {
		securitylog.NewLogger(n.logger, securitylog.Configuration).Warn("accepted a key that a peer's key in force has signed",
			"peer_id", sender, "public_key", key)
	}
}
