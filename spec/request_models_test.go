package spec

import "fmt"

func formatRequests(sites, confirmations, maxLoad, writes, delay, lifetime int) string {
	return fmt.Sprintf("SITES=%d CONFIRMATIONS=%d MAX_LOAD=%d WRITES=%d DELAY=%d LIFETIME=%d", sites, confirmations, maxLoad, writes, delay, lifetime)
}

func formatRecords(members, maxLoad, writes, restarts int) string {
	return fmt.Sprintf("MEMBERS=%d MAX_LOAD=%d WRITES=%d RESTARTS=%d", members, maxLoad, writes, restarts)
}

func formatQuorums(members, restarts, lostDisks, oldDisks int) string {
	return fmt.Sprintf("MEMBERS=%d RESTARTS=%d LOST_DISKS=%d OLD_DISKS=%d", members, restarts, lostDisks, oldDisks)
}

func listRequestModelSizes() []modelSize {
	const quorums, holders = "quorums.pml", "holders.pml"
	const requests, records, commands = "requests.pml", "records.pml", "commands.pml"
	const allOptions = " EXTRA_SITE OVERDUE RELEASES BLOCKS ORDERS"
	return []modelSize{
		{name: "requests_action_delay_2", file: requests, parameters: formatRequests(1, 1, 2, 3, 2, 1), variants: []string{
			"BROKEN_NO_ADOPTION", "BROKEN_NAME_DROPPED_BY_ANY_CERTIFICATE", "BROKEN_LAPSED_REQUEST_OMITTED", "BROKEN_ABSENT_GROUP_IGNORED",
			"BROKEN_TIMEOUT_WITHOUT_STATEMENT", "BROKEN_CENSUS_FROM_BEFORE_RISE", "BROKEN_NO_PEAK", "BROKEN_RECORD_ABOVE_FLOOR",
			"BROKEN_ONLY_SITE_STATES", "BROKEN_PEAK_NEVER_RESET", "BROKEN_LAST_SETPOINT_KEPT", "BROKEN_RISE_TO_ANCHOR_FLOOR",
		}, goals: []string{"FALL_BY_REPLICA", "HOLD_BY_REPLICA", "RISE_BY_CENSUS"}},
		{name: "requests_evidence_for_3_slots", file: requests, parameters: formatRequests(1, 1, 1, 2, 1, 3), variants: []string{"BROKEN_RISE_FROM_SUPERSEDED_CENSUS"}},
		{name: "requests_2_censuses", file: requests, parameters: formatRequests(1, 1, 1, 3, 1, 2), variants: []string{
			"BROKEN_EARLIER_CENSUS_FROM_BEFORE_RISE", "BROKEN_EARLIER_REQUESTS_DROPPED",
		}, goals: []string{"FALL_BY_EARLIER_CENSUS"}},
		{name: "requests_commands", file: requests, parameters: formatRequests(1, 1, 1, 2, 1, 1) + allOptions, variants: []string{
			"BROKEN_NO_RELEASE_MARKER", "BROKEN_UNBLOCK_WITHOUT_MARKER", "BROKEN_ENDED_OFFER_ACCEPTED", "BROKEN_ENDED_OVERDUE_ACCEPTED",
			"BROKEN_ENDED_REQUEST_STATED", "BROKEN_RISE_FROM_BEFORE_COMMAND", "BROKEN_ORDER_REPLACES_FLOOR", "BROKEN_NO_WAIVER",
			"BROKEN_WAIVER_OUTLASTS_REQUEST", "BROKEN_BLOCKED_SITE_AWAITED", "BROKEN_ORDER_RETAINS_SETPOINT",
		}, goals: []string{"RISE_BY_OVERDUE", "FALL_BY_WAIVER", "RISE_AFTER_COMMAND"}},
		{name: "requests_commands_2_loads", file: requests, parameters: formatRequests(1, 1, 2, 3, 1, 1) + allOptions, large: true},
		{name: "requests_commands_evidence_for_2_slots", file: requests, parameters: formatRequests(1, 1, 1, 2, 1, 2) + allOptions, large: true},
		{name: "requests_2_sites", file: requests, parameters: formatRequests(2, 1, 1, 2, 1, 1) + " BLOCKS"},
		{name: "requests_2_confirmations", file: requests, parameters: formatRequests(2, 2, 1, 3, 1, 1) + " RELEASES"},
		{name: "requests_2_confirmations_2_loads", file: requests, parameters: formatRequests(2, 2, 2, 3, 1, 1) + " EXTRA_SITE", large: true, variants: []string{
			"BROKEN_NAMED_AT_CONFIRMED_VALUE",
		}},

		{name: "records_3_members", file: records, parameters: formatRecords(3, 1, 2, 2) + " LOST_DISKS=1", variants: []string{
			"BROKEN_UNVERIFIED_COPY_COUNTS", "BROKEN_PUBLISHED_BEFORE_VERIFICATION", "BROKEN_COUNTER_AS_VERSION",
			"BROKEN_ADOPTED_REQUEST_DROPPED", "BROKEN_ENDED_REQUEST_MERGED",
		}, goals: []string{"RECORD_RESTORED", "STATED_AFTER_ADOPTION", "WITHDRAWAL_BEFORE_VERIFICATION", "CONFIRMED_BEFORE_VERIFICATION"}},
		{name: "records_3_members_2_loads", file: records, parameters: formatRecords(3, 2, 2, 2) + " LOST_DISKS=1"},
		{name: "records_4_members", file: records, parameters: formatRecords(4, 1, 1, 2) + " LOST_DISKS=1"},
		{name: "records_4_members_2_writes", file: records, parameters: formatRecords(4, 1, 2, 1) + " LOST_DISKS=1"},

		{name: "quorums_4_members", file: quorums, parameters: formatQuorums(4, 2, 2, 1), variants: []string{
			"BROKEN_SMALL_WRITE_QUORUM", "BROKEN_ACKNOWLEDGED_BEFORE_SYNC", "BROKEN_ONE_REPLICA_STATES", "BROKEN_ONE_REPLICA_VERIFIES",
			"BROKEN_TWO_DISKS_VERIFY", "BROKEN_ACKNOWLEDGEMENT_NEVER_EXPIRES",
		}, goals: []string{"STATED_BY_REPLICAS", "VERIFIED_BY_DISKS"}},
		{name: "quorums_4_members_3_restarts", file: quorums, parameters: formatQuorums(4, 3, 2, 1), large: true, variants: []string{"BROKEN_EMPTY_DISK_FORGOTTEN"}},
		{name: "quorums_3_members_change", file: quorums, parameters: formatQuorums(3, 1, 1, 1) + " CHANGE RELEASE", variants: []string{
			"BROKEN_NO_JOINT_QUORUM", "BROKEN_RELEASE_VERIFIES_LATER_COPY",
		}, goals: []string{"STATED_BY_INCOMING_REPLICA", "CONFIRMED_WITHOUT_SITE_DISK"}},
		{name: "quorums_3_members_change_3_restarts", file: quorums, parameters: formatQuorums(3, 3, 1, 1) + " CHANGE RELEASE", large: true},
		{name: "quorums_4_members_change", file: quorums, parameters: formatQuorums(4, 1, 2, 1) + " CHANGE"},
		{name: "quorums_4_members_change_2_restarts", file: quorums, parameters: formatQuorums(4, 2, 2, 1) + " CHANGE", large: true},
		{name: "quorums_2_members_shortcuts", file: quorums, parameters: formatQuorums(2, 3, 1, 1) + " SHORTCUTS FIRST_START"},
		{name: "quorums_3_members_shortcuts", file: quorums, parameters: formatQuorums(3, 1, 1, 1) + " SHORTCUTS FIRST_START", variants: []string{
			"BROKEN_HOLDER_COUNTS_AS_UNUSED", "BROKEN_NO_HOLD_SEEN_AT_THE_START",
		}, goals: []string{"STATED_WITHOUT_VERIFICATION", "VERIFIED_AS_UNUSED"}},
		{name: "quorums_3_members_shortcuts_2_restarts", file: quorums, parameters: formatQuorums(3, 2, 1, 1) + " SHORTCUTS FIRST_START", large: true},
		{name: "quorums_4_members_shortcuts", file: quorums, parameters: formatQuorums(4, 1, 1, 1) + " SHORTCUTS"},
		{name: "quorums_4_members_shortcuts_2_restarts", file: quorums, parameters: formatQuorums(4, 2, 2, 1) + " SHORTCUTS", large: true},
		{name: "quorums_4_members_unstored", file: quorums, parameters: formatQuorums(4, 2, 0, 0) + " UNSTORED", variants: []string{
			"BROKEN_STALE_COPY_STATED", "BROKEN_OMITTED_WRITE_STATED_BY_TWO", "BROKEN_REGISTRATION_ENDS_BEFORE_SYNC", "BROKEN_REGISTRATION_ENDS_WITH_ONE_REPLICA",
		}, goals: []string{"REGISTRATION_ENDED"}},

		{name: "migration", file: "migration.pml", parameters: "RESTARTS=0", variants: []string{
			"BROKEN_MIGRATED_COPY_IS_INTACT", "BROKEN_TWO_MIGRATED_COPIES_COUNT", "BROKEN_SITE_COUNTS_OWN_MIGRATED_COPY",
		}, goals: []string{"VERIFIED_WITH_OWN_MIGRATED_COPY", "SITE_VERIFIED_BY_MIGRATED_COPIES"}},
		{name: "migration_1_restart", file: "migration.pml", parameters: "RESTARTS=1", large: true},
		{name: "unstored", file: "unstored.pml", parameters: "WRITES=3 MAX_LOAD=2", variants: []string{
			"BROKEN_BOUND_WITH_ONE_REPLICA", "BROKEN_BOUND_REPLACES_RECORDS", "BROKEN_BOUND_FALLS", "BROKEN_ADOPTED_REQUEST_ENDS_STALENESS",
			"BROKEN_OMITTED_WRITE_STATED_BY_RECORDS", "BROKEN_OMITTED_WRITE_KEEPS_BOUND",
		}, goals: []string{"STATED_BY_BOUND", "CURRENT_BY_TOMBSTONE", "OMITTED_WRITE_MISSED_BY_BOTH"}},

		{name: "holders", file: holders, parameters: "MAX_AGE=2 PERIOD=3", variants: []string{
			"BROKEN_CONFIRMED_WITHOUT_REGISTRATION", "BROKEN_CONFIRMED_WHILE_EXPIRING", "BROKEN_CONFIRMED_WHILE_WAIVED", "BROKEN_CONFIRMED_WITHOUT_FLOOR",
			"BROKEN_HOLDER_WAIVED", "BROKEN_UNSTATED_HOLDER_EXPIRES", "BROKEN_EXPIRY_BY_EARLIER_CENSUS",
			"BROKEN_REPLICAS_DO_NOT_REGISTER", "BROKEN_IDLE_STATE_HAS_NO_HOLDER", "BROKEN_LOWER_COUNT_FORGETS_HOLDERS", "BROKEN_OVERFLOW_FORGETS_HOLDERS",
		}, goals: []string{"EXPIRED", "WAIVED_AMONG_MANY", "REGISTERED_BY_CENSUS"}},

		{name: "commands_2_origins", file: commands, parameters: "ORIGINS=2 SLOTS=6 LIFETIME=3", variants: []string{
			"BROKEN_ORDER_OF_ARRIVAL", "BROKEN_EQUAL_SLOT_ACCEPTED", "BROKEN_NO_EXPIRY", "BROKEN_SHORT_RECEIPT",
			"BROKEN_RECEIPT_WITHOUT_ORIGIN", "BROKEN_FAILURE_BEFORE_LAST_OFFER", "BROKEN_MISSED_SLOT_IGNORED",
		}, goals: []string{"ALL_DONE", "SUPERSEDED", "APPLIED_WITHOUT_RESULT"}},
		{name: "commands_restart", file: commands, parameters: "ORIGINS=2 SLOTS=6 LIFETIME=3 RESTART", variants: []string{"BROKEN_AMBIGUOUS_RECEIPT"}},
		{name: "commands_3_origins", file: commands, parameters: "ORIGINS=3 SLOTS=5 LIFETIME=2", large: true},
	}
}
