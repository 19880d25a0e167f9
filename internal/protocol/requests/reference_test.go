package requests_test

import (
	"fmt"
	"math"
	"slices"

	"github.com/mistral-grid/gridpact/internal/protocol/model"
	"github.com/mistral-grid/gridpact/internal/protocol/shedding"
)

// The reference bounds the output by what clients and the fault schedule show. It knows no record, version or census.

const siteCount, sourceCount = 7, 2

// clientWrite is an accepted request or withdrawal.
type clientWrite struct {
	kilowatts uint32
	// The request stands from first through last, and is offered through activeLast. A command ends it from endedAt on.
	first, last, activeLast, endedAt model.Slot
	// isRewrite is set if the source's previous write has the same value. hasLostProcess is set once the controller has crashed.
	isRewrite, hasLostProcess bool
	// isWaiting is set if its client has to wait for a confirmation. isStored is set once that has come, or three members must have the write.
	isWaiting, isStored bool
	// hasShedLoad is set if it has been a standing setpoint. It then keeps the floor even without a write quorum, while no disk is lost.
	hasShedLoad bool
	// These count the members that have since lost their disks, and those of them that have got an old one.
	lostDiskCount, oldDiskCount int
}

func (w *clientWrite) isProtected() bool {
	return w.isStored && w.lostDiskCount <= 2 && w.oldDiskCount <= 1
}

func (w *clientWrite) isActiveIn(slot model.Slot) bool {
	return slot <= w.activeLast && slot < w.endedAt
}

func (w *clientWrite) getStandingKilowatts(slot model.Slot) uint32 {
	if w.last <= w.first || slot > w.last || slot >= w.endedAt {
		return 0
	}
	return w.kilowatts
}

type siteLevels [siteCount]uint32

// slotLevels holds, for each site, the standing request that it certainly and possibly has on record, and the one that it offers.
type slotLevels struct{ certain, possible, active siteLevels }

type reference struct {
	confirmationCount int
	// censusSlots is the time in which the floor follows the requests, and repairSlots that in which copies converge after a fault.
	censusSlots, repairSlots int
	writes                   [siteCount][sourceCount][]*clientWrite
	// The floor lies from lower to upper. lastSetpoint and order are exact.
	lower, upper, lastSetpoint, order uint32
	// mayDropSetpoint is set if a census can have ended lastSetpoint.
	mayDropSetpoint  bool
	healthySlotCount int
	possible, active []uint32
}

func (r *reference) getConfirmed(levels siteLevels) uint32 {
	slices.Sort(levels[:])
	return levels[siteCount-r.confirmationCount]
}

func (r *reference) visitWrites(site model.NodeID, visit func(*clientWrite)) {
	for _, written := range slices.Concat(r.writes[site][:]...) {
		visit(written)
	}
}

// mayHaveUnstoredHold reports whether a fall can wait for site itself, because its replicas can lack a hold that no command has ended.
func (r *reference) mayHaveUnstoredHold(site model.NodeID) bool {
	for _, history := range r.writes[site] {
		for _, written := range slices.Backward(history) {
			if written.isProtected() {
				break
			}
			if written.kilowatts > 0 && written.last > written.first && written.endedAt == shedding.Forever {
				return true
			}
		}
	}
	return false
}

// computeLevels takes any write of a source for possible, back to its newest protected one.
func (r *reference) computeLevels(slot model.Slot) (levels slotLevels) {
	for site := range siteCount {
		for _, history := range r.writes[site] {
			lowest := uint32(math.MaxUint32)
			for _, written := range slices.Backward(history) {
				kilowatts := written.getStandingKilowatts(slot)
				lowest, levels.possible[site] = min(lowest, kilowatts), max(levels.possible[site], kilowatts)
				if written.isActiveIn(slot) {
					levels.active[site] = max(levels.active[site], kilowatts)
				}
				if written.isProtected() || written.hasShedLoad && written.lostDiskCount == 0 {
					levels.certain[site] = max(levels.certain[site], lowest)
				}
				if written.isProtected() {
					break
				}
			}
		}
	}
	return levels
}

func getLast(series []uint32, count int) []uint32 { return series[max(0, len(series)-count):] }

// advanceBounds takes one slot. standingSetpoint is 0 unless it was decided with a setpoint that standing requests confirm.
func (r *reference) advanceBounds(slot model.Slot, standingSetpoint uint32) {
	levels := r.computeLevels(slot)
	certain := r.getConfirmed(levels.certain)
	r.possible, r.active = append(r.possible, r.getConfirmed(levels.possible)), append(r.active, r.getConfirmed(levels.active))
	r.lower, r.upper = min(max(r.lower, standingSetpoint), certain), max(r.upper, slices.Max(getLast(r.active, r.censusSlots)))
	if r.healthySlotCount >= r.censusSlots {
		r.lower = max(r.lower, min(slices.Min(getLast(r.active, r.censusSlots)), certain))
	}
	if r.healthySlotCount >= r.repairSlots+r.censusSlots {
		r.upper = min(r.upper, slices.Max(getLast(r.possible, r.censusSlots)))
	}
}

func (r *reference) checkOutput(output uint32) error {
	lower, upper := max(r.lower, r.order), max(r.upper, r.order, r.lastSetpoint)
	if !r.mayDropSetpoint {
		lower = max(lower, r.lastSetpoint)
	}
	if output < lower || output > upper {
		return fmt.Errorf("output=%d, expected %d to %d", output, lower, upper)
	}
	r.upper = min(r.upper, output)
	return nil
}
