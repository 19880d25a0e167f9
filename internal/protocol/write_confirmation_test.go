package protocol_test

import (
	"slices"
	"testing"
	"time"

	"github.com/mistral-grid/gridpact/internal/backend"
	"github.com/mistral-grid/gridpact/internal/protocol/model"
	"github.com/mistral-grid/gridpact/internal/protocol/overlay"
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
