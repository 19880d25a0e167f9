package spec

// listActionTimeModelSizes returns the searches with action times that are no whole number of slots.
func listActionTimeModelSizes() []modelSize {
	const actionTime, leases = "action_time.pml", "leases.pml"
	return []modelSize{
		{name: "action_time_3_slots", file: actionTime, parameters: "SLOTS=3 SLOT_TICKS=3 MAX_ACTION_TICKS=6 CLOCK_OFFSET=0", variants: []string{
			"BROKEN_LEASE_IN_WHOLE_SLOTS", "BROKEN_VALID_UNTIL_DUE_SLOT",
			"BROKEN_ACTION_TIME_OF_APPLIED_SLOT", "BROKEN_VALID_ACROSS_BOUNDARY", "BROKEN_APPLIED_WHEN_CARRIER_IS_DUE",
			"BROKEN_ACTION_WITHIN_EARLIER_LEASE", "BROKEN_ONLY_PREVIOUS_LEASE_CHECKED", "BROKEN_LEASE_FROM_BEFORE_RESTART",
		}},
		{name: "action_time_3_slots_clock_offset", file: actionTime, parameters: "SLOTS=3 SLOT_TICKS=3 MAX_ACTION_TICKS=4 CLOCK_OFFSET=1"},
		{name: "action_time_4_ticks", file: actionTime, parameters: "SLOTS=3 SLOT_TICKS=4 MAX_ACTION_TICKS=9 CLOCK_OFFSET=1", large: true},
		{name: "action_time_4_slots", file: actionTime, parameters: "SLOTS=4 SLOT_TICKS=3 MAX_ACTION_TICKS=4 CLOCK_OFFSET=0", large: true},
		{name: "leases_3_slots_advance", file: leases, parameters: "SLOTS=3 MAX_DELAY=2 RESTARTS=0 MAX_ADVANCE=3", variants: []string{
			"BROKEN_ADVANCE_OF_LATER_ROSTER", "BROKEN_HOLDER_IGNORES_ADVANCE", "BROKEN_ADVANCED_LOOKBACK",
		}},
		{name: "leases_4_slots_advance", file: leases, parameters: "SLOTS=4 MAX_DELAY=2 RESTARTS=0 MAX_ADVANCE=3", large: true},
		{name: "leases_advance_restart", file: leases, parameters: "SLOTS=3 MAX_DELAY=2 RESTARTS=1 MAX_ADVANCE=3", large: true},
	}
}
