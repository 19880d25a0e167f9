// Package bounds is the reference specification of the output. From what clients can see, that is accepted
// and confirmed requests, commands, decisions, marks and output flags, and from the fault schedule, it derives the lowest and the
// highest output that each slot may have. An output below the range fails to shed; one above it fails to restore.
//
// The specified demand is the highest of three terms, each of which is tracked as a range:
//
//   - the floor, which standing requests leave. A rise needs confirmation_count sites with an active request,
//     that is one within its lifetime at a running process. A fall needs the end of a request, never mere silence;
//   - the last setpoint, which a refused slot keeps unless some site has a standing request;
//   - the operator's order.
//
// A confirmed request, or withdrawal, survives every fault but the loss of too many disks of its replica group; see mayHaveLostWrites.
//
// The output follows the demand as the restoration policy allows. Its timers and steps are those that equipment has seen.
package bounds

import (
	"cmp"
	"fmt"
	"math"
	"slices"

	"github.com/bits-and-blooms/bitset"

	"github.com/mistral-grid/gridpact/internal/protocol/model"
)

const (
	noSlot = model.Slot(math.MaxInt64)
	// maxActionDelay is the longest number of slots from a slot's start to the boundary at which it is first applied.
	maxActionDelay = 16
	// maxResponseSlots is the longest result of getResponseSlots.
	maxResponseSlots = 3*maxActionDelay + 6
	recentSlotCount  = maxResponseSlots + replicationSlots
	// FaultFreeResponseSlots is the time, 10 s, within which a cluster without any fault must follow the standing requests, whatever becomes of its slots.
	FaultFreeResponseSlots = 40
)

// Range holds the possible values of a quantity in kW.
type Range struct{ Low, High uint32 }

func (r Range) String() string { return fmt.Sprintf("%d to %d kW", r.Low, r.High) }

func (r Range) getMaximum(other Range) Range {
	return Range{max(r.Low, other.Low), max(r.High, other.High)}
}

func (r Range) getUnion(other Range) Range {
	return Range{min(r.Low, other.Low), max(r.High, other.High)}
}

// slotRange holds the slots in which something can have happened.
type slotRange struct{ earliest, latest model.Slot }

// Observation is what the history shows of one slot.
type Observation struct {
	Slot model.Slot
	// Decision is the zero value unless IsDecided. A slot without an output can still have passed its state on to later ones.
	Decision  model.Decision
	IsDecided bool
	// MarkDelay and ActionDelay count the boundaries from the slot's start until it was first marked and first applied. 0 means never.
	MarkDelay, ActionDelay int
	// IsAppliedByAll means that every controller is known to have applied the slot after ActionDelay.
	IsAppliedByAll bool
	// IsFaultFree means that no fault had an effect, and that no link is slower than declared. IsLossless adds that no datagram was lost or late.
	IsFaultFree, IsLossless bool
	// MayHaveLateMark means that the coordinators of the next slots can have got the mark late, or not at all.
	MayHaveLateMark bool
	// Proposals holds each controller's proposal for the slot.
	Proposals []model.Proposal
	// Absent holds the controllers that were down at any time in the slot, or that its roster or one of its marks counts out.
	Absent *bitset.BitSet
	// Disarmed holds those that were not armed throughout, and Impaired those with any fault but a lasting change of their link.
	Disarmed, Impaired *bitset.BitSet
	// Started holds those that started a process, and DiskLost those whose disk was replaced or damaged. DiskOld holds those of the latter whose disk can pass for intact.
	Started, DiskLost, DiskOld *bitset.BitSet
}

// NewObservation returns the observation of a slot in which nothing has happened yet.
func NewObservation(slot model.Slot, size uint) Observation {
	return Observation{
		Slot: slot, Proposals: make([]model.Proposal, size),
		Absent: bitset.New(size), Disarmed: bitset.New(size), Impaired: bitset.New(size), Started: bitset.New(size), DiskLost: bitset.New(size), DiskOld: bitset.New(size),
	}
}

// Expectation holds the bounds of one slot.
type Expectation struct {
	Output, Floor, LastSetpoint, Order Range
	// MaxSetpointKilowatts is the highest value that confirmation_count sites have proposed, without requests that a command has ended.
	MaxSetpointKilowatts uint32
	// Proposed holds those proposals, whether or not the slot admits them.
	Proposed ConfirmedLevel
	// If OpenSince is not 0, the output is within its bound only if a slot from OpenSince on, undecided so far, gets a setpoint that high.
	OpenSince model.Slot
}

// slotSummary is what later slots need of an earlier one.
type slotSummary struct {
	levels
	actionDelay int
	// highestWithoutHold bounds the last setpoint and the order.
	highestWithoutHold uint32
}

// Model follows one cluster from its first start. Add the records of a slot, and of all slots that
// are less than 48 slots later, before Advance takes that slot.
type Model struct {
	policy model.Policy
	// nextAdmission is the new cluster during the first slot of an epoch, and otherwise nil. previousAdmission is the cluster before it.
	previousAdmission, nextAdmission *model.Cluster
	requests                         requestLog
	commands                         commandLog
	// recent holds the last recentSlotCount slots, oldest first.
	recent []slotSummary
	// lastActionDelay is that of the newest applied slot, or 0.
	lastActionDelay int
	// markedRun is the number of consecutive slots, up to the newest, that have an output and a timely mark.
	// completeRun is the number of those in which also a running controller could state the requests of each site.
	// verifiableRun also counts those in which a restarted site has yet to verify its record, and can.
	// faultFreeRun is the number of consecutive slots with IsFaultFree.
	markedRun, completeRun, verifiableRun, faultFreeRun int

	floor, lastSetpoint Range
	// lastSetpointSlot is the newest slot that can have set the last setpoint.
	lastSetpointSlot model.Slot
	// A pinned lastSetpoint stays even if some site has a standing request; see pinOutput.
	mayBePinned, isPinned bool
	// pinnedKilowatts is the pinned output until the next applied slot shows whether it is kept, and then 0.
	pinnedKilowatts uint32
	// openKilowatts is the highest possible setpoint of the undecided slots from openSince on, which follow the last slot with an output.
	openKilowatts uint32
	openSince     model.Slot
	restoration   restoration
}

// NewModel takes the replica group of each site: the controllers that keep a copy of its requests, the site itself first.
// The last groups are empty if ChangeConfiguration adds their sites later.
func NewModel(policy model.Policy, replicaGroups [][]model.NodeID) *Model {
	return &Model{policy: policy, requests: newRequestLog(replicaGroups, policy.ConfirmationCount)}
}

// Advance takes the slots in ascending order, and returns the bounds of each. They apply only to a slot with an output.
func (m *Model) Advance(seen *Observation) Expectation {
	// A steady slot can be marked two slots later than others. A later mark comes after a time without certificates.
	isMarked := seen.Decision.HasOutput && seen.MarkDelay != 0 && seen.MarkDelay <= m.getActionDelay()+2
	if m.requests.beginSlot(seen); isMarked && seen.Decision.Present {
		m.requests.adoptConfirmingRequests(seen)
	}
	m.applyCommands(seen)
	m.restoration.applied.slot = cmp.Or(m.restoration.applied.slot, seen.Slot-1)
	present := m.requests.getLevels(seen)
	m.recent = append(m.recent[max(0, len(m.recent)+1-recentSlotCount):], slotSummary{levels: present, actionDelay: min(seen.ActionDelay, maxActionDelay)})
	m.lastActionDelay = cmp.Or(m.recent[len(m.recent)-1].actionDelay, m.lastActionDelay)
	m.markedRun = extendRun(m.markedRun, isMarked && !m.commands.isPending(seen.Slot))
	isComplete, isVerifiable := m.requests.canStateAllSites(seen)
	m.completeRun, m.verifiableRun = extendRun(m.completeRun, m.markedRun > 0 && isComplete), extendRun(m.verifiableRun, m.markedRun > 0 && isVerifiable)
	m.faultFreeRun = extendRun(m.faultFreeRun, seen.IsFaultFree && !m.commands.isPending(seen.Slot))

	window := m.recent[max(0, len(m.recent)-m.getResponseSlots()):]
	m.advanceFloor(seen, window)
	m.advanceLastSetpoint(seen, window)
	expected := Expectation{Floor: m.floor, LastSetpoint: m.lastSetpoint, Order: m.commands.getOrder(seen.Slot), MaxSetpointKilowatts: present.proposed, Proposed: present.proposedSites}
	demand := Range{max(m.floor.Low, m.lastSetpoint.Low, expected.Order.Low), max(m.floor.High, m.lastSetpoint.High, expected.Order.High)}
	orderLimit := m.advanceOrderLimit(seen.Slot)
	demand.High = max(demand.High, orderLimit.High)
	if seen.IsLossless && m.markedRun >= m.getResponseSlots() && seen.Absent.None() {
		demand.Low = max(demand.Low, present.proposed)
	}
	m.recent[len(m.recent)-1].highestWithoutHold = max(m.lastSetpoint.High, expected.Order.High)
	expected.Output = m.restoration.getOutputRange(&m.policy, seen, demand)
	expected.Output = Range{max(expected.Output.Low, orderLimit.Low), min(expected.Output.High, m.getRiseLimit(seen))}
	// The next slot continues either a slot without an output, or the one before that.
	output := expected.Output.getUnion(m.restoration.output)
	if m.restoration.demand = demand.getUnion(m.restoration.demand); seen.Decision.HasOutput {
		output, m.restoration.demand = Range{seen.Decision.OutputKilowatts, seen.Decision.OutputKilowatts}, demand
		m.observeOutput(output.High, &expected)
	}
	previousOutput := m.restoration.output
	m.advanceRestoration(seen, demand, output)
	if orderLimit.High > 0 && !m.policy.RestoresOnlyOnRelease {
		m.restoration.mayAwaitRelease, m.restoration.mayKeepWait = true, true
	}
	m.confirmPin(seen, max(m.floor.High, expected.Order.High, orderLimit.High))
	m.endSetpointByOrder(seen, previousOutput)
	if m.nextAdmission != nil {
		m.adoptAdmission()
	}
	return expected
}

func extendRun(length int, isExtended bool) int {
	if isExtended {
		return length + 1
	}
	return 0
}

// getResponseSlots returns the number of marked slots within which the floor must follow the standing requests. With the
// action delay L, two rounds of acknowledgements take 2L+2 slots. The rest allows for one more round, after a lost certificate.
func (m *Model) getResponseSlots() int { return 3*m.getActionDelay() + 6 }

// getActionDelay returns the longest of the recent slots and the newest applied one.
func (m *Model) getActionDelay() int {
	delay := max(1, m.lastActionDelay)
	for index := max(0, len(m.recent)-maxResponseSlots); index < len(m.recent); index++ {
		delay = max(delay, m.recent[index].actionDelay)
	}
	return delay
}

// getExtremes returns the highest active and possible levels of the slots, and their lowest running and armed ones.
func getExtremes(window []slotSummary) levels {
	extremes := window[0].levels
	for _, slot := range window {
		extremes.active, extremes.possible = max(extremes.active, slot.active), max(extremes.possible, slot.possible)
		extremes.running, extremes.armed = min(extremes.running, slot.running), min(extremes.armed, slot.armed)
	}
	return extremes
}

// advanceFloor takes the last getResponseSlots slots, including the present one.
func (m *Model) advanceFloor(seen *Observation, window []slotSummary) {
	present, extremes := window[len(window)-1], getExtremes(window)
	if extremes.active > m.floor.Low {
		m.requests.maxFloorCount = m.requests.confirmationCount
	}
	if m.floor.High == 0 {
		m.requests.minFloorCount = m.requests.confirmationCount
	}
	m.floor.High = max(m.floor.High, extremes.active)
	if seen.Decision.HasOutput && seen.Decision.Kilowatts > present.highestOneSlot {
		m.floor.Low = max(m.floor.Low, seen.Decision.Kilowatts)
	}
	if m.markedRun >= m.getResponseSlots() {
		m.floor.Low = max(m.floor.Low, extremes.armed)
	}
	if m.completeRun >= m.getResponseSlots() {
		m.floor.High = min(m.floor.High, extremes.possible)
	}
	if slotCount := len(window) + replicationSlots; m.verifiableRun >= slotCount {
		m.floor.High = min(m.floor.High, getExtremes(m.recent[len(m.recent)-slotCount:]).possible)
	}
	if slotCount := max(FaultFreeResponseSlots, len(window)); m.faultFreeRun >= slotCount {
		extremes = getExtremes(m.recent[len(m.recent)-slotCount:])
		m.floor = Range{max(m.floor.Low, extremes.running), min(m.floor.High, extremes.possible)}
	}
	m.floor.Low = min(max(m.floor.Low, present.confirmed), present.certain)
}

func (m *Model) advanceLastSetpoint(seen *Observation, window []slotSummary) {
	present, last, decision := window[len(window)-1], &m.lastSetpoint, &seen.Decision
	m.isPinned = m.isPinned && !decision.Present && !m.commands.isPending(seen.Slot)
	m.mayBePinned = m.mayBePinned && (!decision.Present || !decision.HasOutput)
	if !m.isPinned && slices.ContainsFunc(window, func(earlier slotSummary) bool { return earlier.mayHaveStandingRequest }) {
		last.Low = 0
	}
	if !m.mayBePinned && m.completeRun >= m.getResponseSlots() && int(seen.Slot-m.lastSetpointSlot) >= len(window) &&
		!slices.ContainsFunc(window, func(earlier slotSummary) bool { return !earlier.hasStandingRequest }) {
		last.High = 0
	}
	switch {
	case decision.Present && decision.HasOutput:
		*last, m.lastSetpointSlot = Range{decision.Kilowatts, decision.Kilowatts}, seen.Slot
	case decision.Present:
		*last, m.lastSetpointSlot = Range{0, max(last.High, decision.Kilowatts)}, seen.Slot
	case !seen.IsDecided && present.hasProposal:
		// The next slot can continue a minority's votes in this one, which can have any lower setpoint.
		last.Low = 0
	}
	if !seen.IsDecided {
		if m.openKilowatts = max(m.openKilowatts, present.proposed); m.openSince == 0 {
			m.openSince = seen.Slot
		}
	}
}

// observeOutput narrows the upper bounds to a slot's actual output. If only an undecided slot can explain that, it widens them instead.
func (m *Model) observeOutput(kilowatts uint32, expected *Expectation) {
	if kilowatts > expected.Output.High && kilowatts <= m.openKilowatts {
		expected.Output.High, expected.OpenSince = kilowatts, m.openSince
	}
	if m.openKilowatts > 0 {
		m.restoration.allowHiddenRise(m.requests.slot)
		if m.lastSetpointSlot < m.requests.slot {
			m.lastSetpoint.High, m.lastSetpointSlot = max(m.lastSetpoint.High, m.openKilowatts), m.requests.slot
		}
	}
	m.openKilowatts, m.openSince = 0, 0
	m.floor.High, m.lastSetpoint.High = min(m.floor.High, max(kilowatts, m.floor.Low)), min(m.lastSetpoint.High, kilowatts)
}
