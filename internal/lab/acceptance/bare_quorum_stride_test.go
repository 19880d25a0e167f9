package acceptance_test

import "testing"

// If the stride returns to 1, about one seed in three lapses in the checked 40 s (AV5).
func TestBareQuorumStaysArmedOnBusyHosts(t *testing.T) {
	t.Parallel()
	// The recovery check ends with a new request, after its checks of the outputs. N1091 delays that request in about one seed in 40.
	const seedCount, lateRequestFailure = 20, "a new request was not shed"
	source := parseScenario(t, `controllers: 31
max_faults: 15
slots: 320
proposals: {pattern: single, slot_count: 8}
link_overrides: [{target: {all: true}, rate_kbit_s: 128}]
faults: [{at_slot: 10, action: kill, target: {role: acceptor, count: 15}}]
simulator: {host_delay_ms: 100, recovery_slots: 160}`)
	lateRequestCount := 0
	for source.Seed = 1; source.Seed <= seedCount; source.Seed++ {
		if failure := findScenarioFailure(t, source, lateRequestFailure); failure == lateRequestFailure {
			lateRequestCount++
		} else if failure != "" {
			t.Error(failure)
		}
	}
	if lateRequestCount > seedCount/5 {
		t.Errorf("lateRequestCount=%d, expected at most %d", lateRequestCount, seedCount/5)
	}
}
