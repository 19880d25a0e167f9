package shedding

import "github.com/mistral-grid/gridpact/internal/protocol/model"

// Under model.Policy.RestoresOnlyOnRelease, an order restores the load that nobody asks for in its slot. The floor of that
// slot can include holds that have just ended, so the latch keeps the floor until the census of exactly that slot shows
// which holds stood. A later census cannot replace it: it also lacks the holds that ended after the order.

// orderCensus is an order's wait for that census. The zero value is "none".
type orderCensus struct {
	slot model.Slot
	// kilowatts is the highest demand that is known to have stood in slot or since.
	kilowatts uint32
	// isCounted means that kilowatts includes the census of slot. The wait then lasts until the floor has followed.
	isCounted bool
}

// followOrderCensus lowers the latch to the demand since the order, and must precede advancePolicy.
func (s *State) followOrderCensus(cluster *model.Cluster, offer *Offer, evidence *Evidence, commandKind model.CommandKind) {
	wait := &s.orderCensus
	if commandKind == model.CommandOrder && (cluster.Policy.RestoresOnlyOnRelease || s.policy.NeedsCommand) {
		*wait = orderCensus{slot: s.slot, kilowatts: s.order.Kilowatts}
	}
	if wait.slot == 0 {
		return
	}
	isMissed := !wait.isCounted && evidence.Anchor > wait.slot
	if isMissed || s.policy.IsOrderAdditive || commandKind == model.CommandRelease || evidence.MarkedSlot == 0 || s.IsSuspended() {
		*wait = orderCensus{}
		return
	}
	count := cluster.GetConfirmationCount()
	wait.kilowatts = max(wait.kilowatts, s.setpoint.Kilowatts, offer.holds.getConfirmed(count), offer.overdue.getConfirmed(count))
	if evidence.Anchor == wait.slot {
		_, counted := countFloor(cluster, evidence)
		wait.kilowatts, wait.isCounted = max(wait.kilowatts, counted), true
	}
	if wait.isCounted {
		wait.kilowatts = max(wait.kilowatts, evidence.Census.requests.getConfirmed(count))
		s.policy.Latch = min(s.policy.Latch, wait.kilowatts)
	}
	if s.floor <= wait.kilowatts && (wait.isCounted || wait.slot == s.slot) {
		*wait = orderCensus{}
	}
}

// countFloor returns the floor of evidence.Anchor before and after its census.
func countFloor(cluster *model.Cluster, evidence *Evidence) (before, after uint32) {
	anchor := DecodeState(evidence.Anchor, evidence.AnchorValue)
	before = anchor.floor
	if evidence.Census.IsPresent() {
		anchor.applyCensus(cluster, evidence.Anchor, &evidence.Census, evidence.Excluded)
	}
	anchor.updateFloor(cluster, &Offer{})
	return before, anchor.floor
}

// writeOrderCensus encodes varint(age of the slot * 2 + is counted), kW.
func writeOrderCensus(buffer []byte, s *State) []byte {
	wait := &s.orderCensus
	return appendVarint(appendVarint(buffer, uint64(s.slot-wait.slot)<<1|packBit(wait.isCounted, 1)), wait.kilowatts)
}

func readOrderCensus(r *fieldReader, s *State) {
	packed := r.readVarint(2*MaxCensusAge - 1)
	s.orderCensus = orderCensus{slot: s.slot - model.Slot(packed>>1), isCounted: packed&1 != 0, kilowatts: r.readKilowatts()}
}
