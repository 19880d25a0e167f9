package protocol_test

import (
	"slices"
	"testing"
	"time"

	"github.com/mistral-grid/gridpact/internal/backend"
	"github.com/mistral-grid/gridpact/internal/protocol"
	"github.com/mistral-grid/gridpact/internal/protocol/model"
	"github.com/mistral-grid/gridpact/internal/protocol/network/overlay"
	"github.com/mistral-grid/gridpact/internal/testutil"
)

func TestWritesOfSeveralMastersPerSiteAreConfirmedWithinTheModbusTimeout(t *testing.T) {
	const size, masterCount, startTime = 4, 3, 10*time.Second + 50*time.Millisecond
	parameters := model.NewCluster(size, 1, 2)
	parameters.RetentionSlots = model.MinRetentionSlots
	c := newCluster(t, slices.Repeat([]*overlay.Topology{overlay.NewTopology(parameters)}, size), 1)
	writeCount, timeoutCount := 0, 0
	for runStep := c.delayDatagrams(stepDuration); c.elapsed < startTime+20*time.Second; runStep() {
		for index := range size * masterCount {
			id, rank := model.NodeID(index/masterCount), index%masterCount
			source := model.Source{Interface: master.Interface, DeclaredName: parameters.GetSourceNames()[rank]}
			switch age := c.elapsed - startTime - time.Duration(rank+int(id))*model.SlotDuration; {
			case age >= 0 && age%time.Second == 0:
				_, err := c.setProposal(id, model.ProposalRequest{Source: source, Kilowatts: uint32(c.elapsed.Milliseconds()), SlotCount: 20, HoldsUntilLowered: true})
				testutil.RequireNoError(t, err)
				writeCount++
			case age%time.Second == modbusTimeout && !isConfirmed(c.members[id].engine, source):
				timeoutCount++
			}
		}
	}
	if 100*timeoutCount > 2*writeCount {
		t.Errorf("%d of %d writes timed out, expected at most 2%%", timeoutCount, writeCount)
	}
}

func TestWritesAreConfirmedOnLinksWhoseRoundTripExceedsASlot(t *testing.T) {
	const size, id, writeCount = 7, 6, 10
	for _, delay := range []time.Duration{125 * time.Millisecond, 150 * time.Millisecond, 175 * time.Millisecond} {
		t.Run(delay.String(), func(t *testing.T) {
			parameters := model.NewCluster(size, 2, 1)
			parameters.RetentionSlots = model.MinRetentionSlots
			c := newCluster(t, slices.Repeat([]*overlay.Topology{overlay.NewTopology(parameters)}, size), 1)
			runStep := c.delayDatagrams(delay)
			runSteps := func(duration time.Duration) {
				for range duration / stepDuration {
					runStep()
				}
			}
			runSteps(25 * time.Second)
			for index := range uint32(writeCount) {
				c.writeRegister(id, 1000+index, 100)
				runSteps(backend.WriteTimeout)
				if engine := c.members[id].engine; !isConfirmed(engine, master) {
					t.Fatalf("write=%d: expected a confirmation: %s", index, engine.ExplainWrite(master))
				}
				runSteps(model.SlotDuration + model.SlotDuration/writeCount)
			}
		})
	}
}

func TestContinuousWritesAreConfirmedWhileASiteInMaintenanceIsOff(t *testing.T) {
	const size, maxGap = 4, 2 * time.Second
	for seed := range uint64(4) {
		parameters := model.NewCluster(size, 1, 2)
		parameters.Link.BudgetPerSlot, parameters.RetentionSlots = 100, model.MinRetentionSlots
		c := newCluster(t, slices.Repeat([]*overlay.Topology{overlay.NewTopology(parameters)}, size), seed)
		stoppedID := model.NodeID(seed)
		c.runFor(5 * time.Second)
		c.members[stoppedID].engine.SetMaintenance(c.getInstant(stoppedID), true, &c.output)
		c.applyOutput(stoppedID)
		c.runFor(3 * time.Second)
		c.stopMembers(stoppedID)
		confirmedAt := slices.Repeat([]time.Duration{c.elapsed + backend.WriteTimeout}, size)
		c.onEvent = func(id model.NodeID, event *model.Event) {
			if event.Kind == model.EventWritesConfirmed {
				confirmedAt[id] = max(confirmedAt[id], c.elapsed)
			}
		}
		for index := range uint32(100) {
			for id := range model.NodeID(size) {
				if id == stoppedID || id == (stoppedID+1)%size {
					continue
				}
				if c.writeRegister(id, 1000+index, 100); c.elapsed-confirmedAt[id] > maxGap {
					t.Fatalf("seed=%d controller=%d: expected a confirmation within %v: %s", seed, id, maxGap, c.members[id].engine.ExplainWrite(master))
				}
			}
			c.runFor(model.SlotDuration)
		}
	}
}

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

// modbusTimeout is the default time within which a Modbus write gets its reply.
const modbusTimeout = 400 * time.Millisecond

func TestRisingWritesAreConfirmedInTheirFirstSlot(t *testing.T) {
	for name, test := range map[string]struct {
		writerCount, budgetPerSlot int
		delay, limit               time.Duration
	}{
		"one site":                      {1, 128, stepDuration, modbusTimeout},
		"all sites":                     {24, 128, stepDuration, modbusTimeout},
		"one site with a budget of 32":  {1, 32, stepDuration, modbusTimeout},
		"all sites with a budget of 32": {24, 32, stepDuration, modbusTimeout},
		"delay of 90 ms":                {1, 128, 90 * time.Millisecond, 2 * modbusTimeout},
	} {
		t.Run(name, func(t *testing.T) {
			if longest := measureLongestConfirmation(t, test.writerCount, test.budgetPerSlot, test.delay); longest > test.limit {
				t.Errorf("longest confirmation=%v, expected at most %v", longest, test.limit)
			}
		})
	}
}
