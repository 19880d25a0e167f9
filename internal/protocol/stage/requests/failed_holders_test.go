package requests_test

import (
	"testing"

	"github.com/mistral-grid/gridpact/internal/protocol/model"
)

// The other holders raise again before any roster or certificate shows that site 0 has failed.
func TestHolderThatHasJustFailedKeepsItsOwnValueWhileTheOthersRaise(t *testing.T) {
	const holderCount = 40
	g := newGrid(t, 3*holderCount, model.Policy{})
	g.actionDelay, g.isListed = 4, func(model.NodeID) bool { return true }
	for _, kilowatts := range []uint32{100, 200, 300, 0} {
		for index := range model.NodeID(holderCount) {
			g.writeRegister(3*index, kilowatts)
		}
		g.runSlots(4)
		g.controllers[0].isDown = true
	}
	g.runSlots(12)
	g.requireOutput(4, 100)
}

// Site 0 fails just after an offer of 0 kW. The other sites with a hold are scattered, so that only a bitmap names them.
func TestSiteThatFailsAsMostSitesRaiseGetsNoBound(t *testing.T) {
	const siteCount = 384
	g := newGrid(t, siteCount, model.Policy{})
	g.isListed = func(model.NodeID) bool { return true }
	g.writeRegister(0, 0)
	g.runSlots(1)
	g.controllers[0].isDown = true
	for _, kilowatts := range []uint32{500, 0} {
		for id := range model.NodeID(siteCount) {
			if id%4 != 0 {
				g.writeRegister(id, kilowatts)
			}
		}
		g.runSlots(4)
		g.requireOutput(12, kilowatts)
	}
}
