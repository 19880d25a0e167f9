package acceptance_test

import (
	"fmt"
	"strings"
	"testing"

	"github.com/mistral-grid/gridpact/internal/lab/report"
	"github.com/mistral-grid/gridpact/internal/lab/sim"
	"github.com/mistral-grid/gridpact/internal/protocol/network/wire"
)

func TestTornTailRecoversByItself(t *testing.T) {
	t.Parallel()
	// The offsets cover the acceptors' syncs.
	for offset := 16; offset < 36; offset += 2 {
		t.Run(fmt.Sprint("offset_ms=", offset), func(t *testing.T) {
			t.Parallel()
			statuses := statusLog{}
			result := runSimulation(t, parseScenario(t, smallCluster+withoutLoss+`slots: 32
simulator: {recovery_slots: 4, fsync_ms: 3}
faults: [{at_slot: 10, offset_ms: %d, action: torn_write, target: {ids: [0, 7, 14, 20]}, duration_ms: 500}]`, offset), sim.Options{OnStatus: statuses.addStatus})
			result.checkLatency("restart_to_live_ms", result.Recovery.RestartToLive, restartToLiveLimit)
			if status := statuses[7][31]; !status.Live || status.VotingProblem != "" {
				t.Errorf("status=%+v, expected a live acceptor that votes", status)
			}
		})
	}
}

// The recovery audit reads every reported decision from the damaged disk.
func TestCorruptionIsRepairedFromPeers(t *testing.T) {
	t.Parallel()
	for name, restart := range map[string]string{
		"while running":    "",
		"across a restart": ", {at_slot: 101, action: kill, target: {ids: [2]}, duration_ms: 300}",
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			result := runSimulation(t, parseScenario(t, withoutLoss+`controllers: 7
max_faults: 2
slots: 140
simulator: {recovery_slots: 4}
faults: [{at_slot: 100, action: bit_flip, target: {ids: [2]}, count: 40}%s]`, restart), sim.Options{})
			result.checkOnTime(0, 140)
			result.checkWithinBudget()
		})
	}
}

func TestFailedDiskStopsVotingAndReportsTheCause(t *testing.T) {
	t.Parallel()
	const faultSlot, slotCount = 4, 48
	for action, cause := range map[string]string{"fsync_error": "input/output error", "disk_full": "no space left"} {
		t.Run(action, func(t *testing.T) {
			t.Parallel()
			source := parseScenario(t, mediumCluster+withoutLoss+"slots: %d\nfaults: [{at_slot: %d, action: %s, target: {ids: [%d]}}]", slotCount, faultSlot, action, acceptorID)
			statuses, lastVoteIndex := statusLog{}, -1
			result := runSimulationWithEvents(t, source, sim.Options{OnStatus: statuses.addStatus, OnDatagram: func(datagram sim.TracedDatagram) {
				if datagram.From == acceptorID && !datagram.SentAt.IsWarmUp && hasMessage[*wire.Report](&datagram) {
					lastVoteIndex = max(lastVoteIndex, datagram.SentAt.SlotIndex)
				}
			}})
			// A vote can still fit into allocated space, until another write fails.
			if lastVoteIndex < faultSlot-1 || lastVoteIndex >= faultSlot+8 {
				t.Errorf("lastVoteIndex=%d, expected votes to stop within 2 s of slot %d", lastVoteIndex, faultSlot)
			}
			for index := lastVoteIndex + 1; index < slotCount; index++ {
				if problem := statuses[acceptorID][index].VotingProblem; !strings.Contains(problem, cause) {
					t.Fatalf("slot %d: voting_problem=%q, expected %q", index, problem, cause)
				}
			}
			result.checkOnTime(0, slotCount)
			result.checkPeerProblemReported(statuses, acceptorID, "disk")
		})
	}
}

// One of the three acceptors dies after the repair, so no slot is decided without the vote of the repaired one.
func TestVotingResumesAfterTheDiskIsRepaired(t *testing.T) {
	t.Parallel()
	const repairSlot, resumeSlot, slotCount = 24, 24 + 8, 60
	for _, action := range []string{"fsync_error", "disk_full"} {
		t.Run(action, func(t *testing.T) {
			t.Parallel()
			statuses := statusLog{}
			result := runSimulation(t, parseScenario(t, withoutLoss+`controllers: 3
max_faults: 1
slots: %d
faults:
  - {at_slot: 4, action: %s, target: {ids: [0]}, duration_ms: 5000}
  - {at_slot: %d, action: kill, target: {ids: [1]}}`, slotCount, action, resumeSlot), sim.Options{OnStatus: statuses.addStatus})
			if before, after := statuses[0][repairSlot-1].VotingProblem, statuses[0][resumeSlot].VotingProblem; before == "" || after != "" {
				t.Errorf("voting_problem=%q before the repair and %q 2 s after it, expected a cause and none", before, after)
			}
			result.checkSlots(0, slotCount, "a decision", func(slot *slotRow) bool { return slot.State == report.StateDecided })
			result.checkOnTime(resumeSlot+4, slotCount)
		})
	}
}
