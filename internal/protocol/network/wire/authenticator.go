package wire

import (
	"crypto/hmac"
	"crypto/sha256"
	"fmt"

	"github.com/mistral-grid/gridpact/internal/protocol/model"
)

// TagSizeBytes is the size of the truncated MAC: 80 bits.
const TagSizeBytes = 10

// Tag is a truncated MAC.
type Tag [TagSizeBytes]byte

// Authenticator computes and verifies the tags of the datagrams to and from peer.
type Authenticator interface {
	Sign(peer model.NodeID, message []byte) Tag
	Verify(peer model.NodeID, message []byte, tag Tag) bool
}

// Keyring is the HMAC-SHA-256 Authenticator. It is not safe for concurrent use.
type Keyring struct {
	context Digest
	// macKeys[0] signs. All verify.
	macKeys []Digest
}

// NewKeyring returns a keyring whose tags bind the wire version and the cluster's ID. All peers share its keys. Call SetKeys before use.
func NewKeyring(clusterID string) *Keyring {
	return &Keyring{context: sha256.Sum256(fmt.Appendf(nil, "gridpact wire %d %q", Version, clusterID))}
}

// SetKeys makes the keyring sign with signingKey, and accept it and otherKeys.
func (k *Keyring) SetKeys(signingKey []byte, otherKeys ...[]byte) {
	k.macKeys = k.macKeys[:0]
	k.AddKey(signingKey)
	for _, key := range otherKeys {
		k.AddKey(key)
	}
}

// AddKey makes the keyring accept key too.
func (k *Keyring) AddKey(key []byte) { k.macKeys = append(k.macKeys, ComputeHMAC(key, k.context[:])) }

// Sign returns the tag of message under the signing key.
func (k *Keyring) Sign(_ model.NodeID, message []byte) Tag { return k.computeTag(0, message) }

// Verify reports whether any key yields tag for message.
func (k *Keyring) Verify(_ model.NodeID, message []byte, tag Tag) bool {
	for index := range k.macKeys {
		if expected := k.computeTag(index, message); hmac.Equal(expected[:], tag[:]) {
			return true
		}
	}
	return false
}

func (k *Keyring) computeTag(keyIndex int, message []byte) Tag {
	digest := ComputeHMAC(k.macKeys[keyIndex][:], message)
	return Tag(digest[:])
}
