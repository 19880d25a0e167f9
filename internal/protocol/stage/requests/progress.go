package requests

import (
	"fmt"
	"slices"
	"strings"

	"github.com/mistral-grid/gridpact/internal/protocol/model"
	"github.com/mistral-grid/gridpact/internal/protocol/setpoint/bounds"
	"github.com/mistral-grid/gridpact/internal/protocol/setpoint/shedding"
)

// A write is protected once its hold survives the loss of the site. It is confirmed once, besides,
// the decided state no longer reflects the holds that it has replaced.

// GetWriteProgress describes the writes under the declared name of client.
func (r *Registry) GetWriteProgress(client model.Source) model.WriteProgress {
	if writer := r.findSource(client.GetDeclaredName()); writer != nil {
		return writer.progress
	}
	return model.WriteProgress{}
}

// CheckWriteCoverage reports whether no decision has covered the value of the hold that client wrote as writeID, and whether
// the observed slot follows the last slot of that write. A write that was replaced before its first slot has the results of the next one.
func (r *Registry) CheckWriteCoverage(client model.Source, writeID uint64) (isUncovered, isReplaced bool) {
	if writer := r.findSource(client.GetDeclaredName()); writer != nil {
		if index := slices.IndexFunc(writer.writes, func(w write) bool { return w.id >= writeID }); index >= 0 {
			return writer.writes[index].awaitsCoverage, writer.isReplaced(index, r.observed.GetSlot())
		}
	}
	return false, false
}

// ReportConfirmations calls report for each source whose model.WriteProgress.ConfirmedID has risen since the last call.
func (r *Registry) ReportConfirmations(report func(name string, confirmedID uint64)) {
	for index := range r.sources {
		if writer := &r.sources[index]; writer.progress.ConfirmedID > writer.reportedID {
			writer.reportedID = writer.progress.ConfirmedID
			report(writer.name, writer.reportedID)
		}
	}
}

// updateProgress follows each write, decision and certificate.
func (r *Registry) updateProgress() {
	for sourceIndex := range r.sources {
		writer := &r.sources[sourceIndex]
		for index := range writer.writes {
			w := &writer.writes[index]
			if writer.isReplaced(index, r.observed.GetSlot()) && !writer.isOpen(w) {
				continue
			}
			if w.isCovered = r.isCovered(writer, w); w.isCovered {
				writer.recordCoverage(index)
			}
			if writer.isOpen(w) {
				r.advanceWrite(writer, index)
			}
		}
	}
}

// isCovered returns write.isCovered for the observed state.
func (r *Registry) isCovered(writer *source, w *write) bool {
	state, cluster, hold := &r.observed, r.observedCluster, w.getHold(w.first)
	if cluster == nil || hold.Kilowatts == 0 || r.hasOtherOwner(writer, w) {
		return false
	}
	if hold = hold.SelectSources(writer.getSourceSet(cluster)); hold.Kilowatts == 0 || !state.GetBound(r.config.ID).Covers(hold) {
		return false
	}
	isShed := cluster.GetConfirmationCount() > 1 || state.GetFloor() >= hold.Kilowatts
	return isShed && state.KeepsDeferredHold(r.config.ID, hold) && (w.isCovered || state.ProtectsHold(r.config.ID, hold, w.statedFrom))
}

// advanceWrite records the progress of the open write of writer at index.
func (r *Registry) advanceWrite(writer *source, index int) {
	w, progress := &writer.writes[index], &writer.progress
	// A command in any slot before w.first can end the hold that covers w. A pending release can end w itself.
	isFinal := r.observed.GetSlot() >= w.first-1 && r.observed.GetPendingSlot() == 0
	if w.getHold(w.first).Kilowatts == 0 || w.isCovered && isFinal {
		progress.ProtectedID = max(progress.ProtectedID, w.id)
	}
	switch {
	case w.id <= progress.ProtectedID && (!w.isLowering || r.isLoweringDecided(writer, w)):
		progress.ConfirmedID, writer.recentHolds = w.id, bounds.Bound{}
		for _, later := range writer.writes[index:] {
			writer.recentHolds = writer.recentHolds.Join(later.getHold(later.first))
		}
	case r.observed.GetSlot() >= max(w.first, w.offeredThrough)+shedding.MaxCensusAge && w.id > progress.ProtectedID:
		progress.DiscardedID = w.id
	}
}

// isLoweringDecided reports whether the site's bound reflects a statement that includes w.
func (r *Registry) isLoweringDecided(writer *source, w *write) bool {
	state, id := &r.observed, r.config.ID
	anchor, wasApplied := state.GetCountedAnchor()
	if anchor < w.statedFrom {
		return false
	}
	// The raises of the slot before w.first can be decided one slot late.
	holds := r.buildStatement(r.observedCluster, anchor).Holds
	// Other sites' raises can have been rounded up because of the replaced hold, even in a list that lacks this site.
	if state.HasRaiseAbove(holds.Kilowatts, w.first) {
		return false
	}
	// A new epoch discards the censuses that are not due yet. Only a later one lowers the bounds that were rounded up to the replaced hold.
	if !wasApplied && anchor > state.GetSlot()-shedding.MaxCensusAge && state.GetFloor() > holds.Kilowatts {
		return false
	}
	if r.observedCluster != nil && holds.Covers(r.getSourceBound(writer)) && !state.IsFloorAboveBounds() {
		return true
	}
	return wasApplied && r.wasCounted(anchor) && !state.HasRaiseThrough(id, holds, w.first)
}

// isAwaitingCensus reports whether the census of anchor can confirm a write. It gives up once no client waits any more.
func (r *Registry) isAwaitingCensus(anchor model.Slot) bool {
	for index := range r.sources {
		writer := &r.sources[index]
		if w := writer.findWrite(anchor); w != nil && writer.isOpen(w) && anchor < w.first+shedding.MaxCensusAge {
			return true
		}
	}
	return false
}

// ExplainWrite says what the newest write of client waits for.
func (r *Registry) ExplainWrite(client model.Source) string {
	progress, cluster := r.GetWriteProgress(client), r.config.Cluster
	slot := r.observed.GetSlot()
	if writer := r.findSource(client.GetDeclaredName()); writer != nil {
		slot = max(slot, writer.writes[len(writer.writes)-1].first)
	}
	inherited, _ := r.getInheritedBound(cluster, slot)
	unknown := inherited.GetSources()
	switch isProtected := progress.NewestID <= progress.ProtectedID; {
	case progress.NewestID <= progress.DiscardedID:
		return "the write has ended before a decision confirmed it"
	case !isProtected && r.observed.GetPendingSlot() != 0:
		return "the write is in force, but no hold is confirmed until the release of the absent sites' holds is complete"
	case !isProtected:
		return "the write is in force, but no decision that reflects it has arrived"
	case unknown&model.MigratedSource != 0:
		return fmt.Sprintf("the write is in force, but any client of controller %d can own a hold from before the upgrade. "+
			"Run `gridpact release --absent` once every source has written again", r.config.ID)
	case client.IsAmbiguous && unknown&cluster.FindSource(client.GetDeclaredName()) != 0:
		return fmt.Sprintf("the write is in force, but another client can own the hold from before the restart of controller %d. "+
			"Name the client with --%s-source, or run `gridpact release --absent`", r.config.ID, client.Interface)
	case unknown != 0:
		return r.explainInheritedBound(unknown)
	default:
		return "the write is in force, but no decision has ended the previous hold yet"
	}
}

// explainInheritedBound names those of unknownSources under which a client can write.
func (r *Registry) explainInheritedBound(unknownSources model.SourceSet) string {
	bound := "its bound"
	if kilowatts := r.observed.GetBound(r.config.ID).Kilowatts; kilowatts != bounds.Unlimited.Kilowatts {
		bound = fmt.Sprintf("its bound of %d kW", kilowatts)
	}
	condition := ", because an unmapped client can own a hold"
	names := slices.DeleteFunc(slices.Clone(r.config.Cluster.GetSourceNames()), func(name string) bool {
		return r.config.Cluster.FindSource(name)&unknownSources == 0
	})
	if len(names) > 0 {
		condition = " until these sources write: " + strings.Join(names, ", ")
	}
	return fmt.Sprintf("the write is in force, but controller %d keeps %s from before its restart%s. "+
		"`gridpact release --absent` ends that wait", r.config.ID, bound, condition)
}
