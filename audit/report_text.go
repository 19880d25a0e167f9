package main

import (
	"cmp"
	"fmt"
	"maps"
	"slices"
	"strings"
	"time"
)

var verdicts = map[int]string{0: "passed", exitFailed: "FAILED", exitInconclusive: "INCONCLUSIVE: only timing checks failed, all during host lag"}

// formatText lists at most findingLimit findings of each check.
func (r *Report) formatText(findingLimit int) string {
	var text strings.Builder
	record := r.record
	fmt.Fprintf(&text, "controllers=%d t=%d confirmation_count=%d seed=%d slots=%d processes=%d faults=%d steps=%d\n\n", record.ControllerCount,
		record.MaxFaults, record.ConfirmationCount, record.Seed, getSlot(record.End)-getSlot(record.Start), len(record.Processes), len(record.Faults), len(record.Steps))
	fmt.Fprintf(&text, "%-18s %12s %13s %14s\n", "check", "comparisons", "failed slots", "with host lag")
	for _, check := range allChecks {
		fmt.Fprintf(&text, "%-18s %12d %13d %14d\n", check.Name, r.comparisons[check], len(r.findings[check]), r.countInconclusive(check))
	}
	text.WriteString("\n")
	for _, name := range slices.Sorted(maps.Keys(r.samples)) {
		values := slices.Sorted(slices.Values(r.samples[name]))
		getPercentile := func(percent int) string { return formatDuration(values[(len(values)-1)*percent/100]) }
		fmt.Fprintf(&text, "%s: count=%d p50=%s p99=%s max=%s\n", name, len(values), getPercentile(50), getPercentile(99), getPercentile(100))
	}
	for _, name := range slices.Sorted(maps.Keys(r.totals)) {
		fmt.Fprintf(&text, "%s: %d\n", name, r.totals[name])
	}
	for _, note := range r.notes[:min(findingLimit, len(r.notes))] {
		fmt.Fprintln(&text, note)
	}
	for _, check := range allChecks {
		findings := slices.SortedFunc(maps.Values(r.findings[check]), func(a, b *Finding) int { return cmp.Compare(a.Slot, b.Slot) })
		slotCounts := map[string]int{}
		for _, finding := range findings {
			slotCounts[record.getStepName(finding.Slot)]++
		}
		if len(findings) > 0 {
			fmt.Fprintf(&text, "\n%s, failed slots by step: %s", check.Name, strings.TrimPrefix(fmt.Sprint(slotCounts), "map"))
		}
		for _, finding := range findings[:min(findingLimit, len(findings))] {
			fmt.Fprintf(&text, "\n%s: slot %d (%s, step %s, host lag %s, %d failures): %s", check.Name, finding.Slot, formatTime(finding.Slot.getStart()),
				record.getStepName(finding.Slot), formatDuration(r.getHostLag(check, finding.Slot)), finding.Count, finding.Evidence)
		}
	}
	fmt.Fprintf(&text, "\n%s\n", verdicts[r.getExitStatus()])
	return text.String()
}

func formatDuration(value time.Duration) string {
	if value > never/2 {
		return "never"
	}
	return value.Round(100 * time.Microsecond).String()
}
