package check

import (
	"time"

	"github.com/bits-and-blooms/bitset"

	"github.com/mistral-grid/gridpact/internal/lab/history"
	"github.com/mistral-grid/gridpact/internal/protocol/model"
)

type costState struct {
	// These are sums and maximums of the link records.
	datagrams, bytes, lostDatagrams, excessDatagrams uint64
	hostDelay                                        time.Duration
	busiestIngress                                   uint32
	busiestReceiver                                  model.NodeID
	// missing holds the controllers that ran in the slot and have no link record of it.
	missing *bitset.BitSet

	// reported is the first in-band count that was flagged complete.
	reported model.Counts
	reporter model.NodeID
}

func (c *Checker) addTraffic(record *history.Record) {
	state := c.getOrCreateSlot(record.Slot)
	if state == nil {
		return
	}
	cost, traffic, budget := &state.cost, &record.Traffic, uint32(c.header.Cluster.Link.BudgetPerSlot)
	cost.missing.Clear(uint(record.Controller))
	cost.datagrams += uint64(traffic.SentDatagrams)
	cost.bytes += uint64(traffic.SentBytes)
	cost.lostDatagrams += uint64(traffic.LostDatagrams)
	cost.excessDatagrams += uint64(max(traffic.IngressDatagrams, budget) - budget)
	cost.hostDelay = max(cost.hostDelay, traffic.HostDelay)
	if traffic.IngressDatagrams > cost.busiestIngress {
		cost.busiestIngress, cost.busiestReceiver = traffic.IngressDatagrams, record.Controller
	}

	sender := &c.controllers[record.Controller]
	if sender.trafficSlot != record.Slot {
		sender.trafficSlot, sender.sentDatagrams = record.Slot, 0
	}
	sender.sentDatagrams += traffic.SentDatagrams
	// The budget is per slot of the sender's clock, and a clock fault lets two of those share a true slot.
	if sender.sentDatagrams > budget && record.Slot.GetStart() >= sender.clockFaultUntil {
		c.addViolation(newViolation(PromiseCost, record.Slot, listIDs(record.Controller),
			"controller %d sent %d datagrams, expected at most the budget of %d", record.Controller, sender.sentDatagrams, budget))
	}
}

func (c *Checker) addCounts(record *history.Record) {
	state := c.getOrCreateSlot(record.Slot)
	if state == nil || !record.Counts.Complete {
		return
	}
	cost := &state.cost
	if !cost.reported.Complete {
		cost.reported, cost.reporter = record.Counts, record.Controller
	}
	// Rounds and hops can grow while stragglers decide.
	first, counts := &cost.reported, &record.Counts
	if !state.hasClockFault && (counts.Datagrams != first.Datagrams || counts.Bytes != first.Bytes || counts.Calls != first.Calls) {
		c.addViolation(newViolation(PromiseCost, record.Slot, listIDs(cost.reporter, record.Controller),
			"controller %d reported the counts %+v, but controller %d reported %+v", cost.reporter, *first, record.Controller, *counts))
	}
}

// checkCounts compares the complete in-band counts with what the links carried and the controllers decided.
func (c *Checker) checkCounts(state *slotState) {
	cost, rounds := &state.cost, &state.rounds
	if !cost.reported.Complete || state.hasClockFault {
		return
	}
	// With lost records, the sums are lower bounds.
	isExact := c.header.Simulated || cost.missing.None() && len(state.crashes) == 0
	if isExact {
		c.result.Coverage.ExactCountSlots++
	}
	datagrams, bytes := uint64(cost.reported.Datagrams), uint64(cost.reported.Bytes)
	if datagrams < cost.datagrams || bytes < cost.bytes || isExact && (datagrams != cost.datagrams || bytes != cost.bytes) {
		c.addViolation(newViolation(PromiseCost, state.slot, listIDs(cost.reporter),
			"controller %d reported %d datagrams and %d bytes as complete, but the links carried %d datagrams and %d bytes",
			cost.reporter, datagrams, bytes, cost.datagrams, cost.bytes))
	}
	if cost.reported.Rounds < rounds.maxRoundInSlot || isExact && cost.reported.Rounds > rounds.maxRound {
		c.addViolation(newViolation(PromiseCost, state.slot, listIDs(cost.reporter),
			"controller %d reported %d rounds as complete, but the highest round of a decision was %d", cost.reporter, cost.reported.Rounds, rounds.maxRound))
	}
}
