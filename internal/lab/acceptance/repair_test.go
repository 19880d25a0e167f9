package acceptance_test

import (
	"math"
	"slices"
	"strings"
	"testing"

	"github.com/mistral-grid/gridpact/internal/lab/sim"
	"github.com/mistral-grid/gridpact/internal/protocol/roster"
)

const repairSlot = 4

// runWithLossAtLeaf loses the first lostCount datagrams of a kind that an idle leaf is sent in repairSlot.
func runWithLossAtLeaf(t *testing.T, delayMs int, kind string, lostCount int) *runResult {
	source := parseScenario(t, mediumCluster+"slots: 12\nproposals: {pattern: single}\nsimulator: {clock_offset_ms: 0}\nlink: {loss_percent: 0, delay_ms: %d}", delayMs)
	topology := getTopology(source)
	layout := topology.GetLayout(runSimulation(t, source, sim.Options{}).FirstSlot+repairSlot, &roster.Roster{})
	leaves := slices.DeleteFunc(slices.Clone(topology.Tree.Positions[0].Children), func(position int) bool { return layout.HasRootDuty(layout.GetOccupant(position)) })
	leaf, seenCount := layout.GetOccupant(leaves[0]), 0
	result := runSimulation(t, source, sim.Options{DropDatagram: func(datagram sim.TracedDatagram) bool {
		if datagram.To != leaf || datagram.SentAt.IsWarmUp || datagram.SentAt.SlotIndex != repairSlot || !strings.HasPrefix(describeDatagram(&datagram), kind) {
			return false
		}
		seenCount++
		return seenCount <= lostCount
	}})
	if seenCount == 0 {
		t.Fatalf("controller=%d was sent no %s in slot %d", leaf, kind, repairSlot)
	}
	return result
}

func TestCopiesRepairALossInTimeWhereAPullIsTooLate(t *testing.T) {
	t.Parallel()
	runWithLossAtLeaf(t, 15, "Decide", 1).checkOnTime(repairSlot, repairSlot+1)
}

// On this link a certificate acts one boundary later, and a lost one is not yet repaired when its slot ends.
func TestLostLateCertificateDoesNotDivideTheOutputs(t *testing.T) {
	t.Parallel()
	if mismatch := runWithLossAtLeaf(t, 19, "Certificate", math.MaxInt).OutputMismatchMs; mismatch.Total > 0 {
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
