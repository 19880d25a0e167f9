package wire

import "crypto/sha256"

// Digest is a result of ComputeHMAC.
type Digest = [sha256.Size]byte

// ComputeHMAC returns HMAC-SHA-256, as in RFC 2104. It does not allocate, whereas
// crypto/hmac needs about 1 kB of heap for each key, and each peer has its own key.
func ComputeHMAC(key, message []byte) Digest {
	const innerPad, outerPad = 0x36, 0x5c
	if len(key) > sha256.BlockSize {
		hashedKey := sha256.Sum256(key)
		key = hashedKey[:]
	}
	inner := hashWithPaddedKey(key, innerPad, message)
	return hashWithPaddedKey(key, outerPad, inner[:])
}

func hashWithPaddedKey(key []byte, pad byte, message []byte) (digest Digest) {
	var block [sha256.BlockSize]byte
	copy(block[:], key)
	for index := range block {
		block[index] ^= pad
	}
	hash := sha256.New()
	hash.Write(block[:])
	hash.Write(message)
	hash.Sum(digest[:0])
	return digest
}
