package requests_test

import (
	"slices"
	"testing"

	"github.com/mistral-grid/gridpact/internal/protocol/model"
	"github.com/mistral-grid/gridpact/internal/protocol/rules/roster"
	"github.com/mistral-grid/gridpact/internal/protocol/setpoint/shedding"
	"github.com/mistral-grid/gridpact/internal/testutil"
)

// runWithLateCertificates runs slotCount slots, in each of which the newest delivered certificate is ageSlots old.
func (g *grid) runWithLateCertificates(slotCount, ageSlots model.Slot) {
	for range slotCount {
		if anchor, found := g.anchors[g.slot-ageSlots]; found {
			marked := slices.Clone(g.marked)
			g.isLost = func() bool { return false }
			g.certifyAnchor(anchor, g.listLearners())
			g.marked = marked
		}
		g.isLost = func() bool { return true }
		g.runSlots(1)
	}
}

func TestOldestCertificateThatArmsTheClusterConfirmsAFall(t *testing.T) {
	const ageSlots = roster.MaxActionDelay + shedding.ArmedSlots + model.MaxStrideSlots - 1
	g := newGrid(t, 5, model.Policy{})
	for _, kilowatts := range []uint32{500, 100} {
		g.writeRegister(0, kilowatts)
		g.runWithLateCertificates(ageSlots+2, ageSlots)
		progress := g.controllers[0].GetWriteProgress(relay)
		testutil.RequireEqual(t, "output kW", g.getOutput(), kilowatts)
		testutil.RequireEqual(t, "confirmed write", progress.ConfirmedID, progress.NewestID)
	}
}
