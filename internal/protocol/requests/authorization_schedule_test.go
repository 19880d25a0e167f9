package requests_test

import (
	"fmt"
	"math/rand/v2"
	"slices"
	"testing"
	"time"

	"github.com/mistral-grid/gridpact/internal/protocol/model"
	"github.com/mistral-grid/gridpact/internal/testutil"
)

type eventKind string

const (
	eventOrder       eventKind = "order"
	eventShortOrder  eventKind = "order for 1 slot"
	eventLongOrder   eventKind = "order for 1000 slots"
	eventRelease     eventKind = "release"
	eventWithdrawal  eventKind = "withdrawal"
	eventHolderBlock eventKind = "block of the holder"
	eventIdleBlock   eventKind = "block of an idle site"
	eventIdleUnblock eventKind = "unblock of an idle site"
	eventIdleCrash   eventKind = "crash of an idle site"
	eventRise        eventKind = "higher proposal for 2 slots"
	eventHigherOrder eventKind = "higher order for 2 slots"
	eventOutage      eventKind = "outage"

	scheduleOutputKilowatts, scheduleOrderKilowatts, scheduleRiseKilowatts, scheduleStepKilowatts = 800, 100, 900, 300
	// An outage and a step interval each outlast all events.
	scheduleOutageSlots, scheduleIntervalSlots, scheduleSlotCount = 30, 24, 170
)

var scheduleCommands = map[eventKind]model.Command{
	eventOrder: newOrder(scheduleOrderKilowatts, 0), eventShortOrder: newOrder(scheduleOrderKilowatts, 1), eventLongOrder: newOrder(scheduleOrderKilowatts, 1000),
	eventHigherOrder: newOrder(scheduleRiseKilowatts, 2), eventRelease: releaseCommand, eventHolderBlock: {Kind: model.CommandBlock, Target: 1},
	eventIdleBlock: {Kind: model.CommandBlock, Target: 3}, eventIdleUnblock: {Kind: model.CommandUnblock, Target: 3},
}

type scheduledEvent struct {
	offset int
	kind   eventKind
}

// commandSchedule starts with an output of scheduleOutputKilowatts, and a hold of site 1 that no setpoint shows.
type commandSchedule struct {
	hasMinHold, hasSteps, needsRelease bool
	actionDelay                        int
	holdKilowatts                      uint32
	events                             []scheduledEvent
}

// generateSchedule returns a release or an order, and up to one event of each other group around it. A slot has at most one command.
func generateSchedule(random *rand.Rand) commandSchedule {
	s := commandSchedule{hasMinHold: random.IntN(2) == 0, hasSteps: random.IntN(2) == 0, needsRelease: random.IntN(4) > 0,
		actionDelay: 1 + 3*random.IntN(2), holdKilowatts: []uint32{0, 600, 800, 800}[random.IntN(4)]}
	commands, commandOffset := []eventKind{eventOrder, eventShortOrder, eventLongOrder, eventRelease}, s.actionDelay+1
	s.events = []scheduledEvent{{commandOffset, commands[random.IntN(len(commands))]}}
	for _, group := range [][]eventKind{
		{eventWithdrawal, eventHolderBlock}, {eventIdleBlock, eventIdleUnblock, eventIdleCrash, ""}, {eventRise, eventHigherOrder, "", ""}, {eventOutage, ""}, {eventOrder, eventRelease, "", "", "", ""},
	} {
		event := scheduledEvent{random.IntN(3 * commandOffset), group[random.IntN(len(group))]}
		hasConflict := slices.ContainsFunc(s.events, func(other scheduledEvent) bool {
			return other.offset == event.offset && other.isCommand() && event.isCommand()
		})
		if event.kind != "" && !hasConflict {
			s.events = append(s.events, event)
		}
	}
	slices.SortStableFunc(s.events, func(a, b scheduledEvent) int { return a.offset - b.offset })
	return s
}

func (e scheduledEvent) isCommand() bool {
	_, isCommand := scheduleCommands[e.kind]
	return isCommand
}

// hasEvent reports whether an event of kind has an offset from first through last.
func (s commandSchedule) hasEvent(kind eventKind, first, last int) bool {
	return slices.ContainsFunc(s.events, func(e scheduledEvent) bool { return e.kind == kind && e.offset >= first && e.offset <= last })
}

func (s commandSchedule) isDisarmedAt(offset int) bool {
	return s.hasEvent(eventOutage, offset-scheduleOutageSlots+1, offset)
}

// runOnGrid returns the applied output of each slot.
func (s commandSchedule) runOnGrid(t *testing.T) []uint32 {
	policy := model.Policy{RestoresOnlyOnRelease: s.needsRelease}
	if s.hasMinHold {
		policy.MinHold = time.Hour
	}
	if s.hasSteps {
		policy.RestoreStepKilowatts, policy.RestoreInterval = scheduleStepKilowatts, scheduleIntervalSlots*model.SlotDuration
	}
	g := newGridWithZeroProposer(t, policy)
	g.actionDelay = model.Slot(s.actionDelay)
	g.writeRegister(1, s.holdKilowatts)
	g.proposeLoad(0, scheduleOutputKilowatts, 8)
	g.runSlots(40)
	outputs := []uint32{scheduleOutputKilowatts}
	for offset := range scheduleSlotCount {
		g.isDisarmed = s.isDisarmedAt(offset)
		g.isListed = func(id model.NodeID) bool { return id != 3 || !s.hasEvent(eventIdleCrash, 0, offset-s.actionDelay-2) }
		for _, event := range s.events {
			switch {
			case event.offset != offset:
			case event.isCommand():
				g.submitCommand(2, scheduleCommands[event.kind])
			case event.kind == eventWithdrawal:
				g.writeRegister(1, 0)
			case event.kind == eventIdleCrash:
				g.controllers[3].isDown = true
			case event.kind == eventRise:
				g.proposeLoad(0, scheduleRiseKilowatts, 2)
			}
		}
		if s.hasEvent(eventRelease, offset-1, offset-1) {
			g.proposeLoad(4, 0, scheduleSlotCount)
		}
		outputs = append(outputs, g.listAppliedOutputs(outputs[offset], 1)...)
	}
	return outputs
}

// computeFinalOutput follows docs/policy.md with exact knowledge of the requests.
func (s commandSchedule) computeFinalOutput() uint32 {
	output, hold := uint32(scheduleOutputKilowatts), s.holdKilowatts
	var order, proposal uint32
	var orderEnd, proposalEnd, nextStep int
	var isAuthorized, isLifted bool
	for offset := range scheduleSlotCount {
		if offset == orderEnd && s.needsRelease && isAuthorized {
			orderEnd++
		} else if offset == orderEnd {
			order = 0
		}
		if offset == proposalEnd {
			proposal = 0
		}
		if s.hasEvent(eventRise, offset, offset) && !s.isDisarmedAt(offset) {
			proposal, proposalEnd = scheduleRiseKilowatts, offset+2
		}
		for _, event := range s.events {
			switch command := scheduleCommands[event.kind]; {
			case event.offset != offset:
			case event.kind == eventWithdrawal || event.kind == eventHolderBlock:
				hold = 0
			case event.kind == eventRelease:
				hold, order, proposal, isAuthorized, isLifted = 0, 0, 0, true, true
			case event.kind == eventHigherOrder && s.isDisarmedAt(offset) && output < command.Kilowatts:
				order, isAuthorized = 0, isAuthorized && order == 0
			case command.Kilowatts > 0:
				order, orderEnd, isAuthorized, isLifted = command.Kilowatts, offset+int(command.SlotCount), true, true
			}
		}
		demand := max(hold, order, proposal)
		switch {
		case demand > output && s.isDisarmedAt(offset):
		case demand > output:
			output, isAuthorized, isLifted = demand, false, false
		case demand == output || s.needsRelease && !isAuthorized || s.hasMinHold && !isLifted:
		case !s.hasSteps:
			output = demand
		case offset >= nextStep && !s.isDisarmedAt(offset):
			output, nextStep = output-min(output-demand, scheduleStepKilowatts), offset+scheduleIntervalSlots
		}
		isAuthorized = isAuthorized && output > demand
	}
	return output
}

// computeOutputBounds widens computeFinalOutput where no census can tell whether a hold has ended before an order.
func (s commandSchedule) computeOutputBounds() (lower, upper uint32) {
	lower, upper = s.computeFinalOutput(), s.computeFinalOutput()
	orders := slices.DeleteFunc(slices.Clone(s.events), func(e scheduledEvent) bool { return scheduleCommands[e.kind].Kilowatts == 0 })
	if !s.needsRelease || len(orders) == 0 {
		return lower, upper
	}
	orderOffset, relaxed := orders[len(orders)-1].offset, s
	hasEarlierRise := s.hasEvent(eventRise, 0, orderOffset) || s.hasEvent(eventHigherOrder, 0, orderOffset-1)
	hasEndedHold := s.holdKilowatts > 0 && (s.hasEvent(eventWithdrawal, 0, orderOffset) || s.hasEvent(eventHolderBlock, 0, orderOffset) || len(orders) > 1)
	hasOutageBeforeCensus := s.hasEvent(eventOutage, 0, orderOffset+3*s.actionDelay+3)
	// Known issue N186.
	if hasOutageBeforeCensus && (hasEarlierRise || hasEndedHold) {
		upper = scheduleRiseKilowatts
	}
	// The decided output is above the hold in the order's slot, and the hold can end before the fall to it is applied.
	if hasEarlierRise || hasOutageBeforeCensus && s.holdKilowatts < scheduleOutputKilowatts {
		relaxed.holdKilowatts = 0
	}
	// A step that was decided before a dropped order is still applied.
	relaxed.events = slices.DeleteFunc(slices.Clone(s.events), func(e scheduledEvent) bool { return e.kind == eventHigherOrder && s.isDisarmedAt(e.offset) })
	return min(lower, relaxed.computeFinalOutput()), upper
}

func TestRandomCommandSchedulesFollowTheRestorationPolicy(t *testing.T) {
	for seed := range uint64(6) {
		t.Run(fmt.Sprintf("seed=%d", seed), func(t *testing.T) {
			t.Parallel()
			random := rand.New(rand.NewPCG(seed, 0))
			for range 100 {
				s := generateSchedule(random)
				outputs := s.runOnGrid(t)
				if lower, upper := s.computeOutputBounds(); outputs[scheduleSlotCount] < lower || outputs[scheduleSlotCount] > upper {
					t.Errorf("schedule=%+v: outputs=%v, expected %d to %d at the end", s, slices.Compact(outputs), lower, upper)
				}
			}
		})
	}
}

func TestOrderAuthorizesExactlyItsOwnFall(t *testing.T) {
	for name, test := range map[string]struct {
		hasSteps                bool
		holdKilowatts, expected uint32
		events                  []scheduledEvent
	}{
		"dropped order replaces it between steps":  {true, 0, 500, []scheduledEvent{{0, eventOrder}, {1, eventOutage}, {9, eventHigherOrder}}},
		"dropped order replaces it before a fall":  {false, 800, 800, []scheduledEvent{{0, eventOrder}, {3, eventHigherOrder}, {3, eventOutage}, {8, eventWithdrawal}}},
		"expires under a rise of its slot":         {false, 0, 100, []scheduledEvent{{0, eventShortOrder}, {0, eventRise}, {0, eventOutage}}},
		"expires under an earlier rise":            {false, 0, 100, []scheduledEvent{{0, eventRise}, {0, eventOutage}, {1, eventShortOrder}}},
		"timed, under an earlier rise":             {false, 0, 100, []scheduledEvent{{0, eventRise}, {0, eventOutage}, {1, eventLongOrder}}},
		"hold ends after a dropped rise":           {true, 800, 800, []scheduledEvent{{0, eventOrder}, {1, eventOutage}, {2, eventRise}, {8, eventWithdrawal}}},
		"hold ends before an unrelated block":      {false, 800, 800, []scheduledEvent{{0, eventOrder}, {2, eventWithdrawal}, {3, eventIdleBlock}}},
		"holder is blocked after it":               {false, 800, 800, []scheduledEvent{{0, eventOrder}, {2, eventHolderBlock}}},
		"unrelated unblock follows a dropped step": {true, 600, 100, []scheduledEvent{{0, eventOutage}, {3, eventOrder}, {5, eventIdleUnblock}, {9, eventWithdrawal}}},
	} {
		s := commandSchedule{hasSteps: test.hasSteps, needsRelease: true, actionDelay: 4, holdKilowatts: test.holdKilowatts, events: test.events}
		if outputs := s.runOnGrid(t); outputs[scheduleSlotCount] != test.expected {
			t.Errorf("%s: outputs=%v, expected %d at the end", name, slices.Compact(outputs), test.expected)
		}
	}
}

func TestKnownIssueOutageHidesWhetherAHoldEndedBeforeAnOrder(t *testing.T) {
	runEvents := func(events ...scheduledEvent) uint32 {
		return commandSchedule{needsRelease: true, actionDelay: 4, holdKilowatts: 800, events: events}.runOnGrid(t)[scheduleSlotCount]
	}
	outage, order := scheduledEvent{1, eventOutage}, scheduledEvent{2, eventOrder}
	endedBefore, endedAfter := runEvents(outage, scheduledEvent{1, eventWithdrawal}, order), runEvents(outage, scheduledEvent{1, eventRise}, order, scheduledEvent{9, eventWithdrawal})
	t.Run("before the order", func(t *testing.T) { testutil.ExpectFailure(t, "N186", "output", endedBefore, 800, 100) })
	t.Run("after an order within a dropped rise", func(t *testing.T) { testutil.ExpectFailure(t, "N186", "output", endedAfter, 100, 800) })
}
