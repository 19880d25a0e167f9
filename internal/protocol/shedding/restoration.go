package shedding

import (
	"fmt"
	"hash/crc32"
	"math"
	"time"

	"github.com/mistral-grid/gridpact/internal/protocol/model"
)

// restoration is the state of the restoration policy, which delays each fall of the output.
type restoration struct {
	// minHoldEnd and stepEnd are the first slots in which the minimum hold and the step interval allow a fall.
	minHoldEnd, stepEnd model.Slot
	// isAuthorized means that a release or an order has allowed the fall that is under way.
	isAuthorized bool
	// policyChecksum identifies the policy under which the output is above the demand. It is 0 otherwise, or if the policy is unknown.
	policyChecksum uint16
}

// computePolicyChecksum returns a checksum, never 0, of the settings that delay a fall.
func computePolicyChecksum(policy *model.Policy) uint16 {
	settings := fmt.Append(nil, int64(policy.MinHold), policy.RestoreStepKilowatts, int64(policy.RestoreInterval), policy.RestoresOnlyOnRelease)
	return uint16(crc32.ChecksumIEEE(settings)%math.MaxUint16) + 1
}

// maxTimerSlots bounds the minimum hold and the step interval, at 34 years.
const maxTimerSlots = math.MaxUint32

// countSlots rounds duration up to whole slots.
func countSlots(duration time.Duration) model.Slot {
	if duration <= 0 {
		return 0
	}
	return min(model.Slot((duration-1)/model.SlotDuration)+1, maxTimerSlots)
}

// authorizeFall lifts the minimum hold and the wait for a release. The steps still apply.
func (r *restoration) authorizeFall() { r.minHoldEnd, r.isAuthorized = 0, true }

// advanceOutput returns the output of slot. It rises to demand at once, and falls as policy allows.
// After a gap in the slots it still falls by one step only.
func (r *restoration) advanceOutput(policy *model.Policy, slot model.Slot, output, demand uint32) uint32 {
	minHoldEnd, stepEnd := slot+countSlots(policy.MinHold), slot+countSlots(policy.RestoreInterval)
	// The policy can have changed since the timers were started.
	r.minHoldEnd, r.stepEnd = min(r.minHoldEnd, minHoldEnd), min(r.stepEnd, stepEnd)
	mayFall := slot >= r.minHoldEnd && slot >= r.stepEnd && (r.isAuthorized || !policy.RestoresOnlyOnRelease)
	switch {
	case demand > output:
		output, r.minHoldEnd = demand, minHoldEnd
	case demand < output && mayFall && policy.RestoreStepKilowatts == 0:
		output = demand
	case demand < output && mayFall:
		output, r.stepEnd = output-min(output-demand, policy.RestoreStepKilowatts), stepEnd
	}
	r.isAuthorized = r.isAuthorized && output > demand
	return output
}
