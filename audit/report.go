package main

import (
	"fmt"
	"slices"
	"strings"
	"time"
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

// omitTimingChecks discards the results of the checks with a LagLimit of up to maxLagLimit, and notes their names.
func (r *Report) omitTimingChecks(maxLagLimit time.Duration) {
	var names []string
	for _, check := range allChecks {
		if check.LagLimit <= maxLagLimit {
			delete(r.comparisons, check)
			delete(r.findings, check)
			names = append(names, check.Name)
		}
	}
	r.notes = slices.Insert(r.notes, 0, "not checked: "+strings.Join(names, ", "))
}

// getHostLag returns the longest timer delay in the period that a finding depends on.
func (r *Report) getHostLag(check Check, slot Slot) (lag time.Duration) {
	first, last := slot-1, slot+1
	switch check.LagLimit {
	case recoveryLagLimit:
		last = slot + recoverySlots
	case alarmLagLimit:
		first = slot - recoverySlots
	}
	for neighbor := first; neighbor <= last; neighbor++ {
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
