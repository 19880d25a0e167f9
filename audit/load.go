package main

import (
	"context"
	"fmt"
	"math/rand/v2"
	"net/http"
	"time"
)

const (
	// A load cycle has fresh proposals from every controller, then a mixed load, then withdrawals and no proposal.
	loadCycleSlots  = 120
	burstSlots      = 4
	withdrawalIndex = loadCycleSlots - 3
	mixedPerSlot    = 24
	// The low digits of a setpoint are a sequence number, so that each value identifies one request.
	sequenceLimit = 1_000_000
)

// generateLoad sends proposals until ctx ends. Their instants are uniform in the slot, so some race the cut-off.
func (c *cluster) generateLoad(ctx context.Context) {
	random := rand.New(rand.NewPCG(c.options.seed, 1<<32))
	sequence := int64(0)
	var standing []int
	scheduleRequest := func(controller int, proposal Proposal, send func(*node, *Proposal)) {
		sequence++
		proposal.SetpointKilowatts = random.Int64N(100)*sequenceLimit + sequence%sequenceLimit
		delay := time.Duration(random.Int64N(int64(slotLength)))
		c.observers.Go(func() { time.Sleep(delay); c.getNode(controller).recordProposal(proposal, send) })
	}
	schedule := func(controller int, proposal Proposal) { scheduleRequest(controller, proposal, (*node).sendProposal) }
	for index := 0; ctx.Err() == nil; index = (index + 1) % loadCycleSlots {
		sleepUntil((getSlot(getNow()) + 1).getStart())
		switch {
		case index < burstSlots:
			for controller := range c.nodes {
				schedule(controller, Proposal{SlotCount: 1})
			}
		case index < withdrawalIndex:
			for range min(mixedPerSlot, len(c.nodes)) {
				controller := random.IntN(len(c.nodes))
				switch draw := random.IntN(12); {
				case draw == 0:
					standing = append(standing, controller)
					schedule(controller, Proposal{SlotCount: 2 + random.IntN(14)})
				case draw == 1 && len(standing) > 0:
					schedule(standing[len(standing)-1], Proposal{Withdrawal: true})
				case draw == 2:
					standing = append(standing, controller)
					scheduleRequest(controller, Proposal{SlotCount: modbusProposalSlots}, (*node).writeHoldingRegisters)
				default:
					schedule(controller, Proposal{SlotCount: 1})
				}
			}
		case index == withdrawalIndex:
			for _, controller := range standing {
				schedule(controller, Proposal{Withdrawal: true})
			}
			standing = nil
		}
	}
}

// recordProposal calls send, unless the process is unreachable or has an unanswered proposal.
func (n *node) recordProposal(proposal Proposal, send func(*node, *Proposal)) {
	if !n.reachable.Load() || !n.proposing.CompareAndSwap(false, true) {
		return
	}
	send(n, &proposal)
	n.mutex.Lock()
	defer n.mutex.Unlock()
	n.Proposals = append(n.Proposals, proposal)
	n.proposing.Store(!proposal.Answered)
}

func (n *node) sendProposal(proposal *Proposal) {
	method, body := http.MethodDelete, ""
	if !proposal.Withdrawal {
		method = http.MethodPut
		body = fmt.Sprintf(`{"setpoint_kw": %d, "slot_count": %d}`, proposal.SetpointKilowatts, proposal.SlotCount)
	}
	var reply struct {
		FirstSlot Slot `json:"first_slot"`
		LastSlot  Slot `json:"last_slot"`
	}
	proposal.Sent = getNow()
	proposal.Answered = n.sendRequest(method, "/v1/proposal", body, &reply) == nil
	proposal.Received, proposal.FirstSlot, proposal.LastSlot = getNow(), reply.FirstSlot, reply.LastSlot
}
