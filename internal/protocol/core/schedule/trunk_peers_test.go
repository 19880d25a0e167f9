package schedule_test

import (
	"testing"

	"github.com/mistral-grid/gridpact/internal/protocol/core/componenttest"
	"github.com/mistral-grid/gridpact/internal/protocol/model"
	"github.com/mistral-grid/gridpact/internal/protocol/network/overlay"
)

func TestBackgroundRequestsOfAZoneTakeAnEighthOfANarrowTrunk(t *testing.T) {
	const drawCount, zoneSize, remoteID = 5000, 50, 299
	// 12 requests with their answers are an eighth of a slot at 500 kbit/s.
	for trunkKbitPerSecond, expectedCount := range map[float64]int{0: zoneSize, 4000: zoneSize, 500: 12} {
		cluster := model.NewCluster(300, 30, 6)
		cluster.TrunkKbitPerSecond = trunkKbitPerSecond
		f, remoteCount := componenttest.New(overlay.NewTopology(cluster), 0), 0
		for range drawCount {
			switch peer := f.Schedule.LimitTrunkRequest(remoteID); {
			case peer == remoteID:
				remoteCount++
			case peer == f.ID || !cluster.AreInSameZone(f.ID, peer):
				t.Fatalf("trunk_kbit_s=%v: peer=%d, expected %d or another member of the own zone", trunkKbitPerSecond, peer, remoteID)
			}
		}
		if count := remoteCount * zoneSize / drawCount; count < expectedCount-1 || count > expectedCount+1 {
			t.Errorf("trunk_kbit_s=%v: %d of %d requests cross the trunk, expected %d", trunkKbitPerSecond, count, zoneSize, expectedCount)
		}
	}
}
