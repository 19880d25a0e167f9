package protocol_test

import (
	"slices"
	"testing"
	"time"

	"github.com/mistral-grid/gridpact/internal/protocol"
	"github.com/mistral-grid/gridpact/internal/protocol/model"
	"github.com/mistral-grid/gridpact/internal/protocol/overlay"
	"github.com/mistral-grid/gridpact/internal/testutil"
)

// delayDatagrams delays every datagram by a multiple of stepDuration. From then on, only runStep may advance the cluster.
func (c *cluster) delayDatagrams(delay time.Duration) (runStep func()) {
	inFlight := map[time.Duration][]protocol.Datagram{}
	c.isLost = func(_ model.NodeID, datagram protocol.Datagram) bool {
		inFlight[c.elapsed+delay] = append(inFlight[c.elapsed+delay], datagram)
		return true
	}
	return func() {
		c.runFor(stepDuration)
		for _, datagram := range inFlight[c.elapsed] {
			c.deliverDatagram(datagram.To, datagram.Payload)
		}
		delete(inFlight, c.elapsed)
	}
}

// measureLongestConfirmation raises the holds of the first writerCount sites together, at ten offsets within a slot.
func measureLongestConfirmation(t *testing.T, writerCount, budgetPerSlot int, delay time.Duration) (longest time.Duration) {
	const size, offsetCount, writePeriod = 24, 10, 3 * time.Second
	parameters := model.NewCluster(size, 1, 2)
	parameters.Link.BudgetPerSlot, parameters.Link.Delay, parameters.RetentionSlots = budgetPerSlot, delay, model.MinRetentionSlots
	c := newCluster(t, slices.Repeat([]*overlay.Topology{overlay.NewTopology(parameters)}, size), 1)
	runStep := c.delayDatagrams(delay)
	for index := range offsetCount {
		writtenAt := 10*time.Second + time.Duration(index)*(writePeriod+model.SlotDuration/offsetCount)
		for c.elapsed < writtenAt {
			runStep()
		}
		for id := range writerCount {
			c.writeRegister(model.NodeID(id), uint32(1000*(index+1)+id), 20)
		}
		for id := range writerCount {
			for engine := c.members[id].engine; !isConfirmed(engine, master); runStep() {
				if c.elapsed >= writtenAt+writePeriod {
					t.Fatalf("controller=%d: expected a confirmation within %v: %s", id, writePeriod, engine.ExplainWrite(master))
				}
			}
		}
		longest = max(longest, c.elapsed-writtenAt)
	}
	t.Logf("longest confirmation=%v", longest)
	return longest
}

// modbusTimeout is confirmationTimeout of package modbus.
const modbusTimeout = 800 * time.Millisecond

func TestWritesOnShortLinksAreConfirmedWithinTheModbusTimeout(t *testing.T) {
	for name, test := range map[string]struct{ writerCount, budgetPerSlot int }{"one site": {1, 128}, "all sites": {24, 128}, "one site with a budget of 32": {1, 32}} {
		t.Run(name, func(t *testing.T) {
			testutil.RequireEqual(t, "confirmation times out", measureLongestConfirmation(t, test.writerCount, test.budgetPerSlot, stepDuration) > modbusTimeout, false)
		})
	}
}

func TestKnownIssueConfirmationExceedsTheModbusTimeoutWithoutAFault(t *testing.T) {
	for name, test := range map[string]struct {
		writerCount, budgetPerSlot int
		delay                      time.Duration
	}{
		"delay of 90 ms":                {1, 128, 90 * time.Millisecond},
		"all sites with a budget of 32": {24, 32, stepDuration},
	} {
		t.Run(name, func(t *testing.T) {
			longest := measureLongestConfirmation(t, test.writerCount, test.budgetPerSlot, test.delay)
			testutil.ExpectFailure(t, "N48", "confirmation times out", longest > modbusTimeout, true, false)
		})
	}
}
