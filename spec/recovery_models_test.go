package spec

import (
	"fmt"
	"testing"
)

func formatRecovery(acceptors, maxFaults, ballots, lostDisks, oldDisks int) string {
	return fmt.Sprintf("ACCEPTORS=%d MAX_FAULTS=%d BALLOTS=%d LOST_DISKS=%d OLD_DISKS=%d", acceptors, maxFaults, ballots, lostDisks, oldDisks)
}

func listRecoveryModelSizes() []modelSize {
	const recovery = "recovery.pml"
	return []modelSize{
		{name: "recovery_3_acceptors_all_empty", file: recovery, parameters: formatRecovery(3, 1, 1, 3, 0), variants: []string{
			"BROKEN_LOSS_COUNTS_AS_RESTART", "BROKEN_LOSS_NOT_STORED",
		}},
		{name: "chain_2_slots_confirmed_disk", file: "chain.pml", parameters: formatChain(3, 2, 1, 0, 1) + " CONFIRMATION", variants: []string{"BROKEN_MAJORITY_CONFIRMS_DISK"}},
		{name: "recovery_3_acceptors_one_old", file: recovery, parameters: formatRecovery(3, 1, 2, 1, 1), variants: []string{
			"BROKEN_ZEROED_DECISION_UNNOTICED", "BROKEN_ONLY_KNOWN_LOSSES_COUNT", "BROKEN_OMITTED_PROMISE_COUNTS",
		}},
		{name: "recovery_3_acceptors_all_empty_2_leaders", file: recovery, parameters: formatRecovery(3, 1, 2, 3, 0), large: true},
		{name: "recovery_5_acceptors_all_empty", file: recovery, parameters: formatRecovery(5, 1, 1, 5, 0), large: true},
		{name: "recovery_3_acceptors_with_slack", file: recovery, parameters: formatRecovery(3, 0, 1, 3, 0), goals: []string{"GOAL_CLOSED_BEYOND_MAX_FAULTS"}},
		{name: "recovery_5_acceptors_two_old_or_empty", file: recovery, parameters: formatRecovery(5, 2, 1, 2, 2), large: true},
		{name: "stored_votes_3_acceptors", file: "stored_votes.pml", parameters: "ACCEPTORS=3 BALLOTS=4", variants: []string{
			"BROKEN_UNKNOWN_VOTER_ALWAYS_COUNTS", "BROKEN_TWO_VOTES_IN_ROUND_1", "BROKEN_OLD_DISK_COUNTS_AS_INTACT",
		}},
		{name: "stored_votes_5_acceptors", file: "stored_votes.pml", parameters: "ACCEPTORS=5 BALLOTS=3"},
		{name: "stored_votes_5_acceptors_4_ballots", file: "stored_votes.pml", parameters: "ACCEPTORS=5 BALLOTS=4", large: true},
		{name: "disks_3_acceptors", file: "disks.pml", parameters: "ACCEPTORS=3 MAX_FAULTS=1",
			variants: []string{"BROKEN_ALL_EMPTY_IS_FIRST_START", "BROKEN_TOKEN_KEPT", "BROKEN_COPIED_DISK_COUNTS"},
			goals:    []string{"FIRST_START", "CATCH_UP_FROM_COPIES"}},
		{name: "disks_5_acceptors", file: "disks.pml", parameters: "ACCEPTORS=5 MAX_FAULTS=2"},
	}
}

// TestRecoveryAssumptionIsNecessary adds one empty disk to max_faults old ones.
func TestRecoveryAssumptionIsNecessary(t *testing.T) {
	skipWithoutSpin(t)
	expectViolation(t, "recovery.pml", formatRecovery(3, 1, 1, 2, 1))
}
