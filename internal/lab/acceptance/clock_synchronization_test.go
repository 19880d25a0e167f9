package acceptance_test

import (
	"fmt"
	"math/rand/v2"
	"testing"
	"time"

	"github.com/mistral-grid/gridpact/internal/lab/sim"
	"github.com/mistral-grid/gridpact/internal/protocol/model"
	"github.com/mistral-grid/gridpact/internal/protocol/network/wire"
)

func TestStaggeredRestartWithTAcceptorsDownMeetsTheLimits(t *testing.T) {
	t.Parallel()
	const (
		header               = "controllers: 1000\nmax_faults: 30\nzones: 20\nslots: 18\n"
		groupCount, groupGap = 20, 40
		firstRestartMs       = 1000
		lastRestart          = (firstRestartMs + (groupCount-1)*groupGap) * time.Millisecond
		liveLimit, markLimit = 1500 * time.Millisecond, 2 * time.Second
	)
	topology := getTopology(parseScenario(t, header))
	for seed := range uint64(3) {
		t.Run(fmt.Sprint("seed=", seed), func(t *testing.T) {
			t.Parallel()
			random, size, downCount := rand.New(rand.NewPCG(seed, 0)), topology.Cluster.GetSize(), topology.Cluster.MaxFaults
			var down []model.NodeID
			var groups [groupCount][]model.NodeID
			for _, index := range random.Perm(size) {
				if id := model.NodeID(index); topology.IsAcceptor(id) && len(down) < downCount {
					down = append(down, id)
				} else {
					group := random.IntN(groupCount)
					groups[group] = append(groups[group], id)
				}
			}
			faults := fmt.Sprintf("  - {at_slot: 0, action: kill, target: {ids: %s}}\n", formatIDs(down))
			for index, ids := range groups {
				faults += fmt.Sprintf("  - {at_slot: 0, action: kill, target: {ids: %s}, duration_ms: %d}\n", formatIDs(ids), firstRestartMs+index*groupGap)
			}
			live, marked, ingressCounts := map[model.NodeID]bool{}, map[model.NodeID]bool{}, map[[2]int]int{}
			runSimulation(t, parseScenario(t, header+"seed: %d\nfaults:\n%s", seed, faults), sim.Options{
				OnEvent: func(traced sim.TracedEvent) {
					switch latency := getElapsed(traced.Time) - lastRestart; {
					case traced.Time.IsWarmUp || latency < 0:
					case traced.Event.Kind == model.EventLive && latency <= liveLimit:
						live[traced.Controller] = true
					case traced.Event.Kind == model.EventKnown && latency <= markLimit:
						marked[traced.Controller] = true
					}
				},
				OnDatagram: func(datagram sim.TracedDatagram) {
					key := [2]int{int(datagram.SentAt.Slot), int(datagram.To)}
					if ingressCounts[key]++; ingressCounts[key] == topology.Cluster.Link.BudgetPerSlot+1 {
						t.Errorf("%v: controller=%d was sent more datagrams than its budget", datagram.SentAt, datagram.To)
					}
				},
			})
			if expected := size - downCount; len(live) != expected || len(marked) != expected {
				t.Errorf("%d controllers were live within %v and %d had a mark within %v, expected %d", len(live), liveLimit, len(marked), markLimit, expected)
			}
		})
	}
}

// The restart is so short that the controller stays listed. A certificate of an anchor that the earlier process
// acknowledged is usable for two slots after the anchor is due, so the first lease starts after that, in the same slot or the next.
func TestFirstLeaseWaitsForTheCertificatesOfTheEarlierProcess(t *testing.T) {
	t.Parallel()
	const killSlot, downtimeMs = 2, 1
	for offsetMs := 110; offsetMs < 250; offsetMs += 6 {
		source := parseScenario(t, mediumCluster+`slots: 10
link: {loss_percent: 0}
simulator: {clock_offset_ms: 0}
faults: [{at_slot: %d, offset_ms: %d, action: kill, target: {ids: [%d]}, duration_ms: %d}]`, killSlot, offsetMs, learnerID, downtimeMs)
		expirySlot, liveSlot := killSlot+int(getTopology(source).Initial.GetName().ActionDelay)+2, -1
		runSimulation(t, source, sim.Options{OnEvent: func(traced sim.TracedEvent) {
			if !traced.Time.IsWarmUp && traced.Controller == learnerID && traced.Event.Kind == model.EventLive && liveSlot < 0 {
				liveSlot = traced.Time.SlotIndex
			}
		}})
		if liveSlot < expirySlot || liveSlot > expirySlot+1 {
			t.Errorf("offset_ms=%d: live in slot %d, expected %d or %d", offsetMs, liveSlot, expirySlot, expirySlot+1)
		}
	}
}

func TestControllerWithoutAFloorMarksButIsNotLive(t *testing.T) {
	t.Parallel()
	source := parseScenario(t, mediumCluster+`slots: 24
link: {loss_percent: 0}
faults: [{at_slot: 2, action: kill, target: {ids: [%d]}, duration_ms: 10}]`, learnerID)
	eventCounts := map[model.EventKind]int{}
	runSimulation(t, source, sim.Options{
		DropDatagram: func(datagram sim.TracedDatagram) bool {
			reply, isReply := findMessage[*wire.ProbeReply](&datagram)
			return !datagram.SentAt.IsWarmUp && datagram.To == learnerID && isReply && reply.HasHorizon
		},
		OnEvent: func(traced sim.TracedEvent) {
			if !traced.Time.IsWarmUp && traced.Time.SlotIndex >= 2 && traced.Controller == learnerID {
				eventCounts[traced.Event.Kind]++
			}
		},
	})
	if marks, leases := eventCounts[model.EventKnown], eventCounts[model.EventLease]; marks == 0 || leases > 0 {
		t.Errorf("marks=%d leases=%d, expected marks and no lease", marks, leases)
	}
}
