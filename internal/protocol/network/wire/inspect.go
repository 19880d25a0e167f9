package wire

// IsOffer reports whether the first message of a sealed datagram is an offer. It verifies nothing, and serves only to count traffic.
func IsOffer(datagram []byte) bool {
	return len(datagram) > 0 && datagram[0] == Version<<kindBits|byte(kindOffer)
}
