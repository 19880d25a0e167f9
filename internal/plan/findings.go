package plan

import (
	"fmt"
	"slices"

	"github.com/mistral-grid/gridpact/internal/protocol/model"
)

// FindingCode identifies a reason for which a cluster misses its target.
type FindingCode string

// Finding codes. At most one of the first four applies.
const (
	FindingBeyondFloor     FindingCode = "beyond_floor"
	FindingBeyondRoofline  FindingCode = "beyond_roofline"
	FindingBeyondProtocol  FindingCode = "beyond_protocol"
	FindingTooFewSlots     FindingCode = "too_few_slots"
	FindingBudgetTooSmall  FindingCode = "budget_too_small"
	FindingHubOverloaded   FindingCode = "hub_overloaded"
	FindingTrunkOverloaded FindingCode = "trunk_overloaded"
	FindingStride          FindingCode = "stride"
	FindingLateDepth1      FindingCode = "late_depth_1"
	FindingBrokenPromise   FindingCode = "broken_promise"
	FindingNeverLive       FindingCode = "never_live"
)

// Finding is one reason, with its figures.
type Finding struct {
	Code    FindingCode `json:"code"`
	Message string      `json:"message"`
}

var deadlineMs, slotMs = convertToRoundedMilliseconds(model.DecisionDeadline), convertToRoundedMilliseconds(model.SlotDuration)

func (p *Plan) addFinding(code FindingCode, format string, arguments ...any) {
	p.Findings = append(p.Findings, Finding{code, fmt.Sprintf(format, arguments...)})
}

// checkRoofline adds a finding and returns false if the links rule out the deadline.
func (p *Plan) checkRoofline() bool {
	switch {
	case p.Roofline.FloorMs > deadlineMs:
		p.addFinding(FindingBeyondFloor, "%.0f ms is physically out of reach for any protocol: one broadcast on these links takes %.1f ms.", deadlineMs, p.Roofline.FloorMs)
	case p.Roofline.SequentialMs > deadlineMs:
		p.addFinding(FindingBeyondRoofline, "%.0f ms is physically out of reach for a protocol that collects, commits and broadcasts in sequence: the roofline of these links is %.1f ms.",
			deadlineMs, p.Roofline.SequentialMs)
	}
	return p.Roofline.SequentialMs <= deadlineMs
}

func (p *Plan) checkPredictions(isWithinRoofline bool) {
	switch {
	case !isWithinRoofline || float64(p.Storm.DecisionP999Ms) <= deadlineMs:
	case p.Storm.MissedSlotCount == 1 && p.Storm.SlotCount < 2*model.SlotsPerAllowedMiss:
		// The storm starts with one slot in which nearly max_faults controllers fail, however short it is.
		p.addFinding(FindingTooFewSlots, "Undecided: 1 of %d storm slots was late, at %v. Use --slots %d or more to tell whether that is rare enough.",
			p.Storm.SlotCount, p.Storm.DecisionP999Ms, 2*model.SlotsPerAllowedMiss)
	default:
		p.addFinding(FindingBeyondProtocol, "%.0f ms is out of this protocol's reach: p99.9 over %d storm slots is %v, although the roofline is %.1f ms.",
			deadlineMs, p.Storm.SlotCount, p.Storm.DecisionP999Ms, p.Roofline.SequentialMs)
	}
	if count := p.Quiet.OverBudgetSlots + p.Calm.OverBudgetSlots + p.Storm.OverBudgetSlots; count > 0 {
		p.addFinding(FindingBudgetTooSmall, "A link exceeded its budget_per_slot in %d simulated slots. Raise the budget, or lower max_faults.", count)
	}
	p.checkTrunks()
	if slotCount := max(p.Quiet.StrideSlots, p.Calm.StrideSlots, p.Storm.StrideSlots); slotCount > 1 {
		p.addFinding(FindingStride, "These links need a stride: only 1 slot in %d decides a setpoint, and the others are refused.", slotCount)
	}
	if violations := slices.Concat(p.Quiet.Violations, p.Calm.Violations, p.Storm.Violations); len(violations) > 0 {
		p.addFinding(FindingBrokenPromise, "The checker found %d violations in the simulations. The first: %v", len(violations), &violations[0])
	}
	if float64(p.Calm.Depth1Ms) > slotMs {
		p.addFinding(FindingLateDepth1, "Depth 1 takes %v, longer than the %.0f ms slot: outputs change more than one slot after the cut-off.", p.Calm.Depth1Ms, slotMs)
	}
}
