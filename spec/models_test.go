package spec

import (
	"flag"
	"fmt"
	"testing"
)

var runLargeSizes = flag.Bool("large", false, "also check the sizes that take minutes")

// modelSize is one exhaustive search that must find no violation.
type modelSize struct {
	name, file, parameters string
	large                  bool
	// variants must each violate the property. A variant's macros are appended to parameters.
	variants []string
}

func formatConsensus(acceptors, maxFaults, lostDisks, roundBallots, closingBallots int) string {
	return fmt.Sprintf("ACCEPTORS=%d MAX_FAULTS=%d LOST_DISKS=%d ROUND_BALLOTS=%d CLOSING_BALLOTS=%d",
		acceptors, maxFaults, lostDisks, roundBallots, closingBallots)
}

func formatHorizon(acceptors, maxFaults, restarts, lostDisks int) string {
	return fmt.Sprintf("ACCEPTORS=%d MAX_FAULTS=%d RESTARTS=%d LOST_DISKS=%d", acceptors, maxFaults, restarts, lostDisks)
}

func listModelSizes() []modelSize {
	const consensus, horizon, leases = "consensus.pml", "horizon.pml", "leases.pml"
	return []modelSize{
		{name: "rounds_3_acceptors_2_ballots", file: consensus, parameters: formatConsensus(3, 1, 3, 2, 0), variants: []string{
			"BROKEN_ONE_OF_THREE", "BROKEN_RIVAL_FIRST_SETS", "BROKEN_IGNORED_PROMISE", "BROKEN_IGNORED_VOTES",
			"BROKEN_NO_ACCEPTOR_FLOOR", "BROKEN_NO_COORDINATOR_FLOOR",
		}},
		{name: "rounds_3_acceptors_3_ballots", file: consensus, parameters: formatConsensus(3, 1, 3, 3, 0), variants: []string{
			"BROKEN_NO_SET_NAMING FIRST_COORDINATORS=0", // Without proposals in ballot 0, the search finds the violation sooner.
		}},
		{name: "rounds_5_acceptors_5_first_coordinators", file: consensus, parameters: formatConsensus(5, 2, 5, 2, 0) + " FIRST_COORDINATORS=5"},
		{name: "closing_3_acceptors_kept_disks", file: consensus, parameters: formatConsensus(3, 1, 0, 1, 2), variants: []string{"BROKEN_REUSED_CLOSING_BALLOT"}},
		{name: "closing_3_acceptors_2_leaders", file: consensus, parameters: formatConsensus(3, 1, 1, 1, 2), variants: []string{
			"BROKEN_PLAIN_PROMISE_QUORUM", "BROKEN_PLAIN_VOTE_QUORUM",
		}},
		{name: "closing_5_acceptors_2_lost_disks", file: consensus, parameters: formatConsensus(5, 2, 2, 1, 1)},
		{name: "closing_3_acceptors_after_2_ballots", file: consensus, parameters: formatConsensus(3, 1, 1, 2, 1), large: true},
		{name: "closing_5_acceptors_2_leaders", file: consensus, parameters: formatConsensus(5, 1, 1, 1, 2), large: true},

		{name: "horizon_3_acceptors_kept_disks", file: horizon, parameters: formatHorizon(3, 1, 3, 0), variants: []string{
			"BROKEN_BINDING_ABOVE_HORIZON", "BROKEN_REPORT_BEFORE_SYNC",
		}},
		{name: "horizon_3_acceptors_clock_guard", file: horizon, parameters: formatHorizon(3, 1, 3, 3) + " CLOCK_GUARD", variants: []string{"BROKEN_ACTING_BEFORE_SLOT"}},
		{name: "horizon_5_acceptors_1_lost_disk", file: horizon, parameters: formatHorizon(5, 1, 2, 1), variants: []string{
			"BROKEN_PLAIN_READ_QUORUM", "BROKEN_QUORUM_RAISED_BY_RECOVERING",
		}},
		{name: "horizon_5_acceptors_3_restarts", file: horizon, parameters: formatHorizon(5, 1, 3, 1), large: true},

		{name: "leases_6_slots", file: leases, parameters: "SLOTS=6 CHAIN=1 SLOT_TICKS=10 LEASE_TICKS=16 CLOCK_ERROR=1", variants: []string{
			"BROKEN_LEASE_FROM_ONE_DECISION", "BROKEN_NO_COVER", "BROKEN_NO_MATURITY", "BROKEN_NO_EXPIRY",
			"BROKEN_NO_CLOCK_MARGIN", "BROKEN_NO_RESTART_DELAY", "BROKEN_NO_RESTART_MARGIN", "BROKEN_EARLY_DECISION",
		}},
		{name: "leases_slow_link", file: leases, parameters: "SLOTS=7 CHAIN=2 SLOT_TICKS=5 LEASE_TICKS=13 CLOCK_ERROR=2"},
		{name: "leases_8_slots_double_error", file: leases, parameters: "SLOTS=8 CHAIN=1 SLOT_TICKS=10 LEASE_TICKS=16 CLOCK_ERROR=2", large: true},
	}
}

func TestModelsHold(t *testing.T) {
	skipWithoutSpin(t)
	t.Parallel()
	for _, size := range listModelSizes() {
		t.Run(size.name, func(t *testing.T) {
			if size.large && !*runLargeSizes {
				t.Skip("needs the flag -large")
			}
			t.Parallel()
			result := runSearch(t, size.file, size.parameters, "-O2")
			if !result.exhausted {
				t.Fatalf("%s with %s: expected an exhaustive search without errors:\n%s", size.file, size.parameters, result.output)
			}
			t.Logf("size=%s states=%s", size.name, result.stateCount)
		})
	}
}

func expectViolation(t *testing.T, modelFile, macros string) {
	t.Helper()
	t.Parallel()
	if result := runSearch(t, modelFile, macros, "-O0"); !result.violated {
		t.Fatalf("%s with %s: expected an assertion violation:\n%s", modelFile, macros, result.output)
	}
}

func TestBrokenVariantsFail(t *testing.T) {
	skipWithoutSpin(t)
	t.Parallel()
	for _, size := range listModelSizes() {
		for _, variant := range size.variants {
			t.Run(variant, func(t *testing.T) { expectViolation(t, size.file, size.parameters+" "+variant) })
		}
	}
}

// TestAssumptionsAreNecessary exceeds each documented limit on lost disks by one.
func TestAssumptionsAreNecessary(t *testing.T) {
	skipWithoutSpin(t)
	t.Parallel()
	t.Run("horizon_without_slack_or_clock", func(t *testing.T) { expectViolation(t, "horizon.pml", formatHorizon(3, 1, 2, 1)) })
	t.Run("horizon_beyond_slack", func(t *testing.T) { expectViolation(t, "horizon.pml", formatHorizon(5, 1, 2, 2)) })
	t.Run("closing_beyond_max_faults", func(t *testing.T) { expectViolation(t, "consensus.pml", formatConsensus(3, 1, 2, 1, 1)) })
}
