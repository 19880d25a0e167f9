package fieldbustest

import (
	"os"
	"os/exec"
	"syscall"
	"testing"

	"github.com/mistral-grid/gridpact/internal/testutil"
)

const (
	// python is the interpreter for which Debian installs python3-scapy and python3-pymodbus.
	python = "/usr/bin/python3"
	// ExampleDirectory is relative to a package directly below internal.
	ExampleDirectory = "../../examples/under-frequency"
)

// RunPython returns the standard output of a script, which can import the masters in ExampleDirectory.
func RunPython(t *testing.T, arguments ...string) string {
	t.Helper()
	testutil.RequireProbeSuccess(t, python, "-c", "import pymodbus.client, scapy")
	command := exec.CommandContext(t.Context(), python, arguments...)
	command.Env, command.Stderr = append(os.Environ(), "PYTHONDONTWRITEBYTECODE=1", "PYTHONPATH="+ExampleDirectory), t.Output()
	// If the test binary dies, SIGINT makes the script stop the controllers that it started.
	command.SysProcAttr = &syscall.SysProcAttr{Pdeathsig: syscall.SIGINT}
	output, err := command.Output()
	if err != nil {
		t.Fatalf("%s %q: %v\n%s", python, arguments, err, output)
	}
	return string(output)
}
