package allocation

import (
	"math"
	"sort"
	"time"

	"github.com/mistral-grid/gridpact/internal/protocol/model"
)

const (
	// The window stops growing at an estimated load of maxWindowFactor times the output, plus windowMarginKilowatts.
	// That bounds the damage of meters or breaker contacts that fail throughout the fleet.
	maxWindowFactor       = 2
	windowMarginKilowatts = 100_000
	// rotationStepCount steps replace the marginal class's part of the window once.
	rotationStepCount = 50
	// minRotationStepSlots lets a step end before the next is due, which would be lost. A short period has fewer steps.
	minRotationStepSlots = 16
	slotsPerDay          = model.Slot(24 * time.Hour / model.SlotDuration)
	// surveyPeriodSlots is a multiple of every stride, and of the period of the steady slots' acknowledgement rounds.
	surveyPeriodSlots = 64
	// retryPeriodSlots leaves time for the reports of one part of the skipped feeders, before the next part is tried.
	retryPeriodSlots = 16
)

// Certificate is the sum of the reports with which sites and witnesses acknowledged Slot.
type Certificate struct {
	Slot model.Slot
	// IsComplete is set if the sum counts every listed site exactly once.
	IsComplete bool
	Report
}

// Decision is what allocation needs of a slot's value.
type Decision struct {
	Slot model.Slot
	// OutputKilowatts is the output that equipment sees, which is 0 in shadow mode.
	OutputKilowatts uint32
	// IsSuspended is set during an outage, in which the sites apply no slot.
	IsSuspended bool
	State
}

// IsAtLimit reports whether the window cannot cover the output, because it has reached its limit or has every feeder.
func (d Decision) IsAtLimit() bool {
	return d.RiseCount == 0 && d.ExpectedKilowatts < d.OutputKilowatts
}

// IsSurvey reports whether the reports of the slot include the available load.
func (d Decision) IsSurvey() bool { return d.LoadPercent == 0 || d.Slot%surveyPeriodSlots == 0 }

// Input is what a coordinator knows besides the previous decision.
type Input struct {
	Slot            model.Slot
	OutputKilowatts uint32
	// RotationPeriod is the intended off time of a feeder of the marginal class. 0 disables rotation.
	RotationPeriod time.Duration
	Order          *ListedOrder
	// Certificate is the newest one.
	Certificate Certificate
}

// Decide returns the decision that follows previous. It takes O(log² n) time for n feeders, besides sorting those of
// unlisted sites when the window changes. The merit order must be that of previous, unless its window is empty.
func Decide(previous Decision, input Input) Decision {
	next := Decision{Slot: input.Slot, OutputKilowatts: input.OutputKilowatts, State: previous.State}
	next.settleRise(input.Order)
	// Coordinators with different certificates would propose different windows for a rise.
	if input.OutputKilowatts <= previous.OutputKilowatts && input.Certificate.IsComplete {
		next.LoadPercent = input.Certificate.adjustLoadPercent(previous.LoadPercent)
	}
	if input.OutputKilowatts == 0 {
		next.State = State{LoadPercent: next.LoadPercent}
		return next
	}
	if !previous.hasWindow() {
		next.Offset = getFirstOffset(input.Slot)
	}
	if input.updateWindow(previous, &next); !next.isPartlyConfirmed() {
		next.ConfirmedKilowatts = 0
	}
	if next.AgeSlots = 0; previous.hasWindow() && previous.RiseCount == 0 && next.addFeeders(-next.RiseCount) == previous.Window {
		next.AgeSlots = uint8(min(model.Slot(previous.AgeSlots)+input.Slot-previous.Slot, maxAgeSlots))
	}
	return next
}

// getFirstOffset lets events on different days start with different customers.
func getFirstOffset(slot model.Slot) int {
	return int(uint32(slot/slotsPerDay) * fibonacciMultiplier >> (32 - offsetBits))
}

// settleRise includes the feeders of RiseCount in the other fields.
func (s *State) settleRise(order *ListedOrder) {
	if grown := s.Window; s.RiseCount > 0 {
		s.Window, s.RiseCount, s.Phase = grown.addFeeders(-s.RiseCount), 0, PhaseHolding
		s.replaceWindow(order, grown)
	}
}

// growWindow covers a shortfall of next. The reports of a ramp are omitted in at most three slots in a row.
func (i *Input) growWindow(previous Decision, next *Decision, shortfallKilowatts int64) {
	grown := *next
	grown.Phase = PhaseHolding
	grown.replaceWindow(i.Order, i.coverShortfall(next.State, shortfallKilowatts))
	needsReports := previous.RiseCount > 0 && i.Slot%model.MaxStrideSlots == 0
	if i.OutputKilowatts > previous.OutputKilowatts && !grown.IsAtLimit() && !needsReports {
		next.Window, next.RiseCount = grown.Window, grown.Count-next.Count
	} else {
		*next = grown
	}
}

// updateWindow applies the certificate to next, which starts with the state of previous, and then the first matching rule.
func (i *Input) updateWindow(previous Decision, next *Decision) {
	// A fresh certificate describes the current window.
	isFresh := previous.hasWindow() && previous.RiseCount == 0 && i.Certificate.IsComplete &&
		i.Certificate.Slot >= previous.Slot-model.Slot(previous.AgeSlots)
	if isFresh {
		next.setExpectedLoad(i.Certificate.OffKilowatts + i.Certificate.PendingKilowatts)
		next.SkippedKilowatts = uint32(i.Certificate.SkippedKilowatts)
	}
	isConfirmed, isFall := isFresh && i.Certificate.PendingKilowatts == 0, i.OutputKilowatts < previous.OutputKilowatts
	if isConfirmed {
		next.OpeningCount = 0
	}
	if isFall || next.Phase == PhaseRotating && isConfirmed {
		next.Phase = PhaseTrimming
	}
	switch surplus := int64(next.ExpectedKilowatts) - int64(i.OutputKilowatts); {
	case surplus < 0:
		i.growWindow(previous, next, -surplus)
	case isFall && previous.IsSuspended && next.OpeningCount > 0:
		i.retractOpenings(&next.State)
	case next.Phase == PhaseTrimming && isFresh:
		if next.replaceWindow(i.Order, i.trimSurplus(next.Window, surplus)); next.Window == previous.Window {
			next.Phase = PhaseHolding
		}
	case next.Phase == PhaseHolding && i.getRotationStep(i.Slot) > i.getRotationStep(previous.Slot):
		next.Phase = PhaseRotating
		next.replaceWindow(i.Order, i.extendForRotation(next.State))
	}
}

func (s *State) setExpectedLoad(kilowatts int64) {
	s.ExpectedKilowatts = uint32(min(max(kilowatts, 0), math.MaxUint32))
}

// replaceWindow adjusts ExpectedKilowatts by the estimated load of the added or removed feeders.
func (s *State) replaceWindow(order *ListedOrder, window Window) {
	if window == s.Window {
		return
	}
	nominalChange := order.SumKilowatts(window) - order.SumKilowatts(s.Window)
	change := s.estimateKilowatts(nominalChange)
	s.SkippedKilowatts = uint32(max(0, int64(s.SkippedKilowatts)+min(nominalChange, 0)))
	if s.OpeningCount == 0 {
		s.ConfirmedKilowatts = s.ExpectedKilowatts
	}
	s.ConfirmedKilowatts = uint32(max(0, int64(s.ConfirmedKilowatts)+min(change, 0)))
	s.setExpectedLoad(int64(s.ExpectedKilowatts) + change)
	s.OpeningCount = min(s.OpeningCount+max(window.Count-s.Count, 0), window.Count)
	s.Window = window
}

// retractOpenings removes the newest unconfirmed feeders that the output does not need. They stem from a rise that an
// outage has kept from the sites. Trimming takes several slots, in which their breakers would open and close again.
func (i *Input) retractOpenings(state *State) {
	confirmedNominal := i.Order.SumKilowatts(state.addFeeders(-state.OpeningCount))
	estimateWithout := func(count int) int64 {
		openingNominal := i.Order.SumKilowatts(state.addFeeders(-count)) - confirmedNominal
		return int64(state.ConfirmedKilowatts) + state.estimateKilowatts(openingNominal)
	}
	removedCount := sort.Search(state.OpeningCount, func(count int) bool {
		return estimateWithout(count+1) < int64(i.OutputKilowatts)
	})
	if removedCount > 0 {
		state.setExpectedLoad(estimateWithout(removedCount))
		state.Window, state.OpeningCount = state.addFeeders(-removedCount), state.OpeningCount-removedCount
		state.SkippedKilowatts = 0
	}
}

func (w Window) addFeeders(count int) Window { return Window{w.Offset, w.Count + count} }

// reachesLimit takes the nominal load of a window that includes the skipped feeders of s.
func (s State) reachesLimit(nominalKilowatts int64, outputKilowatts uint32) bool {
	limit := int64(outputKilowatts)*maxWindowFactor + windowMarginKilowatts
	return s.estimateKilowatts(nominalKilowatts-int64(s.SkippedKilowatts)) >= limit
}

// retriesRank reports whether the site of a skipped feeder with rank selects it anew, because no other feeder is left.
// All of them can have become available, so each period takes only a part whose estimate is about the shortfall.
func (d Decision) retriesRank(order *MeritOrder, rank int) bool {
	feederCount := order.CountFeeders()
	if !d.IsAtLimit() || d.Count < feederCount || d.reachesLimit(order.prefixKilowatts[feederCount], d.OutputKilowatts) {
		return false
	}
	partCount := max(1, d.estimateKilowatts(int64(d.SkippedKilowatts))/int64(d.OutputKilowatts-d.ExpectedKilowatts))
	return (int64(rank)+int64(d.Slot/retryPeriodSlots))%partCount == 0
}

// countAddableFeeders returns how many feeders the window of state can gain until it reaches its limit. The last one
// may cross the limit, because a single feeder above it would otherwise block all feeders of a higher rank.
func (i *Input) countAddableFeeders(state State) int {
	return sort.Search(i.Order.CountFeeders()-state.Count, func(count int) bool {
		return state.reachesLimit(i.Order.SumKilowatts(state.addFeeders(count)), i.OutputKilowatts)
	})
}

// coverShortfall adds the fewest feeders whose estimated load covers shortfallKilowatts.
func (i *Input) coverShortfall(state State, shortfallKilowatts int64) Window {
	nominal := i.Order.SumKilowatts(state.Window)
	return state.addFeeders(sort.Search(i.countAddableFeeders(state), func(count int) bool {
		return state.estimateKilowatts(i.Order.SumKilowatts(state.addFeeders(count))-nominal) >= shortfallKilowatts
	}))
}

// trimSurplus removes the oldest feeders of the marginal class. It assumes that each has reported the
// highest possible load, so the reports of the remaining ones are certain to cover the output.
func (i *Input) trimSurplus(window Window, surplusKilowatts int64) Window {
	start, end := i.Order.findMarginalClass(window)
	removeFeeders := func(count int) Window { return Window{(window.Offset + count) % (end - start), window.Count - count} }
	nominal := i.Order.SumKilowatts(window)
	removedCount := sort.Search(window.Count-start, func(count int) bool {
		return (nominal-i.Order.SumKilowatts(removeFeeders(count+1)))*maxLoadPercent > surplusKilowatts*100
	})
	if removedCount == 0 {
		return window
	}
	return removeFeeders(removedCount)
}

// getRotationStep numbers the rotation step that contains slot. It is constant without rotation.
func (i *Input) getRotationStep(slot model.Slot) model.Slot {
	if i.RotationPeriod == 0 {
		return 0
	}
	return slot / max(model.GetSlot(i.RotationPeriod)/i.countRotationSteps(), 1)
}

func (i *Input) countRotationSteps() model.Slot {
	return min(max(model.GetSlot(i.RotationPeriod)/minRotationStepSlots, 1), rotationStepCount)
}

// extendForRotation adds the feeders of one rotation step. They never come from a later class.
func (i *Input) extendForRotation(state State) Window {
	window := state.Window
	start, end := i.Order.findMarginalClass(window)
	stepCount := i.countRotationSteps()
	step, marginalCount := int(i.getRotationStep(i.Slot)%stepCount), window.Count-start
	count := marginalCount*(step+1)/int(stepCount) - marginalCount*step/int(stepCount)
	return window.addFeeders(min(count, end-window.Count, i.countAddableFeeders(state)))
}
