package certification

import (
	"slices"

	"github.com/mistral-grid/gridpact/internal/protocol/roster"
)

// redraftForSlowLink drafts again, for a later slot, if requests shows a slow link after a draft that changed nothing.
// A link can delay every acknowledgement beyond the draft but not beyond the timeout, so that no first draft ever has its request.
func (c *Certifier) redraftForSlowLink(round *certifierSlot, requests roster.Entries) {
	if round.draft == nil || round.hasSent {
		return
	}
	base, _ := c.decisions.GetNewestRoster()
	isSlower := func(request roster.Entry) bool { return request.Slowdown.Exceeds(base.GetSlowdown(request.ID)) }
	if slices.ContainsFunc(c.schedule.SelectRequests(round.anchor.GetSlot(), requests), isSlower) {
		round.draft = nil
		c.scheduleDraft(round, c.ctx.Now)
	}
}
