package roster

import (
	"fmt"
	"slices"

	"github.com/mistral-grid/gridpact/internal/protocol/model"
)

// A controller requests a planned absence as a defect. A roster that records the defect also unlists the controller, until that requests its end.

// PlannedAbsences holds the defects that are planned absences.
const PlannedAbsences = DefectMaintenance | DefectShutdown

// GetAbsence returns the planned absence of id, or 0.
func (r *Roster) GetAbsence(id model.NodeID) Defects {
	return r.Conditions.Find(id).Defects & PlannedAbsences
}

// ListAbsent returns the controllers that have one of absences.
func (r *Roster) ListAbsent(absences Defects) (ids Set) {
	for _, entry := range r.Conditions {
		if entry.Defects&absences != 0 {
			ids = append(ids, entry.ID)
		}
	}
	return ids
}

// ChangesAbsence reports whether request begins or ends a planned absence.
func (r *Roster) ChangesAbsence(request Entry) bool {
	return request.Defects&PlannedAbsences != r.GetAbsence(request.ID)
}

// CheckAbsence returns an error if the cluster needs id, given the controllers that are unlisted already.
func (r *Roster) CheckAbsence(id model.NodeID, cluster *model.Cluster, committee []model.NodeID) error {
	if !r.Lists(id) {
		return nil
	}
	isVoting := func(acceptor model.NodeID) bool {
		return r.Lists(acceptor) && r.Conditions.Find(acceptor).Defects&DefectFailedDisk == 0
	}
	unavailable, majority := slices.DeleteFunc(slices.Clone(committee), isVoting), len(committee)/2+1
	if remainingCount := len(committee) - len(unavailable) - 1; remainingCount < majority && isVoting(id) && slices.Contains(committee, id) {
		return fmt.Errorf("%d of the %d acceptors would remain, and a quorum needs %d; the acceptors %v are down, in maintenance or without a disk", remainingCount, len(committee), majority, unavailable)
	}
	if absentCount := len(r.OmitInTransition(r.Unlisted)) + 1; absentCount > cluster.MaxExcluded {
		return fmt.Errorf("the number of controllers that are down or in maintenance would be %d, and max_excluded is %d: no setpoint could be applied", absentCount, cluster.MaxExcluded)
	}
	return nil
}

// admitAbsences unlists the controllers of a draft that have a planned absence. It drops the
// absences that the cluster cannot afford, so that concurrent requests cannot exceed the limits together.
func (r *Roster) admitAbsences(base *Roster, cluster *model.Cluster, committee []model.NodeID) {
	requesters := r.ListAbsent(PlannedAbsences)
	r.Unlisted = r.Unlisted.Union(slices.DeleteFunc(slices.Clone(requesters), base.Lists))
	for _, id := range requesters {
		if r.CheckAbsence(id, cluster, committee) == nil {
			r.Unlisted = r.Unlisted.Union(Set{id})
			continue
		}
		condition := r.Conditions.Find(id)
		condition.Defects &^= PlannedAbsences
		r.Conditions = r.Conditions.Override(Entries{{id, condition}}).normalize(r.Network)
	}
}
