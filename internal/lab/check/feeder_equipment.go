package check

import (
	"fmt"
	"time"

	"github.com/mistral-grid/gridpact/internal/protocol/model"
)

// minOffPercent of the output must be off. The rest allows for the meters' error.
const minOffPercent = 90

// describeRestorationProblem follows the removal of an open feeder from the window. It compares the
// output with the equipment, and so does not depend on what the sites and their witnesses have reported.
func (c *Checker) describeRestorationProblem() string {
	output := int64(c.fleet.newest.Decision.OutputKilowatts)
	if off := c.sumDisconnectedKilowatts(c.getReportHorizon()); 100*off < minOffPercent*output {
		return fmt.Sprintf("which closes a breaker, although only %d kW stay disconnected for an output of %d kW", off, output)
	}
	return ""
}

// sumDisconnectedKilowatts returns the load behind the breakers that are open, and that the newest window does not close: the true one,
// or the claim of the command that has opened the breaker if no meter can correct that.
// It includes one with a localClosingAt after horizon, or at an absent site, because no controller can know of that.
func (c *Checker) sumDisconnectedKilowatts(horizon time.Duration) (sum int64) {
	for site, feeder := range c.fleet.iterateFeeders() {
		isPresent := site.absentAt < horizon
		isOpen := feeder.equipment.IsOpen || feeder.localClosingAt != 0 && (!isPresent || feeder.localClosingAt >= horizon)
		isMeasured := feeder.equipment.IsMetered && !feeder.mayBeEstimated
		switch {
		case !isOpen || isPresent && !feeder.isInWindow(c.fleet.newest.Window):
		case feeder.command != model.FeederCommandOpen && (isMeasured && feeder.equipment.Kilowatts < 0 || feeder.equipment.IsOpen && feeder.closedAt > feeder.claimedAt):
			// The cluster is not responsible for a tripped export, and the claim of an earlier opening has ended.
			sum += max(int64(feeder.equipment.Kilowatts), 0)
		case isMeasured && feeder.equipment.IsOpen:
			sum += int64(feeder.equipment.Kilowatts)
		default:
			sum += max(int64(feeder.equipment.Kilowatts), feeder.claimedKilowatts)
		}
	}
	return sum
}
