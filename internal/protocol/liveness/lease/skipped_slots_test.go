package lease

import "testing"

func TestLeaseOutlastsSkippedSlotsButNotUnknownOnes(t *testing.T) {
	const allSlots, gap = 1<<slotCount - 1, 0b011000
	for d, expected := range map[decisionMasks]bool{{slow: allSlots, skipped: gap}: true, {slow: allSlots, unknown: gap}: false, {slow: allSlots, missing: gap}: false} {
		leases := d.listLeases(frames[0], firstSlot-1)
		if isRenewed := len(leases) > 0 && leases[len(leases)-1].end > (firstSlot+slotCount+longDelay-1).GetStart(); isRenewed != expected {
			t.Errorf("decisions=%+v: isRenewed=%t by the last slot, expected %t", d, isRenewed, expected)
		}
	}
}

func TestNoLeaseAcrossSkippedSlotsOverlapsACertificateThatCountsItsHolderOut(t *testing.T) {
	pairCount := 0
	for masks := range slotCount << (2 * slotCount) {
		d := decisionMasks{slow: masks & (1<<slotCount - 1), skipped: masks >> slotCount & (1<<slotCount - 1), unlisted: 1 << (masks >> (2 * slotCount))}
		if d.skipped&d.unlisted != 0 {
			continue
		}
		certificates := d.listCertificates()
		// The holder lacks the roster that unlists it.
		d.unknown = d.unlisted
		for _, held := range d.listLeases(frames[0], firstSlot-1) {
			if pairCount++; held.isNear(certificates[0]) {
				t.Fatalf("decisions=%+v: lease=%v is within the skew allowance of certificate=%v", d, held, certificates[0])
			}
		}
	}
	if pairCount < 1000 {
		t.Errorf("pairCount=%d, expected at least 1,000", pairCount)
	}
}
