package plan

import (
	"fmt"
	"strings"
	"text/tabwriter"
)

func (l Link) String() string {
	text := fmt.Sprintf("%.12g kbit/s, %g ms + 0 to %g ms, %g%% loss, %d datagrams per slot", l.RateKbitPerSecond, l.DelayMs, l.JitterMs, l.LossPercent, l.BudgetPerSlot)
	if l.OverheadBytes > 0 {
		text += fmt.Sprintf(", %d bytes of overhead", l.OverheadBytes)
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
	if p.Storm != nil {
		p.printPredictions(table)
	}
	table.printLine("")
	if len(p.Findings) == 0 {
		table.printLine("%.0f ms at p99.9 is within reach in %d storm slots, and the budget suffices.", deadlineMs, p.Storm.SlotCount)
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
	table.printLine("Link: %v", input.Link)
	table.printLine("\nLower bounds")
	table.printLine("  One-way rounds\t%d without a crash; worst case %d, or %d if messages can be late", counts.FaultFreeSteps, counts.SynchronousSteps, counts.IndulgentSteps)
	table.printLine("  Messages\t%d for the decision", counts.DecisionDatagrams)
	table.printLine("  Gossip to depth %d\t%d calls, or %d one-way messages", input.Depth, counts.GossipCalls, counts.GossipDatagrams)
	table.printLine("  Floor\t%.1f ms: one broadcast of a bare setpoint", roofline.FloorMs)
	table.printLine("  Roofline\t%.1f ms: collect %.1f + commit %.1f + broadcast %.1f", roofline.SequentialMs, roofline.CollectMs, roofline.CommitMs, roofline.BroadcastMs)
}

func (p *Plan) printPredictions(table textTable) {
	printRow := func(title string, formatCell func(*Prediction) any) {
		table.printLine("  %s\t%v\t%v\t%v", title, formatCell(p.Quiet), formatCell(p.Calm), formatCell(p.Storm))
	}
	table.printLine("\nSimulated\tQuiet day\tAll propose\tStorm")
	printRow("Slots", func(run *Prediction) any { return run.SlotCount })
	printRow("Decision, p50", func(run *Prediction) any { return run.DecisionP50Ms })
	printRow("Decision, p99.9", func(run *Prediction) any { return run.DecisionP999Ms })
	printRow("Depth 1, p50", func(run *Prediction) any { return run.Depth1Ms })
	printRow("Datagrams per slot", func(run *Prediction) any { return fmt.Sprintf("%.0f", run.DatagramsPerSlot) })
	table.printLine("\nTraffic of one link, sent plus received\tHolders\tBytes per slot\tGB per 30 days")
	for _, role := range append(p.Roles, p.Controllers...) {
		table.printLine("  %s\t%.0f\t%.0f\t%.1f", strings.ReplaceAll(string(role.Role), "_", " "), role.HolderCount, role.BytesPerSlot, role.BytesPerMonth/1e9)
	}
}
