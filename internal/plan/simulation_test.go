package plan

import (
	"fmt"
	"testing"

	"github.com/mistral-grid/gridpact/internal/lab/report"
	"github.com/mistral-grid/gridpact/internal/lab/scenario"
	"github.com/mistral-grid/gridpact/internal/lab/sim"
	"github.com/mistral-grid/gridpact/internal/protocol/knowledge"
	"github.com/mistral-grid/gridpact/internal/protocol/model"
	"github.com/mistral-grid/gridpact/internal/protocol/overlay"
)

// A calm run is measured in the steady state: after the acknowledged levels no longer include the start.
const (
	settlingSlots = len(knowledge.Levels{})
	calmSlots     = settlingSlots + 48
)

// testPoint is a cluster and a link.
type testPoint struct {
	controllers, maxFaults, depth                     int
	rateKbitPerSecond, delayMs, jitterMs, lossPercent float64
	budget, stormSlots                                int
}

func (p testPoint) getName() string {
	return fmt.Sprintf("n=%d,t=%d,d=%d,%gkbit,%g+%gms,%g%%,budget=%d",
		p.controllers, p.maxFaults, p.depth, p.rateKbitPerSecond, p.delayMs, p.jitterMs, p.lossPercent, p.budget)
}

func (p testPoint) newScenario(slotCount int) *scenario.Scenario {
	source := scenario.New(p.controllers, p.maxFaults, slotCount)
	source.Zones, source.Depth = min(20, p.controllers), p.depth
	source.Link = scenario.Link{RateKbitPerSecond: &p.rateKbitPerSecond, DelayMs: &p.delayMs, JitterMs: &p.jitterMs, LossPercent: &p.lossPercent, BudgetPerSlot: &p.budget}
	return source
}

// newStorm scales scenarios/storm.yaml to the point. It requires maxFaults of at least 3.
func (p testPoint) newStorm(t *testing.T) *scenario.Scenario {
	reference, err := scenario.Load("../../scenarios/storm.yaml")
	if err != nil {
		t.Fatal(err)
	}
	source := p.newScenario(p.stormSlots)
	source.Proposals = reference.Proposals
	source.Proposals.PerSlot = max(3, p.controllers/10)
	const recurringDownCount = 3
	acceptorCount := min(p.maxFaults/3, p.maxFaults-recurringDownCount)
	if acceptorCount > 0 {
		source.Faults = append(source.Faults, scenario.Fault{AtSlot: 8, Action: scenario.ActionKill, Target: &scenario.Target{Role: model.RoleAcceptor, Count: &acceptorCount}})
	}
	if otherCount := p.maxFaults - recurringDownCount - acceptorCount; otherCount > 0 {
		source.Faults = append(source.Faults, scenario.Fault{AtSlot: 8, Action: scenario.ActionKill, Target: &scenario.Target{Random: &otherCount}})
	}
	for _, fault := range reference.Faults {
		if fault.EverySlots != nil {
			source.Faults = append(source.Faults, fault)
		}
	}
	return source
}

func runScenario(t *testing.T, source *scenario.Scenario, options sim.Options) *report.Summary {
	summary, err := sim.Run(t.Context(), source, options)
	if err != nil {
		t.Fatal(err)
	}
	return summary
}

// measurePlan returns the figures of a Plan as the simulator measures them.
func (p testPoint) measurePlan(t *testing.T) *Plan {
	calmScenario, loads := p.newScenario(calmSlots), map[model.Slot]slotLoad{}
	calmScenario.Link.LossPercent = new(0.0)
	// With exact clocks, no offer is sent before the true start of its slot.
	calmScenario.Simulator.ClockOffsetMs = 0
	calm := runScenario(t, calmScenario, sim.Options{OnDatagram: func(datagram sim.TracedDatagram) {
		if sentAt := datagram.SentAt; !sentAt.IsWarmUp && sentAt.SlotIndex >= settlingSlots && sentAt.SlotIndex < calmSlots {
			if loads[sentAt.Slot] == nil {
				loads[sentAt.Slot] = make(slotLoad, p.controllers)
			}
			loads[sentAt.Slot].addDatagrams([]model.NodeID{datagram.From}, []model.NodeID{datagram.To}, len(datagram.Payload))
		}
	}})
	storm := runScenario(t, p.newStorm(t), sim.Options{})
	measured := &Plan{
		Calm: Calm{
			DecisionMs: float64(calm.DecisionMs.P50), Depth1Ms: float64(calm.KnownMs["1"].P50), FullDepthMs: float64(calm.KnownMs[fmt.Sprint(p.depth)].P50),
		},
		Storm: Storm{DecisionP50Ms: float64(storm.DecisionMs.P50), DecisionP999Ms: float64(storm.DecisionMs.P999), Depth1AfterCrashMs: float64(storm.KnownMs["1"].P99)},
	}
	meter := newTrafficMeter(overlay.NewTopology(calmScenario.GetCluster()))
	for slot, load := range loads {
		meter.addSlot(slot, load)
	}
	measured.setTraffic(meter)
	return measured
}
