package shedding

import (
	"cmp"
	"fmt"
	"slices"

	"github.com/mistral-grid/gridpact/internal/protocol/model"
)

const (
	// receiptLifetimeSlots exceeds the lifetime of a command, so that its origin can see the receipt of a last attempt.
	receiptLifetimeSlots = model.CommandLifetimeSlots + 8
	// MaxBlockedControllers bounds State.blocked and State.unblocked together.
	MaxBlockedControllers = 32
	// An unblock is forgotten once it is a minute old, and its site acknowledges that a write quorum has
	// deleted the ended requests. That of a site that never returns is forgotten after two years.
	minUnblockAge, maxUnblockAge = 60 * 4, 1 << 28
	// maxWaivedSites exceeds the expected number of sites without a read quorum if a third of 1,000 controllers are down.
	maxWaivedSites = 128
)

// receipt identifies a command. issued is its model.Command.Slot.
type receipt struct {
	origin model.NodeID
	issued model.Slot
}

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

// GetLastCommandSlot returns the model.Command.Slot of the last applied command, or 0 once its receipt has expired.
func (s *State) GetLastCommandSlot() model.Slot { return s.lastCommand.issued }

// getCommandApplySlot returns the slot that applied the last command, or 1 once its receipt has expired.
func (s *State) getCommandApplySlot() model.Slot {
	return s.lastCommand.issued + 1 + s.lastCommandDelay
}

// checkCommand returns why slot cannot apply c to s, or nil.
func (s *State) checkCommand(cluster *model.Cluster, slot model.Slot, c command) error {
	switch {
	case slot >= c.issued+model.CommandLifetimeSlots:
		return fmt.Errorf("%w: slot=%d, and a command lasts %d slots", model.ErrCommandExpired, c.issued, model.CommandLifetimeSlots)
	case c.issued <= s.lastCommand.issued:
		return fmt.Errorf("%w: slot=%d, expected more than %d, that of a command through controller %d",
			model.ErrCommandSuperseded, c.issued, s.lastCommand.issued, s.lastCommand.origin)
	case c.kind == model.CommandOrder && c.kilowatts > cluster.MaxSetpointKilowatts:
		return fmt.Errorf("%w: setpoint_kw=%d, expected at most %d", model.ErrRefused, c.kilowatts, cluster.MaxSetpointKilowatts)
	case c.kind == model.CommandOrder && s.IsBlocked(c.origin):
		return fmt.Errorf("%w: an operator has blocked controller %d; give the order through another one", model.ErrRefused, c.origin)
	case c.kind == model.CommandBlock && len(s.blocked) == MaxBlockedControllers && !s.IsBlocked(c.target):
		return fmt.Errorf("%w: %d controllers are blocked, which is the limit", model.ErrRefused, MaxBlockedControllers)
	case c.kind == model.CommandBlock && len(s.blocked)+len(s.unblocked) == MaxBlockedControllers && !s.IsBlocked(c.target) && !s.IsUnblocked(c.target):
		return fmt.Errorf("%w: %d controllers are blocked and %d are unblocked, which is the limit; an unblocked one counts for a minute and until it has returned, or until a release",
			model.ErrRefused, len(s.blocked), len(s.unblocked))
	default:
		return nil
	}
}

// applyOldestCommand applies at most one of commands, so that each applied command is the lastCommand of one slot.
func (s *State) applyOldestCommand(cluster *model.Cluster, commands []command, evidence *Evidence) (isOrder bool) {
	index := slices.IndexFunc(commands, func(c command) bool { return s.checkCommand(cluster, s.slot, c) == nil })
	if index < 0 {
		return false
	}
	c := commands[index]
	s.lastCommand, s.lastCommandDelay = c.receipt, s.slot-c.issued-1
	// A block leaves s.retained at the pinned output. Without the pin, that would be a demand, which ends an authorization or a wait, and outlasts a dropped rise.
	s.isPinned = s.isPinned && (c.kind == model.CommandBlock || c.kind == model.CommandUnblock) && (s.isAuthorized || s.isAwaitingRelease || s.unapplied.kilowatts > 0)
	switch c.kind {
	case model.CommandRelease:
		s.endAllRequests()
		s.waiveSites(evidence.Unstated, evidence.Absent)
		s.authorizeFall()
	case model.CommandOrder:
		next := order{kilowatts: c.kilowatts, last: Forever, origin: c.origin, sourceInterface: c.sourceInterface, hasOrigin: true}
		if c.slotCount > 0 {
			next.last = s.slot + c.slotCount - 1
		}
		s.replaceOrder(&cluster.Policy, next)
	case model.CommandBlock:
		s.blockSite(c.target)
	case model.CommandUnblock:
		s.unblockSite(c.target)
	}
	return c.kind == model.CommandOrder
}

// waiveSites makes the union of lists the waived sites, as far as there is room.
func (s *State) waiveSites(lists ...[]model.NodeID) {
	sites := slices.Compact(slices.Sorted(slices.Values(slices.Concat(lists...))))
	s.waived = sites[:min(len(sites), maxWaivedSites)]
}

// endAllRequests ends the order, and every request whose first slot is at most that of s.
func (s *State) endAllRequests() {
	s.floor, s.earlierFloor, s.retained, s.order, s.releasedThrough, s.unblocked = 0, earlierFloor{}, 0, order{}, s.slot, nil
	s.holders = Holders{}
	s.discardEarlierCensuses()
}

func (s *State) blockSite(site model.NodeID) {
	index, isBlocked := slices.BinarySearch(s.blocked, site)
	if isBlocked {
		return
	}
	s.blocked = slices.Insert(s.blocked, index, site)
	s.unblocked = slices.DeleteFunc(s.unblocked, func(u unblock) bool { return u.site == site })
	s.discardEarlierCensuses()
}

func (s *State) unblockSite(site model.NodeID) {
	if index, isBlocked := slices.BinarySearch(s.blocked, site); isBlocked {
		s.blocked, s.unblocked = slices.Delete(s.blocked, index, index+1), append(s.unblocked, unblock{site, s.slot})
		slices.SortFunc(s.unblocked, compareUnblocks)
	}
}
