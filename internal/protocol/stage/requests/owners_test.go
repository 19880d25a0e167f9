package requests_test

import (
	"testing"

	"github.com/mistral-grid/gridpact/internal/protocol/model"
)

// writeAmbiguously writes as a master of site 1 that the settings admit beside others, and runs until that can be confirmed.
func (g *grid) writeAmbiguously(master string, kilowatts uint32) {
	client := model.Source{Interface: model.InterfaceModbus, Name: master, IsAmbiguous: true}
	g.requireNoError(g.setRequest(1, model.ProposalRequest{Source: client, Kilowatts: kilowatts, SlotCount: 8, HoldsUntilLowered: true}))
	g.runSlots(4)
}

func TestOnlyTheOwnerOfAnAmbiguousHoldEndsItAfterARestart(t *testing.T) {
	const owner, stranger = "192.0.2.1", "192.0.2.2"
	restartSite := func(g *grid) {
		g.restartController(1)
		g.runSlots(4)
	}
	for name, test := range map[string]struct {
		prepare           func(*grid)
		expectedKilowatts uint32
	}{
		"no other write":                          {func(*grid) {}, 0},
		"0 kW of a stranger":                      {func(g *grid) { restartSite(g); g.writeAmbiguously(stranger, 0); g.requireOutput(9, 500) }, 0},
		"rewrite after a restart":                 {func(g *grid) { restartSite(g); g.writeAmbiguously(owner, 500) }, 0},
		"takeover by a stranger":                  {func(g *grid) { g.writeAmbiguously(stranger, 500) }, 500},
		"takeover by a named client":              {func(g *grid) { g.writeRegister(1, 500); g.runSlots(4) }, 500},
		"hold of a stranger beside the inherited": {func(g *grid) { restartSite(g); g.writeAmbiguously(stranger, 500) }, 500},
	} {
		t.Run(name, func(t *testing.T) {
			g := newGridWithZeroProposer(t, model.Policy{})
			g.writeAmbiguously(owner, 500)
			test.prepare(g)
			restartSite(g)
			g.writeAmbiguously(owner, 0)
			g.requireOutput(20, test.expectedKilowatts)
		})
	}
}

func TestHoldIsNotProtectedWhileAnotherClientCanEndIt(t *testing.T) {
	g := newGridWithZeroProposer(t, model.Policy{})
	g.writeAmbiguously("192.0.2.1", 500)
	g.controllers[1].losesOffers = true
	g.writeAmbiguously("192.0.2.2", 500)
	if progress := g.controllers[1].GetWriteProgress(relay); progress.ProtectedID == progress.NewestID {
		t.Errorf("progress=%+v, expected an unprotected write while its offers are lost", progress)
	}
	g.controllers[1].losesOffers = false
	g.runSlots(2)
	if progress := g.controllers[1].GetWriteProgress(relay); progress.ProtectedID != progress.NewestID {
		t.Errorf("progress=%+v, expected a protected write", progress)
	}
}
