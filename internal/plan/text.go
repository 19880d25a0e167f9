package plan

import (
	"fmt"
	"strings"
	"text/tabwriter"

	"github.com/mistral-grid/gridpact/internal/protocol/model"
)

// FormatText returns the plan for a terminal.
func (p *Plan) FormatText() string {
	var text strings.Builder
	table := tabwriter.NewWriter(&text, 0, 0, 2, ' ', 0)
	printLine := func(format string, arguments ...any) { fmt.Fprintf(table, format+"\n", arguments...) }
	input, counts := &p.Input, &p.Bounds

	printLine("%d controllers, max_faults %d, depth %d", input.Controllers, input.MaxFaults, input.Depth)
	printLine("Link: %.12g kbit/s, %g ms + 0 to %g ms, %g%% loss, %d datagrams per slot",
		input.RateKbitPerSecond, input.DelayMs, input.JitterMs, input.LossPercent, input.BudgetPerSlot)

	printLine("\nLower bounds")
	printLine("  One-way rounds\t%d without a crash; worst case %d, or %d if messages can be late", counts.FaultFreeSteps, counts.SynchronousSteps, counts.IndulgentSteps)
	printLine("  Messages\t%d for the decision", counts.DecisionDatagrams)
	printLine("  Gossip to depth %d\t%d calls, or %d one-way messages", input.Depth, counts.GossipCalls, counts.GossipDatagrams)
	printLine("  Floor\t%.1f ms: one broadcast of a bare setpoint", p.Roofline.FloorMs)
	printLine("  Roofline\t%.1f ms: collect %.1f + commit %.1f + spread %.1[2]f", p.Roofline.SequentialMs, p.Roofline.BroadcastMs, p.Roofline.CommitMs)

	printLine("\nPredicted in a storm")
	printLine("  Decision\tp50 %.0f ms, p99.9 %.0f ms", p.Storm.DecisionP50Ms, p.Storm.DecisionP999Ms)
	printLine("  Depth 1 after a crash\troughly %.0f ms", p.Storm.Depth1AfterCrashMs)

	printLine("\nPredicted without faults or loss, if every controller proposes")
	printLine("  Decision\t%.0f ms", p.Calm.DecisionMs)
	printLine("  Depth 1\t%.0f ms", p.Calm.Depth1Ms)
	if input.Depth > 1 {
		printLine("  Depth %d\t%.0f ms", input.Depth, p.Calm.FullDepthMs)
	}
	printLine("  Per slot\t%.0f datagrams, %.1f kB", p.Calm.DatagramsPerSlot, p.Calm.BytesPerSlot/1e3)
	printLine("  Busiest link\t%d of %d datagrams", p.Calm.BusiestLinkDatagrams, input.BudgetPerSlot)

	printLine("\nTraffic of one link, sent plus received\tHolders\tBytes per slot\tGB per 30 days")
	printRoles := func(title string, roles []RoleTraffic) {
		printLine("  %s\t\t\t", title)
		for _, role := range roles {
			printLine("    %s\t%.0f\t%.0f\t%.1f", strings.ReplaceAll(string(role.Role), "_", " "), role.HolderCount, role.BytesPerSlot, role.BytesPerMonth/1e9)
		}
	}
	printRoles("If the role did not rotate", p.Roles)
	printRoles("As metered, with rotation", p.Controllers)

	printLine("")
	if len(p.Findings) == 0 {
		printLine("%d ms at p99.9 is within reach, and the budget suffices.", model.DecisionDeadline.Milliseconds())
	}
	for _, finding := range p.Findings {
		printLine("%s", finding.Message)
	}
	_ = table.Flush() // A strings.Builder does not fail.
	return text.String()
}
