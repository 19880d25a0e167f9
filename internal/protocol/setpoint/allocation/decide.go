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
	slotsPerDay       = model.Slot(24 * time.Hour / model.SlotDuration)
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
	State
}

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

// Decide returns the decision that follows previous. It takes O(log² n) time for n feeders.
// The merit order must be that of previous, unless its window is empty.
func Decide(previous Decision, input Input) Decision {
	next := Decision{Slot: input.Slot, OutputKilowatts: input.OutputKilowatts}
	if input.OutputKilowatts == 0 {
		return next
	}
	isFirstRise, certificate := previous.OutputKilowatts == 0, input.Certificate
	if next.State = previous.State; isFirstRise {
		// Events on different days start with different customers.
		next.Offset = int(uint32(input.Slot/slotsPerDay) * fibonacciMultiplier >> 8)
	}
	// A fresh certificate describes the current window.
	isFresh := !isFirstRise && certificate.IsComplete && certificate.Slot >= previous.Slot-model.Slot(previous.AgeSlots)
	expected := int64(next.ExpectedKilowatts)
	if isFresh {
		expected = certificate.OffKilowatts + certificate.PendingKilowatts
	}
	isRotationConfirmed := next.Phase == PhaseRotating && isFresh && certificate.PendingKilowatts == 0
	if input.OutputKilowatts < previous.OutputKilowatts || isRotationConfirmed {
		next.Phase = PhaseTrimming
	}

	window := next.Window
	switch surplus := expected - int64(input.OutputKilowatts); {
	case surplus < 0:
		next.Window, next.Phase = input.coverShortfall(window, -surplus), PhaseHolding
	case next.Phase == PhaseTrimming && isFresh:
		if next.Window = input.trimSurplus(window, surplus); next.Window == window {
			next.Phase = PhaseHolding
		}
	case next.Phase == PhaseHolding && input.getRotationStep(input.Slot) > input.getRotationStep(previous.Slot):
		next.Window, next.Phase = input.extendForRotation(window), PhaseRotating
	}

	expected += certificate.estimateKilowatts(input.Order.SumKilowatts(next.Window) - input.Order.SumKilowatts(window))
	next.ExpectedKilowatts, next.AgeSlots = uint32(min(max(expected, 0), math.MaxUint32)), 0
	if !isFirstRise && next.Window == window {
		next.AgeSlots = uint8(min(model.Slot(previous.AgeSlots)+input.Slot-previous.Slot, maxAgeSlots))
	}
	return next
}

func (w Window) addFeeders(count int) Window { return Window{w.Offset, w.Count + count} }

// countAddableFeeders returns how many feeders window can gain until it reaches its limit. The last one may
// cross the limit, because a single feeder above it would otherwise block all feeders of a higher rank.
func (i *Input) countAddableFeeders(window Window) int {
	limit := int64(i.OutputKilowatts)*maxWindowFactor + windowMarginKilowatts
	return sort.Search(i.Order.CountFeeders()-window.Count, func(count int) bool {
		return i.Certificate.estimateKilowatts(i.Order.SumKilowatts(window.addFeeders(count))) >= limit
	})
}

// coverShortfall adds the fewest feeders whose estimated load covers shortfallKilowatts.
func (i *Input) coverShortfall(window Window, shortfallKilowatts int64) Window {
	nominal := i.Order.SumKilowatts(window)
	return window.addFeeders(sort.Search(i.countAddableFeeders(window), func(count int) bool {
		return i.Certificate.estimateKilowatts(i.Order.SumKilowatts(window.addFeeders(count))-nominal) >= shortfallKilowatts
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
	return slot / max(model.Slot(i.RotationPeriod/model.SlotDuration/rotationStepCount), 1)
}

// extendForRotation adds the feeders of one rotation step. They never come from a later class.
func (i *Input) extendForRotation(window Window) Window {
	start, end := i.Order.findMarginalClass(window)
	step, marginalCount := int(i.getRotationStep(i.Slot)%rotationStepCount), window.Count-start
	count := marginalCount*(step+1)/rotationStepCount - marginalCount*step/rotationStepCount
	return window.addFeeders(min(count, end-window.Count, i.countAddableFeeders(window)))
}
