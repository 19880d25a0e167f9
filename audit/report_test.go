package main

import "testing"

func TestOmittingRoundChecksKeepsEveryOtherFailure(t *testing.T) {
	omittedCount := 0
	for _, check := range allChecks {
		report := checkRecord(newCorrectRecord())
		report.addFinding(check, 1, "failure")
		if report.omitRoundChecks(); report.getExitStatus() == 0 && check.LagLimit == roundLagLimit {
			omittedCount++
		} else if report.getExitStatus() != exitFailed {
			t.Errorf("check=%s: exit status=%d, expected %d", check.Name, report.getExitStatus(), exitFailed)
		}
	}
	if omittedCount != 8 {
		t.Errorf("omittedCount=%d, expected 8", omittedCount)
	}
}
