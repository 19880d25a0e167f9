package spec

func listRestorationModelSizes() []modelSize {
	const file = "restoration.pml"
	return []modelSize{
		{
			name: "restoration_without_policy", file: file, parameters: "DELAY=1 MAX_MARK_DELAY=2 LOADS=1 MIN_HOLD=0 INTERVAL=0",
			variants: []string{"BROKEN_WITHHELD_STATE_APPLIED"}, goals: []string{"WITHHELD_RISE_APPLIED"},
		},
		{name: "restoration_2_loads", file: file, parameters: "DELAY=1 MAX_MARK_DELAY=1 LOADS=2 MIN_HOLD=3 INTERVAL=3", goals: []string{"UNAPPLIED_RISE_DROPPED", "LOAD_RESTORED"}, variants: []string{
			"BROKEN_TIMERS_RUN_WHILE_PENDING", "BROKEN_WITHHELD_MARK_COUNTS", "BROKEN_UNAPPLIED_RISE_KEPT", "BROKEN_OUTPUT_NOT_STATED", "BROKEN_RISE_DROPPED_BEFORE_LAST_MARK",
			"BROKEN_OLD_MARK_COUNTS",
		}},
		{name: "restoration_action_delay_2", file: file, parameters: "DELAY=2 MAX_MARK_DELAY=1 LOADS=1 MIN_HOLD=3 INTERVAL=0", variants: []string{"BROKEN_OLD_OUTPUT_STATED"}},
		{name: "restoration_steps_alone", file: file, parameters: "DELAY=1 MAX_MARK_DELAY=1 LOADS=2 MIN_HOLD=0 INTERVAL=3", large: true},
		{name: "restoration_late_marks", file: file, parameters: "DELAY=1 MAX_MARK_DELAY=2 LOADS=1 MIN_HOLD=3 INTERVAL=3", large: true},
	}
}
