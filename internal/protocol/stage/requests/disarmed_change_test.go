package requests_test

import (
	"fmt"
	"slices"
	"testing"
	"time"

	"github.com/mistral-grid/gridpact/internal/protocol/model"
	"github.com/mistral-grid/gridpact/internal/testutil"
)

func TestHigherConfirmationCountKeepsOnlyAnEarlierUnappliedHold(t *testing.T) {
	for name, test := range map[string]struct {
		before, after []uint32
		expected      uint32
	}{
		"earlier hold": {[]uint32{800}, nil, 800}, "later hold": {nil, []uint32{800}, 0}, "withdrawn hold": {[]uint32{800}, []uint32{0}, 0},
	} {
		t.Run(name, func(t *testing.T) {
			runWithEachPolicy(t, func(t *testing.T, g *grid) {
				for index, values := range [][]uint32{test.before, test.after} {
					g.cluster.Policy.ConfirmationCount = index + 1
					for _, kilowatts := range values {
						g.writeRegister(1, kilowatts)
					}
					g.runSlots(40)
				}
				g.isDisarmed = false
				outputs := g.listAppliedOutputs(0, 80)
				testutil.RequireEqual(t, "highest and last applied output", []uint32{slices.Max(outputs), outputs[79]}, []uint32{test.expected, test.expected})
				g.submitCommand(2, model.Command{Kind: model.CommandBlock, Target: 1})
				g.runSlots(40)
				testutil.RequireEqual(t, "holds after a block", len(g.getStatus().Holds), 0)
			})
		})
	}
}

func TestFirstPolicyDoesNotProtectAnUnappliedRequestThatIsStillCurrent(t *testing.T) {
	for _, appliedKilowatts := range []uint32{0, 300, 800} {
		for _, stoppedSlots := range []model.Slot{0, 1000} {
			g := newGridWithZeroProposer(t, model.Policy{})
			g.proposeLoad(1, appliedKilowatts, 1000)
			g.runSlots(20)
			g.suspendOutput()
			g.proposeLoad(1, 800, 30)
			g.runSlots(20)
			if g.slot += stoppedSlots; stoppedSlots > 0 {
				g.restartCluster()
			}
			g.changePolicy(model.Policy{MinHold: time.Hour})
			g.runSlots(20)
			g.isDisarmed = false
			name := fmt.Sprintf("stoppedSlots=%d: applied outputs", stoppedSlots)
			testutil.RequireEqual(t, name, slices.Compact(g.listAppliedOutputs(appliedKilowatts, 60)), []uint32{appliedKilowatts})
			g.requireOutput(1, appliedKilowatts)
		}
	}
}
