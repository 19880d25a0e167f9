package spec

import "testing"

func listEpochModelSizes() []modelSize {
	return []modelSize{
		{name: "epochs_4_slots", file: "epochs.pml", parameters: "SLOTS=4 LOST_DISKS=1", goals: []string{"HASH_DROPPED", "RIVAL_STARTED_AFTER_ABANDONMENT"}, variants: []string{
			"BROKEN_ONE_ACKNOWLEDGEMENT", "BROKEN_DRAFT_FOR_ANOTHER_BASE SLOTS=5 LOST_DISKS=0", "BROKEN_READY_BEFORE_SYNC", "BROKEN_READY_WITHOUT_COMMIT", "BROKEN_PENDING_TAKEN_WITHOUT_HASH SLOTS=5",
			"BROKEN_COMMIT_BY_LATE_SLOT", "BROKEN_FETCH_BY_LATE_SLOT SLOTS=5", "BROKEN_FAILURE_BEFORE_LAST_REQUEST", "BROKEN_FAILURE_BY_LATE_SLOT",
		}},
		{name: "epochs_5_slots", file: "epochs.pml", parameters: "SLOTS=5 LOST_DISKS=1", large: true},
	}
}

func TestConfigurationIsLostWithTheDisksOfAllWhoWereReady(t *testing.T) {
	skipWithoutSpin(t)
	expectViolation(t, "epochs.pml", "SLOTS=3 LOST_DISKS=2")
}
