package sitekey

import (
	"crypto/ed25519"
	"crypto/sha512"
	"encoding/binary"
	"slices"

	"filippo.io/edwards25519"
	"filippo.io/edwards25519/field"

	"github.com/mistral-grid/gridpact/internal/protocol/model"
	"github.com/mistral-grid/gridpact/internal/protocol/network/wire"
)

// A lineage proves that a key has replaced earlier keys of its site. Peers that were restored to an epoch before the
// replacement accept the key by it. It is a sequence of links, the oldest first, followed by the public key itself:
//
//	0 replaced public key (32) | 32 its XEdDSA signature of the next public key (64)
type lineage string

const (
	publicKeySizeBytes = len(PublicKey{})
	linkSizeBytes      = publicKeySizeBytes + ed25519.SignatureSize
	// maxLinkCount keeps a lineage within one datagram.
	maxLinkCount     = 12
	signatureContext = "gridpact key successor "
	// A proof is a datagram outside the wire format. Its tag is under the cluster key alone.
	//
	//	0 wire.ForeignFirstByte (1) | 1 sender (2) | 3 lineage | tag (10)
	proofHeaderSizeBytes = 3
)

func (l lineage) isWellFormed() bool {
	return len(l)%linkSizeBytes == publicKeySizeBytes && len(l)/linkSizeBytes <= maxLinkCount
}

// listKeys returns the public keys of a well-formed lineage, the oldest first.
func (l lineage) listKeys() (keys []PublicKey) {
	for link := range slices.Chunk([]byte(l), linkSizeBytes) {
		keys = append(keys, PublicKey(link))
	}
	return keys
}

// trimBefore returns the part that begins with key, or "" if there is none.
func (l lineage) trimBefore(key PublicKey) lineage {
	if index := slices.Index(l.listKeys(), key); index >= 0 {
		return l[index*linkSizeBytes:]
	}
	return ""
}

func (l lineage) verifyLinks() bool {
	for rest := []byte(l); len(rest) > linkSizeBytes; rest = rest[linkSizeBytes:] {
		if !PublicKey(rest).verifySuccessor(PublicKey(rest[linkSizeBytes:]), rest[publicKeySizeBytes:linkSizeBytes]) {
			return false
		}
	}
	return true
}

// GenerateSuccessor returns a random key with the proof that it replaces k.
func (k PrivateKey) GenerateSuccessor() PrivateKey {
	next, earlier := GeneratePrivateKey(), k.lineage
	if earlier == "" {
		earlier = lineage(k.Public[:])
	}
	next.lineage = earlier + lineage(k.signSuccessor(next.Public)) + lineage(next.Public[:])
	if !next.lineage.isWellFormed() {
		next.lineage = next.lineage[linkSizeBytes:]
	}
	return next
}

func hashToScalar(parts ...[]byte) *edwards25519.Scalar {
	digest := sha512.Sum512(slices.Concat(parts...))
	scalar, _ := new(edwards25519.Scalar).SetUniformBytes(digest[:]) // It fails only for another length.
	return scalar
}

// signSuccessor is XEdDSA (Perrin 2016, section 3) with a deterministic nonce. The result is an Ed25519 signature
// under the Edwards form of the public key that has the sign bit 0.
func (k PrivateKey) signSuccessor(next PublicKey) []byte {
	message := slices.Concat([]byte(signatureContext), next[:])
	secret, _ := new(edwards25519.Scalar).SetBytesWithClamping(k.secret.Bytes()) // It fails only for another length.
	public := new(edwards25519.Point).ScalarBaseMult(secret).Bytes()
	if public[31]&0x80 != 0 {
		public[31] &^= 0x80
		secret.Negate(secret)
	}
	nonce := hashToScalar([]byte("gridpact nonce "), secret.Bytes(), message)
	commitment := new(edwards25519.Point).ScalarBaseMult(nonce).Bytes()
	response := new(edwards25519.Scalar).MultiplyAdd(hashToScalar(commitment, public, message), secret, nonce)
	return slices.Concat(commitment, response.Bytes())
}

// convertToEd25519 rejects a key that is not reduced modulo p, is not on the curve, or has a low order, for which anyone can sign.
func (k PublicKey) convertToEd25519() (converted ed25519.PublicKey, isValid bool) {
	u, _ := new(field.Element).SetBytes(k[:]) // It fails only for another length.
	// The Edwards coordinate is y = (u-1)/(u+1), as in RFC 7748, section 4.1.
	one, y := new(field.Element).One(), new(field.Element)
	y.Multiply(new(field.Element).Subtract(u, one), y.Invert(y.Add(u, one)))
	point, err := new(edwards25519.Point).SetBytes(y.Bytes())
	return y.Bytes(), err == nil && PublicKey(u.Bytes()) == k && point.MultByCofactor(point).Equal(edwards25519.NewIdentityPoint()) == 0
}

// IsValid reports whether k is on the curve, reduced, and not of low order. Only then can it be the result of a private key.
func (k PublicKey) IsValid() bool {
	_, isValid := k.convertToEd25519()
	return isValid
}

// ProvesSuccession reports whether the file's newest key has replaced earlier, and later is earlier or one of its successors.
func (f File) ProvesSuccession(earlier, later PublicKey) bool {
	return len(f) > 0 && f[len(f)-1].lineage.trimBefore(earlier).trimBefore(later) != ""
}

func (k PublicKey) verifySuccessor(next PublicKey, signature []byte) bool {
	signer, isSignerValid := k.convertToEd25519()
	return isSignerValid && next.IsValid() && ed25519.Verify(signer, slices.Concat([]byte(signatureContext), next[:]), signature)
}

// IsProof reports whether datagram has the layout of a result of BuildProof.
func IsProof(datagram []byte) bool {
	tagOffset := len(datagram) - wire.TagSizeBytes
	return tagOffset > proofHeaderSizeBytes && datagram[0] == wire.ForeignFirstByte &&
		lineage(datagram[proofHeaderSizeBytes:tagOffset]).isWellFormed()
}

// BuildProof returns the datagram which shows that the site's key has replaced the one in its configuration.
// It returns nil if the key file has that key, or no proof.
func (k *Keyring) BuildProof() []byte {
	table := k.tables[0]
	proven := table.own.lineage.trimBefore(table.getKey(k.id))
	if len(proven) < linkSizeBytes {
		return nil
	}
	proof := append(binary.BigEndian.AppendUint16([]byte{wire.ForeignFirstByte}, uint16(k.id)), proven...)
	tag := k.getAuthenticator(k.id, pairSecret{}).Sign(k.id, proof)
	return append(proof, tag[:]...)
}

// AcceptProof replaces the sender's public key, if datagram proves that the accepted one has a successor.
// A configuration that states any other key for the sender takes precedence.
func (k *Keyring) AcceptProof(datagram []byte) (sender model.NodeID, key PublicKey, isAccepted bool) {
	if !IsProof(datagram) {
		return 0, key, false
	}
	tagOffset := len(datagram) - wire.TagSizeBytes
	sender, stated := model.NodeID(binary.BigEndian.Uint16(datagram[1:])), lineage(datagram[proofHeaderSizeBytes:tagOffset])
	accepted := k.tables[0].getKey(sender)
	if accepted.IsZero() || sender == k.id {
		return 0, key, false
	}
	proven := stated.trimBefore(accepted)
	if len(proven) < linkSizeBytes ||
		!k.getAuthenticator(sender, pairSecret{}).Verify(sender, datagram[:tagOffset], wire.Tag(datagram[tagOffset:])) ||
		!proven.verifyLinks() {
		return 0, key, false
	}
	key = PublicKey([]byte(proven[len(proven)-publicKeySizeBytes:]))
	k.successors[sender] = successor{replaced: k.directories[0].getKey(sender), key: key}
	k.SetSiteKeys(k.file, k.directories...)
	return sender, key, true
}

// successor is a key that a proof has put in the place of a configured one.
type successor struct{ replaced, key PublicKey }

func (k *Keyring) applySuccessors(directory Directory) Directory {
	if len(k.successors) > 0 {
		directory.Keys = slices.Clone(directory.Keys)
	}
	for id, proven := range k.successors {
		if directory.getKey(id) == proven.replaced {
			directory.Keys[id] = proven.key
		}
	}
	return directory
}
