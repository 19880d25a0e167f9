package spec

// listActionTimeModelSizes returns the searches with action times that are no whole number of slots.
func listActionTimeModelSizes() []modelSize {
	const actionTime = "action_time.pml"
	return []modelSize{
		{name: "action_time_3_slots", file: actionTime, parameters: "SLOTS=3 SLOT_TICKS=3 MAX_ACTION_TICKS=6 CLOCK_OFFSET=0", variants: []string{
			"BROKEN_VALID_WHILE_ARMED",
			"BROKEN_NAMED_MARK_BETWEEN_BOUNDARIES",
			"BROKEN_ACTION_BEFORE_DUE_TIME",
			"BROKEN_ISSUER_IGNORES_DEFERRAL MAX_ACTION_TICKS=3",
			"BROKEN_VALID_UNTIL_DUE_SLOT",
			"BROKEN_ACTION_TIME_OF_APPLIED_SLOT",
			"BROKEN_VALID_ACROSS_BOUNDARY MAX_ACTION_TICKS=5",
			"BROKEN_APPLIED_WHEN_CARRIER_IS_DUE SLOT_TICKS=2 MAX_ACTION_TICKS=5",
			"BROKEN_COMPLETE_ROUND_AWAITS_NO_LEASE",
			"BROKEN_ONLY_PREVIOUS_LEASE_CHECKED SLOT_TICKS=2 MAX_ACTION_TICKS=5",
			"BROKEN_LEASE_FROM_BEFORE_RESTART",
		}},
		{name: "action_time_3_slots_clock_offset", file: actionTime, parameters: "SLOTS=3 SLOT_TICKS=3 MAX_ACTION_TICKS=4 CLOCK_OFFSET=1"},
		{name: "action_time_4_ticks", file: actionTime, parameters: "SLOTS=3 SLOT_TICKS=4 MAX_ACTION_TICKS=9 CLOCK_OFFSET=1", large: true},
		{name: "action_time_4_slots", file: actionTime, parameters: "SLOTS=4 SLOT_TICKS=3 MAX_ACTION_TICKS=4 CLOCK_OFFSET=0", large: true},
	}
}
