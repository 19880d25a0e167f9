package overlay

import (
	"cmp"
	"fmt"
	"time"

	"github.com/mistral-grid/gridpact/internal/protocol/model"
	"github.com/mistral-grid/gridpact/internal/protocol/rules/hubs"
	"github.com/mistral-grid/gridpact/internal/protocol/rules/membership"
	"github.com/mistral-grid/gridpact/internal/protocol/rules/roster"
)

// CheckCapacity returns an error if the declared links of a valid cluster cannot carry its roles, or cannot complete an
// instance within the longest usable stride in an emergency. Such a cluster would not stay live.
func CheckCapacity(cluster *model.Cluster) error {
	if err := membership.CheckCapacity(cluster); err != nil {
		return err
	}
	return measureOverload(cluster).err
}

// CheckCapacityChange is CheckCapacity for next, but accepts an overload that is no worse than that of current.
// An earlier release can have created such a cluster, and its policy and members must remain changeable.
func CheckCapacityChange(current, next *model.Cluster) error {
	if err := cmp.Or(membership.CheckCapacity(next), hubs.CheckCapacity(next)); err != nil {
		return err
	}
	after := measureOverload(next)
	if after.err == nil {
		return nil
	}
	if before := measureOverload(current); after.datagramCount <= before.datagramCount && after.duration <= before.duration {
		return nil
	}
	return after.err
}

// overload is the excess of a gather over the budget, and of a cycle over the longest usable stride. err describes one that is positive.
type overload struct {
	datagramCount int
	duration      time.Duration
	err           error
}

func measureOverload(cluster *model.Cluster) overload {
	topology := NewTopology(*cluster)
	tree := topology.GetTree(0, topology.Initial)
	excess, cycle := topology.measureGatherOverload(tree), topology.getCycle(tree)
	period := getMaxUsableStride(&tree.Timing).CountSlots().GetStart()
	if excess.duration = max(0, cycle-period); excess.duration > 0 && excess.err == nil {
		excess.err = fmt.Errorf("max_faults=%d needs %d ms per instance on these links for the votes of %d acceptors, expected at most %d ms; lower max_faults, confirmation_count or delay_ms, or raise rate_kbit_s",
			cluster.MaxFaults, cycle.Milliseconds()+1, topology.Quorums.Majority, period.Milliseconds())
	}
	return excess
}

// getCycle returns the time that one consensus instance takes in an emergency.
func (t *Topology) getCycle(tree *Tree) time.Duration {
	return max(tree.Timing.Cycle, t.getLongCycle(tree))
}

// getMaxUsableStride returns the longest stride for whose leases the action delay has room.
func getMaxUsableStride(timing *Timing) model.Stride {
	stride := model.MaxStride
	for stride > model.Stride1 && timing.ActionDelay+roster.GetStrideDelay(stride) > roster.MaxShortActionDelay {
		stride--
	}
	return stride
}

// chooseMinStride returns the shortest stride under which the links of tree carry an emergency.
func (t *Topology) chooseMinStride(tree *Tree) model.Stride {
	timing := &tree.Timing
	if timing.Announce+timing.Spread <= model.DecisionDeadline {
		return model.Stride1
	}
	return min(model.GetShortestStride(max(t.getCycle(tree), timing.ringTime)), getMaxUsableStride(timing))
}

// measureGatherOverload returns the most by which a gather exceeds the budget of a coordinator that is an acceptor too.
// Its link would drop the next slot's proposals, so that each gather would cause another.
func (t *Topology) measureGatherOverload(tree *Tree) (excess overload) {
	const decisionAndVerdict = 2
	load := len(t.Committee) - 1 + len(tree.Heads) + t.PreparedSetSize + decisionAndVerdict
	if tree.Timing.AlwaysGathers {
		// The phases of three slots overlap, so the coordinator can also be the head of an earlier slot.
		load += tree.getGroupLoad(0) - 1
	}
	for _, id := range tree.ring {
		link := t.Cluster.GetLink(id)
		budget := link.BudgetPerSlot
		// A queue absorbs one gather, but not one in every slot.
		if tree.Timing.AlwaysGathers {
			budget = min(budget, int(model.SlotDuration/max(1, link.GetSerializationTime(t.getLongPayloadBytes()))))
		}
		if t.isAcceptor[id] && load-budget > excess.datagramCount {
			excess.datagramCount = load - budget
			excess.err = fmt.Errorf("max_faults=%d needs budget_per_slot of at least %d where an acceptor also coordinates, for the reports of %d acceptors and its other duties, but the link of id=%d carries %d; lower max_faults or delay_ms, or raise budget_per_slot or rate_kbit_s",
				t.Cluster.MaxFaults, load, len(t.Committee), id, budget)
		}
	}
	return excess
}

// getLongCycle returns the time from one decision to the next while the values name changing requests: the proposals
// to a quorum, a vote, and the decision to the next coordinators. A tenth of each link is left to the other traffic.
func (t *Topology) getLongCycle(tree *Tree) time.Duration {
	timing := &tree.Timing
	hopCount, proposalCount, core := 3, t.Quorums.Majority, timing.Core
	if timing.AlwaysGathers {
		hopCount = 2
	} else if timing.PartnerHop > 0 {
		hopCount, proposalCount = 4, (proposalCount+1)/2
	}
	// Each hop has an egress and an ingress. Where the roles overlap, it also waits behind a datagram of another role.
	datagramCount := proposalCount - 1 + 2*hopCount
	if !tree.isRingIdle {
		datagramCount += hopCount
	}
	return time.Duration(hopCount)*(core.Delay+core.Jitter/2) + time.Duration(datagramCount)*core.GetSerializationTime(t.getLongPayloadBytes())*11/10
}
