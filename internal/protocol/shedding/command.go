package shedding

import (
	"cmp"
	"slices"

	"github.com/mistral-grid/gridpact/internal/protocol/model"
)

const (
	// CommandTimeoutSlots is the number of slots in which a command is offered: 10 s.
	CommandTimeoutSlots = 40
	// receiptLifetimeSlots exceeds the timeout, so that the origin can see the receipt of a last attempt.
	receiptLifetimeSlots = CommandTimeoutSlots + 8
	// maxReceipts bounds the controllers with recent commands. The commands of others wait.
	maxReceipts = 8
	// MaxBlockedControllers bounds the block list.
	MaxBlockedControllers = 32
)

// receipt identifies a command. In a state, it says that the commands of origin up to the one
// issued in that slot must not be applied again. An origin issues at most one command per slot.
type receipt struct {
	origin model.NodeID
	issued model.Slot
}

func compareOrigins(a, b receipt) int { return cmp.Compare(a.origin, b.origin) }

// command is a model.Command in an offer. The fields that its kind does not use are 0.
type command struct {
	receipt
	kind            model.CommandKind
	sourceInterface model.Interface
	target          model.NodeID
	kilowatts       uint32
	slotCount       model.Slot
}

// compareCommands is a total order with the oldest command first.
func compareCommands(a, b command) int {
	return cmp.Or(cmp.Compare(a.issued, b.issued), cmp.Compare(a.origin, b.origin), cmp.Compare(a.kind, b.kind),
		cmp.Compare(a.sourceInterface, b.sourceInterface), cmp.Compare(a.target, b.target),
		cmp.Compare(a.kilowatts, b.kilowatts), cmp.Compare(a.slotCount, b.slotCount))
}

func (r receipt) isOfferedIn(slot model.Slot) bool {
	return r.issued <= slot && slot < r.issued+CommandTimeoutSlots
}

func (r receipt) isExpiredIn(slot model.Slot) bool { return slot >= r.issued+receiptLifetimeSlots }

// hasApplied reports whether the state has the receipt r, or a later one of the same origin.
func (s *state) hasApplied(r receipt) bool {
	index, isPresent := slices.BinarySearchFunc(s.receipts, r, compareOrigins)
	return isPresent && s.receipts[index].issued >= r.issued
}

func (s *state) isBlocked(id model.NodeID) bool { return slices.Contains(s.blocked, id) }

func (s *state) canBlock(id model.NodeID) bool {
	return len(s.blocked) < MaxBlockedControllers || s.isBlocked(id)
}

// applyCommand applies c at most once. It returns false, and leaves no receipt, if c is a repetition or cannot be applied now.
func (s *state) applyCommand(cluster *model.Cluster, slot model.Slot, c command) bool {
	index, hasReceipt := slices.BinarySearchFunc(s.receipts, c.receipt, compareOrigins)
	if !c.isOfferedIn(slot) || s.hasApplied(c.receipt) || !hasReceipt && len(s.receipts) == maxReceipts {
		return false
	}
	switch c.kind {
	case model.CommandRelease:
		s.holds, s.order, s.release = nil, order{}, releaseMarker{isPresent: true, through: slot}
	case model.CommandOrder:
		if c.kilowatts > cluster.MaxSetpointKilowatts {
			return false
		}
		s.order = order{extent: extent{c.kilowatts, Forever}, origin: c.origin, sourceInterface: c.sourceInterface, isPresent: true}
		if c.slotCount > 0 {
			s.order.last = slot + c.slotCount - 1
		}
	case model.CommandBlock:
		if !s.canBlock(c.target) {
			return false
		}
		s.blocked = append(s.blocked, c.target)
		slices.Sort(s.blocked)
		s.blocked = slices.Compact(s.blocked)
		s.holds = slices.DeleteFunc(s.holds, func(h hold) bool { return h.controller == c.target })
	case model.CommandUnblock:
		s.blocked = slices.DeleteFunc(s.blocked, func(id model.NodeID) bool { return id == c.target })
	}
	if hasReceipt {
		s.receipts[index] = c.receipt
	} else {
		s.receipts = slices.Insert(s.receipts, index, c.receipt)
	}
	return true
}
