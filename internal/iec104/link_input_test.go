package iec104

import (
	"testing"

	"github.com/otfabric/go-iec104/apci"
)

func TestSequenceNumbersWrapAround(t *testing.T) {
	// The frames 32,766, 32,767 and 0 are unacknowledged. A count of -1 stands for a protocol error.
	for acknowledged, expectedCount := range map[uint16]int{32_765: -1, 32_766: 3, 32_767: 2, 0: 1, 1: 0, 2: -1} {
		l := &link{parameters: apci.DefaultParams(), sendSequence: 1, unacknowledged: make([]sentFrame, 3)}
		l.handleAcknowledgement(acknowledged)
		if (l.err != nil) != (expectedCount < 0) || l.err == nil && len(l.unacknowledged) != expectedCount {
			t.Errorf("N(R)=%d: error=%v unacknowledged count=%d, expected %d", acknowledged, l.err, len(l.unacknowledged), expectedCount)
		}
	}
}
