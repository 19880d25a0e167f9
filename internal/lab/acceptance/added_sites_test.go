package acceptance_test

import "testing"

func TestAddedSitesThatNeverRanStayExemptAfterARestartOfAllControllers(t *testing.T) {
	t.Parallel()
	const cluster, neverStarted = "controllers: 10\nmax_faults: 1\n", "faults: [{at_slot: 1, action: kill, target: {ids: [7, 8, 9]}}, "
	const powerCut = "action: power_loss, target: {ids: [0, 1, 2, 3, 4, 5, 6]}, duration_ms: 3000"
	checkRecoveries(t, map[string]string{
		"power cut":                            cluster + "changes: [{at_slot: 2, add: 3}]\n" + neverStarted + "{at_slot: 60, " + powerCut + "}]",
		"power cuts":                           cluster + "changes: [{at_slot: 2, add: 3}]\n" + neverStarted + "{at_slot: 30, " + powerCut + ", every_slots: 16, until_slot: 70}]",
		"power cut at the start of their term": cluster + "changes: [{at_slot: 40, origin: 1, add: 3, replace_acceptors: {ids: [0]}}]\n" + neverStarted + "{at_slot: 68, " + powerCut + "}]",
	})
}
