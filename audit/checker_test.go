package main

import (
	"slices"
	"testing"
	"time"
)

func forEachProcess(change func(*Process)) func(*Record) {
	return func(record *Record) {
		for _, process := range record.Processes {
			change(process)
		}
	}
}

func excludePausedController(record *Record, pauseMilliseconds int) {
	record.Faults = []Fault{{Controller: 1, Kind: faultPause, Start: getTestInstant(-pauseMilliseconds), End: getTestInstant(0)}}
	getTestEvent(record.Processes[0], eventKnown, 1).Excluded = 1
}

// keepTestSlowdown schedules the link of controller 1 as slow throughout, and repairs it the given time before the last status.
func keepTestSlowdown(record *Record, milliseconds int) {
	statuses := record.Processes[1].Statuses
	for index := range statuses {
		statuses[index].IsSlowed = true
	}
	end := statuses[len(statuses)-1].Earliest - time.Duration(milliseconds)*time.Millisecond
	record.Faults = []Fault{{Controller: 1, Kind: faultSlow, Start: record.Start, End: end}}
}

// setIncompleteCounts names controller 1 as uncounted in testSlot, whose counts then include senderCount controllers.
func setIncompleteCounts(record *Record, senderCount int64) {
	pauseTestControllers(record, 1)
	for _, process := range record.Processes {
		read := getTestRead(process)
		read.Counts, read.Uncounted = Counts{Datagrams: senderCount * testDatagrams, Bytes: senderCount * testBytes}, 1
	}
}

// delayTestDatagram gives controller 1 a fault, and lets the kernel send one of its datagrams of testSlot a slot later.
func delayTestDatagram(record *Record, kind FaultKind) {
	addTestFaults(record, kind, 200, 300, 1)
	record.Traffic[testSlot][1] = Traffic{testDatagrams - 1, testBytes - 60}
	record.Traffic[testSlot+1][1] = Traffic{testDatagrams + 1, testBytes + 60}
}

type badRecord struct {
	name     string
	expected Check
	change   func(*Record)
}

var badRecords = []badRecord{
	{"unexpected exit", recordCompleteCheck, func(r *Record) { r.Errors = []string{"controller 1 exited"} }},
	{"two setpoints in events", agreementCheck, func(r *Record) { getTestEvent(r.Processes[1], eventOutcome, 0).Outcome.SetpointKilowatts++ }},
	{"refused after a restart", agreementCheck, func(r *Record) {
		getTestRead(restartTestProcess(r, 1, diskEmpty, time.Second)).Outcome = Outcome{Refused: true}
	}},
	{"value never proposed", validityCheck, func(r *Record) { getTestProposal(r).SetpointKilowatts-- }},
	{"another proposer", validityCheck, func(r *Record) { r.Processes[1].Proposals, r.Processes[0].Proposals = r.Processes[0].Proposals, nil }},
	{"withdrawn value", validityCheck, func(r *Record) {
		withdrawal := Proposal{Withdrawal: true, Answered: true, Sent: getTestInstant(-50), Received: getTestInstant(-50), LastSlot: testSlot - 1}
		r.Processes[0].Proposals = slices.Insert(r.Processes[0].Proposals, int(testSlot-firstTestSlot)+1, withdrawal)
	}},
	{"replaced value", validityCheck, func(r *Record) { r.Processes[0].Proposals[testSlot-firstTestSlot+1].FirstSlot = testSlot }},
	{"value from before a restart", validityCheck, func(r *Record) { restartTestProcess(r, 0, diskKept, time.Second) }},
	{"first slot already started", proposalReplyCheck, func(r *Record) { getTestProposal(r).Sent = getTestInstant(1) }},
	{"lost proposal gets status 200", proposalReplyCheck, func(r *Record) { addLosingProposal(r, 1); pauseTestControllers(r, 2) }},
	{"own outcome lost", keptDiskCheck, func(r *Record) { restartTestProcess(r, 1, diskKept, time.Second).Reads[5].Outcome = Outcome{} }},
	{"outcome lost everywhere", durabilityCheck, forEachProcess(func(p *Process) { getTestRead(p).Outcome = Outcome{} })},
	{"history not filled", historyFilledCheck, func(r *Record) { restartTestProcess(r, 1, diskEmpty, time.Second).Reads[5].Outcome = Outcome{} }},
	{"depth 1 before a decision", markIncludedCheck, func(r *Record) { getTestEvent(r.Processes[1], eventOutcome, 0).At = getTestInstant(41) }},
	{"depth 2 before a depth 1", markIncludedCheck, func(r *Record) { getTestEvent(r.Processes[1], eventKnown, 1).At = getTestInstant(61) }},
	{"mark includes a dead controller", markIncludedCheck, func(r *Record) {
		process := r.Processes[1]
		process.Events, process.Killed, process.Exited = process.Events[:5], getTestInstant(-6000), getTestInstant(-6000)
	}},
	{"action mark omits a missing controller", markIncludedCheck, func(r *Record) { addActionMark(r, 0) }},
	{"action mark before a live controller decides", markLiveCheck, func(r *Record) { addActionMark(r, 1) }},
	{"action mark beyond max_excluded", maxExcludedCheck, func(r *Record) { addActionMark(r, r.ControllerCount) }},
	{"excluded controller is live", markLiveCheck, func(r *Record) {
		forEachProcess(func(p *Process) { getTestEvent(p, eventKnown, 1).Excluded = 1 })(r)
		getTestEvent(r.Processes[1], eventOutcome, 0).At = getTestInstant(41)
	}},
	{"live with an empty disk", markLiveCheck, func(r *Record) {
		restartTestProcess(r, 1, diskEmpty, 0)
		r.Processes[0].Events = append(r.Processes[0].Events, Event{Type: eventKnown, At: getTestInstant(5), Slot: testSlot - 1, Depth: 1})
	}},
	{"majority excluded", maxExcludedCheck, func(r *Record) { getTestEvent(r.Processes[0], eventKnown, 1).Excluded = 2 }},
	{"300 ms pause excluded", healthyIncludedCheck, func(r *Record) { excludePausedController(r, 300) }},
	{"live with an expired lease", leaseCheck, func(r *Record) { getTestStatus(r.Processes[1]).NewestDecided -= 2 }},
	{"valid with a stale setpoint", validOutputCheck, func(r *Record) {
		status := getTestStatus(r.Processes[1])
		status.OutputSlot--
		status.SetpointKilowatts--
	}},
	{"valid past the boundary", validOutputCheck, func(r *Record) { getTestStatus(r.Processes[1]).ValidUntil += 2 * eventTimeTolerance }},
	{"valid while fenced", validOutputCheck, func(r *Record) { getTestStatus(r.Processes[1]).Live = false }},
	{"applied before depth 1", outputDepthCheck, func(r *Record) { getTestEvent(r.Processes[1], eventKnown, 1).At = getTestInstant(251) }},
	{"applied before the boundary", outputDepthCheck, func(r *Record) { getTestEvent(r.Processes[1], eventApplied, 0).At = getTestInstant(248) }},
	{"applied another setpoint", outputDepthCheck, func(r *Record) { getTestEvent(r.Processes[1], eventApplied, 0).Outcome.SetpointKilowatts++ }},
	{"different complete counts", countsEqualCheck, func(r *Record) { getTestRead(r.Processes[1]).Counts.Bytes++ }},
	{"one datagram not counted", countsKernelCheck, forEachProcess(func(p *Process) { getTestRead(p).Counts.Datagrams-- })},
	{"one byte not counted", countsKernelCheck, forEachProcess(func(p *Process) { getTestRead(p).Counts.Bytes-- })},
	{"datagram counted a slot early during a pause", countsKernelCheck, func(r *Record) { delayTestDatagram(r, faultPause) }},
	{"datagram not counted under a wrong clock", countsKernelCheck, func(r *Record) {
		delayTestDatagram(r, faultClock)
		r.Traffic[testSlot][1] = Traffic{testDatagrams, testBytes}
	}},
	{"counts include an uncounted controller", countsKernelCheck, func(r *Record) { setIncompleteCounts(r, 5) }},
	{"counts never complete", countsPresentCheck, forEachProcess(func(p *Process) { getTestRead(p).Counts.Complete = false })},
	{"too many datagrams", countsLinearCheck, forEachProcess(func(p *Process) { getTestRead(p).Counts.Datagrams = 621 })},
	{"third round without a fault", roundsCheck, func(r *Record) { getTestEvent(r.Processes[1], eventOutcome, 0).Round = 3 }},
	{"closed by recovery", roundsCheck, forEachProcess(func(p *Process) { getTestEvent(p, eventOutcome, 0).Round = 0 })},
	{"decided after 151 ms", deadlineCheck, func(r *Record) { getTestEvent(r.Processes[1], eventOutcome, 0).At = getTestInstant(151) }},
	{"late with one coordinator down", deadlineCheck, func(r *Record) { delayWithFailedCoordinators(r, 2) }},
	{"late with two coordinators down", deadlineCheck, func(r *Record) { delayWithFailedCoordinators(r, 2, 3) }},
	{"higher proposal lost", highestCheck, func(r *Record) { addLosingProposal(r, 1) }},
	{"standing proposal lost with one fault", highestCheck, func(r *Record) {
		addLosingProposal(r, 2)
		pauseTestControllers(r, 2)
	}},
	{"one round per crash in a large cluster", roundsCheck, func(r *Record) {
		r.ControllerCount, r.MaxFaults = largeClusterSize, 30
		pauseTestControllers(r, 10, 11, 12, 13)
		getTestEvent(r.Processes[1], eventOutcome, 0).Round = 6
	}},
	{"withdrawal ends a slot late", proposalReplyCheck, func(r *Record) {
		r.Processes[1].Proposals = []Proposal{{Withdrawal: true, Answered: true, Sent: getTestInstant(1), Received: getTestInstant(2), LastSlot: testSlot + 1}}
	}},
	{"valid over Modbus with a stale setpoint", validOutputCheck, func(r *Record) {
		status := getTestStatus(r.Processes[1])
		status.Source, status.ValidUntil, status.OutputSlot, status.SetpointKilowatts = sourceModbus, 0, testSlot-2, int64(testSlot-2)
	}},
	{"wrong current slot", statusFieldsCheck, func(r *Record) { getTestStatus(r.Processes[1]).Slot-- }},
	{"valid while not live", statusFieldsCheck, func(r *Record) {
		status := getTestStatus(r.Processes[1])
		status.Live, status.HasReason = false, true
	}},
	{"armed without a recent lease", statusFieldsCheck, func(r *Record) {
		process := r.Processes[1]
		process.Events = slices.DeleteFunc(process.Events, func(event Event) bool { return event.Type == eventLive })
		status := getTestStatus(process)
		status.Live, status.HasReason, status.Valid, status.ValidUntil = false, true, false, 0
	}},
	{"live with a reason", statusFieldsCheck, func(r *Record) { getTestStatus(r.Processes[1]).HasReason = true }},
	{"invalid with valid_until", statusFieldsCheck, func(r *Record) { getTestStatus(r.Processes[1]).Valid = false }},
	{"unhealthy while live", statusEventsCheck, func(r *Record) {
		*getTestStatus(r.Processes[1]) = Status{Source: sourceHealth, Earliest: getTestInstant(100), Received: getTestInstant(100)}
	}},
	{"live without a live event", statusEventsCheck, func(r *Record) { r.Processes[1].Events = r.Processes[1].Events[1:] }},
	{"output zeroed", statusEventsCheck, func(r *Record) {
		status := getTestStatus(r.Processes[1])
		status.Valid, status.HasOutput, status.ValidUntil, status.OutputSlot, status.SetpointKilowatts = false, false, 0, 0, 0
	}},
	{"refused slot with a setpoint", slotFieldsCheck, func(r *Record) { getTestRead(r.Processes[1]).Outcome = Outcome{Refused: true} }},
	{"mark missing from the slot", slotFieldsCheck, func(r *Record) { getTestRead(r.Processes[1]).Depth = 1 }},
	{"applied_at missing from the slot", slotFieldsCheck, func(r *Record) { getTestRead(r.Processes[1]).IsApplied = false }},
	{"depth 1 twice", eventOrderCheck, func(r *Record) { getTestEvent(r.Processes[1], eventKnown, 2).Depth = 1 }},
	{"live twice", eventOrderCheck, func(r *Record) { getTestEvent(r.Processes[1], eventApplied, 0).Type = eventLive }},
	{"resumed after another event", eventResumeCheck, func(r *Record) { r.Processes[1].Resumptions = []Probe{{Expected: "a-8", Actual: "a-9"}} }},
	{"bad proposal accepted", badRequestCheck, func(r *Record) { r.Processes[1].BadRequests = []Probe{{Expected: "status 400", Actual: "status 200"}} }},
	{"complete counts in the slot of a kill", countsFlagCheck, func(r *Record) {
		getTestRead(restartTestProcess(r, 1, diskKept, time.Second)).Counts.Complete = true
	}},
	{"complete counts while a controller is down", countsFlagCheck, func(r *Record) {
		r.Faults = []Fault{{Controller: 1, Kind: faultKill, Start: getTestInstant(-500), End: getTestInstant(250)}}
	}},
	{"one round too few in the counts", countsRoundsCheck, forEachProcess(func(p *Process) { getTestRead(p).Counts.Rounds-- })},
	{"one round too many in the counts", countsRoundsCheck, forEachProcess(func(p *Process) { getTestRead(p).Counts.Rounds++ })},
	{"dead controller not in uncounted", countsUncountedCheck, func(r *Record) {
		r.Faults = []Fault{{Controller: 2, Kind: faultKill, Start: getTestInstant(-500), End: getTestInstant(250)}}
		forEachProcess(func(p *Process) { getTestRead(p).Counts.Complete, getTestRead(p).Uncounted = false, 1 })(r)
	}},
	{"complete with an uncounted controller", countsUncountedCheck, func(r *Record) { getTestRead(r.Processes[1]).Uncounted = 1 }},
	{"edited cluster file accepted", mistakeCheck, func(r *Record) {
		r.Processes[1].Mistakes = []Probe{{Expected: "exit status 2", Actual: "signal: killed"}}
	}},
	{"request succeeds with a revoked key", revokedKeyCheck, func(r *Record) {
		r.Processes[1].Revocations = []Probe{{Expected: "success=false", Actual: "success=true"}}
	}},
	{"valid while not armed", statusFieldsCheck, func(r *Record) {
		getTestStatus(r.Processes[1]).Armed, getTestStatus(r.Processes[1]).HasReason = false, true
	}},
	{"proposal refused without a fault", proposalAcceptedCheck, func(r *Record) { r.Processes[1].RefusedProposals = []Proposal{*getTestProposal(r)} }},
	{"proposal accepted without a link", undeliverableCheck, func(r *Record) { addTestFaults(r, faultCut, -3000, 1000, 0) }},
	{"Modbus write cancels an HTTP proposal", highestCheck, func(r *Record) {
		addLosingProposal(r, 1)
		r.Processes[1].Proposals = append(r.Processes[1].Proposals, newTestProposal(testSlot, 0, true))
	}},
	{"over budget", budgetCheck, func(r *Record) { getTestStatus(r.Processes[1]).SentDatagrams = 2*budgetPerSlot + 1 }},
	{"decided without a quorum", noQuorumCheck, func(r *Record) { pauseTestControllers(r, 3, 4) }},
	{"undecided with a quorum", quorumDecidesCheck, func(r *Record) {
		pauseTestControllers(r, 2, 3)
		getTestEvent(r.Processes[1], eventOutcome, 0).At = getTestInstant(2001)
	}},
	{"applied after the boundary", outputOnTimeCheck, func(r *Record) { getTestEvent(r.Processes[1], eventApplied, 0).At = getTestInstant(252) }},
	{"invalid without a fault", outputOnTimeCheck, func(r *Record) { getTestStatus(r.Processes[1]).Valid = false }},
	{"fenced without a fault", outputOnTimeCheck, func(r *Record) {
		r.Processes[1].Events = append(r.Processes[1].Events, Event{Type: eventFenced, At: getTestInstant(150)})
	}},
	{"depth 2 skipped", stragglersCheck, func(r *Record) { getTestEvent(r.Processes[1], eventKnown, 2).Depth = 1 }},
	{"live 2.1 s after a restart", restartTimeCheck, func(r *Record) { restartTestProcess(r, 1, diskKept, 2100*time.Millisecond) }},
	{"no decision within 1 s of a restart", restartTimeCheck, func(r *Record) {
		process := restartTestProcess(r, 1, diskKept, time.Second)
		process.Events = slices.Delete(process.Events, 1, 17)
	}},
	{"link scheduled as slow 10.1 s after its repair", slowdownEndCheck, func(r *Record) { keepTestSlowdown(r, 10_100) }},
	{"live 2.1 s after a repair", repairTimeCheck, func(r *Record) {
		restartTestProcess(r, 1, diskKept, time.Second)
		restartTestProcess(r, 2, diskKept, 2100*time.Millisecond)
	}},
}

func TestChecksRejectBadRecords(t *testing.T) {
	tested := map[Check]bool{}
	for _, test := range slices.Concat(badRecords, badOutputRecords, badBoundRecords, badChangeRecords, badStrideRecords) {
		tested[test.expected] = true
		t.Run(test.name, func(t *testing.T) {
			record := newCorrectRecord()
			test.change(record)
			if report := checkRecord(record); len(report.findings[test.expected]) == 0 || report.getExitStatus() != exitFailed {
				t.Fatalf("expected a finding of %s:\n%s", test.expected.Name, report.formatText(3))
			}
		})
	}
	for _, check := range allChecks {
		if !tested[check] {
			t.Errorf("check %s has no bad record", check.Name)
		}
	}
}

func requireNoFindings(t *testing.T, changes map[string]func(*Record)) {
	t.Helper()
	for name, change := range changes {
		record := newCorrectRecord()
		change(record)
		if report := checkRecord(record); report.getExitStatus() != 0 {
			t.Errorf("%s: expected no finding:\n%s", name, report.formatText(3))
		}
	}
}

func TestChecksAcceptCorrectRecords(t *testing.T) {
	requireNoFindings(t, map[string]func(*Record){
		"no fault":                       func(*Record) {},
		"slot boundary of a wrong clock": func(r *Record) { delayTestDatagram(r, faultClock) },
		"incomplete counts":              func(r *Record) { setIncompleteCounts(r, 4) },
		"301 ms pause excluded":          func(r *Record) { excludePausedController(r, 301) },
		"fresh proposal lost with one fault": func(r *Record) {
			addLosingProposal(r, 1)
			r.Processes[1].Proposals[0].Unconfirmed = true
			pauseTestControllers(r, 2)
		},
		"restart":                           func(r *Record) { restartTestProcess(r, 1, diskEmpty, time.Second) },
		"slowdown ends 10 s after a repair": func(r *Record) { keepTestSlowdown(r, 10_000) },
		"repair": func(r *Record) {
			restartTestProcess(r, 1, diskKept, time.Second)
			restartTestProcess(r, 2, diskCorrupt, recoveryLimit)
		},
	})
}

func TestDurabilityCoversExactlyTheOutcomesReportedBeforeTheFinalRead(t *testing.T) {
	// The outcome is reported 20 ms after the start of the slot.
	for readMilliseconds, expectedCount := range map[int]int{19: 0, 21: 1} {
		record := newCorrectRecord()
		for _, process := range record.Processes {
			at := getTestInstant(readMilliseconds)
			*getTestRead(process) = Read{Sent: at, Received: at, Final: true, Slot: testSlot}
		}
		report := checkRecord(record)
		if len(report.findings[durabilityCheck]) != expectedCount || len(report.findings[historyFilledCheck]) != 1 {
			t.Errorf("read at %d ms: expected %d findings of durability and 1 of history-filled:\n%s",
				readMilliseconds, expectedCount, report.formatText(3))
		}
	}
}

func TestHostLagAffectsOnlyTimingChecks(t *testing.T) {
	record := newCorrectRecord()
	record.HostLag[testSlot] = 2 * roundLagLimit
	event := getTestEvent(record.Processes[1], eventOutcome, 0)
	event.Round = 3
	forEachProcess(func(process *Process) { getTestRead(process).Counts.Rounds = 3 })(record)
	if actual := checkRecord(record).getExitStatus(); actual != exitInconclusive {
		t.Errorf("third round during host lag: exit status=%d, expected %d", actual, exitInconclusive)
	}
	event.Outcome.SetpointKilowatts++
	if actual := checkRecord(record).getExitStatus(); actual != exitFailed {
		t.Errorf("two setpoints during host lag: exit status=%d, expected %d", actual, exitFailed)
	}
}

// addActionMark marks testSlot before any controller has decided it.
func addActionMark(r *Record, missingCount int) {
	event := Event{Type: eventCertified, At: getTestInstant(1), Slot: testSlot, Depth: 1, MissingCount: missingCount}
	r.Processes[0].Events = append(r.Processes[0].Events, event)
}
