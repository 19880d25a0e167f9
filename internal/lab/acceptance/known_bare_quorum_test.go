package acceptance_test

import (
	"testing"

	"github.com/mistral-grid/gridpact/internal/testutil"
)

func TestKnownIssueBareQuorumLapsesOnBusyHosts(t *testing.T) {
	t.Parallel()
	// About one seed in 15 fails, and the search ends at the first.
	const maxSeedCount, expectedFailure = 120, "no recovery"
	source := parseScenario(t, `controllers: 31
max_faults: 15
slots: 240
proposals: {pattern: single, slot_count: 8}
link_overrides: [{target: {all: true}, rate_kbit_s: 128}]
faults: [{at_slot: 10, action: kill, target: {role: acceptor, count: 15}}]
simulator: {host_delay_ms: 100, recovery_slots: 12}`)
	failure := ""
	for source.Seed = 1; source.Seed <= maxSeedCount && failure != expectedFailure; source.Seed++ {
		failure = findScenarioFailure(t, source, expectedFailure)
	}
	testutil.ExpectFailure(t, "AV5", "failure", failure, expectedFailure, "")
}
