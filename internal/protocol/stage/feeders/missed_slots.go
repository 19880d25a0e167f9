package feeders

import (
	"cmp"
	"slices"

	"github.com/mistral-grid/gridpact/internal/protocol/model"
	"github.com/mistral-grid/gridpact/internal/protocol/network/wire"
	"github.com/mistral-grid/gridpact/internal/protocol/rules/roster"
	"github.com/mistral-grid/gridpact/internal/protocol/setpoint/allocation"
)

// A site that has missed slots does not know whether its open feeders belong to the current event. A witness
// that still counts them as off confirms that. Otherwise only the site's catch-up can show or exclude a release.

// History is the part of catch-up that Feeders needs.
type History interface {
	// MayLackSlots reports whether a slot from first to last can still have to be fetched.
	MayLackSlots(first, last model.Slot) bool
}

// missedSlots is a range in which a site with open feeders can have missed a release. It is empty if last is 0.
type missedSlots struct {
	first, last model.Slot
	// members is the first roster after the range. A witness that it does not list can have missed the same slots.
	members *roster.Roster
	// syncEnd, unless 0, is the slot from which the site no longer states an unknown report.
	syncEnd model.Slot
}

// recordMissedSlots precedes the update of f.observed with the decision of slot, whose roster is members.
func (f *Feeders) recordMissedSlots(slot model.Slot, members *roster.Roster) {
	// A gap that leaves a running site listed is a stall of the cluster. After a restart of the cluster, the roster lists every site.
	wasAbsent := !members.Lists(f.ctx.ID) || f.observed.Slot == 0
	previousSlot := max(f.observed.Slot, f.knownSlot)
	if !wasAbsent || slot-previousSlot <= model.MaxStrideSlots || !f.canHaveOffLoad() {
		return
	}
	f.missed = missedSlots{first: cmp.Or(f.missed.first, previousSlot+1), last: slot - 1, members: members}
	// The reply to a stamp has the witness's copy of the report.
	resetStampPeers(f.stamps.own.peers)
}

func (f *Feeders) canHaveOffLoad() bool {
	return slices.ContainsFunc(f.stored, func(open model.OpenFeeder) bool { return open.IsConfirmed && !open.IsLeftOpen })
}

// awaitsMissedSlots reports whether the site withholds its off load, also from its witnesses.
func (f *Feeders) awaitsMissedSlots() bool {
	return f.missed.last != 0 && (f.missed.syncEnd == 0 || f.planned.Slot < f.missed.syncEnd)
}

// observeOwnCopy takes a witness's message about the site. From syncEnd on, its copy can be the site's own new report.
func (f *Feeders) observeOwnCopy(from model.NodeID, message *wire.Witness) {
	if f.awaitsMissedSlots() && message.IsInhibitStamp && message.Report.OffKilowatts > 0 && f.missed.members.Lists(from) {
		f.missed = missedSlots{}
	}
}

// updateMissedSlots follows the planning of slot, so that a plannedReport from before the fetch of a release stays marked.
func (f *Feeders) updateMissedSlots(slot model.Slot) {
	if f.missed.last == 0 || !f.canHaveOffLoad() || !f.history.MayLackSlots(f.missed.first, f.missed.last) {
		f.missed = missedSlots{}
	} else if f.missed.syncEnd == 0 {
		f.missed.syncEnd = slot + f.decisions.GetActionDelay() + syncTimeoutSlots
	}
}

// markMissedSlots marks a report whose off load can be that of an earlier event. It is unknown only
// until syncEnd, because that stops the corrections of all sites. The site then counts as unknown.
func (f *Feeders) markMissedSlots(report *allocation.Report) {
	if f.missed.last != 0 && report.OffKilowatts > 0 {
		report.UnwitnessedCount, report.IsUnknown = 1, report.IsUnknown || f.awaitsMissedSlots()
	}
}
