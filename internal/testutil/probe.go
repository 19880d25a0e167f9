package testutil

import (
	"os"
	"os/exec"
	"testing"
)

// RequireProbeSuccess runs a command that succeeds if an external tool is installed.
// If it does not, the test is skipped, or fails if the environment variable CI is set.
func RequireProbeSuccess(t testing.TB, program string, arguments ...string) {
	t.Helper()
	output, err := exec.CommandContext(t.Context(), program, arguments...).CombinedOutput()
	if err == nil {
		return
	}
	endTest := t.Skipf
	if os.Getenv("CI") != "" {
		endTest = t.Fatalf
	}
	endTest("a tool is missing: %s %q: %v\n%s", program, arguments, err, output)
}
