package shares

import (
	"fmt"

	"github.com/mistral-grid/gridpact/internal/protocol/model"
)

// roundingKilowatts is the most by which two roundings of one exact share differ.
const roundingKilowatts = 1

// HasRestorationPolicy reports whether the policy of cluster restricts a fall of the output.
func HasRestorationPolicy(cluster *model.Cluster) bool {
	policy := &cluster.Policy
	return policy.MinHold > 0 || policy.RestoreStepKilowatts > 0 || policy.RestoresOnlyOnRelease
}

// SumRestoredLoad returns the load that equipment reconnects if next replaces current at outputKilowatts. A higher share
// at another site does not offset it. It omits the sites that next removes: under a restoration policy, their shares follow the output.
func SumRestoredLoad(current, next *model.Cluster, outputKilowatts uint32) (kilowatts uint64) {
	outputBefore := GetEquipmentKilowatts(current, outputKilowatts)
	outputAfter := GetEquipmentKilowatts(next, outputKilowatts)
	before, after := NewTable(current), NewTable(next)
	if before.GetTotalLoad() == 0 {
		// Equipment follows the output itself.
		return uint64(outputBefore - min(outputAfter, outputBefore))
	}
	for _, id := range next.ListMembers() {
		shareBefore, shareAfter := uint64(before.GetShare(id, outputBefore)), uint64(after.GetShare(id, outputAfter))
		if shareBefore > shareAfter+roundingKilowatts {
			kilowatts += shareBefore - shareAfter
		}
	}
	return kilowatts
}

// CheckRestoration returns an error if the change from current to next reconnects load at outputKilowatts.
// The caller has established that a restoration policy governs that load.
func CheckRestoration(current, next *model.Cluster, outputKilowatts uint32) error {
	if kilowatts := SumRestoredLoad(current, next, outputKilowatts); kilowatts > 0 {
		return fmt.Errorf("the change of sheddable_kw or shadow would restore %d kW of the output of %d kW at once, "+
			"which the restoration policy forbids; apply it once the output is 0 kW, as after gridpact release",
			kilowatts, outputKilowatts)
	}
	return nil
}

// MayRestoreLoad reports whether the change from current to next reconnects load at some output.
func MayRestoreLoad(current, next *model.Cluster) bool {
	// Shares are linear in the output up to the total load, so their difference peaks at one of the two totals.
	for _, output := range []uint64{NewTable(current).GetTotalLoad(), NewTable(next).GetTotalLoad(), maxOutputKilowatts} {
		if SumRestoredLoad(current, next, uint32(min(output, maxOutputKilowatts))) > 0 {
			return true
		}
	}
	return false
}
