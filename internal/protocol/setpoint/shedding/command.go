package shedding

import (
	"cmp"
	"fmt"
	"slices"

	"github.com/mistral-grid/gridpact/internal/protocol/model"
	"github.com/mistral-grid/gridpact/internal/protocol/setpoint/bounds"
)

const (
	// receiptLifetimeSlots exceeds the lifetime of a command, so that its origin can see the receipt of a last attempt.
	receiptLifetimeSlots = model.CommandLifetimeSlots + 8
	// MaxBlockedControllers bounds State.blocked and State.unblocked together.
	MaxBlockedControllers = 32
	// minUnblockAge outlasts the offers that a site sent before it learned of its block.
	// From that age on, the first census that counts the site deletes its unblock.
	minUnblockAge = 16
	// maxSourceNameBytes bounds command.sourceName.
	maxSourceNameBytes = 64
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
	sourceName      string
	target          model.NodeID
	kilowatts       uint32
	slotCount       model.Slot
}

// compareCommands is a total order with the oldest command first, and test orders last.
func compareCommands(a, b command) int {
	return cmp.Or(cmp.Compare(packBit(a.isTest(), 1), packBit(b.isTest(), 1)),
		cmp.Compare(a.issued, b.issued), cmp.Compare(a.origin, b.origin), cmp.Compare(a.kind, b.kind),
		cmp.Compare(a.sourceInterface, b.sourceInterface), cmp.Compare(a.sourceName, b.sourceName), cmp.Compare(a.target, b.target),
		cmp.Compare(a.kilowatts, b.kilowatts), cmp.Compare(a.slotCount, b.slotCount))
}

// GetLastCommandSlot returns the model.Command.Slot of the last applied command, or 0 once its receipt has expired.
func (s *State) GetLastCommandSlot() model.Slot { return s.lastCommand.issued }

// GetAppliedCommand returns the last applied command, or nil once a mark covers its slot.
func (s *State) GetAppliedCommand() *model.AppliedCommand {
	if s.lastCommand.kind == 0 {
		return nil
	}
	return s.lastCommand.convertToApplied(s.commandSlot)
}

func (c command) convertToApplied(appliedSlot model.Slot) *model.AppliedCommand {
	return &model.AppliedCommand{Origin: c.origin, AppliedSlot: appliedSlot, Command: model.Command{
		Kind: c.kind, Source: model.Source{Interface: c.sourceInterface, Name: c.sourceName},
		Target: c.target, Kilowatts: c.kilowatts, SlotCount: int64(c.slotCount), Slot: c.issued,
	}}
}

// checkCommand returns why slot cannot apply c to s, or nil.
func (s *State) checkCommand(cluster *model.Cluster, slot model.Slot, c command) error {
	switch {
	case slot >= c.issued+model.CommandLifetimeSlots:
		return fmt.Errorf("%w: slot=%d, and a command lasts %d slots", model.ErrCommandExpired, c.issued, model.CommandLifetimeSlots)
	case c.issued <= s.lastCommand.issued:
		return fmt.Errorf("%w: slot=%d, expected more than %d, that of a command through controller %d",
			model.ErrCommandSuperseded, c.issued, s.lastCommand.issued, s.lastCommand.origin)
	case !cluster.IsCommandSite(c.origin):
		return fmt.Errorf("%w: controller %d accepts no operator commands; use one of command_sites=%v", model.ErrRefused, c.origin, cluster.CommandSites)
	case c.kind == model.CommandOrder && c.kilowatts > cluster.MaxSetpointKilowatts:
		return fmt.Errorf("%w: setpoint_kw=%d, expected at most %d", model.ErrRefused, c.kilowatts, cluster.MaxSetpointKilowatts)
	case c.kind == model.CommandOrder && s.IsBlocked(c.origin):
		return fmt.Errorf("%w: an operator has blocked controller %d; give the order through another one", model.ErrRefused, c.origin)
	case c.kind == model.CommandBlock && len(s.blocked) == MaxBlockedControllers && !s.IsBlocked(c.target):
		return fmt.Errorf("%w: %d controllers are blocked, which is the limit", model.ErrRefused, MaxBlockedControllers)
	case c.kind == model.CommandBlock && len(s.blocked)+len(s.unblocked) == MaxBlockedControllers && s.GetBlockedThrough(c.target) == 0:
		return fmt.Errorf("%w: %d controllers are blocked and %d are unblocked, which is the limit; an unblocked one counts for 4 s and until it has returned, or until a release",
			model.ErrRefused, len(s.blocked), len(s.unblocked))
	default:
		return nil
	}
}

// applyOldestCommand applies at most one of commands, so that each applied command is the lastCommand of one slot.
// It returns the kind of that command, or 0. markedSlot is Evidence.MarkedSlot.
func (s *State) applyOldestCommand(cluster *model.Cluster, commands []command, markedSlot model.Slot) model.CommandKind {
	if markedSlot >= s.commandSlot {
		s.lastCommand = command{receipt: s.lastCommand.receipt}
	}
	index := slices.IndexFunc(commands, func(c command) bool { return !c.isTest() && s.checkCommand(cluster, s.slot, c) == nil })
	// model.MaxOutputStateBytes has room for the source name of only one command.
	if index >= 0 || markedSlot >= s.testSlot {
		s.lastTest = command{receipt: s.lastTest.receipt}
	}
	if index < 0 {
		if s.lastCommand.kind == 0 {
			s.applyTest(cluster, commands)
		}
		return 0
	}
	c := commands[index]
	switch s.lastCommand, s.commandSlot = c, s.slot; c.kind {
	case model.CommandRelease:
		s.endAllRequests()
	case model.CommandReleaseAbsent:
		s.pendingSlot = s.slot
	case model.CommandOrder:
		s.order = Order{Kilowatts: c.kilowatts, Last: Forever, Origin: c.origin, Interface: c.sourceInterface, HasOrigin: true}
		if c.slotCount > 0 {
			s.order.Last = s.slot + c.slotCount - 1
		}
	case model.CommandBlock:
		s.blockSite(c.target)
	case model.CommandUnblock:
		s.unblockSite(c.target)
	}
	return c.kind
}

// endAllRequests ends the order, and every request whose first slot is at most that of s.
func (s *State) endAllRequests() {
	s.clearFloor()
	s.retained, s.order, s.base, s.raiseLists = 0, Order{}, bounds.Table{}, nil
	s.releaseSlot, s.isReleasePartial, s.pendingSlot, s.unblocked = s.slot, false, 0, nil
	s.discardEarlierCensuses()
}

func (s *State) blockSite(site model.NodeID) {
	if index, isBlocked := slices.BinarySearch(s.blocked, site); !isBlocked {
		s.blocked = slices.Insert(slices.Clone(s.blocked), index, site)
		s.unblocked = removeFunc(s.unblocked, func(u unblock) bool { return u.site == site })
		s.floorKeptThrough = 0
		// Rounding can have raised other sites to the bound of this one, so ask for a census.
		s.addRaises(bounds.Table{})
	}
}

func (s *State) unblockSite(site model.NodeID) {
	if s.IsBlocked(site) {
		s.blocked = removeFunc(s.blocked, func(blocked model.NodeID) bool { return blocked == site })
		s.setUnblock(unblock{site: site, through: s.slot})
		s.discardEarlierCensuses()
	}
}

// setUnblock replaces any earlier entry of the same site.
func (s *State) setUnblock(entry unblock) {
	others := removeFunc(s.unblocked, func(u unblock) bool { return u.site == entry.site })
	s.unblocked = append(slices.Clone(others), entry)
	slices.SortFunc(s.unblocked, compareUnblocks)
}

func compareUnblocks(a, b unblock) int { return cmp.Compare(a.site, b.site) }
