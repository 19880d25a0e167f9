package spec

// listActionTimeModelSizes returns the searches with action times that are no whole number of slots.
func listActionTimeModelSizes() []modelSize {
	const actionTime = "action_time.pml"
	return []modelSize{
		{name: "action_time_3_slots", file: actionTime, parameters: "SLOTS=3 SLOT_TICKS=3 MAX_ACTION_TICKS=6 CLOCK_OFFSET=0", variants: []string{
			"BROKEN_VALID_UNTIL_LEASE_END",
			"BROKEN_VALID_BEYOND_VERDICT_TAIL",
			"BROKEN_POSTPONED_BY_SOME_CERTIFIERS",
			"BROKEN_EARLY_ACTION_BY_ANY_CERTIFICATE SLOT_TICKS=2 MAX_ACTION_TICKS=5",
			"BROKEN_VALID_UNTIL_DUE_SLOT",
			"BROKEN_ACTION_TIME_OF_APPLIED_SLOT",
			"BROKEN_VALID_ACROSS_BOUNDARY MAX_ACTION_TICKS=5",
			"BROKEN_APPLIED_WHEN_CARRIER_IS_DUE SLOT_TICKS=2 MAX_ACTION_TICKS=5",
			"BROKEN_ACTION_WITHIN_EARLIER_LEASE MAX_ACTION_TICKS=3",
			"BROKEN_ONLY_PREVIOUS_LEASE_CHECKED SLOT_TICKS=2 MAX_ACTION_TICKS=5",
			"BROKEN_LEASE_FROM_BEFORE_RESTART",
		}},
		{name: "action_time_3_slots_clock_offset", file: actionTime, parameters: "SLOTS=3 SLOT_TICKS=3 MAX_ACTION_TICKS=4 CLOCK_OFFSET=1"},
		{name: "action_time_4_ticks", file: actionTime, parameters: "SLOTS=3 SLOT_TICKS=4 MAX_ACTION_TICKS=9 CLOCK_OFFSET=1", large: true},
		{name: "action_time_4_slots", file: actionTime, parameters: "SLOTS=4 SLOT_TICKS=3 MAX_ACTION_TICKS=4 CLOCK_OFFSET=0", large: true},
	}
}
