package labcontrol

import (
	"hash/crc32"
	"math"
	"time"
)

const (
	// lateSendCount is far above the number of datagrams that wait in sockets. A collision only loses an entry.
	lateSendCount = 1 << 14
	// minSendLateness is above the usual lateness of a timer, which would only distort the spacing of arrivals.
	minSendLateness = time.Millisecond
)

// checksumTable selects the polynomial that processors compute without a table, also for short payloads.
var checksumTable = crc32.MakeTable(crc32.Castagnoli)

// SetSendLateness tells the receiver of payload, if it is on this host, how long after its due time the emulated link sent it.
func (n *Network) SetSendLateness(payload []byte, lateness time.Duration) {
	if lateness >= minSendLateness {
		checksum := uint64(crc32.Checksum(payload, checksumTable))
		n.memory.lateSends[checksum%lateSendCount].Store(checksum<<32 | uint64(min(lateness.Microseconds(), math.MaxUint32)))
	}
}

// GetSendLateness returns what SetSendLateness has stored for payload, or 0.
func (n *Network) GetSendLateness(payload []byte) time.Duration {
	checksum := uint64(crc32.Checksum(payload, checksumTable))
	if entry := n.memory.lateSends[checksum%lateSendCount].Load(); entry>>32 == checksum {
		return time.Duration(uint32(entry)) * time.Microsecond
	}
	return 0
}
