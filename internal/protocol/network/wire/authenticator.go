package wire

import (
	"crypto/hmac"
	"crypto/sha256"
	"fmt"
	"hash"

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
	context []byte
	// macs[0] signs. All verify.
	macs   []hash.Hash
	digest []byte
}

// NewKeyring returns a keyring whose tags bind the wire version and the cluster's ID. All peers share its keys. Call SetKeys before use.
func NewKeyring(clusterID string) *Keyring {
	digest := sha256.Sum256(fmt.Appendf(nil, "gridpact wire %d %q", Version, clusterID))
	return &Keyring{context: digest[:]}
}

// SetKeys makes the keyring sign with signingKey, and accept it and otherKeys.
func (k *Keyring) SetKeys(signingKey []byte, otherKeys ...[]byte) {
	k.macs = nil
	for _, key := range append([][]byte{signingKey}, otherKeys...) {
		derivation := hmac.New(sha256.New, key)
		derivation.Write(k.context)
		k.macs = append(k.macs, hmac.New(sha256.New, derivation.Sum(nil)))
	}
}

// Sign returns the tag of message under the signing key.
func (k *Keyring) Sign(_ model.NodeID, message []byte) Tag {
	return Tag(k.computeTag(k.macs[0], message))
}

// Verify reports whether any key yields tag for message.
func (k *Keyring) Verify(_ model.NodeID, message []byte, tag Tag) bool {
	for _, mac := range k.macs {
		if hmac.Equal(k.computeTag(mac, message), tag[:]) {
			return true
		}
	}
	return false
}

func (k *Keyring) computeTag(mac hash.Hash, message []byte) []byte {
	mac.Reset()
	mac.Write(message)
	k.digest = mac.Sum(k.digest[:0])
	return k.digest[:TagSizeBytes]
}
