package plan

import (
	"cmp"
	"fmt"
	"slices"
	"strings"
	"text/tabwriter"

	"github.com/mistral-grid/gridpact/internal/protocol/model"
)

func (l Link) String() string {
	text := fmt.Sprintf("%.12g kbit/s, %g ms + 0 to %g ms, %g%% loss, %d datagrams per slot", l.RateKbitPerSecond, l.DelayMs, l.JitterMs, l.LossPercent, l.BudgetPerSlot)
	if l.OverheadBytes > 0 {
		text += fmt.Sprintf(", %d bytes of overhead", l.OverheadBytes)
	}
	if l.IsMetered {
		text += ", metered"
	}
	if l.IsEdge {
		text += ", edge"
	}
	if l.CPUFactor > 0 {
		text += fmt.Sprintf(", CPU factor %g", l.CPUFactor)
	}
	return text
}

// textTable aligns the tab-separated cells of consecutive lines.
type textTable struct{ *tabwriter.Writer }

func (t textTable) printLine(format string, arguments ...any) {
	fmt.Fprintf(t, format+"\n", arguments...)
}

// FormatText returns the plan for a terminal.
func (p *Plan) FormatText() string {
	var text strings.Builder
	table := textTable{tabwriter.NewWriter(&text, 0, 0, 2, ' ', 0)}
	p.printBounds(table)
	p.printHubs(table)
	if p.Storm != nil {
		p.printPredictions(table)
	}
	table.printLine("")
	if len(p.Findings) == 0 {
		table.printLine("%.0f ms at p99.9 is within reach, judging by %d storm slots, and the budget suffices.", deadlineMs, p.Storm.SlotCount)
	}
	for _, finding := range p.Findings {
		table.printLine("%s", finding.Message)
	}
	_ = table.Flush() // A strings.Builder does not fail.
	return text.String()
}

func (p *Plan) printBounds(table textTable) {
	input, counts, roofline := &p.Input, &p.Bounds, &p.Roofline
	table.printLine("%d controllers, max_faults %d, depth %d", input.Controllers, input.MaxFaults, input.Depth)
	table.printLine("Default link: %v", input.Link)
	if input.TrunkKbitPerSecond > 0 {
		table.printLine("Zone trunks: %.12g kbit/s", input.TrunkKbitPerSecond)
	}
	table.printLine("%s", p.Committee.DescribeLosses())
	table.printLine("\nLower bounds")
	table.printLine("  One-way rounds\t%d without a crash; worst case %d, or %d if messages can be late", counts.FaultFreeSteps, counts.SynchronousSteps, counts.IndulgentSteps)
	table.printLine("  Messages\t%d for the decision", counts.DecisionDatagrams)
	table.printLine("  Gossip to depth %d\t%d calls, or %d one-way messages", input.Depth, counts.GossipCalls, counts.GossipDatagrams)
	table.printLine("  Floor\t%.1f ms: one broadcast of a bare setpoint", roofline.FloorMs)
	table.printLine("  Roofline\t%.1f ms: collect %.1f + commit %.1f + broadcast %.1f", roofline.SequentialMs, roofline.CollectMs, roofline.CommitMs, roofline.BroadcastMs)
}

// printRow prints one cell for each run.
func (p *Plan) printRow(table textTable, title string, formatCell func(*Prediction) any) {
	table.printLine("%s\t%v\t%v\t%v", title, formatCell(p.Quiet), formatCell(p.Calm), formatCell(p.Storm))
}

func (p *Plan) printPredictions(table textTable) {
	table.printLine("\nSimulated\tQuiet day\tAll propose\tStorm")
	p.printRow(table, "  Slots", func(run *Prediction) any { return run.SlotCount })
	p.printRow(table, "  Decision, p50", func(run *Prediction) any { return run.DecisionP50Ms })
	p.printRow(table, "  Decision, p99.9", func(run *Prediction) any { return run.DecisionP999Ms })
	p.printRow(table, "  Depth 1, p50", func(run *Prediction) any { return run.Depth1Ms })
	if p.Input.Depth > 1 {
		p.printRow(table, fmt.Sprintf("  Depth %d, p50", p.Input.Depth), func(run *Prediction) any { return run.FullDepthMs })
	}
	p.printRow(table, "  Stride, slots", func(run *Prediction) any { return run.StrideSlots })
	p.printRow(table, "  Action time, ms", func(run *Prediction) any { return run.ActionTimeMs })
	p.printRow(table, "  Action delay, slots", func(run *Prediction) any { return run.ActionDelaySlots })
	p.printRow(table, "  Output changes", func(run *Prediction) any { return run.OutputChangeCount })
	p.printRow(table, "  Action, p50", func(run *Prediction) any { return formatIf(run.OutputChangeCount > 0, "%v", run.ActionP50Ms) })
	p.printRow(table, "  Action, p99", func(run *Prediction) any { return formatIf(run.OutputChangeCount > 0, "%v", run.ActionP99Ms) })
	p.printRow(table, "  Outputs valid", func(run *Prediction) any { return fmt.Sprintf("%.1f%%", 100*run.ValidFraction) })
	p.printRow(table, "  Datagrams per slot", func(run *Prediction) any { return fmt.Sprintf("%.0f", run.DatagramsPerSlot) })
	p.printRow(table, "  kB per slot", func(run *Prediction) any { return fmt.Sprintf("%.1f", run.BytesPerSlot/1e3) })
	p.printTrunks(table)
	if p.Calm.SlotCount < model.SlotsPerAllowedMiss {
		table.printLine("  The p99.9 of fewer than %d slots is their maximum. --slots simulates more.", model.SlotsPerAllowedMiss)
	}
	// The text is for reading. JSON has all classes.
	const maxClassCount = 8
	classes := p.Storm.LinkClasses
	for _, class := range classes[:min(len(classes), maxClassCount)] {
		p.printLinkClass(table, class)
	}
	if len(classes) > maxClassCount {
		table.printLine("\n%d link classes with earlier decisions are left out; --json lists them.", len(classes)-maxClassCount)
	}
}

func formatIf(isPresent bool, format string, arguments ...any) string {
	if !isPresent {
		return "-"
	}
	return fmt.Sprintf(format, arguments...)
}

func (p *Plan) printLinkClass(table textTable, class LinkClass) {
	printRow := func(title string, formatCell func(LinkClass) any) {
		p.printRow(table, title, func(run *Prediction) any {
			return formatCell(run.LinkClasses[slices.IndexFunc(run.LinkClasses, func(other LinkClass) bool { return other.Link == class.Link })])
		})
	}
	name := cmp.Or(class.Name, "another link")
	if class.Link == p.Input.Link {
		name = "the default link"
	}
	table.printLine("\n%d controllers on %s: %v", class.ControllerCount, name, class.Link)
	table.printLine("\tQuiet day\tAll propose\tStorm")
	if len(p.Storm.LinkClasses) > 1 {
		printRow("  Decision, p50", func(run LinkClass) any { return run.DecisionP50Ms })
		printRow("  Decision, p99.9", func(run LinkClass) any { return run.DecisionP999Ms })
	}
	printRow("  Most datagrams in a slot", func(run LinkClass) any { return getRole(run.Roles, RoleAnyController).BusiestLinkDatagrams })
	printRoles := func(title string, roles ...Role) {
		table.printLine("  %s\t\t\t", title)
		for _, role := range roles {
			if getRole(class.Roles, role).HolderCount == 0 {
				continue
			}
			printRow("    "+strings.ReplaceAll(string(role), "_", " "), func(run LinkClass) any {
				traffic := getRole(run.Roles, role)
				return formatIf(traffic.HolderCount > 0, "%.1f", traffic.BytesPerMonth/1e9)
			})
		}
	}
	printRoles("GB per 30 days, as metered", RoleCommitteeMember, RoleOtherController)
	printRow(fmt.Sprintf("    mean, if up to %v late", lateJitter), func(run LinkClass) any {
		return formatIf(run.LateBytesPerMonth > 0, "%.1f", run.LateBytesPerMonth/1e9)
	})
	printRoles("The same, if roles did not rotate", slotRoles...)
}
