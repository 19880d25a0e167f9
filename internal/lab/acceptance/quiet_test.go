package acceptance_test

import (
	"fmt"
	"testing"

	"github.com/mistral-grid/gridpact/internal/lab/sim"
)

func TestQuietDayMeetsItsByteTargets(t *testing.T) {
	t.Parallel()
	// Each limit is for the mean site of the last link class, in both directions. 96 bytes per slot are 1 GB a month.
	for name, maxBytesPerSlot := range map[string]float64{"quiet-5ms": 190, "quiet-10ms": 250, "quiet-cellular": 96} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			source := loadScenario(t, "growth/"+name)
			source.Slots = 32
			result := runSimulation(t, source, sim.Options{})
			if actual := result.LinkClasses[len(result.LinkClasses)-1].BytesPerSlot; actual > maxBytesPerSlot {
				t.Errorf("bytes_per_slot=%.1f, expected at most %v", actual, maxBytesPerSlot)
			}
			if result.CountedFraction != 1 || result.ValidFraction < 0.999 || result.LinkClasses[0].OnTimeFraction != 1 {
				t.Errorf("counted_fraction=%v valid_fraction=%v on_time_fraction=%v, expected 1, at least 0.999, and 1",
					result.CountedFraction, result.ValidFraction, result.LinkClasses[0].OnTimeFraction)
			}
			result.checkMarked(0, source.Slots)
		})
	}
}

func TestRenewalsOfTimedHoldsAddNoRoundOfAcknowledgements(t *testing.T) {
	t.Parallel()
	const firstSlot, slotCount = 16, 80
	countDatagrams := func(renewalPeriod int) (count int) {
		var writes []string
		for slot := 0; slot < slotCount; slot += renewalPeriod {
			writes = append(writes, fmt.Sprintf("%d,7,500", slot), fmt.Sprintf("%d,55,400", slot+1))
		}
		proposals := writeProposals(t, fmt.Sprintf(", slot_count: %d", 2*renewalPeriod), writes...)
		source := parseScenario(t, "%s%sslots: %d\n%s", mediumCluster, withoutLoss, slotCount, proposals)
		runSimulation(t, source, sim.Options{OnDatagram: func(datagram sim.TracedDatagram) {
			if isSentIn(&datagram, firstSlot, slotCount) {
				count++
			}
		}})
		return count
	}
	if actual, expected := countDatagrams(4), countDatagrams(slotCount); actual > expected*102/100 {
		t.Errorf("datagram count=%d, expected at most 2%% above the %d without renewals", actual, expected)
	}
}
