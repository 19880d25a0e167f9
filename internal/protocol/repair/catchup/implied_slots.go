package catchup

import (
	"github.com/mistral-grid/gridpact/internal/protocol/model"
	"github.com/mistral-grid/gridpact/internal/protocol/network/budget"
	"github.com/mistral-grid/gridpact/internal/protocol/network/wire"
)

// closeImpliedSlots closes the first slots of a missing run if a stored decision refuses them. They have no vote, so a power
// cut can remove them from every disk that keeps that decision.
func (c *CatchUp) closeImpliedSlots(run scan) {
	history, lastImplied := c.decisions.History, model.Slot(0)
	isRead := history.TryRead(func() {
		for source := run.first - model.MaxStrideSlots + 1; source < run.first; source++ {
			if decision, isStored := history.GetDecision(source); isStored {
				lastImplied = max(lastImplied, source+model.Slot(decision.ImpliedCount))
			}
		}
	})
	if !isRead || lastImplied < run.first {
		return
	}
	last := min(lastImplied, run.last)
	c.ctx.Send(c.ctx.ID, budget.Reply, &wire.Batch{Runs: []wire.DecisionRun{{Last: last, Count: int(last - run.first + 1), Decision: model.Decision{Round: model.ImpliedRound}}}})
}
