package launcher

import (
	"testing"
	"time"
)

func TestProposalWindowStartsEarlyOnlyOnFewCores(t *testing.T) {
	for coreCount, expected := range map[int]time.Duration{32: proposalWindowStart, 4: 80 * time.Millisecond, 1: proposalBatchInterval} {
		if actual := regularWindow.getStart(1000, coreCount); actual != expected {
			t.Errorf("coreCount=%d: start=%v, expected %v", coreCount, actual, expected)
		}
	}
}
