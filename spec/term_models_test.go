package spec

import (
	"fmt"
	"testing"
)

func formatSeal(acceptors, maxFaults, ballots, restarts, lostDisks int) string {
	return fmt.Sprintf("ACCEPTORS=%d MAX_FAULTS=%d BALLOTS=%d RESTARTS=%d LOST_DISKS=%d", acceptors, maxFaults, ballots, restarts, lostDisks)
}

func formatHandover(acceptors, oldSlots, lostDisks int) string {
	return fmt.Sprintf("ACCEPTORS=%d MAX_FAULTS=1 OLD_SLOTS=%d LOST_DISKS=%d", acceptors, oldSlots, lostDisks)
}

func listTermModelSizes() []modelSize {
	const seal, handover, lacksAcceptors = "seal.pml", "handover.pml", " LACKS_ACCEPTORS=1"
	return []modelSize{
		{name: "seal_3_acceptors_rivals", file: seal, parameters: formatSeal(3, 1, 2, 1, 1), variants: []string{
			"BROKEN_SUCCESSOR_PROMISE_IGNORED", "BROKEN_ACCEPTED_SUCCESSOR_IGNORED", "BROKEN_RESTARTED_REPLY_COUNTS",
		}, goals: []string{"GOAL_RIVAL_COMPLETES_CHOICE"}},
		{name: "seal_3_acceptors_all_restart", file: seal, parameters: formatSeal(3, 1, 1, 3, 1), variants: []string{
			"BROKEN_SEAL_BELOW_VOTE", "BROKEN_SEAL_BELOW_FLOOR", "BROKEN_START_BEFORE_A_SEAL", "BROKEN_READ_WITHOUT_SEALS", "BROKEN_NO_SEAL_PHASE", "BROKEN_SEAL_NOT_SYNCED",
		}, goals: []string{"GOAL_CHOSEN_AFTER_LOST_DISK"}},
		{name: "seal_3_acceptors_with_slack", file: seal, parameters: formatSeal(3, 0, 1, 2, 2), variants: []string{"BROKEN_MAJORITY_OF_SEALS"}},
		{name: "seal_3_acceptors_majority_rivals", file: seal, parameters: formatSeal(3, 0, 2, 1, 1) + lacksAcceptors,
			variants: []string{"BROKEN_PLAIN_MAJORITY"}},
		{name: "seal_5_acceptors_majority", file: seal, parameters: formatSeal(5, 1, 1, 1, 1) + lacksAcceptors},
		{name: "seal_5_acceptors_majority_slack_2", file: seal, parameters: formatSeal(5, 0, 1, 2, 2) + lacksAcceptors, large: true},
		{name: "seal_5_acceptors", file: seal, parameters: formatSeal(5, 2, 1, 1, 1)},
		{name: "seal_5_acceptors_with_slack", file: seal, parameters: formatSeal(5, 1, 1, 2, 2), large: true},

		{name: "handover_3_acceptors", file: handover, parameters: formatHandover(3, 2, 1), variants: []string{
			"BROKEN_PLAIN_HANDOVER_QUORUM", "BROKEN_NO_WRITE_BACK", "BROKEN_ANY_DECISION_HANDS_OVER", "BROKEN_LAST_VOTE_HANDS_OVER",
			"BROKEN_TIMELY_VOTE_AFTER_HANDOVER", "BROKEN_OWN_OLD_VOTE_REPORTED", "BROKEN_TAG_WITHOUT_TERM",
		}, goals: []string{"GOAL_UNDECIDED_BASE"}},
		{name: "handover_5_acceptors", file: handover, parameters: formatHandover(5, 1, 1)},
	}
}

// TestTermAssumptionsAreNecessary exceeds each documented limit on the disks that are lost during a change of the committee by one.
func TestTermAssumptionsAreNecessary(t *testing.T) {
	skipWithoutSpin(t)
	t.Parallel()
	t.Run("seal_without_slack", func(t *testing.T) { expectViolation(t, "seal.pml", formatSeal(3, 1, 1, 2, 2)) })
	t.Run("handover_without_slack", func(t *testing.T) { expectViolation(t, "handover.pml", formatHandover(3, 2, 2)) })
}
