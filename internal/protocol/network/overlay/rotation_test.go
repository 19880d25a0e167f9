package overlay_test

import (
	"math/bits"
	"testing"

	"github.com/mistral-grid/gridpact/internal/protocol/model"
	"github.com/mistral-grid/gridpact/internal/protocol/network/overlay"
	"github.com/mistral-grid/gridpact/internal/protocol/rules/roster"
)

// findLiveRound returns the first round up to limit in which a majority of the coordinators is outside deadMask, or 0.
func findLiveRound(roles *overlay.Roles, deadMask uint, limit int) int {
	for round := 1; round <= limit; round++ {
		liveCount := 0
		for _, id := range roles.GetCoordinators(round) {
			liveCount += int(^deadMask >> id & 1)
		}
		if liveCount >= 2 {
			return round
		}
	}
	return 0
}

// A round's votes decide in the next round, so f+2 needs live coordinators by round f+1, and t+1 by round t.
func TestRotationReachesLiveCoordinatorsWhoeverIsWeak(t *testing.T) {
	for size := 3; size <= 9; size++ {
		maxFaults := (size - 1) / 2
		topology := overlay.NewTopology(model.NewCluster(size, maxFaults, 1))
		for weakMask := range uint(1) << size {
			members := *topology.Initial
			members.ID += model.RosterID(weakMask)
			for id := range model.NodeID(size) {
				if weakMask>>id&1 == 1 {
					members.Conditions = append(members.Conditions, roster.Entry{ID: id, Condition: roster.Condition{Defects: roster.DefectLoss}})
				}
			}
			roles := topology.GetRoles(slot, &members)
			for deadMask := range uint(1) << size {
				if deadCount := bits.OnesCount(deadMask); deadCount <= maxFaults && findLiveRound(roles, deadMask, min(deadCount+1, max(maxFaults, 3))) == 0 {
					t.Fatalf("controllers=%d weak=%b dead=%b: no round within the bound has two live coordinators", size, weakMask, deadMask)
				}
			}
		}
	}
}
