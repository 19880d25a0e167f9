package spec

func listCommandModelSizes() []modelSize {
	const commands = "commands.pml"
	return []modelSize{
		{name: "commands_2_origins", file: commands, parameters: "ORIGINS=2 SLOTS=6 LIFETIME=3", variants: []string{
			"BROKEN_ORDER_OF_ARRIVAL", "BROKEN_EQUAL_SLOT_ACCEPTED", "BROKEN_NO_EXPIRY", "BROKEN_SHORT_RECEIPT",
			"BROKEN_RECEIPT_WITHOUT_ORIGIN", "BROKEN_FAILURE_BEFORE_LAST_OFFER", "BROKEN_MISSED_SLOT_IGNORED",
		}, goals: []string{"ALL_DONE", "SUPERSEDED", "APPLIED_WITHOUT_RESULT"}},
		{name: "commands_restart", file: commands, parameters: "ORIGINS=2 SLOTS=6 LIFETIME=3 RESTART", variants: []string{"BROKEN_AMBIGUOUS_RECEIPT"}},
		{name: "commands_3_origins", file: commands, parameters: "ORIGINS=3 SLOTS=5 LIFETIME=2", large: true},
	}
}
