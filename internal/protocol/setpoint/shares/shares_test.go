package shares

import (
	"math"
	"testing"

	"pgregory.net/rapid"

	"github.com/mistral-grid/gridpact/internal/protocol/model"
	"github.com/mistral-grid/gridpact/internal/testutil"
)

func TestSharesAreProportionalAndAddUp(t *testing.T) {
	rapid.Check(t, func(t *rapid.T) {
		loads := rapid.SliceOfN(rapid.Uint32(), 1, 50).Draw(t, "loads")
		output := rapid.Uint32().Draw(t, "output")
		cluster := &model.Cluster{Policy: model.Policy{SheddableKilowatts: loads}}
		totalLoad, shareSum := sumLoads(loads), uint64(0)
		expectedSum := min(uint64(output), totalLoad)
		for id, load := range loads {
			share, hasShare := GetShare(cluster, model.NodeID(id), output)
			if hasShare != (totalLoad > 0) {
				t.Fatalf("id=%d: hasShare=%t with a total load of %d", id, hasShare, totalLoad)
			}
			if exact := float64(expectedSum) * float64(load) / float64(totalLoad); hasShare && math.Abs(float64(share)-exact) > 1 {
				t.Fatalf("id=%d: share=%d, expected within 1 kW of %f", id, share, exact)
			}
			if tableShare := NewTable(cluster).GetShare(model.NodeID(id), output); tableShare != share {
				t.Fatalf("id=%d: share of the table=%d, expected %d", id, tableShare, share)
			}
			if share > load {
				t.Fatalf("id=%d: share=%d, expected at most the load of %d", id, share, load)
			}
			shareSum += uint64(share)
		}
		if shareSum != expectedSum {
			t.Fatalf("shareSum=%d, expected %d", shareSum, expectedSum)
		}
	})
}

func TestOutputAboveTotalLoadGivesWholeLoad(t *testing.T) {
	share, _ := GetShare(&model.Cluster{Policy: model.Policy{SheddableKilowatts: []uint32{63_900, 10_800}}}, 1, 100_000)
	testutil.RequireEqual(t, "share", share, 10_800)
}

func TestClusterWithoutLoadsHasNoShares(t *testing.T) {
	_, hasShare := GetShare(&model.Cluster{}, 0, 100)
	testutil.RequireEqual(t, "hasShare", hasShare, false)
}

func TestShadowModeHidesOutputFromEquipment(t *testing.T) {
	cluster := &model.Cluster{}
	testutil.RequireEqual(t, "kilowatts", GetEquipmentKilowatts(cluster, 100), 100)
	cluster.Policy.IsShadow = true
	testutil.RequireEqual(t, "kilowatts in shadow mode", GetEquipmentKilowatts(cluster, 100), 0)
}
