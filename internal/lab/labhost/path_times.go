package labhost

import (
	"bytes"
	"encoding/binary"
	"time"
)

// A datagram to a controller with a labcontrol.Inbox enters the socket early. A trailer states its Unix times:
//
//	payload | queuedAt (8) | departure (8) | due (8) | pathTimesMarker (8)
const (
	pathTimesMarker = "lab-path"
	pathTimesBytes  = 24
)

// pathTimes says when a datagram enters and leaves the sender's egress, and when the receiver takes it over.
type pathTimes struct {
	queuedAt, departure, due time.Duration
}

func appendPathTimes(payload []byte, times pathTimes) []byte {
	for _, value := range [...]time.Duration{times.queuedAt, times.departure, times.due} {
		payload = binary.NativeEndian.AppendUint64(payload, uint64(value))
	}
	return append(payload, pathTimesMarker...)
}

// cutPathTimes is the inverse of appendPathTimes.
func cutPathTimes(datagram []byte) (payload []byte, times pathTimes, found bool) {
	rest, hasMarker := bytes.CutSuffix(datagram, []byte(pathTimesMarker))
	payloadEnd := len(rest) - pathTimesBytes
	if !hasMarker || payloadEnd < 0 {
		return datagram, times, false
	}
	readTime := func(offset int) time.Duration {
		return time.Duration(binary.NativeEndian.Uint64(rest[payloadEnd+offset:]))
	}
	return rest[:payloadEnd], pathTimes{readTime(0), readTime(8), readTime(16)}, true
}
