package acceptance_test

import (
	"fmt"
	"strings"
	"testing"

	"github.com/mistral-grid/gridpact/internal/lab/sim"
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
			// The fault ends, but the state of the file is unknown until a restart.
			source := parseScenario(t, mediumCluster+withoutLoss+"slots: %d\nfaults: [{at_slot: %d, action: %s, target: {ids: [%d]}, duration_ms: 5000}]", slotCount, faultSlot, action, acceptorID)
			statuses, lastVoteIndex := statusLog{}, -1
			result := runSimulationWithEvents(t, source, sim.Options{OnStatus: statuses.addStatus, OnDatagram: func(datagram sim.TracedDatagram) {
				if datagram.From == acceptorID && !datagram.SentAt.IsWarmUp && strings.HasPrefix(describeDatagram(&datagram), "Report") {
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
