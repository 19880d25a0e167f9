package main

import (
	"encoding/json"
	"fmt"
	"net/http"
)

// proposalTimeout adds the documented wait for a confirmation, 2L+6 slots, at the longest action delay L of 31 slots.
const proposalTimeout = requestTimeout + (2*31+6)*slotLength

// recordProposal sends proposal, unless the process is unreachable or has an unanswered one.
func (n *node) recordProposal(proposal Proposal) (isAccepted, isConfirmed bool) {
	if !n.reachable.Load() || !n.proposing.CompareAndSwap(false, true) {
		return false, false
	}
	send := n.sendProposal
	if proposal.Modbus {
		send = n.writeHoldingRegisters
	}
	isRefused := send(&proposal)
	n.mutex.Lock()
	defer n.mutex.Unlock()
	if isRefused {
		n.RefusedProposals = append(n.RefusedProposals, proposal)
	} else {
		n.Proposals = append(n.Proposals, proposal)
	}
	n.proposing.Store(!proposal.Answered && !isRefused)
	return proposal.Answered, proposal.isConfirmed()
}

// sendProposal reports whether the controller answered that nothing changed.
func (n *node) sendProposal(proposal *Proposal) (isRefused bool) {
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
	statusCode, content, err := n.fetchReply(method, "/v1/proposal", body, proposalTimeout)
	proposal.Answered = err == nil && statusCode == http.StatusOK && json.Unmarshal(content, &reply) == nil
	proposal.Received, proposal.FirstSlot, proposal.LastSlot = getNow(), reply.FirstSlot, reply.LastSlot
	if statusCode == http.StatusGatewayTimeout {
		proposal.Answered, proposal.Unconfirmed = true, true
		proposal.setEarliestSlots()
	}
	return statusCode == http.StatusServiceUnavailable || statusCode == http.StatusConflict
}

func (p *Proposal) setEarliestSlots() {
	p.FirstSlot, p.LastSlot = getSlot(p.Sent)+1, getSlot(p.Sent)+Slot(p.SlotCount)
}
