package acceptance_test

import (
	"math"
	"slices"
	"testing"

	"github.com/mistral-grid/gridpact/internal/lab/scenario"
	"github.com/mistral-grid/gridpact/internal/lab/sim"
	"github.com/mistral-grid/gridpact/internal/protocol/model"
	"github.com/mistral-grid/gridpact/internal/protocol/network/wire"
)

const repairSlot = 4

// runWithLossAtLeaf loses the first lostCount datagrams with a Message that an idle leaf is sent in repairSlot.
func runWithLossAtLeaf[Message wire.Message](t *testing.T, delayMs, lostCount int) *runResult {
	source := parseScenario(t, mediumCluster+"slots: 12\nproposals: {pattern: single}\nsimulator: {clock_offset_ms: 0}\nlink: {loss_percent: 0, delay_ms: %d}", delayMs)
	leaf, seenCount := findIdleLeaf(source, runSimulation(t, source, sim.Options{}).FirstSlot+repairSlot), 0
	result := runSimulation(t, source, sim.Options{DropDatagram: func(datagram sim.TracedDatagram) bool {
		if datagram.To != leaf || !isSentIn(&datagram, repairSlot, repairSlot+1) || !hasMessage[Message](&datagram) {
			return false
		}
		seenCount++
		return seenCount <= lostCount
	}})
	if seenCount == 0 {
		t.Fatalf("controller=%d was sent no %T in slot %d", leaf, *new(Message), repairSlot)
	}
	return result
}

// findIdleLeaf returns the last controller that has no duty in slot or the next.
func findIdleLeaf(source *scenario.Scenario, slot model.Slot) model.NodeID {
	topology := getTopology(source)
	duties, id := slices.Concat(topology.ListDuties(slot, nil, nil), topology.ListDuties(slot+1, nil, nil)), model.NodeID(source.Controllers-1)
	for slices.ContainsFunc(duties, func(duty model.Duty) bool { return duty.ID == id }) {
		id--
	}
	return id
}

func TestCopiesRepairALossInTimeWhereAPullIsTooLate(t *testing.T) {
	t.Parallel()
	runWithLossAtLeaf[*wire.Decide](t, 15, 1).checkOnTime(repairSlot, repairSlot+1)
}

// On this link a certificate acts one boundary later, and a lost one is not yet repaired when its slot ends.
func TestLostLateCertificateDoesNotDivideTheOutputs(t *testing.T) {
	t.Parallel()
	if mismatch := runWithLossAtLeaf[*wire.Verdict](t, 19, math.MaxInt).OutputMismatchMs; mismatch.Total > 0 {
		t.Errorf("output_mismatch_ms=%+v, expected 0", mismatch)
	}
}

func TestPartialStallKeepsTheCertifiersWithinBudget(t *testing.T) {
	t.Parallel()
	source := parseScenario(t, "controllers: 1000\nmax_faults: 30\nzones: 20\nslots: 12\nproposals: {pattern: zipf, per_slot: 100}\n"+
		"faults: [{at_slot: 1, offset_ms: 92, action: pause, target: {random: 300}, duration_ms: 55, every_slots: 4}]")
	runSimulation(t, source, sim.Options{}).checkWithinBudget()
}

// On these links a scheduled pull would find nothing missing. The checker fails a run whose mean cost shows it.
func TestSlowLinksDoNotPullInEverySlot(t *testing.T) {
	t.Parallel()
	for _, cluster := range []string{
		"controllers: 268\nmax_faults: 28\nlink: {rate_kbit_s: 10000, delay_ms: 16}\n",
		"controllers: 126\nmax_faults: 2\nlink: {delay_ms: 16}\n",
	} {
		runSimulation(t, parseScenario(t, "%sslots: 200\nproposals: {pattern: zipf, per_slot: 60}", cluster), sim.Options{})
	}
}
