package sitekey

import (
	"crypto/ecdh"
	"crypto/sha256"
	"slices"

	"github.com/mistral-grid/gridpact/internal/protocol/model"
)

// Directory holds the public keys of one configuration. It is immutable.
type Directory struct {
	// Keys is indexed by controller ID.
	Keys []PublicKey
	// IsComplete is set if every member has a key. Then the cluster key alone authenticates no ID, not even an unknown one.
	IsComplete bool
}

func (d Directory) getKey(id model.NodeID) PublicKey {
	if int(id) >= len(d.Keys) {
		return PublicKey{}
	}
	return d.Keys[id]
}

func (d Directory) isEqual(other Directory) bool {
	return d.IsComplete == other.IsComplete && slices.Equal(d.Keys, other.Keys)
}

// pairSecret is the hash of the X25519 secret and the public keys of two sites, or zero if either has no key.
type pairSecret [32]byte

type secretEntry struct {
	secret pairSecret
	// isUsable is false for a public key of low order, whose secret anyone could compute.
	isComputed, isUsable bool
}

// secretTable caches the secrets between one private key and the sites of a directory.
type secretTable struct {
	Directory
	ownID model.NodeID
	own   PrivateKey
	// entries is indexed by controller ID.
	entries []secretEntry
	// No ID below firstMissing lacks its secret.
	firstMissing int
}

// newSecretTable copies from earlierTables each secret that still applies.
func newSecretTable(ownID model.NodeID, own PrivateKey, directory Directory, earlierTables []*secretTable) *secretTable {
	table := &secretTable{Directory: directory, ownID: ownID, own: own, entries: make([]secretEntry, len(directory.Keys))}
	for _, earlier := range earlierTables {
		if earlier.own.Public != own.Public {
			continue
		}
		for peer, entry := range earlier.entries {
			if entry.isComputed && earlier.Keys[peer] == directory.getKey(model.NodeID(peer)) {
				table.entries[peer] = entry
			}
		}
	}
	return table
}

func (t *secretTable) hasBothKeys(peer model.NodeID) bool {
	return !t.own.Public.IsZero() && !t.getKey(peer).IsZero()
}

func (t *secretTable) lacksSecret(peer model.NodeID) bool {
	return t.hasBothKeys(peer) && !t.entries[peer].isComputed
}

func (t *secretTable) getSecret(peer model.NodeID) (secret pairSecret, isUsable bool) {
	if !t.hasBothKeys(peer) {
		return pairSecret{}, !t.IsComplete
	}
	entry := &t.entries[peer]
	if !entry.isComputed {
		*entry = t.computeEntry(peer)
	}
	return entry.secret, entry.isUsable
}

func (t *secretTable) computeEntry(peer model.NodeID) secretEntry {
	public, err := ecdh.X25519().NewPublicKey(t.Keys[peer][:])
	if err != nil {
		return secretEntry{isComputed: true}
	}
	secret, err := t.own.secret.ECDH(public)
	if err != nil {
		return secretEntry{isComputed: true}
	}
	// The order binds each key to its ID. Otherwise the holder of a site's key could exchange the two in its cluster file.
	lower, higher := t.own.Public, t.Keys[peer]
	if peer < t.ownID {
		lower, higher = higher, lower
	}
	return secretEntry{sha256.Sum256(slices.Concat(secret, lower[:], higher[:])), true, true}
}
