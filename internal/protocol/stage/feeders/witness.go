package feeders

import (
	"slices"

	"github.com/mistral-grid/gridpact/internal/protocol/core/decisions"
	"github.com/mistral-grid/gridpact/internal/protocol/core/step"
	"github.com/mistral-grid/gridpact/internal/protocol/model"
	"github.com/mistral-grid/gridpact/internal/protocol/network/budget"
	"github.com/mistral-grid/gridpact/internal/protocol/network/wire"
	"github.com/mistral-grid/gridpact/internal/protocol/rules/roster"
	"github.com/mistral-grid/gridpact/internal/protocol/setpoint/allocation"
)

// The breakers of a dead site stay open. Its witnesses go on reporting that load, so that no other site sheds it again.
// A site and its witnesses exchange their copies of its report, and each keeps the newer one. No quorum is needed,
// because a lost copy only sheds more.

const (
	// syncTimeoutSlots, plus the action delay, is how long a witness that can lack a copy states an unknown report.
	syncTimeoutSlots = 10
	// maxRetryDoublings bounds the backoff of a request to a listed peer.
	maxRetryDoublings = 5
	// emptyVersion is that of a copy for which no peer has had a report. It precedes every slot.
	emptyVersion = 1
	// A version is the slot of a change times versionsPerSlot, plus the number of openings since that slot was planned.
	versionsPerSlot = 256
)

// peer is another holder of a replica.
type peer struct {
	id model.NodeID
	// isSynced is set once the peer is known to have had the replica's version.
	isSynced     bool
	requestCount int
	requestSlot  model.Slot
}

// replica is the controller's copy of the report of one site, which can be its own.
type replica struct {
	site      model.NodeID
	witnesses []model.NodeID
	peers     []peer
	version   uint64
	report    allocation.Report
	// syncEnd is the slot from which the controller no longer waits for its peers' copies.
	syncEnd model.Slot
	// isUrgent is set while the witnesses can count load as off that the site is about to restore.
	isUrgent bool
}

// witness holds a controller's replicas. epoch and members are those of the newest observed decision.
type witness struct {
	ctx      *step.Context
	replicas []*replica
	epoch    uint32
	members  *roster.Roster
	// openingSlot is the last slot in which reportOpening has sent a request.
	openingSlot model.Slot
}

func (w *witness) findReplica(site model.NodeID) *replica {
	if index := slices.IndexFunc(w.replicas, func(r *replica) bool { return r.site == site }); index >= 0 {
		return w.replicas[index]
	}
	return nil
}

// invalidatePeers schedules an exchange with each peer, from requestSlot on at the latest.
func (r *replica) invalidatePeers(requestSlot model.Slot) {
	for index, old := range r.peers {
		if r.peers[index] = (peer{id: old.id, requestSlot: requestSlot}); !old.isSynced {
			r.peers[index].requestSlot = min(old.requestSlot, requestSlot)
		}
	}
}

// assignReplicas follows a new epoch, in which other members can be the witnesses. A former
// witness keeps its copy of an unlisted site, to hand it over. The controller's own replica is the first.
func (w *witness) assignReplicas(fleet *allocation.Fleet, syncEnd model.Slot) {
	sites := append([]model.NodeID{w.ctx.ID}, fleet.ListWitnessedSites(w.ctx.ID)...)
	for _, old := range w.replicas {
		if !slices.Contains(sites, old.site) && slices.Contains(old.witnesses, w.ctx.ID) && !w.members.Lists(old.site) {
			sites = append(sites, old.site)
		}
	}
	var replicas []*replica
	for _, site := range sites {
		r, witnesses := w.findReplica(site), fleet.ListWitnesses(site)
		if len(witnesses) == 0 {
			continue
		}
		if r == nil {
			// After a start, no former witness has to be awaited.
			if r = (&replica{site: site, syncEnd: syncEnd}); w.epoch == 0 && site != w.ctx.ID {
				r.version = emptyVersion
			}
		}
		if replicas = append(replicas, r); slices.Equal(r.witnesses, witnesses) {
			continue
		}
		r.witnesses, r.peers = witnesses, nil
		for _, id := range append([]model.NodeID{site}, witnesses...) {
			if id != w.ctx.ID {
				r.peers = append(r.peers, peer{id: id})
			}
		}
	}
	w.replicas = replicas
}

// observeDecision takes the timely decisions in ascending order. own is the site's report, if entry lists it.
func (w *witness) observeDecision(fleet *allocation.Fleet, entry *decisions.Entry, outputKilowatts uint32, own allocation.Report) {
	id, slot, syncEnd := w.ctx.ID, entry.GetSlot(), entry.GetDueSlot()+syncTimeoutSlots
	hasReturned := w.members != nil && !w.members.Lists(id) && entry.Roster.Lists(id)
	if w.members = entry.Roster; w.epoch != entry.Value.Epoch.GetEpoch() {
		w.assignReplicas(fleet, syncEnd)
		w.epoch = entry.Value.Epoch.GetEpoch()
	}
	w.replicas = slices.DeleteFunc(w.replicas, func(r *replica) bool {
		return r.site != id && !slices.Contains(r.witnesses, id) && w.members.Lists(r.site)
	})
	for _, r := range w.replicas {
		switch {
		case r.site == id && w.members.Lists(id):
			r.replaceOwnReport(entry, own, hasReturned)
		case r.site == id:
		case hasReturned:
			// The controller can have missed a newer report, or the end of the event. Its peers restore the off load.
			r.report, r.syncEnd = r.report.ConvertToAbsent(0), syncEnd
			r.invalidatePeers(slot)
		case outputKilowatts == 0 && r.version/versionsPerSlot <= uint64(slot):
			r.report = r.report.ConvertToAbsent(0)
		}
	}
}

// replaceOwnReport gives an unchanged report a new version after an absence, in which the witnesses have converted it.
func (r *replica) replaceOwnReport(entry *decisions.Entry, report allocation.Report, hasReturned bool) {
	if r.version != 0 && report == r.report && (!hasReturned || report == allocation.Report{}) {
		return
	}
	// The datagrams of a rise have the links until it is due.
	requestSlot := entry.GetDueSlot()
	if report.OffKilowatts < r.report.OffKilowatts {
		requestSlot, r.isUrgent = entry.GetSlot(), true
	} else if report.PendingKilowatts <= r.report.PendingKilowatts {
		requestSlot = entry.GetSlot()
	}
	r.version, r.report = max(uint64(entry.GetSlot())*versionsPerSlot, r.version+1), report
	r.invalidatePeers(requestSlot)
}

// reportOpening passes on a rise of the site's off load without waiting for the next slot, once in each slot.
// If the site crashes before a witness has that, others shed the load again.
func (w *witness) reportOpening(report allocation.Report) {
	r := w.findReplica(w.ctx.ID)
	if r == nil || report.OffKilowatts <= r.report.OffKilowatts {
		return
	}
	r.version, r.report = r.version+1, report
	if r.invalidatePeers(w.ctx.Slot); w.openingSlot != w.ctx.Slot {
		w.openingSlot = w.ctx.Slot
		w.sendRequests()
	}
}

// needsExchange reports whether the controller must exchange r with p. A witness asks only the site while that is listed.
func (w *witness) needsExchange(r *replica, p peer) bool {
	return !p.isSynced && w.members.Lists(p.id) && (r.site == w.ctx.ID || p.id == r.site || !w.members.Lists(r.site))
}

// sendRequests starts one exchange in each slot, which bounds the traffic on narrow links, or all of an urgent replica.
func (w *witness) sendRequests() {
	for _, r := range w.replicas {
		isUrgent := r.isUrgent
		r.isUrgent = false
		for index := range r.peers {
			p := &r.peers[index]
			if p.requestSlot > w.ctx.Slot || !w.needsExchange(r, *p) {
				continue
			}
			if w.ctx.Send(p.id, budget.Recovery, &wire.Witness{Site: r.site, Version: r.version, Report: r.report}) {
				p.requestSlot = w.ctx.Slot + (1+w.members.GetName().ActionDelay)<<min(p.requestCount, maxRetryDoublings)
				p.requestCount++
			}
			if !isUrgent {
				return
			}
		}
	}
}

// handleCopy keeps the newer copy. Of two with one version, it keeps the one that no absence has converted.
func (w *witness) handleCopy(from model.NodeID, message *wire.Witness) {
	r := w.findReplica(message.Site)
	if r == nil {
		return
	}
	isBetter := message.Version > r.version ||
		message.Version == r.version && message.IsReply && message.Report.OffKilowatts > r.report.OffKilowatts
	if isBetter && r.site != w.ctx.ID {
		r.version, r.report = message.Version, message.Report
	}
	for index := range r.peers {
		p := &r.peers[index]
		p.isSynced = p.isSynced || message.Version == r.version && (from == r.site || from == p.id && message.IsReply)
	}
	if !message.IsReply {
		w.ctx.Reply(from, budget.Reply, &wire.Witness{Site: r.site, Version: r.version, Report: r.report, IsReply: true})
	}
}

// sumAbsentReports returns the reports of the sites that anchor does not list, and whose first listed witness is the controller.
func (w *witness) sumAbsentReports(anchor *decisions.Entry, outputKilowatts uint32) (sum allocation.Report) {
	if anchor.Value.Epoch.GetEpoch() != w.epoch {
		return allocation.Report{IsUnknown: true}
	}
	for _, r := range w.replicas {
		first := slices.IndexFunc(r.witnesses, anchor.Roster.Lists)
		if anchor.Roster.Lists(r.site) || first < 0 || r.witnesses[first] != w.ctx.ID {
			continue
		}
		if anchor.GetSlot() >= r.syncEnd {
			r.version = max(r.version, emptyVersion)
		} else if r.version == 0 || slices.ContainsFunc(r.peers, func(p peer) bool { return w.needsExchange(r, p) }) {
			return allocation.Report{IsUnknown: true}
		}
		if sum.AddReport(r.report.ConvertToAbsent(outputKilowatts)); r.version == emptyVersion {
			sum.UnwitnessedCount++
		}
	}
	return sum
}
