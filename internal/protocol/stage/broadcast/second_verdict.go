package broadcast

import (
	"github.com/mistral-grid/gridpact/internal/protocol/network/overlay"
	"github.com/mistral-grid/gridpact/internal/protocol/network/wire"
)

// maxSecondVerdictCopies bounds the copies that one controller sends for itself and for those that are counted out.
const maxSecondVerdictCopies = 3

// copySecondVerdict sends a slot's second verdict to a controller below another relay of the group. One that
// holds the first verdict cannot notice that its parent has lost the second, has failed, or is congested.
//
// A second verdict usually follows a crash. If the receiver is unlisted or counted out, the sender therefore
// also sends the copy that the receiver would have sent. An edge site sends none, and gets its copy from its standby hub.
func (b *Broadcast) copySecondVerdict(layout *overlay.Layout, verdict *wire.Verdict) {
	if layout.IsEdge(b.ctx.ID) {
		return
	}
	b.ctx.SendToAll(b.listStandbyEdges(verdict.Certificate.Anchor, layout), b.schedule.GetClass(verdict.Slot), verdict)
	index := layout.GetIndex(b.ctx.ID)
	first := layout.Heads[layout.Positions[index].Group] + 1
	size := layout.Positions[first-1].End - first
	for range maxSecondVerdictCopies {
		index = first + (index-first+max(1, (size-1)/3))%size
		if layout.Positions[index].IsEdge {
			index = layout.Positions[index].Parent
		}
		receiver := layout.GetOccupant(index)
		b.ctx.Send(receiver, b.schedule.GetClass(verdict.Slot), verdict)
		if layout.Timing.Core.HasTightBudget() || layout.Roster.Lists(receiver) && !verdict.Certificate.Toggles.Contains(receiver) {
			return
		}
	}
}
