package feeders

import (
	"slices"

	"github.com/mistral-grid/gridpact/internal/protocol/model"
	"github.com/mistral-grid/gridpact/internal/protocol/network/budget"
	"github.com/mistral-grid/gridpact/internal/protocol/network/wire"
	"github.com/mistral-grid/gridpact/internal/protocol/setpoint/allocation"
)

// After each start, a site asks its witnesses for their copies of its last report, because its own record of the open
// feeders can be lost or outdated. Its commands wait for the answers only until the first request has timed out.

// readPhase is the progress of ownCopies.
type readPhase uint8

const (
	// phaseStarting lasts until the first decision, which shows that the table and the witnesses are current.
	phaseStarting readPhase = iota
	// phaseWaiting lasts until each listed witness has answered, or has timed out.
	phaseWaiting
	// phaseCollecting is for a site without its record, until a majority of the witnesses have answered.
	phaseCollecting
	phaseDone
)

// ownCopy is the state of the request to one witness. answer is nil until that has answered.
type ownCopy struct {
	peer
	answer    *wire.Witness
	isApplied bool
}

type ownCopies struct {
	phase       readPhase
	isStoreLost bool
	witnesses   []ownCopy
}

// assignWitnesses follows a change of the fleet, which can be nil.
func (c *ownCopies) assignWitnesses(fleet *allocation.Fleet, site model.NodeID) {
	previous := c.witnesses
	c.witnesses = nil
	if fleet == nil {
		return
	}
	for _, id := range fleet.ListWitnesses(site) {
		hasID := func(other ownCopy) bool { return other.id == id }
		if index := slices.IndexFunc(previous, hasID); index >= 0 {
			c.witnesses = append(c.witnesses, previous[index])
		} else if id != site && !slices.ContainsFunc(c.witnesses, hasID) {
			c.witnesses = append(c.witnesses, ownCopy{peer: peer{id: id}})
		}
	}
}

func (c *ownCopies) withholdsCommands() bool { return c.phase < phaseCollecting }

func (f *Feeders) isPeerListed(id model.NodeID) bool {
	members, _ := f.decisions.GetNewestRoster()
	return members.Lists(id)
}

// isAwaited reports whether a listed witness has not answered, and its first request has not timed out.
func (f *Feeders) isAwaited(witness ownCopy) bool {
	return witness.answer == nil && f.isPeerListed(witness.id) && witness.requestCount < 2
}

// requestOwnCopies sends the requests that are due.
func (f *Feeders) requestOwnCopies() {
	if f.own.phase == phaseDone {
		return
	}
	for index := range f.own.witnesses {
		witness := &f.own.witnesses[index]
		isDue := witness.answer == nil && witness.requestSlot <= f.ctx.Slot && f.isPeerListed(witness.id)
		if isDue && f.ctx.Send(witness.id, budget.Recovery, &wire.Witness{Site: f.ctx.ID, IsOwnCopy: true}) {
			witness.recordRequest(f.ctx.Slot, f.decisions.GetActionDelay())
		}
	}
	f.advanceOwnCopies()
}

// startWaiting repeats the unanswered requests at the first decision,
// because a witness can have been unreachable before.
func (f *Feeders) startWaiting() {
	if f.own.phase != phaseStarting {
		return
	}
	f.own.phase = phaseWaiting
	for index, witness := range f.own.witnesses {
		f.own.witnesses[index].peer = peer{id: witness.id}
	}
	f.requestOwnCopies()
}

// handleOwnCopy answers a site's request, or takes a witness's answer.
func (f *Feeders) handleOwnCopy(from model.NodeID, message *wire.Witness) {
	if !message.IsReply {
		reply := f.witness.describeCopy(from)
		reply.Site, reply.IsOwnCopy, reply.IsReply = from, true, true
		f.ctx.Reply(from, budget.Reply, reply)
		return
	}
	index := slices.IndexFunc(f.own.witnesses, func(witness ownCopy) bool { return witness.id == from })
	if index >= 0 && message.Site == f.ctx.ID && f.own.phase != phaseDone {
		f.own.witnesses[index].answer, f.own.witnesses[index].isApplied = message, false
		f.advanceOwnCopies()
	}
}

// advanceOwnCopies applies the answers, and ends the phase that they complete.
func (f *Feeders) advanceOwnCopies() {
	own, answerCount := &f.own, 0
	if own.phase == phaseStarting || own.phase == phaseDone {
		return
	}
	for index, witness := range own.witnesses {
		if witness.answer == nil {
			continue
		}
		if !witness.isApplied {
			f.site.RestoreFromWitness(witness.answer.Report, witness.answer.OffPoints, f.observed.StartSlot)
		}
		own.witnesses[index].isApplied = true
		answerCount++
	}
	switch {
	case own.phase == phaseWaiting && slices.ContainsFunc(own.witnesses, f.isAwaited):
	case own.isStoreLost && len(own.witnesses) > 0 && 2*answerCount <= len(own.witnesses):
		own.phase = phaseCollecting
	default:
		own.phase = phaseDone
	}
}

// markMissingCopies marks the report of a site that has lost its disk,
// and whose load only a witness that has not answered can know.
// It is unknown until the first request has timed out, so that no other site sheds that load again.
// The site then counts as unknown.
func (f *Feeders) markMissingCopies(report *allocation.Report) {
	if f.own.phase == phaseDone || !f.site.HasUnknownLoad() {
		return
	}
	for _, witness := range f.own.witnesses {
		if witness.answer == nil {
			report.UnwitnessedCount, report.IsUnknown = 1, report.IsUnknown || f.isAwaited(witness)
		}
	}
}
