package main

import "testing"

func TestSweepCommandsValidateAndRun(t *testing.T) {
	output := " --out " + t.TempDir()
	runCommand(t, "sweep scaling --sizes 10 --depths 2 --slots 4"+output, 0, "datagram_bound", "| 27 ")
	runCommand(t, "sweep scaling --depths 9"+output, exitUsage, "depth=9")
	runCommand(t, "sweep scaling --workers 0"+output, exitUsage, "--workers=0")
	frontier := "sweep frontier " + writeRunScenario(t, 10, 2, 8) + output
	runCommand(t, frontier+" --parameter budget --values 64,128", 0, "holds through budget_per_slot=64")
	runCommand(t, frontier+" --parameter budget --values 64.5", exitUsage, "expected an integer")
	runCommand(t, frontier+" --parameter loss --values 101", exitUsage, "loss_percent=101")
	runCommand(t, frontier+" --parameter speed", exitUsage, "budget, delay, loss, rate")
}
