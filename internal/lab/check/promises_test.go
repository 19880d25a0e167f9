package check

import (
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/mistral-grid/gridpact/internal/lab/history"
	"github.com/mistral-grid/gridpact/internal/lab/history/historytest"
	"github.com/mistral-grid/gridpact/internal/protocol/model"
)

func getDecision(proposer model.NodeID) model.Decision {
	return model.Decision{Proposal: historytest.GetProposal(targetIndex, proposer)}
}

func TestAgreement(t *testing.T) {
	runTestCases(t, PromiseAgreement, []testCase{
		{"different setpoint", func(r *run) {
			r.Edit(matchRecords(history.KindDecided, targetIndex, 4), func(record *record) { record.Decision.Proposal = getDecision(4).Proposal })
		}, "but controller 4 decided 19004 kW"},
		{"refusal beside a setpoint", func(r *run) {
			r.Edit(matchRecords(history.KindDecided, targetIndex, 4), func(record *record) { record.Decision.Proposal = model.Proposal{} })
		}, "controller 4 decided refused"},
		{"different backfill after a restart two hours later", func(r *run) {
			r.AddFault(history.FaultKill, 4, getTime(60, 0), getTime(0, 2*time.Hour))
			r.Add(record{Kind: history.KindDecided, Controller: 4, At: getTime(1, 2*time.Hour), Slot: targetSlot, Decision: getDecision(4)})
		}, "but controller 4 decided"},
		{"different output", func(r *run) {
			r.Edit(matchRecords(history.KindDecided, targetIndex, 4), func(record *record) { record.Decision.OutputKilowatts = 5 })
		}, "but controller 4 has 5 kW"},
		{"conflict that a controller reports", func(r *run) {
			r.Add(record{Kind: history.KindConflict, Controller: 2, Peer: 6, At: getTime(30, 0), Slot: targetSlot})
		}, "controller 6 stated refused, which conflicts"},
	})
}

// addReadBack reads every measured slot back from controller 0.
func addReadBack(r *run) {
	end := getTime(slotCount+20, 0)
	for index := range slotCount {
		decision := model.Decision{Proposal: historytest.GetProposal(index, winnerID)}
		r.Add(record{Kind: history.KindReadBack, At: end, Slot: historytest.FirstSlot + model.Slot(index), Decision: decision})
	}
	r.Add(record{Kind: history.KindReadBackDone, At: end})
}

func TestValidityAndDurability(t *testing.T) {
	runTestCases(t, PromiseValidity, []testCase{
		{"never proposed", func(r *run) { r.Remove(matchRecords(history.KindProposed, targetIndex, winnerID)) }, "made no such proposal"},
		{"proposed by another controller", func(r *run) {
			r.Edit(matchRecords(history.KindDecided, targetIndex), func(record *record) { record.Decision.Proposer = 1 })
		}, "made no such proposal"},
		{"proposed for another slot", func(r *run) {
			r.Edit(matchRecords(history.KindDecided, targetIndex), func(record *record) { record.Decision.Proposal = historytest.GetProposal(targetIndex-1, winnerID) })
		}, "made no such proposal"},
		{"proposer outside the cluster", func(r *run) {
			r.Edit(matchRecords(history.KindDecided, targetIndex), func(record *record) { record.Decision.Proposer = 999 })
		}, "made no such proposal"},
		{"complete read-back", addReadBack, ""},
		{"read-back contradicts", func(r *run) {
			addReadBack(r)
			r.Edit(matchRecords(history.KindReadBack, targetIndex), func(record *record) { record.Decision = model.Decision{} })
		}, "finally stores refused"},
		{"read-back lacks the slot", func(r *run) {
			addReadBack(r)
			r.Remove(matchRecords(history.KindReadBack, targetIndex))
		}, "found the slot nowhere"},
		{"read-back lacks a slot before a resume", func(r *run) {
			addReadBack(r)
			r.Remove(matchRecords(history.KindReadBack, targetIndex))
			r.Add(record{Kind: history.KindCommandRequested, Command: model.CommandResume, At: getTime(targetIndex+1, 0)})
		}, ""},
	})
}

func setRound(r *run, round uint8) {
	r.Edit(matchRecords(history.KindDecided, targetIndex), func(record *record) { record.Decision.Round = round })
	r.Edit(matchRecords(history.KindCounts, targetIndex), func(record *record) { record.Counts.Rounds = round })
}

// crashAndSetRound kills controllers 0 to crashCount-1 at one time, and removes the marks that must then wait.
func crashAndSetRound(crashCount model.NodeID, at time.Duration, round uint8) func(*run) {
	return func(r *run) {
		for id := range crashCount {
			r.Kill(id, at)
		}
		index := int(model.GetSlot(at) - historytest.FirstSlot)
		r.Remove(matchRecords(history.KindKnown, index), matchRecords(history.KindApplied, index), matchRecords(history.KindOutputCurrent, index))
		r.Header.Cluster.MaxExcluded = controllerCount / 2
		setRound(r, round)
	}
}

// relistDeadController kills controller 0 long before the target slot, and lists it in the roster of one slot.
func relistDeadController(slotIndex int, round uint8) func(*run) {
	return func(r *run) {
		crashAndSetRound(1, getTime(targetIndex-5, 10*ms), round)(r)
		r.Edit(matchRecords(history.KindDecided, slotIndex), func(record *record) { record.Excluded = nil })
	}
}

func restartUnlistedController(round uint8) func(*run) {
	return func(r *run) {
		crashAndSetRound(1, getTime(targetIndex-5, 10*ms), round)(r)
		r.Add(record{Kind: history.KindStarted, Controller: 0, At: getTime(targetIndex-1, 10*ms)})
	}
}

// crashRecoveringController kills a restarted, unlisted controller again, in the target slot.
func crashRecoveringController(round uint8) func(*run) {
	return func(r *run) {
		restartUnlistedController(round)(r)
		decision := model.Decision{Proposal: historytest.GetProposal(targetIndex-1, winnerID), Round: 2}
		r.Add(record{Kind: history.KindDecided, At: getTime(targetIndex-1, 200*ms), Slot: targetSlot - 1, Decision: decision})
		r.AddFault(history.FaultKill, 0, getTime(targetIndex, 10*ms), model.Never)
	}
}

func editTraffic(slotIndex int, edit func(*history.Traffic)) func(*run) {
	return func(r *run) {
		r.Edit(matchRecords(history.KindTraffic, slotIndex, 5), func(record *record) { edit(&record.Traffic) })
	}
}

func TestRoundBound(t *testing.T) {
	withThirdRound := func(alter func(*run)) func(*run) {
		return func(r *run) {
			setRound(r, 3)
			alter(r)
		}
	}
	loseDatagram := func(traffic *history.Traffic) { traffic.LostDatagrams = 1 }
	runTestCases(t, PromiseRounds, []testCase{
		{"third round without a crash", func(r *run) { setRound(r, 3) }, "round 3, expected 1 to 2 with f=0"},
		{"closed in the background", func(r *run) { setRound(r, 0) }, "round 0"},
		{"never decided", func(r *run) { r.Remove(matchRecords(history.KindDecided, targetIndex, 4)) }, "controller 4 had not decided"},
		{"f+2 rounds", crashAndSetRound(1, getTime(targetIndex, 10*ms), 3), ""},
		{"f+3 rounds", crashAndSetRound(1, getTime(targetIndex, 10*ms), 4), "expected 1 to 3 with f=1"},
		{"t+2 rounds", crashAndSetRound(maxFaults, getTime(targetIndex, 10*ms), maxFaults+2), "expected 1 to 4 with f=3"},
		{"more than t down", crashAndSetRound(maxFaults+1, getTime(targetIndex, 10*ms), 20), ""},
		{"crash after the decision", crashAndSetRound(1, getTime(targetIndex, 120*ms), 3), "with f=0"},
		{"dead controller still in the roster", crashAndSetRound(1, getTime(targetIndex-1, 200*ms), 3), ""},
		{"dead controller counted out", crashAndSetRound(1, getTime(targetIndex-5, 10*ms), 3), "with f=0"},
		{"dead controller unlisted by the previous slot", crashAndSetRound(1, getTime(targetIndex-2, 200*ms), 3), "with f=0"},
		{"dead controller listed again by the previous slot", relistDeadController(targetIndex-1, 3), ""},
		{"f+3 rounds with a controller that is listed again", relistDeadController(targetIndex-1, 4), "expected 1 to 3 with f=1"},
		{"dead controller listed again by an older slot", relistDeadController(targetIndex-2, 3), "with f=0"},
		{"dead controller listed again by the slot itself", relistDeadController(targetIndex, 3), "with f=0"},
		{"older roster in use while the previous slot is open", func(r *run) {
			relistDeadController(targetIndex-2, 4)(r)
			r.SetTime(matchRecords(history.KindDecided, targetIndex-1, 4), getTime(targetIndex, ms))
		}, "expected 1 to 3 with f=1"},
		{"restarted controller without the previous decision", restartUnlistedController(3), ""},
		{"f+3 rounds with a restarted controller", restartUnlistedController(4), "expected 1 to 3 with f=1"},
		{"restarted controller with the previous decision", func(r *run) {
			restartUnlistedController(3)(r)
			decision := model.Decision{Proposal: historytest.GetProposal(targetIndex-1, winnerID), Round: 2}
			r.Add(record{Kind: history.KindDecided, At: getTime(targetIndex-1, 200*ms), Slot: targetSlot - 1, Decision: decision})
		}, "with f=0"},
		{"second crash of a recovering controller", crashRecoveringController(3), ""},
		{"f+3 rounds after a second crash", crashRecoveringController(4), "expected 1 to 3 with f=1"},
		{"lost datagram", withThirdRound(editTraffic(targetIndex, loseDatagram)), ""},
		{"lost datagram in the previous slot", withThirdRound(editTraffic(targetIndex-1, loseDatagram)), ""},
		{"lost datagram in the next slot", withThirdRound(editTraffic(targetIndex+1, loseDatagram)), "round 3"},
		{"late host", withThirdRound(editTraffic(targetIndex, func(traffic *history.Traffic) { traffic.HostDelay = 20 * ms })), ""},
		{"slow disk", withThirdRound(func(r *run) { r.AddFault(history.FaultDisk, 1, getTime(targetIndex, 0), getTime(targetIndex+1, 0)) }), ""},
		{"slow disk long before", withThirdRound(func(r *run) { r.AddFault(history.FaultDisk, 1, getTime(0, 0), getTime(1, 0)) }), "round 3"},
	})
}

// delayDecision lets controller 4 decide the target slot only after the others have marked it.
func delayDecision(r *run) {
	r.SetTime(matchRecords(history.KindDecided, targetIndex, 4), getTime(targetIndex, 200*ms))
	r.SetTime(matchMarks(1, targetIndex, 4), getTime(targetIndex, 210*ms))
}

func excludeController(r *run, id model.NodeID) {
	r.Edit(matchRecords(history.KindKnown, targetIndex), func(record *record) { record.Excluded = []model.NodeID{id} })
}

func fenceController(r *run, at time.Duration) {
	r.Remove(matchRecords(history.KindLease, targetIndex, 4))
	r.Edit(matchRecords(history.KindLease, targetIndex-1, 4), func(record *record) { record.Until = getTime(targetIndex+1, 0) })
	r.Add(record{Kind: history.KindFenced, Controller: 4, At: at})
}

// overlapLeaseAndMark ends the lease of controller 4 by overlap after the first mark that counts it out. The clock of driftingID drifts by driftPPM.
func overlapLeaseAndMark(overlap time.Duration, driftingID model.NodeID, driftPPM float64) func(*run) {
	return func(r *run) {
		delayDecision(r)
		excludeController(r, 4)
		r.Remove(matchRecords(history.KindLease, targetIndex, 4))
		r.Edit(matchRecords(history.KindLease, targetIndex-1, 4), func(record *record) { record.Until = getTime(targetIndex, historytest.Depth1Offset+overlap) })
		r.AddFault(history.FaultClock, driftingID, getTime(0, 0), model.Never)
		r.Header.ClockDriftPPM = driftPPM
	}
}

func TestKnowledge(t *testing.T) {
	runTestCases(t, PromiseKnowledge, []testCase{
		{"depth 1 before a live controller decides", delayDecision, "controller 4, live until +400.000 ms, lacked level 0"},
		{"depth 2 before a live controller has depth 1", func(r *run) {
			r.SetTime(matchMarks(2, targetIndex, 0), getTime(targetIndex, historytest.Depth1Offset+historytest.Stagger/2))
		}, "lacked level 1"},
		{"live controller counted out", func(r *run) {
			delayDecision(r)
			excludeController(r, 4)
		}, "controller 4, live until"},
		{"controller counted out after its lease", func(r *run) {
			delayDecision(r)
			excludeController(r, 4)
			r.Remove(matchRecords(history.KindLease, targetIndex, 4))
		}, ""},
		{"lease that an undetectable drift extends", overlapLeaseAndMark(10*ms, 4, 10_000), ""},
		{"lease that a detectable drift extends", overlapLeaseAndMark(15*ms, 4, 10_000), "controller 4, live until"},
		{"lease that overlaps a mark under the assumed drift", overlapLeaseAndMark(ms, 4, assumedDriftPPM), "controller 4, live until"},
		{"lease that overlaps a mark under the assumed drift, in a run with a faster one", func(r *run) {
			overlapLeaseAndMark(ms, 4, 10_000)(r)
			r.Edit(func(record *record) bool { return record.Fault == history.FaultClock }, func(record *record) { record.ClockDriftPPM = assumedDriftPPM })
		}, "controller 4, live until"},
		{"lease that overlaps a mark while a third clock drifts", overlapLeaseAndMark(ms, 3, 10_000), "controller 4, live until"},
		{"fenced controller counted out", func(r *run) {
			delayDecision(r)
			excludeController(r, 4)
			fenceController(r, getTime(targetIndex, 100*ms))
		}, ""},
		{"fenced controller not counted out", func(r *run) {
			delayDecision(r)
			fenceController(r, getTime(targetIndex, 100*ms))
		}, "controller 4, not counted out"},
		{"level held only by an earlier incarnation", func(r *run) {
			r.AddFault(history.FaultKill, 4, getTime(targetIndex, 100*ms), getTime(targetIndex, 110*ms))
			r.Add(record{Kind: history.KindLease, Controller: 4, At: getTime(targetIndex, 120*ms), Until: getTime(targetIndex, 400*ms)})
		}, "controller 4, live until"},
		{"too many counted out", func(r *run) {
			r.Edit(matchMarks(1, targetIndex, 0), func(record *record) { record.Excluded = []model.NodeID{1, 2, 3, 4, 5} })
		}, "counted out 5 controllers"},
		{"applied without depth 1", func(r *run) { r.SetTime(matchMarks(1, targetIndex, 2), getTime(targetIndex, 260*ms)) }, "without depth 1"},
		{"applied before the slot's end", func(r *run) {
			r.SetTime(matchRecords(history.KindApplied, targetIndex, 2), getTime(targetIndex, 200*ms))
		}, "before it was due at +250.000 ms"},
	})
}

func repeatAllToAll(roundCount uint32, hostDelay time.Duration) func(*run) {
	return func(r *run) {
		r.Remove(matchRecords(history.KindCounts, targetIndex))
		r.Edit(matchRecords(history.KindTraffic, targetIndex), func(record *record) {
			record.Traffic.SentDatagrams, record.Traffic.HostDelay = roundCount*controllerCount, hostDelay
		})
	}
}

func TestCost(t *testing.T) {
	editCounts := func(edit func(*model.Counts), ids ...model.NodeID) func(*run) {
		return func(r *run) {
			r.Edit(matchRecords(history.KindCounts, targetIndex, ids...), func(record *record) { edit(&record.Counts) })
		}
	}
	killWithCounts := func(edit func(*record)) func(*run) {
		return func(r *run) {
			crashAndSetRound(1, getTime(targetIndex-5, 10*ms), 2)(r)
			r.Edit(matchRecords(history.KindCounts, targetIndex), edit)
		}
	}
	// improveTotal lets controller 6 first report a total without controller 5, less by datagramCount.
	improveTotal := func(datagramCount uint32) func(*run) {
		return func(r *run) {
			counts := model.Counts{Datagrams: 36 - datagramCount, Bytes: 32 * 60, Rounds: 2}
			r.Add(record{Kind: history.KindCounts, Controller: 6, At: getTime(targetIndex, 400*ms), Slot: targetSlot, Counts: counts, Excluded: []model.NodeID{5}})
		}
	}
	setBudget := func(sentCount, ingressCount uint32) func(*run) {
		return func(r *run) {
			r.Header.Cluster.Links = slices.Repeat([]model.Link{model.GetReferenceLink()}, controllerCount)
			r.Header.Cluster.Links[5].BudgetPerSlot = 16
			r.Remove(matchRecords(history.KindCounts, targetIndex))
			editTraffic(targetIndex, func(traffic *history.Traffic) {
				traffic.SentDatagrams, traffic.IngressDatagrams = sentCount, ingressCount
			})(r)
		}
	}
	// delayPreviousSlot moves the decisions of the slot before the target into the target, after a loss of lostCount datagrams.
	delayPreviousSlot := func(lostCount, ingressCount uint32) func(*run) {
		return func(r *run) {
			editTraffic(targetIndex-2, func(traffic *history.Traffic) { traffic.LostDatagrams = lostCount })(r)
			r.Edit(func(record *record) bool {
				return record.Slot == targetSlot-1 && (record.Kind == history.KindDecided || record.Kind == history.KindKnown || record.Kind == history.KindApplied)
			}, func(record *record) {
				record.At = max(record.At, getTime(targetIndex, (record.At-getTime(targetIndex-1, 0))/1000))
			})
			r.Remove(func(record *record) bool {
				return record.Kind == history.KindOutputCurrent && record.Slot == targetSlot-1
			})
			setBudget(16, ingressCount)(r)
		}
	}
	runTestCases(t, PromiseCost, []testCase{
		{"exact total without a dead controller", killWithCounts(func(*record) {}), ""},
		{"wrong total without a dead controller", killWithCounts(func(record *record) { record.Counts.Datagrams++ }), "33 datagrams and 1920 bytes with 1 controllers uncounted"},
		{"total that includes an uncounted controller", killWithCounts(func(record *record) { record.Excluded = []model.NodeID{0, 1} }), "links carried 28 datagrams"},
		{"complete with an uncounted controller", killWithCounts(func(record *record) { record.Counts.Complete = true }), "as complete, with 1 uncounted"},
		{"total that is improved later", improveTotal(4), ""},
		{"wrong total that is improved later", improveTotal(3), "reported 33 datagrams"},
		{"at the budget of a narrow link", setBudget(16, 16), ""},
		{"egress over the budget of a narrow link", setBudget(17, 16), "controller 5 sent 17"},
		{"ingress over the budget of a narrow link", setBudget(16, 17), "controller 5 was sent 17"},
		{"two slots' ingress in a backlog", delayPreviousSlot(1, 32), ""},
		{"more than two slots' ingress in a backlog", delayPreviousSlot(1, 33), "controller 5 was sent 33"},
		{"overload of a narrow link beside a higher ingress that the backlog allows", func(r *run) {
			delayPreviousSlot(1, 33)(r)
			r.Edit(matchRecords(history.KindTraffic, targetIndex, 4), func(record *record) { record.Traffic.IngressDatagrams = 129 })
		}, "controller 5 was sent 33"},
		{"backlog without a cause", delayPreviousSlot(0, 17), "controller 5 was sent 17"},
		{"one datagram too few", editCounts(func(counts *model.Counts) { counts.Datagrams-- }), "reported 35 datagrams"},
		{"one byte too many", editCounts(func(counts *model.Counts) { counts.Bytes++ }), "2161 bytes"},
		{"incomplete total of format 2", editCounts(func(counts *model.Counts) { *counts = model.Counts{Datagrams: 1} }), ""},
		{"controllers disagree", editCounts(func(counts *model.Counts) { counts.Calls++ }, 6), "but controller 6 reported"},
		{"too few rounds", editCounts(func(counts *model.Counts) { counts.Rounds = 1 }), "reported 1 rounds"},
		{"too many rounds", editCounts(func(counts *model.Counts) { counts.Rounds = 3 }), "reported 3 rounds"},
		{"egress over budget", editTraffic(targetIndex, func(traffic *history.Traffic) { traffic.SentDatagrams = 129 }), "controller 5 sent 129"},
		{"ingress over budget", editTraffic(targetIndex, func(traffic *history.Traffic) {
			traffic.IngressDatagrams, traffic.LostDatagrams = 200, 72
		}), "controller 5 was sent 200"},
		{"ingress over budget on a late host", editTraffic(targetIndex, func(traffic *history.Traffic) {
			traffic.IngressDatagrams, traffic.LostDatagrams, traffic.HostDelay = 200, 72, 10*ms
		}), ""},
		{"repeated all-to-all rounds", repeatAllToAll(5, 0), "9 controllers sent 405 datagrams"},
		{"repair on a late host", repeatAllToAll(5, 10*ms), ""},
		{"repeated all-to-all rounds on a late host", repeatAllToAll(6, 10*ms), "9 controllers sent 486 datagrams"},
	})
}

func TestMeanCost(t *testing.T) {
	result := checkAlteredRun(func(r *run) {
		r.Remove(func(record *record) bool { return record.Kind == history.KindCounts })
		r.Edit(func(record *record) bool { return record.Kind == history.KindTraffic }, func(record *record) { record.Traffic.SentDatagrams = 30 })
	})
	if result.ViolationCount != 1 || !strings.Contains(result.Violations[0].Evidence, "a mean of 270.0 datagrams") {
		t.Fatalf("violations=%v, expected only that of the mean", result.Violations)
	}
}
