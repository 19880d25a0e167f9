package requests_test

import (
	"testing"

	"github.com/mistral-grid/gridpact/internal/testutil"
)

func TestUnconfirmedHoldOutlastsARestartAfterTheLossOfItsDisk(t *testing.T) {
	for _, currentCount := range []int{1, 2} {
		g := newGridWithLostWrite(t, currentCount)
		g.restartController(0)
		g.requireOutput(40, 80_000)
		g.writeRegister(0, 0)
		g.runSlots(40)
		g.requireOutput(4, 0)
		testutil.RequireEqual(t, "the record is intact again", g.controllers[0].disk[0].IsIntact, true)
	}
}
