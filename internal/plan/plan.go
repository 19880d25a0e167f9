// Package plan predicts the latency and the traffic of a cluster from its
// overlay.Topology, without running it. See docs/planning.md.
package plan

import (
	"slices"
	"time"

	"github.com/mistral-grid/gridpact/internal/plan/bounds"
	"github.com/mistral-grid/gridpact/internal/protocol/model"
	"github.com/mistral-grid/gridpact/internal/protocol/overlay"
	"github.com/mistral-grid/gridpact/internal/timeutil"
)

// enumeratedSlots is the length of the role rotation over which traffic is averaged.
const enumeratedSlots = 64

// Input repeats the parameters under their configuration keys.
type Input struct {
	Controllers       int     `json:"controllers"`
	MaxFaults         int     `json:"max_faults"`
	Depth             int     `json:"depth"`
	RateKbitPerSecond float64 `json:"rate_kbit_s"`
	DelayMs           float64 `json:"delay_ms"`
	JitterMs          float64 `json:"jitter_ms"`
	LossPercent       float64 `json:"loss_percent"`
	BudgetPerSlot     int     `json:"budget_per_slot"`
}

// Roofline is bounds.Roofline in milliseconds.
type Roofline struct {
	FloorMs      float64 `json:"floor_ms"`
	BroadcastMs  float64 `json:"broadcast_ms"`
	CommitMs     float64 `json:"commit_ms"`
	SequentialMs float64 `json:"sequential_ms"`
}

// Calm is the prediction for slots without faults or loss, in which every controller proposes.
// Latencies and the busiest link are medians over slots, and the totals are means.
type Calm struct {
	DecisionMs           float64 `json:"decision_ms"`
	Depth1Ms             float64 `json:"depth_1_ms"`
	FullDepthMs          float64 `json:"full_depth_ms"`
	DatagramsPerSlot     float64 `json:"datagrams_per_slot"`
	BytesPerSlot         float64 `json:"bytes_per_slot"`
	BusiestLinkDatagrams int     `json:"busiest_link_datagrams"`
}

// Storm is the prediction for the fault load of scenarios/storm.yaml, with the link's loss.
type Storm struct {
	DecisionP50Ms  float64 `json:"decision_p50_ms"`
	DecisionP999Ms float64 `json:"decision_p999_ms"`
	// Depth1AfterCrashMs is the latency of depth 1 in a slot in which a controller crashes. It is a rough estimate.
	Depth1AfterCrashMs float64 `json:"depth_1_after_crash_ms"`
}

// Plan holds the bounds and the predictions for one cluster.
type Plan struct {
	Input    Input         `json:"input"`
	Bounds   bounds.Counts `json:"lower_bounds"`
	Roofline Roofline      `json:"roofline"`
	Calm     Calm          `json:"calm"`
	Storm    Storm         `json:"storm"`
	// Roles is the calm traffic by role in a slot, and Controllers the same as means over the rotation.
	Roles       []RoleTraffic `json:"roles"`
	Controllers []RoleTraffic `json:"controllers"`
	// Findings is empty if the deadline and the budget hold.
	Findings []Finding `json:"findings"`
}

func convertToRoundedMilliseconds(duration time.Duration) float64 {
	return timeutil.ConvertToMilliseconds(duration.Round(time.Microsecond))
}

// GetRoofline returns the roofline of a cluster for the protocol's typical datagram.
func GetRoofline(cluster *model.Cluster) Roofline {
	roofline := bounds.GetRoofline(cluster.GetSize(), cluster.MaxFaults, cluster.Link, overlay.TypicalPayloadBytes)
	return Roofline{
		FloorMs: convertToRoundedMilliseconds(roofline.Floor), BroadcastMs: convertToRoundedMilliseconds(roofline.Broadcast),
		CommitMs: convertToRoundedMilliseconds(roofline.Commit), SequentialMs: convertToRoundedMilliseconds(roofline.Sequential),
	}
}

// New requires a validated cluster.
func New(cluster model.Cluster) *Plan {
	paths, sizes, link := pathModel{overlay.NewTopology(cluster)}, measurePayloads(&cluster), cluster.Link
	schedule, outcomes := paths.getCalmSchedule(sizes), paths.listStormOutcomes()
	plan := &Plan{
		Input: Input{
			Controllers: cluster.GetSize(), MaxFaults: cluster.MaxFaults, Depth: cluster.Depth,
			RateKbitPerSecond: link.RateKbitPerSecond, DelayMs: convertToRoundedMilliseconds(link.Delay), JitterMs: convertToRoundedMilliseconds(link.Jitter),
			LossPercent: link.LossPercent, BudgetPerSlot: link.BudgetPerSlot,
		},
		Bounds:   bounds.GetCounts(cluster.GetSize(), cluster.MaxFaults, cluster.Depth),
		Roofline: GetRoofline(&cluster),
		Calm: Calm{
			DecisionMs: convertToRoundedMilliseconds(schedule.decided),
			Depth1Ms:   convertToRoundedMilliseconds(schedule.known),
			// Each further depth rides on the first wave that starts after the previous certificate.
			FullDepthMs: convertToRoundedMilliseconds(schedule.known + time.Duration(cluster.Depth-1)*(model.GetSlot(schedule.known-schedule.decided)+1).GetStart()),
		},
		Storm: Storm{
			DecisionP50Ms:      convertToRoundedMilliseconds(getQuantile(outcomes, 0.5)),
			DecisionP999Ms:     convertToRoundedMilliseconds(getQuantile(outcomes, 0.999)),
			Depth1AfterCrashMs: convertToRoundedMilliseconds(paths.getCrashedKnownTime()),
		},
	}
	meter := newTrafficMeter(paths.Topology)
	for slot := model.Slot(1); slot <= enumeratedSlots; slot++ {
		meter.addSlot(slot, paths.enumerateSlot(slot, sizes, &schedule))
	}
	plan.setTraffic(meter)
	plan.Findings = plan.listFindings()
	return plan
}

func (p *Plan) setTraffic(meter *trafficMeter) {
	slotCount := len(meter.busiestLinks)
	p.Calm.DatagramsPerSlot = float64(meter.datagramCount) / float64(slotCount)
	// Both ends count the bytes of each datagram.
	p.Calm.BytesPerSlot = float64(meter.byteSums[RoleAnyController]) / 2 / float64(slotCount)
	p.Calm.BusiestLinkDatagrams = slices.Sorted(slices.Values(meter.busiestLinks))[slotCount/2]
	p.Roles = meter.listTraffic(RoleCoordinator, RoleCertifier, RoleRelay, RoleAcceptor, RoleLeaf)
	p.Controllers = meter.listTraffic(RoleCommitteeMember, RoleOtherController, RoleAnyController)
}
