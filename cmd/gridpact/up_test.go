package main

import (
	"fmt"
	"net/http"
	"strings"
	"syscall"
	"testing"

	"github.com/mistral-grid/gridpact/internal/testutil"
)

func postFault(t *testing.T, dashboardURL, origin, body string) int {
	t.Helper()
	request, err := http.NewRequestWithContext(t.Context(), http.MethodPost, dashboardURL+"dashboard/faults", strings.NewReader(body))
	testutil.RequireNoError(t, err)
	request.Header = http.Header{"Content-Type": {"application/json"}, "Origin": {strings.TrimSuffix(origin, "/")}}
	response, err := http.DefaultClient.Do(request)
	testutil.RequireNoError(t, err)
	testutil.RequireNoError(t, response.Body.Close())
	return response.StatusCode
}

func TestUpServesUsersAndStopsEverything(t *testing.T) {
	t.Parallel()
	up := startLauncher(t, "up", "--controllers", "5")
	dashboardURL := up.waitForOutput(`Dashboard: (\S+)`)[1]
	up.waitForOutput(`slot \d+ +\d{5} kW`)

	startLauncher(t, strings.Fields(up.waitForOutput(`  \S+ (propose .*)`)[1])...).requireExitStatus(0)
	// Every controller of so small a cluster also gets a built-in proposal in each slot.
	up.waitForOutput(`(?s)(120000 kW.*){8}`)

	const kill = `{"action": "kill", "controllers": [1], "duration_ms": 500}`
	if status := postFault(t, dashboardURL, "http://other.example", kill); status != http.StatusForbidden {
		t.Errorf("fault from another origin: status=%d, expected 403", status)
	}
	before := up.findControllers()
	if status := postFault(t, dashboardURL, dashboardURL, kill); status != http.StatusOK {
		t.Fatalf("kill: status=%d, expected 200", status)
	}
	testutil.RequireNoError(t, syscall.Kill(before[2], syscall.SIGKILL))
	testutil.WaitUntil(t, launcherTimeout, "the restart of controllers 1 and 2", func() bool {
		after := up.findControllers()
		return len(after) == 5 && after[1] != before[1] && after[2] != before[2]
	})
	for _, fault := range []struct {
		action       string
		id, expected int
	}{{"pause", 0, http.StatusOK}, {"cut_off", 3, http.StatusOK}, {"kill", 0, http.StatusConflict}} {
		body := fmt.Sprintf(`{"action": %q, "controllers": [%d], "duration_ms": 3600000}`, fault.action, fault.id)
		if status := postFault(t, dashboardURL, dashboardURL, body); status != fault.expected {
			t.Errorf("%s: status=%d, expected %d", body, status, fault.expected)
		}
	}

	testutil.RequireNoError(t, up.Process.Signal(syscall.SIGINT))
	up.requireExitStatus(0).requireNoTemporaryData()
	if remaining := up.findControllers(); len(remaining) > 0 {
		t.Errorf("processes=%v outlived the launcher", remaining)
	}
}
