package plan

import (
	"fmt"

	"github.com/mistral-grid/gridpact/internal/protocol/budget"
	"github.com/mistral-grid/gridpact/internal/protocol/model"
)

// FindingCode identifies a reason for which a cluster misses its target.
type FindingCode string

// Finding codes. At most one of the first three applies.
const (
	FindingBeyondFloor    FindingCode = "beyond_floor"
	FindingBeyondRoofline FindingCode = "beyond_roofline"
	FindingBeyondProtocol FindingCode = "beyond_protocol"
	FindingBudgetTooSmall FindingCode = "budget_too_small"
	FindingLateDepth1     FindingCode = "late_depth_1"
	FindingOutsideModel   FindingCode = "outside_model"
)

// Finding is one reason, with its figures.
type Finding struct {
	Code    FindingCode `json:"code"`
	Message string      `json:"message"`
}

func (p *Plan) listFindings() []Finding {
	findings := []Finding{}
	addFinding := func(code FindingCode, format string, arguments ...any) {
		findings = append(findings, Finding{code, fmt.Sprintf(format, arguments...)})
	}
	deadlineMs, slotMs := convertToRoundedMilliseconds(model.DecisionDeadline), convertToRoundedMilliseconds(model.SlotDuration)
	switch {
	case p.Roofline.FloorMs > deadlineMs:
		addFinding(FindingBeyondFloor, "%.0f ms is physically out of reach for any protocol: one broadcast on this link takes %.1f ms.", deadlineMs, p.Roofline.FloorMs)
	case p.Roofline.SequentialMs > deadlineMs:
		addFinding(FindingBeyondRoofline, "%.0f ms is physically out of reach for a protocol that collects, commits and spreads in sequence: the roofline of this link is %.1f ms.",
			deadlineMs, p.Roofline.SequentialMs)
	case p.Storm.DecisionP999Ms > deadlineMs:
		addFinding(FindingBeyondProtocol, "%.0f ms is out of this protocol's reach: p99.9 in a storm is %.1f ms, although the roofline is %.1f ms.",
			deadlineMs, p.Storm.DecisionP999Ms, p.Roofline.SequentialMs)
	}
	governor := budget.NewGovernor(p.Input.BudgetPerSlot)
	if usable := governor.GetRemaining(budget.Current); p.Calm.BusiestLinkDatagrams > usable {
		addFinding(FindingBudgetTooSmall, "budget_per_slot=%d is too small: the busiest link needs %d datagrams, and %d are available to consensus and gossip. Raise it, or lower max_faults.",
			p.Input.BudgetPerSlot, p.Calm.BusiestLinkDatagrams, usable)
	}
	if p.Calm.Depth1Ms > slotMs {
		addFinding(FindingLateDepth1, "Depth 1 takes %.1f ms, longer than the %.0f ms slot: outputs change late, and are flagged invalid.", p.Calm.Depth1Ms, slotMs)
	}
	if p.Storm.DecisionP999Ms > slotMs {
		addFinding(FindingOutsideModel, "Decisions overlap the next slot, which the model does not cover. Use `gridpact sim` for these parameters.")
	}
	return findings
}
