package campaign

import (
	"fmt"
	"os"
	"path/filepath"
	"reflect"
	"regexp"
	"slices"
	"strings"

	"github.com/mistral-grid/gridpact/internal/lab/scenario"
)

// WriteScenario writes the scenario into directory, with the cause as a comment, and returns its path.
func (f *Failure) WriteScenario(directory string) (string, error) {
	content, err := f.Scenario.Encode()
	if err != nil {
		return "", err
	}
	if err := os.MkdirAll(directory, 0o750); err != nil {
		return "", err
	}
	path := filepath.Join(directory, f.Scenario.Name+".yaml")
	return path, os.WriteFile(path, fmt.Appendf(nil, "# %s\n%s", f.GetHeadline(), content), 0o600)
}

// GetHeadline returns the first line of the cause.
func (f *Failure) GetHeadline() string {
	headline, _, _ := strings.Cut(f.Cause, "\n")
	return headline
}

var (
	// locationPattern matches the seed and the time before a simulator's error, and the slot of a violation.
	locationPattern = regexp.MustCompile(`^seed=[^:]*: |, slot -?\d+`)
	numberPattern   = regexp.MustCompile(`[-+]?\d[\d.]*`)
	promisePattern  = regexp.MustCompile(`^promise \d`)
)

// GetKind returns the first clause of the cause, with N in place of each number but that of a promise.
func (f *Failure) GetKind() string {
	clause, _, _ := strings.Cut(locationPattern.ReplaceAllString(f.GetHeadline(), ""), ";")
	clause, _, _ = strings.Cut(clause, "{")
	promise := promisePattern.FindString(clause)
	return strings.TrimSpace(promise + numberPattern.ReplaceAllString(clause[len(promise):], "N"))
}

// shrinkFailure removes each fault and each undeclared override, the last changes, the trunks, the
// policy, the feeders, the commands for groups, the host stalls and action_wait_ms, if findCause still returns the same kind of failure without it.
func shrinkFailure(failure Failure, findCause func(*scenario.Scenario) string) *Failure {
	tryRemoval := func(remove func(*scenario.Scenario)) {
		smaller := *failure.Scenario
		if remove(&smaller); reflect.DeepEqual(&smaller, failure.Scenario) {
			return
		}
		if candidate := (Failure{&smaller, findCause(&smaller)}); candidate.GetKind() == failure.GetKind() {
			failure = candidate
		}
	}
	for end := len(failure.Scenario.Faults); end > 0; {
		faults, start := failure.Scenario.Faults, end-1
		if start > 0 && requiresRestart(faults[start-1].Action) {
			start--
		}
		tryRemoval(func(smaller *scenario.Scenario) { smaller.Faults = slices.Delete(slices.Clone(faults), start, end) })
		end = start
	}
	for index, override := range slices.Backward(failure.Scenario.LinkOverrides) {
		// Without a declared override, the links might not carry the committee.
		if !override.IsDeclared {
			tryRemoval(func(smaller *scenario.Scenario) {
				smaller.LinkOverrides = slices.Delete(slices.Clone(smaller.LinkOverrides), index, index+1)
			})
		}
	}
	for index, change := range slices.Backward(failure.Scenario.Changes) {
		// The draws of a change depend on its index, and the faults switch removed controllers off for good.
		if index == len(failure.Scenario.Changes)-1 && change.Removed == nil && change.AddedCount == 0 {
			tryRemoval(func(smaller *scenario.Scenario) { smaller.Changes = smaller.Changes[:index] })
		}
	}
	tryRemoval(func(smaller *scenario.Scenario) { smaller.TrunkKbitPerSecond = 0 })
	tryRemoval(func(smaller *scenario.Scenario) { smaller.Policy = scenario.Policy{} })
	tryRemoval(func(smaller *scenario.Scenario) { smaller.Feeders = nil })
	tryRemoval(func(smaller *scenario.Scenario) {
		if smaller.Groups != nil {
			smaller.Groups = &scenario.Groups{SiteKilowatts: smaller.Groups.SiteKilowatts, Declared: smaller.Groups.Declared}
		}
	})
	tryRemoval(func(smaller *scenario.Scenario) { smaller.Simulator.HostStalls = nil })
	tryRemoval(func(smaller *scenario.Scenario) { smaller.ActionWaitMs = 0 })
	return &failure
}
