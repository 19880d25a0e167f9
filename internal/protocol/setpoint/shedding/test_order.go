package shedding

import (
	"fmt"
	"slices"

	"github.com/mistral-grid/gridpact/internal/protocol/model"
)

// A model.CommandTest has its own receipt in the state and its own entry in the queue, so that it never
// supersedes or delays another command. In an offer it follows the others, which therefore displace it.

func (c command) isTest() bool { return c.kind == model.CommandTest }

// checkTest returns why slot cannot apply the test order c to s, or nil.
func (s *State) checkTest(cluster *model.Cluster, slot model.Slot, c command) error {
	asOrder := c
	asOrder.kind = model.CommandOrder
	return (&State{lastCommand: s.lastTest, blocked: s.blocked}).checkCommand(cluster, slot, asOrder)
}

// applyTest records the oldest test order among commands that is still possible.
func (s *State) applyTest(cluster *model.Cluster, commands []command) {
	isPossible := func(c command) bool { return c.isTest() && s.checkTest(cluster, s.slot, c) == nil }
	if index := slices.IndexFunc(commands, isPossible); index >= 0 {
		s.lastTest, s.testSlot = commands[index], s.slot
	}
}

// IsTestSlot reports whether the slot of s has applied a test order.
func (s *State) IsTestSlot() bool { return s.testSlot != 0 && s.testSlot == s.slot }

func writeLastTest(buffer []byte, s *State) []byte {
	return appendReceipt(buffer, s.lastTest, s.testSlot)
}

func readLastTest(r *fieldReader, s *State) { s.lastTest, s.testSlot = r.readReceipt() }

// submitTest is Submit for the test order next.
func (q *CommandQueue) submitTest(cluster *model.Cluster, observed *State, slot model.Slot, next command) (uint64, error) {
	if err := observed.checkTest(cluster, slot+1, next); err != nil {
		return 0, err
	}
	if q.test != nil && slot < q.test.issued+receiptLifetimeSlots {
		return 0, fmt.Errorf("%w: a test order is already pending on controller %d", model.ErrRefused, next.origin)
	}
	q.lastID++
	q.test = &queuedCommand{command: next, id: q.lastID}
	return q.lastID, nil
}

// addTest makes the pending test order the command of offer, unless observed rules it out.
func (q *CommandQueue) addTest(cluster *model.Cluster, observed *State, slot model.Slot, offer *Offer) {
	if q.test != nil && q.test.issued <= slot && observed.checkTest(cluster, slot, q.test.command) == nil {
		offer.commands = []command{q.test.command}
	}
}

// collectTestResult is CollectResults for the pending test order.
func (q *CommandQueue) collectTestResult(cluster *model.Cluster, observed *State) []CommandResult {
	if q.test == nil {
		return nil
	}
	result := CommandResult{ID: q.test.id, Slot: observed.testSlot}
	if observed.lastTest.receipt != q.test.receipt {
		if result.Error, result.Slot = observed.checkTest(cluster, observed.slot+1, q.test.command), observed.slot; result.Error == nil {
			return nil
		}
	}
	q.test = nil
	return []CommandResult{result}
}
