package collection

import (
	"github.com/mistral-grid/gridpact/internal/protocol/model"
)

// isStandbyFor reports whether sender is an edge site whose offers for slot have the controller as their second path.
func (c *Collection) isStandbyFor(sender model.NodeID, slot model.Slot) bool {
	if !c.schedule.Topology.IsEdge(sender) {
		return false
	}
	layout := c.slots.Get(slot).layout
	if layout == nil {
		layout = c.schedule.GetLayout(slot - 1)
	}
	if !layout.IsEdge(sender) {
		return false
	}
	_, standby := layout.GetHubs(sender)
	return standby == c.ctx.ID
}

// forwardAsStandby sends the merged backup offers of edge sites when their active hub sends the first ones. They skip
// the controller's own parent, which would add a hop that the collection does not wait for.
func (c *Collection) forwardAsStandby(slot model.Slot, state *slotState) {
	if !state.standby.isDirty {
		return
	}
	hubIndexes := state.layout.ListStandbyPositions(c.ctx.ID)
	if len(hubIndexes) == 0 {
		// The offers have preceded the cut-off, and a roster since then has changed the hubs.
		hubIndexes = []int{state.layout.GetIndex(c.ctx.ID)}
	}
	position := state.layout.Positions[hubIndexes[0]]
	_, receiver := state.layout.GetOfferReceivers(hubIndexes[0])
	for {
		offer := c.takeMerged(slot, state.layout, position, &state.standby, timerStandby, state.standby.isDirty)
		if offer == nil {
			return
		}
		// The receiver waits for no backup offer.
		if !offer.IsProvisional {
			offer.Complete = false
			c.sendUp(slot, state.layout, receiver, offer)
		}
	}
}
