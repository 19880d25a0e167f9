package wire

// IsOffer reports whether the first message of a sealed datagram is an offer. It verifies nothing, and serves only to count traffic.
func IsOffer(datagram []byte) bool {
	return len(datagram) > 0 && datagram[0] == headerVersion<<kindBits|byte(kindOffer)
}

// IsTermQuery reports whether a sealed datagram is a term query, as every announcement is. It verifies nothing.
func IsTermQuery(datagram []byte) bool {
	if len(datagram) == 0 || datagram[0] != headerVersion<<kindBits|byte(kindProbe) {
		return false
	}
	// A probe has a full timestamp.
	messages, err := Decode(datagram, 0)
	return err == nil && messages[0].(*Probe).IsTermQuery
}
