package main

import (
	"cmp"
	"fmt"
	"maps"
	"slices"
	"strings"
	"time"
)

// Check is one promise.
type Check struct {
	Name string
	// LagLimit is the host lag above which a failure is inconclusive.
	LagLimit time.Duration
}

var (
	checkRecordComplete = Check{"record-complete", never}
	checkAgreement      = Check{"agreement", never}
	checkValidity       = Check{"validity", never}
	checkProposalReply  = Check{"proposal-reply", never}
	checkKeptDisk       = Check{"kept-disk", never}
	checkDurability     = Check{"durability", never}
	checkMarkIncluded   = Check{"mark-included", never}
	checkMarkLive       = Check{"mark-live", never}
	checkMaxExcluded    = Check{"max-excluded", never}
	checkLease          = Check{"lease", never}
	checkValidOutput    = Check{"valid-output", never}
	checkOutputDepth    = Check{"output-depth", never}
	checkCountsEqual    = Check{"counts-equal", never}
	checkCountsKernel   = Check{"counts-kernel", never}
	checkCountsFlag     = Check{"counts-flag", never}
	checkCountsRounds   = Check{"counts-rounds", never}
	checkBudget         = Check{"budget", never}
	checkStatusFields   = Check{"status-fields", never}
	checkStatusEvents   = Check{"status-events", never}
	checkSlotFields     = Check{"slot-fields", never}
	checkEventOrder     = Check{"event-order", never}
	checkEventResume    = Check{"event-resume", never}
	checkBadRequest     = Check{"bad-request", never}
	checkNoQuorum       = Check{"no-quorum", never}
	checkQuorumDecides  = Check{"quorum-decides", recoveryLagLimit}
	checkOutputOnTime   = Check{"output-on-time", roundLagLimit}
	checkCountsPresent  = Check{"counts-present", roundLagLimit}
	checkCountsLinear   = Check{"counts-linear", roundLagLimit}
	checkRounds         = Check{"rounds", roundLagLimit}
	checkDeadline       = Check{"deadline", roundLagLimit}
	checkHighest        = Check{"highest", roundLagLimit}
	checkStragglers     = Check{"stragglers", recoveryLagLimit}
	checkHealthyListed  = Check{"healthy-included", roundLagLimit}
	checkRestartTime    = Check{"restart-time", recoveryLagLimit}
	checkRepairTime     = Check{"repair-time", recoveryLagLimit}
	checkHistoryFilled  = Check{"history-filled", never}

	allChecks = []Check{
		checkRecordComplete, checkAgreement, checkValidity, checkProposalReply, checkKeptDisk, checkDurability,
		checkMarkIncluded, checkMarkLive, checkMaxExcluded, checkLease, checkValidOutput, checkOutputDepth,
		checkStatusFields, checkStatusEvents, checkSlotFields, checkEventOrder, checkEventResume, checkBadRequest,
		checkCountsEqual, checkCountsKernel, checkCountsFlag, checkCountsRounds, checkBudget, checkNoQuorum,
		checkCountsPresent, checkCountsLinear, checkRounds, checkDeadline, checkQuorumDecides, checkOutputOnTime,
		checkHighest, checkStragglers, checkHealthyListed, checkRestartTime, checkRepairTime, checkHistoryFilled,
	}
)

// Host lag can explain the failure of a check that depends on a round's timeouts, or on a limit of seconds.
const (
	roundLagLimit    = 10 * time.Millisecond
	recoveryLagLimit = 100 * time.Millisecond
)

// Finding is the first failed comparison of a check in a slot. Count includes the later ones.
type Finding struct {
	Slot     Slot
	Count    int
	Evidence string
}

// Report is the result of all checks.
type Report struct {
	record      *Record
	comparisons map[Check]int
	findings    map[Check]map[Slot]*Finding
	samples     map[string][]time.Duration
	totals      map[string]int
	notes       []string
}

// verify counts a comparison and returns whether it holds. The caller adds a finding if it does not.
func (r *Report) verify(check Check, holds bool) bool {
	r.comparisons[check]++
	return holds
}

func (r *Report) addFinding(check Check, slot Slot, format string, arguments ...any) {
	if r.findings[check] == nil {
		r.findings[check] = map[Slot]*Finding{}
	}
	if r.findings[check][slot] == nil {
		r.findings[check][slot] = &Finding{Slot: slot, Evidence: fmt.Sprintf(format, arguments...)}
	}
	r.findings[check][slot].Count++
}

func (r *Report) addSample(name string, value time.Duration) {
	r.samples[name] = append(r.samples[name], value)
}

// getHostLag returns the longest timer delay in the period that a finding depends on.
func (r *Report) getHostLag(check Check, slot Slot) (lag time.Duration) {
	last := slot + 1
	if check.LagLimit == recoveryLagLimit {
		last = slot + Slot(recoveryLimit/slotLength)
	}
	for neighbor := slot - 1; neighbor <= last; neighbor++ {
		lag = max(lag, r.record.HostLag[neighbor])
	}
	return lag
}

func (r *Report) countInconclusive(check Check) (count int) {
	for slot := range r.findings[check] {
		if r.getHostLag(check, slot) > check.LagLimit {
			count++
		}
	}
	return count
}

func (r *Report) getExitStatus() (exitStatus int) {
	for check, findings := range r.findings {
		if len(findings) > r.countInconclusive(check) {
			return exitFailed
		}
		exitStatus = exitInconclusive
	}
	return exitStatus
}

func (r *Record) getStepName(slot Slot) string {
	name := "start"
	for _, step := range r.Steps {
		if getSlot(step.Start) <= slot {
			name = step.Name
		}
	}
	return name
}

// formatText lists at most findingLimit findings of each check.
func (r *Report) formatText(findingLimit int) string {
	var text strings.Builder
	record := r.record
	fmt.Fprintf(&text, "controllers=%d t=%d seed=%d slots=%d processes=%d faults=%d steps=%d\n\n", record.ControllerCount,
		record.MaxFaults, record.Seed, getSlot(record.End)-getSlot(record.Start), len(record.Processes), len(record.Faults), len(record.Steps))
	for _, name := range slices.Sorted(maps.Keys(faultSteps)) {
		if !slices.ContainsFunc(record.Steps, func(step Step) bool { return step.Name == name }) {
			fmt.Fprintf(&text, "step not run: %s\n", name)
		}
	}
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
		for _, finding := range findings[:min(findingLimit, len(findings))] {
			fmt.Fprintf(&text, "\n%s: slot %d (%s, step %s, host lag %s, %d failures): %s", check.Name, finding.Slot, formatTime(finding.Slot.getStart()),
				record.getStepName(finding.Slot), formatDuration(r.getHostLag(check, finding.Slot)), finding.Count, finding.Evidence)
		}
	}
	verdicts := map[int]string{0: "passed", exitFailed: "FAILED", exitInconclusive: "INCONCLUSIVE: only timing checks failed, all during host lag"}
	fmt.Fprintf(&text, "\n%s\n", verdicts[r.getExitStatus()])
	return text.String()
}

func formatDuration(value time.Duration) string {
	if value > never/2 {
		return "never"
	}
	return value.Round(100 * time.Microsecond).String()
}
