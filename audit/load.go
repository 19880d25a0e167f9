package main

import (
	"context"
	"math/rand/v2"
	"time"
)

const (
	// A load cycle has fresh proposals from every controller, then a mixed load, then stages, then no proposal.
	loadCycleSlots  = 120
	burstSlots      = 4
	stagesIndex     = 80
	withdrawalIndex = loadCycleSlots - 3
	mixedPerSlot    = 24
	// modbusMasterCount is small, so that each master soon lowers its hold and the output keeps changing.
	modbusMasterCount = 3
	stageProposers    = 3
	stageCount        = 3
	stageKilowatts    = 100
	// The low digits of a setpoint are a sequence number, so that each value outside the stages identifies one request.
	sequenceLimit = 1_000_000
)

// loadPattern is what a step asks of the load generator.
type loadPattern int32

const (
	patternCycle loadPattern = iota
	patternStages
	patternNone
)

// loadGenerator sends proposals at uniform instants of each slot, so some race the cut-off.
type loadGenerator struct {
	*cluster
	random *rand.Rand
	// standing has the controllers that may have an HTTP proposal for several slots.
	standing               []int
	masters, stageHolders  []int
	stageIndex, cycleIndex int
}

// createSetpoint returns a value that no other request has. A higher rank gives a higher value.
func (c *cluster) createSetpoint(rank int64) int64 {
	return rank*sequenceLimit + stageCount*stageKilowatts + c.proposalSequence.Add(1)%(sequenceLimit/2)
}

func (c *cluster) generateLoad(ctx context.Context) {
	random := rand.New(rand.NewPCG(c.options.seed, 1<<32))
	g := loadGenerator{cluster: c, random: random, masters: random.Perm(c.options.controllerCount)[:modbusMasterCount], stageHolders: random.Perm(c.options.controllerCount)[:max(stageProposers, c.options.confirmationCount)]}
	for previous := patternCycle; ctx.Err() == nil; {
		sleepUntil((getSlot(getNow()) + 1).getStart())
		pattern := loadPattern(c.loadPattern.Load())
		switch {
		case pattern != previous:
			g.endProposals()
		case pattern == patternCycle:
			g.sendCycleSlot()
		case pattern == patternStages:
			g.sendStage()
		}
		previous = pattern
	}
}

func (g *loadGenerator) scheduleProposal(controller int, proposal Proposal) {
	delay := time.Duration(g.random.Int64N(int64(slotLength)))
	g.observers.Go(func() { time.Sleep(delay); g.getNode(controller).recordProposal(proposal) })
}

func (g *loadGenerator) scheduleRandomValue(controller int, proposal Proposal) {
	proposal.SetpointKilowatts = g.createSetpoint(g.random.Int64N(100))
	g.scheduleProposal(controller, proposal)
}

func (g *loadGenerator) sendCycleSlot() {
	switch index := g.cycleIndex; {
	case index < burstSlots:
		for controller := range g.options.controllerCount {
			g.scheduleRandomValue(controller, Proposal{SlotCount: 1})
		}
	case index < stagesIndex:
		g.sendMixedLoad()
	case index == stagesIndex, index == withdrawalIndex:
		g.endProposals()
	case index < withdrawalIndex:
		g.sendStage()
	}
	g.cycleIndex = (g.cycleIndex + 1) % loadCycleSlots
}

func (g *loadGenerator) sendMixedLoad() {
	for range min(mixedPerSlot, g.options.controllerCount) {
		controller := g.random.IntN(g.options.controllerCount)
		switch draw := g.random.IntN(12); {
		case draw == 0:
			g.standing = append(g.standing, controller)
			g.scheduleRandomValue(controller, Proposal{SlotCount: 2 + g.random.IntN(14)})
		case draw == 1 && len(g.standing) > 0:
			g.scheduleProposal(g.standing[len(g.standing)-1], Proposal{Withdrawal: true})
		case draw == 2:
			g.scheduleRandomValue(g.masters[g.random.IntN(len(g.masters))], Proposal{Modbus: true})
		default:
			g.scheduleRandomValue(controller, Proposal{SlotCount: 1})
		}
	}
}

// sendStage moves all stage holders to a neighbouring stage in three of four slots, so the setpoint returns to earlier values.
func (g *loadGenerator) sendStage() {
	if next := g.stageIndex + 2*g.random.IntN(2) - 1; g.random.IntN(4) > 0 {
		g.stageIndex = min(max(next, -next), 2*(stageCount-1)-next)
	}
	for _, controller := range g.stageHolders {
		g.scheduleProposal(controller, Proposal{SetpointKilowatts: int64(g.stageIndex+1) * stageKilowatts, SlotCount: 8})
	}
	// A master whose controller was down at endProposals still has its hold.
	g.scheduleProposal(g.masters[g.random.IntN(len(g.masters))], Proposal{Modbus: true})
}

// endProposals withdraws the standing HTTP proposals, and makes each Modbus master write 0.
func (g *loadGenerator) endProposals() {
	for _, controller := range append(g.standing, g.stageHolders...) {
		g.scheduleProposal(controller, Proposal{Withdrawal: true})
	}
	for _, controller := range g.masters {
		g.scheduleProposal(controller, Proposal{Modbus: true})
	}
	g.standing = nil
}
