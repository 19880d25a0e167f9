package main

import (
	"testing"
	"time"
)

func TestOmittingTimingChecksKeepsEveryOtherFailure(t *testing.T) {
	for maxLagLimit, expectedCount := range map[time.Duration]int{roundLagLimit: 8, alarmLagLimit: 23} {
		omittedCount := 0
		for _, check := range allChecks {
			report := checkRecord(newCorrectRecord())
			report.addFinding(check, 1, "failure")
			if report.omitTimingChecks(maxLagLimit); report.getExitStatus() == 0 && check.LagLimit <= maxLagLimit {
				omittedCount++
			} else if report.getExitStatus() != exitFailed {
				t.Errorf("check=%s: exit status=%d, expected %d", check.Name, report.getExitStatus(), exitFailed)
			}
		}
		if omittedCount != expectedCount {
			t.Errorf("maxLagLimit=%v: omittedCount=%d, expected %d", maxLagLimit, omittedCount, expectedCount)
		}
	}
}
