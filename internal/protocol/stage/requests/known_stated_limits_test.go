package requests_test

import (
	"testing"

	"github.com/mistral-grid/gridpact/internal/protocol/model"
	"github.com/mistral-grid/gridpact/internal/protocol/setpoint/shedding"
	"github.com/mistral-grid/gridpact/internal/testutil"
)

// The release is sent first. The order is decided two slots after its own slot, and the release's site misses that decision.
func TestKnownIssueDelayedCommandUndoesOneThatItsSiteHasMissed(t *testing.T) {
	const site, otherSite = 3, 0
	g := newGridWithZeroProposer(t, model.Policy{})
	g.runSlots(8)
	sentAfterSlot, order := g.slot-4, newOrder(900, 0)
	order.Slot = g.slot - 2
	g.controllers[site].isDeaf = true
	g.submitCommand(otherSite, order)
	g.requireOutput(2, 900)
	g.requireResults(otherSite, nil)
	if err := g.tryCommand(site, g.newDelayedRelease(sentAfterSlot)); err != nil {
		t.Logf("the release is refused: %v", err)
	}
	g.controllers[site].isDeaf = false
	g.runSlots(8)
	testutil.ExpectFailure(t, "SP7", "output kW", g.getOutput(), 0, 900)
}

// runFailureAfterFirstWrites returns the output once a site has failed after the slot of its first write, and all others have withdrawn theirs.
// The sites with an ID that is a multiple of stride write in that slot, and the failed one has the lowest request.
func runFailureAfterFirstWrites(t *testing.T, stride model.NodeID) uint32 {
	const siteCount, failedSite = 400, 399
	g := newGrid(t, siteCount, model.Policy{})
	g.runSlots(8)
	var writers []model.NodeID
	for id := model.NodeID(0); id < siteCount; id += stride {
		if id != failedSite {
			writers = append(writers, id)
		}
	}
	g.writeRegisters(900, writers...)
	g.writeRegister(failedSite, 500)
	g.requireOutput(1, 900)
	// The collector that would offer the waiting raise again fails too.
	g.controllers[failedSite].isDown, g.offer = true, shedding.Offer{}
	g.writeRegisters(0, writers...)
	g.runSlots(40)
	return g.getOutput()
}

func TestKnownIssuePacedFirstWriteIsLostWithItsSite(t *testing.T) {
	testutil.RequireEqual(t, "output kW with 4 writers", runFailureAfterFirstWrites(t, 133), 500)
	testutil.ExpectFailure(t, "OU2", "output kW with 134 writers", runFailureAfterFirstWrites(t, 3), 0, 500)
}

func TestKnownIssueTimedHoldOutlastsItsExpiryAfterAResume(t *testing.T) {
	const holdSlotCount, marginSlotCount = 100, 12
	g := newGrid(t, 5, model.Policy{})
	expirySlot := g.slot + holdSlotCount
	g.proposeLoad(2, 300, holdSlotCount)
	g.requireOutput(12, 300)
	g.resumeWithCheckpoints(g.base)
	g.runSlots(int(expirySlot-g.slot) + marginSlotCount)
	testutil.ExpectFailure(t, "OU9", "output kW 3 s after the expiry", g.getOutput(), 300, 0)
	g.runSlots(96 * 4)
	g.requireOutput(1, 0)
}
