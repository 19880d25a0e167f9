package spec

import (
	"flag"
	"fmt"
	"slices"
	"testing"
)

var runLargeSizes = flag.Bool("large", false, "also check the sizes that take minutes")

// modelSize is one exhaustive search that must find no violation.
type modelSize struct {
	name, file, parameters string
	large                  bool
	// variants must each violate the property. A variant's macros are appended to parameters.
	variants []string
	// goals must each be reachable. See goals.h.
	goals []string
}

func formatConsensus(acceptors, maxFaults, lostDisks, roundBallots, recoveryBallots int) string {
	return fmt.Sprintf("ACCEPTORS=%d MAX_FAULTS=%d LOST_DISKS=%d ROUND_BALLOTS=%d RECOVERY_BALLOTS=%d",
		acceptors, maxFaults, lostDisks, roundBallots, recoveryBallots)
}

func formatHorizon(acceptors, maxFaults, restarts, lostDisks int) string {
	return fmt.Sprintf("ACCEPTORS=%d MAX_FAULTS=%d RESTARTS=%d LOST_DISKS=%d", acceptors, maxFaults, restarts, lostDisks)
}

// formatChain gives the committee a slack of 0 with 3 acceptors, and of 1 with 5.
func formatChain(acceptors, slots, gatheredBallots, recoveredSlotMask, lostDisks int) string {
	return fmt.Sprintf("ACCEPTORS=%d MAX_FAULTS=1 SLOTS=%d GATHERED_BALLOTS=%d RECOVERED_SLOTS=%d LOST_DISKS=%d",
		acceptors, slots, gatheredBallots, recoveredSlotMask, lostDisks)
}

func listModelSizes() []modelSize {
	const consensus, horizon, leases = "consensus.pml", "horizon.pml", "leases.pml"
	const chain, validity = "chain.pml", "validity.pml"
	return append([]modelSize{
		{name: "rounds_3_acceptors_2_ballots", file: consensus, parameters: formatConsensus(3, 1, 3, 2, 0), variants: []string{
			"BROKEN_ONE_OF_THREE", "COMPETING_FIRST_SETS", "BROKEN_IGNORED_PROMISE", "BROKEN_IGNORED_VOTES",
			"BROKEN_NO_ACCEPTOR_FLOOR", "BROKEN_NO_COORDINATOR_FLOOR",
		}},
		{name: "rounds_3_acceptors_3_ballots", file: consensus, parameters: formatConsensus(3, 1, 3, 3, 0), variants: []string{
			"BROKEN_BALLOT_GAP_IGNORED",
			"BROKEN_INDEX_WITHOUT_QUORUM FIRST_COORDINATORS=0", // Without proposals in ballot 0, the search finds the violation sooner.
			"BROKEN_REPROPOSED_IN_LATER_BALLOT", "BROKEN_BINDING_REPEATED_VOTE",
		}},
		{name: "rounds_5_acceptors_5_first_coordinators", file: consensus, parameters: formatConsensus(5, 2, 5, 2, 0) + " FIRST_COORDINATORS=5", variants: []string{"BROKEN_TWO_OF_FIVE"}},
		{name: "rounds_2_values_in_1_ballot", file: consensus, parameters: formatConsensus(3, 1, 3, 1, 0) + " COMPETING_FIRST_SETS", variants: []string{"BROKEN_VOTES_GROUPED_BY_BALLOT"}},
		{name: "recovery_5_acceptors_witnesses", file: consensus, parameters: formatConsensus(5, 1, 5, 1, 1) + " WITNESSES", variants: []string{"BROKEN_WITNESSES_NOT_ASKED"}},
		{name: "recovery_3_acceptors_kept_disks", file: consensus, parameters: formatConsensus(3, 1, 0, 1, 2), variants: []string{"BROKEN_REUSED_RECOVERY_BALLOT"}},
		{name: "recovery_3_acceptors_2_leaders", file: consensus, parameters: formatConsensus(3, 1, 1, 1, 2), variants: []string{
			"BROKEN_PLAIN_PROMISE_QUORUM", "BROKEN_PLAIN_VOTE_QUORUM",
		}},
		{name: "recovery_3_acceptors_adoption", file: consensus, parameters: formatConsensus(3, 1, 0, 2, 1) + " ADOPTION", large: true, variants: []string{
			"BROKEN_ADOPTED_VOTE_COUNTS", "BROKEN_PRUNED_SLOT_ANSWERED",
		}},
		{name: "recovery_3_acceptors_adoption_1_ballot", file: consensus, parameters: formatConsensus(3, 1, 1, 1, 1) + " ADOPTION"},
		{name: "recovery_3_acceptors_adoption_lost_disk", file: consensus, parameters: formatConsensus(3, 1, 1, 1, 2) + " ADOPTION", large: true},
		{name: "recovery_5_acceptors_2_lost_disks", file: consensus, parameters: formatConsensus(5, 2, 2, 1, 1)},
		{name: "recovery_3_acceptors_after_2_ballots", file: consensus, parameters: formatConsensus(3, 1, 1, 2, 1), large: true},
		{name: "recovery_5_acceptors_2_leaders", file: consensus, parameters: formatConsensus(5, 1, 1, 1, 2), large: true},

		{name: "horizon_3_acceptors_kept_disks", file: horizon, parameters: formatHorizon(3, 1, 3, 0), variants: []string{"BROKEN_REPORT_BEFORE_SYNC"}},
		{name: "horizon_3_acceptors_faults_without_restart", file: horizon, parameters: formatHorizon(3, 1, 3, 0) + " FAULTS_WITHOUT_RESTART", variants: []string{
			"BROKEN_NO_REWRITE_AFTER_FAILURE", "BROKEN_FORGOTTEN_SLOT_NOT_EXCLUDED",
		}},
		{name: "horizon_3_acceptors_clock_guard", file: horizon, parameters: formatHorizon(3, 1, 3, 3) + " CLOCK_GUARD", variants: []string{"BROKEN_ACTING_BEFORE_SLOT"}},
		{name: "horizon_3_acceptors_1_lost_disk", file: horizon, parameters: formatHorizon(3, 1, 3, 1), variants: []string{
			"BROKEN_BINDING_ABOVE_HORIZON", "BROKEN_NO_RAISE_WITHOUT_SLACK", "BROKEN_NO_RAISE_OUTSIDE_COMMITTEE",
		}},
		{name: "horizon_5_acceptors_1_lost_disk", file: horizon, parameters: formatHorizon(5, 1, 2, 1), variants: []string{
			"BROKEN_PLAIN_READ_QUORUM", "BROKEN_QUORUM_RAISED_BY_RECOVERING",
		}},
		{name: "horizon_5_acceptors_3_restarts", file: horizon, parameters: formatHorizon(5, 1, 3, 1), large: true},

		{name: "leases_4_slots", file: leases, parameters: "SLOTS=4 MAX_DELAY=3 RESTARTS=0", variants: []string{
			"BROKEN_TIMELY_SLOT_SKIPPED", "BROKEN_UNLISTED_BY_SKIPPED_SLOT",
			"BROKEN_LEASE_END_BY_LOW_BOUND", "BROKEN_LEASE_START_BY_HIGH_BOUND", "BROKEN_NOT_BEFORE_BY_HIGH_BOUND", "BROKEN_EXPIRY_BY_LOW_BOUND",
			"BROKEN_ONE_UNCERTAINTY_FOR_ALL_LINKS", "BROKEN_MARGIN_OF_LATER_ROSTER", "BROKEN_LATE_EXPIRY", "BROKEN_EARLY_LEASE_START",
			"BROKEN_LOOKBACK_OF_OWN_DELAY", "BROKEN_LOOKBACK_OF_BASE_DELAY", "BROKEN_LOOKBACK_FALLS_TWICE_IN_GAP", "BROKEN_LEASE_FROM_LATE_SLOT",
			"BROKEN_LATE_ANCHOR", "BROKEN_GAP_IN_LISTINGS", "BROKEN_LISTED_HOLDER_EXCLUDED", "BROKEN_NOT_BEFORE_OF_ANCHOR",
			"BROKEN_ONLY_PREVIOUS_LEASE_AWAITED", "BROKEN_UNKNOWN_ROSTER_SKIPPED", "BROKEN_NO_SKEW_ALLOWANCE",
			"BROKEN_TIMEOUT_STATES_ALL_LEVELS", "BROKEN_TIMEOUT_BEFORE_LEASE_END", "BROKEN_GAP_IN_DECISIONS", "BROKEN_EXPIRY_BY_LATE_SLOT", "BROKEN_LATE_VERDICT_EXPIRY",
		}},
		{name: "leases_4_slots_advance", file: leases, parameters: "SLOTS=4 MAX_DELAY=3 ADVANCE=3 RESTARTS=0", variants: []string{
			"BROKEN_ACTION_AT_DUE_TIME", "BROKEN_ACTION_AWAITS_ONLY_PREVIOUS_LEASE", "BROKEN_ACTION_SKIPS_UNKNOWN_ROSTER",
			"BROKEN_ACTION_WITHOUT_EXPIRY", "BROKEN_HOLDER_WITH_LONGER_LEASES",
		}},
		{name: "leases_3_slots_restart", file: leases, parameters: "SLOTS=3 MAX_DELAY=3 RESTARTS=1", variants: []string{
			"BROKEN_LISTINGS_FROM_BEFORE_START", "BROKEN_START_SLOT_WITHOUT_VOTE_LEAD", "BROKEN_EARLY_DECISION",
		}},
		{name: "skipped_3_acceptors", file: "skipped.pml", parameters: "ACCEPTORS=3 SLOTS=3 FIRST_SLOT=1 RESTARTS=3", variants: []string{
			"BROKEN_SKIPPED_BY_MINORITY", "BROKEN_SKIPPED_BELOW_FLOOR", "BROKEN_SKIPPED_IN_EARLIER_TERM", "BROKEN_SKIPPED_AFTER_RETIREMENT",
			"BROKEN_SKIPPED_DESPITE_VOTE", "BROKEN_VOTE_AFTER_PROMISE_IS_TIMELY",
		}},
		{name: "skipped_2_slots_in_a_row", file: "skipped.pml", parameters: "ACCEPTORS=3 SLOTS=3 FIRST_SLOT=0 RESTARTS=0"},
		{name: "stride_4_slots", file: "stride.pml", parameters: "ACCEPTORS=3 SLOTS=4 MAX_STRIDE=4 TERM_SLOT=1 RESTARTS=0", variants: []string{
			"BROKEN_UNDECIDED_PREDECESSOR_IGNORED", "BROKEN_LATE_DECISION_IMPLIES_SLOTS", "BROKEN_PREPARED_AFTER_LATE_DECISION",
		}},
		{name: "stride_old_disks_2_terms", file: "stride.pml", parameters: "ACCEPTORS=3 SLOTS=3 MAX_STRIDE=2 TERM_SLOT=1 RESTARTS=1", variants: []string{
			"BROKEN_TERM_STARTS_IN_ANY_SLOT",
		}},
		{name: "stride_4_old_disks", file: "stride.pml", parameters: "ACCEPTORS=3 SLOTS=3 MAX_STRIDE=4 TERM_SLOT=1 RESTARTS=1", large: true},
		{name: "leases_3_slots_advance_restart", file: leases, parameters: "SLOTS=3 MAX_DELAY=3 ADVANCE=3 RESTARTS=1", large: true},
		{name: "leases_5_slots", file: leases, parameters: "SLOTS=5 MAX_DELAY=3 RESTARTS=0", large: true},
		{name: "leases_4_slots_restart", file: leases, parameters: "SLOTS=4 MAX_DELAY=3 RESTARTS=1", large: true},

		{name: "chain_3_slots", file: chain, parameters: formatChain(3, 3, 1, 0, 0), variants: []string{
			"BROKEN_UNFLAGGED_LATE_VOTES", "BROKEN_ONE_TIMELY_VOTE", "BROKEN_ONLY_DECISIONS_REPORTED", "BROKEN_ONLY_NEWEST_VOTE_KEPT",
			"BROKEN_BASE_IGNORES_BALLOT", "BROKEN_BASE_FROM_LATER_SLOT", "BROKEN_PREPARED_ACROSS_GAP", "BROKEN_PREPARED_FROM_VOTE",
		}},
		{name: "chain_2_slots_2_gathers", file: chain, parameters: formatChain(3, 2, 2, 0, 0), variants: []string{"BROKEN_PASSED_PROPOSAL_OVERRIDES_VOTE"}},
		{name: "chain_2_slots_first_recovered", file: chain, parameters: formatChain(3, 2, 1, 0b1, 0), variants: []string{"BROKEN_RECOVERY_DROPS_STATE"}},
		{name: "chain_2_slots_1_lost_disk", file: chain, parameters: formatChain(5, 2, 1, 0, 1), variants: []string{"BROKEN_UNINFORMED_PROMISE_COUNTS"}},
		{name: "chain_2_slots_1_lost_disk_without_slack", file: chain, parameters: formatChain(3, 2, 1, 0, 1), variants: []string{"BROKEN_PROMISES_RAISED_BY_SLACK_ONLY"}},
		{name: "chain_2_slots_3_empty_disks", file: chain, parameters: formatChain(3, 2, 1, 0, 0) + " EMPTY_DISKS=3", variants: []string{
			"BROKEN_EMPTY_DISK_REPLIES", "BROKEN_EMPTY_DISK_ANSWERS_COUNT", "BROKEN_TIMELY_VOTE_AFTER_READ",
		}},
		{name: "chain_2_slots_adoption", file: chain, parameters: formatChain(3, 2, 1, 0b1, 0) + " ADOPTION", variants: []string{
			"BROKEN_MINORITY_VOTE_INHERITED", "BROKEN_EARLY_RECOVERY",
		}},
		{name: "adoption_3_acceptors", file: "adoption.pml", parameters: "ACCEPTORS=3 MAX_FAULTS=1 LOST_DISKS=0", variants: []string{
			"BROKEN_HOLDER_VOTES_IN_ROUNDS", "BROKEN_COPY_COUNTS", "BROKEN_REPORT_IS_NO_PROMISE",
		}},
		{name: "adoption_3_acceptors_1_lost_disk", file: "adoption.pml", parameters: "ACCEPTORS=3 MAX_FAULTS=1 LOST_DISKS=1", variants: []string{"BROKEN_PLAIN_HOLDER_QUORUM"}},
		{name: "chain_3_slots_first_recovered", file: chain, parameters: formatChain(3, 3, 1, 0b01, 0), large: true},
		{name: "chain_3_slots_second_recovered", file: chain, parameters: formatChain(3, 3, 1, 0b10, 0), large: true, variants: []string{"BROKEN_STATELESS_VOTE_HIDES_EARLIER"}},

		{name: "validity_3_slots", file: validity, parameters: "SLOTS=3 MAX_DELAY=3 LEASE_SLOTS=4", variants: []string{
			"BROKEN_STATELESS_SLOT_APPLIED", "BROKEN_ONLY_NEWEST_DUE_SLOT", "BROKEN_CACHED_VALIDITY", "BROKEN_UNKNOWN_SLOT_SKIPPED", "BROKEN_SLOT_WITHOUT_OUTPUT_SKIPPED",
			"BROKEN_ASSUMED_DELAY_IN_GAP", "BROKEN_ASSUMED_DELAY_OF_RECOVERED_SLOT", "BROKEN_VALID_WITHOUT_LEASE", "BROKEN_OLD_LEASE_AFTER_RESTART",
			"BROKEN_APPLIED_BEFORE_DUE", "BROKEN_APPLIED_WITHOUT_CERTIFICATE", "BROKEN_NAMED_BOUNDARY_IGNORED",
		}},
		{name: "validity_3_slots_short_lease", file: validity, parameters: "SLOTS=3 MAX_DELAY=3 LEASE_SLOTS=2", variants: []string{"BROKEN_GAP_AFTER_EXPIRED_LEASE"}},
		{name: "validity_4_slots", file: validity, parameters: "SLOTS=4 MAX_DELAY=2 LEASE_SLOTS=3", large: true},
		{name: "validity_4_slots_short_lease", file: validity, parameters: "SLOTS=4 MAX_DELAY=2 LEASE_SLOTS=2", large: true},
	}, slices.Concat(listActionTimeModelSizes(), listCommandModelSizes(), listEpochModelSizes(), listTermModelSizes(), listRecoveryModelSizes())...)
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

func TestGoalsAreReachable(t *testing.T) {
	skipWithoutSpin(t)
	t.Parallel()
	for _, size := range listModelSizes() {
		for _, goal := range size.goals {
			t.Run(goal, func(t *testing.T) { expectViolation(t, size.file, size.parameters+" GOAL="+goal) })
		}
	}
}

// TestAssumptionsAreNecessary exceeds each documented limit on lost disks by one, and the allowance for skew between two frames.
// It also drops each assumption about a replica group.
func TestAssumptionsAreNecessary(t *testing.T) {
	skipWithoutSpin(t)
	t.Parallel()
	t.Run("horizon_without_slack", func(t *testing.T) { expectViolation(t, "horizon.pml", formatHorizon(3, 1, 2, 2)) })
	t.Run("horizon_beyond_slack", func(t *testing.T) { expectViolation(t, "horizon.pml", formatHorizon(5, 1, 2, 2)) })
	t.Run("chain_without_slack", func(t *testing.T) { expectViolation(t, "chain.pml", formatChain(3, 2, 1, 0, 2)) })
	t.Run("chain_old_and_empty_majority", func(t *testing.T) { expectViolation(t, "chain.pml", formatChain(3, 2, 1, 0, 1)+" EMPTY_DISKS=1") })
	t.Run("chain_two_values_in_one_slot", func(t *testing.T) {
		expectViolation(t, "chain.pml", formatChain(3, 2, 1, 0b1, 0)+" ADOPTION WITHOUT_LATER_BALLOTS")
	})
	t.Run("chain_beyond_slack", func(t *testing.T) { expectViolation(t, "chain.pml", formatChain(5, 2, 1, 0, 2)) })
	t.Run("stride_with_instant_restart", func(t *testing.T) {
		expectViolation(t, "stride.pml", "ACCEPTORS=3 SLOTS=2 MAX_STRIDE=2 TERM_SLOT=1 RESTARTS=1 INSTANT_RESTART")
	})
	t.Run("leases_beyond_skew_allowance", func(t *testing.T) { expectViolation(t, "leases.pml", "SLOTS=3 MAX_DELAY=1 RESTARTS=0 FRAME_SKEW=2") })
	t.Run("recovery_beyond_max_faults", func(t *testing.T) { expectViolation(t, "consensus.pml", formatConsensus(3, 1, 2, 1, 1)) })
}
