package labhost

import (
	"bytes"
	"encoding/binary"
	"math"
	"slices"
	"time"
)

// The sending process emulates a link's delay, so a descheduled process delivers late, which a real link would not.
// It therefore appends a trailer to a late datagram, which the receiving process removes before its emulated ingress:
//
//	payload | lateness in microseconds (4) | latenessMarker (8)
//
// A payload ends with an authentication tag, which matches the marker with a probability of 2^-64.
const (
	latenessMarker = "lab-late"
	latenessBytes  = 4
	// minSendLateness is above the usual lateness of a timer, which would only distort the spacing of arrivals.
	minSendLateness = time.Millisecond
)

// appendLateness returns payload with a trailer if lateness is at least minSendLateness. It does not modify payload.
func appendLateness(payload []byte, lateness time.Duration) []byte {
	if lateness < minSendLateness {
		return payload
	}
	microseconds := uint32(min(lateness.Microseconds(), math.MaxUint32))
	return append(binary.BigEndian.AppendUint32(slices.Clip(payload), microseconds), latenessMarker...)
}

// cutLateness is the inverse of appendLateness.
func cutLateness(datagram []byte) (payload []byte, lateness time.Duration) {
	rest, hasMarker := bytes.CutSuffix(datagram, []byte(latenessMarker))
	payloadEnd := len(rest) - latenessBytes
	if !hasMarker || payloadEnd < 0 {
		return datagram, 0
	}
	return rest[:payloadEnd], time.Duration(binary.BigEndian.Uint32(rest[payloadEnd:])) * time.Microsecond
}
