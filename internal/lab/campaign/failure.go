package campaign

import (
	"fmt"
	"os"
	"path/filepath"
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

var variablePattern = regexp.MustCompile(`[^a-zA-Z]+`)

// getSignature identifies the kind of a failure by the first words of its cause, without the numbers.
func (f *Failure) getSignature() string {
	const signatureLength = 40
	words := variablePattern.ReplaceAllString(f.GetHeadline(), "")
	return words[:min(len(words), signatureLength)]
}

// shrinkFailure removes each fault without which findCause still returns the same kind of failure.
func shrinkFailure(failure Failure, findCause func(*scenario.Scenario) string) *Failure {
	for end := len(failure.Scenario.Faults); end > 0; {
		faults, start := failure.Scenario.Faults, end-1
		if start > 0 && requiresRestart(faults[start-1].Action) {
			start--
		}
		smaller := *failure.Scenario
		smaller.Faults = slices.Delete(slices.Clone(faults), start, end)
		if candidate := (Failure{&smaller, findCause(&smaller)}); candidate.getSignature() == failure.getSignature() {
			failure = candidate
		}
		end = start
	}
	return &failure
}
