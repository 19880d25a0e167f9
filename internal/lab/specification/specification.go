// Package specification is the executable specification of the output. From writes, replies, commands, decisions, marks
// and applied outputs, it derives the lowest and the highest output that each slot may have. An output below that range
// loses a hold or bypasses the policy; one above it sheds load without a cause, or fails to restore it.
//
// The demand is the highest of the floor, which holds leave, the last setpoint, which refused slots keep, and the
// order. The output follows the demand as the restoration policy allows. Each quantity is a Range, because a client
// cannot see the exact slot of a command, or whether a write without a reply took effect. No rule mentions a disk.
//
// The checker, the audit and the search in this package's tests use it. It shares only data types with the engine.
package specification

import (
	"cmp"
	"slices"

	"github.com/mistral-grid/gridpact/internal/protocol/model"
)

// Expectation holds the ranges of one slot. Output applies only to a slot with an output.
type Expectation struct {
	Output, Floor, LastSetpoint, Order Range
	// MaxSetpointKilowatts is the highest value that confirmation_count sites have proposed, without ended requests.
	MaxSetpointKilowatts uint32
	// Proposed holds those proposals, whether or not the slot admits them.
	Proposed Ranking
	// If OpenSince is not 0, the output is within its range only if a slot from OpenSince on, undecided so far,
	// gets a setpoint that high.
	OpenSince model.Slot
}

// Model follows one cluster from its first start. Add the writes, commands and crashes of a slot, and the replies
// to them, before Advance takes that slot.
type Model struct {
	// slot is the argument of the last Advance.
	slot model.Slot
	epochs
	progress
	sites       []site
	commands    commandLog
	restoration restoration
	// hasRenamedSources is set once an epoch has changed the names of the sources.
	hasRenamedSources bool
	// holderCount is the number of sites whose bound can be positive.
	holderCount int
	// lastRiseSlot is the newest slot whose setpoint exceeded previousKilowatts, the setpoint before it.
	lastRiseSlot      model.Slot
	previousKilowatts uint32
	// recent holds the levels of the last maxResponseSlots slots, oldest first.
	recent []levels

	floor, lastSetpoint Range
	// lowFloors and highFloors divide floor.Low and floor.High by the number of sites that keep the load shed.
	lowFloors, highFloors floorsByCount
	// lastSetpointSlot is the newest slot that can have set lastSetpoint.
	lastSetpointSlot model.Slot
	// lastProposer is that of the last setpoint. heldThrough is the newest slot in which the floor was certainly as high.
	lastProposer model.NodeID
	heldThrough  model.Slot
	// openKilowatts is the highest possible setpoint of the undecided slots from openSince on.
	// They follow the last slot with an output.
	openKilowatts uint32
	openSince     model.Slot
}

// NewModel takes the first configuration. siteCount includes the sites that ChangeConfiguration adds later.
func NewModel(cluster *model.Cluster, siteCount int) *Model {
	return &Model{
		epochs: epochs{cluster: cluster, admission: cluster, previous: cluster},
		sites:  make([]site, siteCount),
	}
}

// Advance takes consecutive slots, and returns the ranges of each.
func (m *Model) Advance(seen *Observation) Expectation {
	m.slot = seen.Slot
	m.observeProgress(seen, m.cluster)
	m.mayFollowSuspension = m.mayBeSuspended
	// A slot that changes the output is not suspended, and so must follow the demand.
	if kilowatts, previous := seen.Decision.OutputKilowatts, m.restoration.output; seen.Decision.HasOutput && !m.isSuspended {
		m.mayBeSuspended = m.mayBeSuspended && previous.Low <= kilowatts && kilowatts <= previous.High
	}
	if decision := &seen.Decision; decision.Present {
		if decision.Kilowatts > m.previousKilowatts {
			m.lastRiseSlot = m.slot
		}
		m.previousKilowatts = decision.Kilowatts
	}
	m.beginWrites(seen)
	m.applyCommands()
	present := m.getLevels(seen)
	m.recent = append(m.recent[max(0, len(m.recent)+1-maxResponseSlots):], present)
	window := m.recent[max(0, len(m.recent)-m.responseSlots):]
	m.advanceFloor(seen, window)
	m.advanceLastSetpoint(seen, window)

	expected := Expectation{
		Floor: m.floor, LastSetpoint: m.lastSetpoint, Order: m.commands.getOrder(seen.Slot),
		MaxSetpointKilowatts: present.proposed, Proposed: present.proposedSites,
	}
	// A hold that ended during an outage can delay a fall, but must not cause a rise.
	recentFloors := m.highFloors
	floorLimit := max(m.floor.Low, m.restoration.output.High, recentFloors.lowerFloors(present.recent.GetKilowatts))
	demand := Range{m.floor.Low, min(m.floor.High, floorLimit)}.getMaximum(m.lastSetpoint)
	if seen.IsLossless && m.isResponsive && seen.Absent.None() {
		demand.Low = max(demand.Low, present.proposed)
	}
	m.advanceOutput(seen, demand, &expected)
	// Only its holds keep a standing setpoint.
	if seen.Decision.HasOutput && seen.Decision.Kilowatts > present.highestPossibleOneSlot {
		m.lastSetpoint = Range{}
	}
	m.finishCommands(max(demand.High, present.proposed, expected.Order.High))
	m.admission = m.cluster
	return expected
}

// advanceLastSetpoint lets a refused slot keep the last setpoint, unless some site has a hold.
func (m *Model) advanceLastSetpoint(seen *Observation, window []levels) {
	present, last, decision := &window[len(window)-1], &m.lastSetpoint, &seen.Decision
	if slices.ContainsFunc(window, func(earlier levels) bool { return earlier.mayHaveHold }) {
		last.Low = 0
	}
	if m.isResponsive && int(seen.Slot-m.lastSetpointSlot) >= len(window) &&
		!slices.ContainsFunc(window, func(earlier levels) bool { return !earlier.hasHold }) {
		last.High = 0
	}
	if decision.Present {
		next := Range{decision.Kilowatts, decision.Kilowatts}
		if m.mayBeSuspended {
			next.Low = min(next.Low, last.Low)
		}
		if m.isSuspended {
			next.High = min(next.High, last.High)
		}
		if !decision.HasOutput {
			next = Range{0, max(next.High, last.High)}
		}
		*last, m.lastSetpointSlot, m.lastProposer = next, seen.Slot, decision.Proposer
	}
	if last.High <= m.floor.Low {
		m.heldThrough = seen.Slot
	}
	if !seen.IsDecided {
		// The next slot can continue a minority's votes in this one, which can have any lower setpoint.
		if present.hasProposal {
			last.Low = 0
		}
		m.openKilowatts, m.openSince = max(m.openKilowatts, present.proposed), cmp.Or(m.openSince, seen.Slot)
	}
}

// advanceOutput sets expected.Output, and then narrows the model to the slot's actual output.
func (m *Model) advanceOutput(seen *Observation, demand Range, expected *Expectation) {
	expected.Output = m.getOutputRange(seen, demand, expected.Order, expected.MaxSetpointKilowatts)
	if !seen.Decision.HasOutput {
		// The next slot continues either this slot or the one before it.
		m.advanceRestoration(seen, demand, expected.Order, expected.Output.getUnion(m.restoration.output))
		return
	}
	kilowatts := seen.Decision.OutputKilowatts
	if m.openKilowatts > 0 {
		m.restoration.allowHiddenRise(m.openKilowatts, seen.Slot)
		if kilowatts > expected.Output.High && kilowatts <= m.applyOrder(m.openKilowatts, expected.Order.High, m.restoration.output.High) {
			expected.Output.High, expected.OpenSince = kilowatts, m.openSince
		}
		if m.lastSetpointSlot < seen.Slot {
			m.lastSetpoint.High, m.lastSetpointSlot = max(m.lastSetpoint.High, m.openKilowatts), seen.Slot
			m.heldThrough = 0
		}
	}
	m.openKilowatts, m.openSince = 0, 0
	if !m.mayBeSuspended {
		m.floor.High = m.highFloors.lowerFloors(func(int) uint32 { return max(kilowatts, m.floor.Low) })
		m.lastSetpoint.High = min(m.lastSetpoint.High, kilowatts)
	}
	m.advanceRestoration(seen, demand, expected.Order, Range{kilowatts, kilowatts})
}
