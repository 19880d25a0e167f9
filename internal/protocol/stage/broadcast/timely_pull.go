package broadcast

import (
	"time"

	"github.com/mistral-grid/gridpact/internal/protocol/model"
	"github.com/mistral-grid/gridpact/internal/protocol/network/overlay"
)

// limitPullDelay returns dueAt plus margin, or the last time at which a pull of the decision of slot still meets
// model.DecisionDeadline, if that lies between the two. A controller that gets copies in every slot keeps the whole
// margin, because its decision is then late rather than lost. See journal/steady-repair-deadline.md.
func (b *Broadcast) limitPullDelay(slot model.Slot, dueAt, margin time.Duration) time.Duration {
	position := b.schedule.GetLayout(slot).GetPosition(b.ctx.ID)
	// The answer can have a verdict and the whole output state, and is serialized by both links.
	answerBytes := model.TypicalPayloadBytes + len(b.decisions.GetPredecessor(slot).Value.Output.Encoded)
	repairTime := 2*position.Hop + 2*b.schedule.GetOwnPath().GetSerializationTime(answerBytes)
	lastTimelyAt := slot.GetStart() + model.DecisionDeadline - repairTime
	if dueAt > lastTimelyAt || position.HasCopies && position.CopyUrgency == overlay.UrgencySteady {
		return dueAt + margin
	}
	return min(dueAt+margin, lastTimelyAt)
}
