package acceptance_test

import (
	"fmt"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/mistral-grid/gridpact/internal/lab/report"
	"github.com/mistral-grid/gridpact/internal/lab/scenario"
	"github.com/mistral-grid/gridpact/internal/lab/sim"
	"github.com/mistral-grid/gridpact/internal/protocol/model"
	"github.com/mistral-grid/gridpact/internal/protocol/network/wire"
)

// writeProposals returns the proposals key for rows of "slot,controller,setpoint_kw". extraKeys is empty, or starts with a comma.
func writeProposals(t *testing.T, extraKeys string, rows ...string) string {
	t.Helper()
	path := filepath.Join(t.TempDir(), "proposals.csv")
	if err := os.WriteFile(path, []byte("slot,controller,setpoint_kw\n"+strings.Join(rows, "\n")+"\n"), 0o600); err != nil {
		t.Fatal(err)
	}
	return fmt.Sprintf("proposals: {pattern: file, path: %q%s}\n", path, extraKeys)
}

// checkValidOutputs requires that each controller that runs has a valid output of kilowatts in the slots [first, end).
func (r *runResult) checkValidOutputs(first, end int, kilowatts uint32) {
	r.t.Helper()
	r.checkStatuses(first, end, fmt.Sprintf("a valid output of %d kW", kilowatts), func(status *model.Status) bool {
		return status.Output.Valid && status.Output.Kilowatts == kilowatts
	})
}

// The output alternates between two values, so the held one equals that of every second slot.
func TestOutputIsInvalidWhileTheCertificateOfADueChangeIsMissing(t *testing.T) {
	t.Parallel()
	const slotCount = 60
	var rows []string
	for slot := range slotCount {
		for _, id := range []int{7, 41, 83} {
			rows = append(rows, fmt.Sprintf("%d,%d,%d", slot, id, 100+slot%2*100))
		}
	}
	for _, delayMs := range []int{5, 19, 40} {
		t.Run(fmt.Sprint("delay_ms=", delayMs), func(t *testing.T) {
			t.Parallel()
			result := runSimulationWithStatuses(t, parseScenario(t, mediumCluster+`slots: %d
link: {loss_percent: 0, delay_ms: %d}
%s`, slotCount, delayMs, writeProposals(t, "", rows...)), sim.Options{
				DropDatagram: func(datagram sim.TracedDatagram) bool {
					verdict, isVerdict := findMessage[*wire.Verdict](&datagram)
					action, isAction := findMessage[*wire.ActionCertificate](&datagram)
					isLost := isVerdict && !verdict.ToHead && verdict.Slot%5 < 2 || isAction && action.Slot%5 < 2
					return isLost && !datagram.SentAt.IsWarmUp && datagram.To == learnerID
				},
			})
			invalidCount := 0
			for index := 8; index < slotCount; index++ {
				status := result.statuses[learnerID][index]
				// The statuses are from three quarters into the slot. By then the next slot can have acted early.
				dueIndex := max(index-status.ActionDelay, index-int(status.Slot-result.statuses[0][index].Output.Slot))
				if expected := result.slots[dueIndex].OutputKilowatts; !status.Output.Valid {
					invalidCount++
				} else if int(status.Output.Kilowatts) != expected {
					t.Errorf("slot %d: output=%+v is valid, but %d kW is due", index, status.Output, expected)
				}
			}
			if invalidCount == 0 || invalidCount > slotCount/2 {
				t.Errorf("the output was invalid in %d of %d slots, expected only in those that lack their certificate", invalidCount, slotCount)
			}
		})
	}
}

func TestControllersAreDisarmedWhileMoreThanMaxExcludedAreDown(t *testing.T) {
	t.Parallel()
	const killSlot, returnSlot, maxExcluded, kilowatts = 4, 44, 12, 7000
	run := func(t *testing.T, downCount int) *runResult {
		source := parseScenario(t, mediumCluster+withoutLoss+"slots: 64\nproposals: {pattern: standing, controller: 0, max_kw: %d}", kilowatts)
		topology := getTopology(source)
		var ids []int
		for id := 1; len(ids) < downCount; id += 3 {
			if !topology.IsAcceptor(model.NodeID(id)) {
				ids = append(ids, id)
			}
		}
		source.Faults = []scenario.Fault{{AtSlot: killSlot, Action: scenario.ActionKill, Target: &scenario.Target{IDs: ids}, DurationMs: new(250.0 * (returnSlot - killSlot))}}
		result := runSimulationWithStatuses(t, source, sim.Options{})
		result.checkValidOutputs(returnSlot+8, source.Slots, kilowatts)
		return result
	}
	t.Run("at the limit", func(t *testing.T) {
		t.Parallel()
		run(t, maxExcluded).checkValidOutputs(killSlot+8, returnSlot, kilowatts)
	})
	t.Run("above the limit", func(t *testing.T) {
		t.Parallel()
		run(t, maxExcluded+1).checkStatuses(killSlot+8, returnSlot, "the held output, neither armed nor valid, for a reason that names max_excluded", func(status *model.Status) bool {
			return !status.Output.Armed && !status.Output.Valid && status.Output.Kilowatts == kilowatts && strings.Contains(status.Reason, "13 controllers are down")
		})
	})
}

func TestOneSlotProposalThatMeetsACrashBecomesValid(t *testing.T) {
	t.Parallel()
	const proposalSlot, kilowatts = 8, 4242
	for _, target := range []string{"{random: 1}", "{role: relay, count: 1}", "{role: coordinator, count: 1}"} {
		for _, offsetMs := range []int{0, 40, 80} {
			t.Run(fmt.Sprintf("%s,offset_ms=%d", target, offsetMs), func(t *testing.T) {
				t.Parallel()
				runSimulationWithStatuses(t, parseScenario(t, mediumCluster+withoutLoss+"%sslots: 32\nfaults: [{at_slot: %d, offset_ms: %d, action: kill, target: %s}]",
					writeProposals(t, "", fmt.Sprintf("%d,%d,%d", proposalSlot, learnerID, kilowatts)), proposalSlot, offsetMs, target), sim.Options{}).
					checkValidOutputs(proposalSlot+4, 32, kilowatts)
			})
		}
	}
}

// The output changes once while the controller is absent, and no later slot has a proposal.
func TestReturningControllerGetsTheOutputAfterAnyAbsence(t *testing.T) {
	t.Parallel()
	const faultSlot, oldKilowatts, newKilowatts = 12, 100_000, 900_000
	for _, fault := range []string{"action: isolate", "action: pause", "action: kill", "action: kill, disk: empty"} {
		for _, absentSlots := range []int{8, 68, 400} {
			t.Run(fmt.Sprintf("%s,slots=%d", fault, absentSlots), func(t *testing.T) {
				t.Parallel()
				returnSlot := faultSlot + absentSlots
				result := runSimulationWithStatuses(t, parseScenario(t, smallCluster+withoutLoss+"%sslots: %d\nfaults: [{at_slot: %d, %s, target: {ids: [20]}, duration_ms: %d}]",
					writeProposals(t, "", fmt.Sprint("2,3,", oldKilowatts), fmt.Sprint(faultSlot+2, ",3,", newKilowatts)), returnSlot+24, faultSlot, fault, absentSlots*250), sim.Options{})
				result.checkValidOutputs(returnSlot+8, returnSlot+24, newKilowatts)
				output := result.statuses[20][returnSlot].Output
				if isShown := output.Kilowatts == oldKilowatts && !output.Valid || output.Kilowatts == newKilowatts; !isShown && !strings.Contains(fault, "empty") {
					t.Errorf("output=%+v on return, expected the last one, flagged invalid, or the new one", output)
				}
			})
		}
	}
}

// Only the other members' histories hold the slots that the acceptors' old disks lack.
func TestOldDisksOfAllAcceptorsRefuseNoDecidedSlot(t *testing.T) {
	t.Parallel()
	const killSlot, partitionDuration = 60, 6 * time.Second
	committee := getTopology(parseScenario(t, mediumCluster+"slots: 1")).Committee
	var events []sim.TracedEvent
	options := sim.Options{OnEvent: func(traced sim.TracedEvent) { events = append(events, traced) }}
	result := runBeyondAssumptions(t, parseScenario(t, mediumCluster+withoutLoss+`slots: 160
simulator: {recovery_slots: 8}
faults:
  - {at_slot: %d, offset_ms: 200, action: kill, target: {ids: %s}, duration_ms: 500, disk: old}
  - {at_slot: %[1]d, offset_ms: 200, action: partition, target: {ids: %[2]s}, duration_ms: %[3]d}`, killSlot, formatIDs(committee), partitionDuration.Milliseconds()), options)
	// Beyond the third disk assumption, the acceptors can continue their old output once. No equipment may see that.
	for _, violation := range result.Violations {
		isApplied := slices.ContainsFunc(events, func(traced sim.TracedEvent) bool {
			return traced.Event.Kind == model.EventApplied && traced.Event.Slot >= violation.AbsoluteSlot &&
				int(traced.Event.Decision.OutputKilowatts) == result.slots[violation.Slot].OutputKilowatts
		})
		if result.ViolationCount > 1 || isApplied || !strings.Contains(violation.Evidence, "load is shed") {
			t.Errorf("%+v; expected at most one wrong output, which no controller applies", violation)
		}
	}
	result.checkSlots(0, killSlot+1, "a decision", func(slot *slotRow) bool { return slot.State == report.StateDecided })
	result.checkNoOpenSlot()
	relearnedCount := 0
	for _, traced := range events {
		index := int(traced.Event.Slot - result.FirstSlot)
		if traced.Event.Kind != model.EventDecided || index < 0 || index > killSlot || !slices.Contains(committee, traced.Controller) {
			continue
		}
		if int(traced.Event.Decision.Kilowatts) != result.slots[index].Kilowatts {
			t.Fatalf("%v: controller=%d has decision=%+v for slot %d, expected %d kW", traced.Time, traced.Controller, traced.Event.Decision, index, result.slots[index].Kilowatts)
		}
		if getElapsed(traced.Time) > model.Slot(killSlot).GetStart()+partitionDuration {
			relearnedCount++
		}
	}
	if relearnedCount < len(committee) {
		t.Errorf("the acceptors fetched %d decisions after the partition, expected at least one each", relearnedCount)
	}
}
