package plan

import (
	"fmt"
	"strings"

	"github.com/mistral-grid/gridpact/internal/protocol/model"
	"github.com/mistral-grid/gridpact/internal/protocol/network/overlay"
)

// Schedule summarizes what the controllers derive from a configuration. It takes no simulation.
type Schedule struct {
	ControllerCount    int   `json:"controllers"`
	AcceptorCount      int   `json:"acceptors"`
	SheddableKilowatts int64 `json:"sheddable_kw"`
	// DecisionMs is the offset by which the schedule brings a decision to the last controller, without faults or loss.
	DecisionMs int64 `json:"scheduled_decision_ms"`
	// ActionMs is the time from a slot's start until the outputs change.
	ActionMs int64 `json:"action_ms"`
	// MinStrideSlots is the shortest interval between consensus instances that the links carry.
	MinStrideSlots int64 `json:"min_stride_slots"`
}

// GetSchedule requires a valid cluster that passes overlay.CheckCapacity.
func GetSchedule(cluster *model.Cluster) Schedule {
	topology := overlay.NewTopology(*cluster)
	tree := topology.GetTree(0, topology.Initial)
	actionTime := tree.Timing.ActionTime
	if name := topology.Initial.GetName(); name.Stride > model.Stride1 {
		actionTime = name.GetActionTime()
	}
	schedule := Schedule{
		ControllerCount: cluster.CountMembers(), AcceptorCount: len(topology.Committee),
		ActionMs: actionTime.Milliseconds(), MinStrideSlots: int64(topology.GetMinStride().CountSlots()),
	}
	for _, position := range tree.Positions {
		schedule.DecisionMs = max(schedule.DecisionMs, (tree.Timing.Announce + position.Arrival).Milliseconds())
	}
	for _, kilowatts := range cluster.Policy.SheddableKilowatts {
		schedule.SheddableKilowatts += int64(kilowatts)
	}
	return schedule
}

// FormatChange returns one indented line for each figure, with its value in previous if that differs.
func (s Schedule) FormatChange(previous Schedule) string {
	var text strings.Builder
	addLine := func(label string, before, after int64, unit string) {
		if before != after {
			fmt.Fprintf(&text, "  %s: %d -> %d%s\n", label, before, after, unit)
		} else if after != 0 {
			fmt.Fprintf(&text, "  %s: %d%s, unchanged\n", label, after, unit)
		}
	}
	addLine("Controllers", int64(previous.ControllerCount), int64(s.ControllerCount), "")
	addLine("Acceptors", int64(previous.AcceptorCount), int64(s.AcceptorCount), "")
	addLine("Sheddable load", previous.SheddableKilowatts, s.SheddableKilowatts, " kW")
	addLine("Scheduled decision at the last controller", previous.DecisionMs, s.DecisionMs, " ms")
	addLine("Action delay", previous.ActionMs, s.ActionMs, " ms")
	if max(previous.MinStrideSlots, s.MinStrideSlots) > 1 {
		addLine("Minimum stride", previous.MinStrideSlots, s.MinStrideSlots, " slots")
	}
	return text.String()
}

// ListRegressions describes each target that s meets less well than previous.
func (s Schedule) ListRegressions(previous Schedule) (warnings []string) {
	if deadline := model.DecisionDeadline.Milliseconds(); s.DecisionMs > max(previous.DecisionMs, deadline) {
		warnings = append(warnings, fmt.Sprintf("the last controller's decision is scheduled at %d ms, beyond the deadline of %d ms", s.DecisionMs, deadline))
	}
	if s.ActionMs > previous.ActionMs {
		warnings = append(warnings, fmt.Sprintf("every site's output changes %d ms later", s.ActionMs-previous.ActionMs))
	}
	if s.MinStrideSlots > previous.MinStrideSlots {
		warnings = append(warnings, s.DescribeMinStride())
	}
	return warnings
}

// DescribeMinStride says what a MinStrideSlots above 1 costs.
func (s Schedule) DescribeMinStride() string {
	return fmt.Sprintf("the links need a minimum stride of %d slots: a setpoint is decided at most every %v, and acts %d ms after its cut-off",
		s.MinStrideSlots, model.Slot(s.MinStrideSlots).GetStart(), s.ActionMs)
}
