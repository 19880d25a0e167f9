package requests_test

import (
	"testing"

	"github.com/mistral-grid/gridpact/internal/protocol/model"
)

// N1160: the recovered state lacks the HTTP hold of site 2, whose Modbus master writes before a census has named that hold.
// The site has lost its disk, so it inherits the whole held load for that source.
func TestLoweringAfterAResumeKeepsTheHoldOfAnotherSource(t *testing.T) {
	g := newGrid(t, 5, model.Policy{})
	g.writeRegister(1, 500)
	g.requireOutput(12, 500)
	recovered := g.base
	g.proposeLoad(2, 300, 1000)
	g.requireOutput(12, 500)
	g.isDisarmed = true
	g.resumeWithCheckpoints(recovered, 2)
	g.writeRegister(2, 0)
	g.runSlots(4)
	g.isDisarmed = false
	g.runSlots(12)
	g.writeRegister(1, 0)
	g.requireOutput(16, 500)
}
